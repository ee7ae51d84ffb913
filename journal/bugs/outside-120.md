# outside-120: A flood from a thousand addresses fails more than a fifth of the writes

Status: open. Its cause is known only in outline, and the one change that we tried did not mend it.

**How it showed.** In `siege` from 1,024 addresses, eleven peers that share one core get about 290,000 junk datagrams a second. P7 allows a fifth of the writes to fail. At 6c977cd, 23, 27, 32 and 34% did. At b1b6fac, in two runs between those, it was 14 and 17%, so the fixes since then have probably made it worse. The runs had five cores to themselves, on a machine that was otherwise busy. Three more runs shared those cores with another test by mistake: 24% at 6c977cd, 3% at b1b6fac, and 12% with the change below. Reads were not starved: in the three runs whose figures we kept, under one in a thousand missed, and the p99 was about 0.6 s. The checker found no violation.

**Cause.** The victims' core is full, reads go first, and the clients hold back the writes that members have called busy. Most of the failures are such refusals, with nothing written. In one profile about a fifth of the core went on receiving datagrams, and nearly a tenth on handshakes. A fresh address cannot be told from an honest newcomer until it has cost that much. We have not found which fix added to it.

**Fix.** None yet. We suspected the small rate that [transport-4](transport-4.md) gives each address, and took it away from strangers. In the one undisturbed run, 28% of the writes still missed, so we did not keep that.

**Cost.** None.

**Test.** `TestASiegeFromAThousandAddressesFailsAtMostAFifthOfTheWrites` in `internal/lab/run` is marked.

**Meanwhile.** While a flood from many addresses fills the peers' processors, a third of the writes or more may fail; reads go on and nothing saved is lost, so write again once it has passed.
