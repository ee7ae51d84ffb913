# reads-1501: In a small network, a crowd that nearly fills every line can collapse

Status: open.

**Found by.** The test of [reads-1500](reads-1500.md), with other seeds.

**How it showed.** In the simulated town, seven members have 20 Mbit/s and seven other peers 50. A crowd wants twice the cohort's uplinks for 14 s.
With one run for each of eight seeds, seed 6 lost 142 of 970 reads and the others none. At `7748687b`, seeds 4, 5 and 6 of the first six lost 278, 296 and 411.

**Cause.** Once a burst has made the holders' queues longer than about half a second, new readers' calls time out in them. The readers ask again, and the holders send both pieces, so the queues never drain.
The simulation is harsher than real peers, which say that a call must wait, report their queues with each piece, and let a reader take a request back. This crowd has not been run on real packets.

**Fix.** None. A reader could learn a holder's queue from the member that names it, or finish what it has begun before others begin. Neither was tried.

**Test.** `TestASmallNetworkServesACrowdThatComesInBursts` in `internal/peer/hot` is marked. It has seed 6, and fails only by chance: a second run passed.
