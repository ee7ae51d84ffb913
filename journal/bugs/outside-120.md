# outside-120: A flood from a thousand addresses fails more than a fifth of the writes

Status: open. The fixes have made it worse, though b1b6fac did not always keep the promise either. None of three changes that we tried mended it.

**Found by.** [The check from outside](../outside-check.md), an independent check of the promises.

**How it showed.** In `siege` from 1,024 addresses, eleven peers that share one core get about 290,000 junk datagrams a second. P7 allows a fifth of the writes to fail. At 6c977cd, 23, 27, 32 and 34% did. At b1b6fac, in two runs between those, it was 14 and 17%, so the fixes since then have probably made it worse. The runs had five cores to themselves, on a machine that was otherwise busy. Three more runs shared those cores with another test by mistake: 24% at 6c977cd, 3% at b1b6fac, and 12% with the change below. Reads were not starved: in the three runs whose figures we kept, under one in a thousand missed, and the p99 was about 0.6 s. The checker found no violation.

Later we ran the two versions by turns, on five cores of a busy machine. These are the percentages of writes that missed. No run had a violation, or missed more than three reads in a thousand.

| | b1b6fac | bc8f416 |
|---|---|---|
| the whole scenario | 20, 1, 21, 5, 26, 7 | 14, 31, 26, 21, 22, 22 |
| without the peer that is killed | 20, 17, 18, 2 | 28, 32, 37, 20 |

**Cause.** The victims' core is full, reads go first, and the clients hold back the writes that members have called busy. Most of the failures are such refusals, with nothing written. In one profile about a fifth of the core went on receiving datagrams, and nearly a tenth on handshakes. A fresh address cannot be told from an honest newcomer until it has cost that much.

We found no single fix to blame. In one traced run of each version, about as many of the attackers' requests were served, and the difference remains without a handover or a repair. But the honest load has become dearer. With no attack, it takes the peers about 8% more processor time, and it took more in each of four pairs of runs side by side. That load alone fills two thirds to five sixths of the core, and writes get only what reads and the attack leave, so this is probably the reason. A third of the increase is the look-up of a revision's lateness, and an eighth is the summaries by which a member notices new revisions. The rest is spread thinly.

**Fix.** None yet. These were tried, and not kept:

- We took from strangers the small rate that [transport-4](transport-4.md) gives each address. In the one undisturbed run, 28% of the writes still missed.
- We skipped the look-up of lateness when a member acknowledges a block's newest revision. In two runs, 26 and 24% missed.
- On top of that, we left a quarter of their rate to senders that have wasted their credit. In two runs, 9 and 25% missed.

Giving writes a larger share [costs many more reads than it saves writes](../reads-first.md) in a plain overload. We did not try that in a siege.

**Cost.** None.

**Test.** `TestASiegeFromAThousandAddressesFailsAtMostAFifthOfTheWrites` in `internal/lab/run` is marked.

**Meanwhile.** While a flood from many addresses fills the peers' processors, a third of the writes or more may fail; most reads go on and nothing saved is lost, so write again once it has passed.
