# transport-61: On busy home lines, repair now and then ends after the lab's deadline

Status: open. We tried two changes to the pacer, and kept neither.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In `home`, the last seat is sometimes whole only 30 s or more after the load has ended, where 30 s are allowed. Two runs of twelve failed so, and were whole 3 and 4 s after their deadlines. No copy was stuck, and no run had a violation.

**Cause.** The busiest cohort holds about 50 MB by the end, and a newcomer to it often has other seats to fill too. While the load lasts, every uplink is nearly full, and six or more peers share the eighth that each source guarantees to repair. Each gets 0.2 to 0.4 MB/s. Afterwards a peer gets 1.1 to 1.6 MB/s of a line that carries 2.3, since four parts in ten lose a packet, and the pacer cannot tell that delay from a queue. So a peer that lacks more than about 40 MB when the load ends is late. The seats of a liar that is evicted after `duration` have longer ([transport-30](transport-30.md)), but they also hold up the older seats of the same peer.

**Fix.** None. When the pacer goes by the lesser of two delays, a line with no loss has a queue of over 50 ms. When it only passes over one sudden delay, two runs of `home` gained about a fifth after the load and nothing under it, and parts took up to twice as long, which is a queue that the household would feel. A fix needs the transport to tell the pacer which parts lost a packet or waited at their source.

[Parities](../one-line.md#loss) now mend all but about one part in 500, so the marked test models a worse line than `home` has. In two runs since then, repair ended after 106 and 116 s, where 120 are allowed. That is too close to call the bug fixed.

[A later trace](../turns.md#why-repair-is-slow) found that repair gets three quarters of an idle line, and half as much while readers use its sources. To fetch from more holders at once gained too little to keep.

When such a run fails, the lab now waits for one more `settle`, and says whether repair ended then. Only that failure is let pass in `home`. A repair that is stuck still fails.

**Cost.** A failed run whose load goes on until repair has ended takes up to one `settle` longer.

**Test.** `TestRepairTakesAnIdleLineThatLosesOnePacketInAHundred` in `internal/flow` is marked. `TestReadsAtHomeRarelyMiss` in `internal/lab/run` fails for a late repair with `KNOWN_BUGS=run`.

**Meanwhile.** On a 20 Mbit/s line that loses packets, a peer restores about 1.3 MB a second, and about 0.3 while readers fill the lines; nothing is lost, so allow for the time.
