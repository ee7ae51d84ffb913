# When all are late at once

**What ships.** A reader whose guides are late asks few more. Peers dial stewards that stall late, and few at a time. A steward serves handovers before strangers, and counts a heartbeat that it refuses as a sign of life. A handover does not save the directory.

## The problem

In the first run of 40,000 peers, [four things](where-the-time-goes.md) turned a short delay into more load, for everybody at the same moment. None shows in a small network, where there are few guides to ask, few peers to dial, and a directory of a few KB.

## What we changed

The counts are **simulated** in the tests named, or **calculated**. The changes ran together on real machines, so those runs do not tell them apart.

| before | now | by itself |
|---|---|---|
| A search asked 5 guides, then 10, 20, 40 and 80, a patience apart, and the stewards with the third wave. | It asks 5, 10 and 10. While it has heard too few, the waits double, up to a second. The stewards come with the fourth wave. Once it has a route and over f guides have spoken, no further guides do. Later waves are wide enough to reach everybody by the eleventh ([reads-6601](bugs/reads-6601.md)). | With every answer ten round trips late, it asks at most 25 of its 96 guides, and no steward (`TestAReaderWhoseGuidesAreAllLateAsksFewMoreAndNoSteward`). |
| When three targets were silent for half a second, a client dialled one, to see whether UDP was blocked. The four stewards are all that an idle peer calls. | It first probes the last other node that answered. If that answers, or it knows none, it [waits its turn](lost-udp.md). | A stall costs each peer one packet to a neighbour, and not a handshake with a steward (`TestSilentStewardsAreDialledOnlyOnceAnotherNodeIsSilentToo`). |
| A heartbeat that the queue refused never reached the code that notes who is alive. | It does, if its sender is admitted and its address proven. | Not measured. |
| A steward's queue charged a request for a charter 25 times as much as a stranger's question, at half the weight. | Those requests have a class of their own, behind heartbeats. | In a full queue it serves 16 charters for each stranger, where it served one for 40 (calculated). |
| Each handover wrote the routes and the directory to one file. | The routes go to a second file, unless the directory is due anyway. | Tens of KB for each handover, and not 4.4 MB (calculated). |

## What it costs

- A reader all of whose first 25 guides and seeds have gone reaches the stewards after seven patiences, where it took two. That is about one second more, and a reader with only an old genesis pays it once.
- With the stewards down as well, it needs up to ten seconds to try all 96, or however many a genesis names.
- A peer whose UDP is cut while it runs turns to streams half a second later than before.

## Other options

| option | why not |
|---|---|
| Never ask a steward while any peer is left to ask. | At 5% rotation an hour all the seeds are gone within days, so every new reader would first wait through all of them. |
| A hard limit of 25 guides for a search. | With the stewards down, a reader could be refused though it remembers a live peer. |
| Heartbeats never count as silence. | A peer whose UDP is cut would lose its leases before it found out. |
| A steward that sheds any heartbeat, or whose socket overflows, blames nobody for a while. | Anybody who can flood it could then stop all repair. So heartbeats that the socket drops are still held against their senders. |
| Follow the directory more seldom. | It spreads from neighbour to neighbour, in about eleven steps, so guides would be a minute or more out of date (calculated). |

## The question for many machines

**With these changes, is read p99 among 40,000 peers within 200 ms during the repair of 200 silent deaths, at a quarter of the peak load, with under 1% unconfirmed, no live peer taken for silent, and nothing lost?**
One machine holds about 2,000 peers, and all four causes grow with the network. We rehearse with 4,000 first.

We fix the rule beforehand. The run is void if over one machine in twenty is more than 70% busy during the load, counting what other tenants take, or if calls begin over 20 ms late at p99.
