# The check from outside

## What ships

[`e2e/outside`](../e2e/outside) judges the built programs by the documents alone. It imports nothing of the project. It runs `up`, or founds a network as the README says when it needs other timers, and then kills, stops, pauses, wipes,
rolls back and damages the peers and stewards. Meanwhile three command lines and three HTTP clients fight over three blocks, with plain and conditional puts, deletes and gets.
Every call is recorded, and judged by the rules in `record_test.go`. A seventh client **looks** at the verdict through `status`, the metrics and the dashboard in turn,
and the rules in `watch_test.go` judge each look against the calls and the faults around it. Each rule has a test which shows that it can fail.

    go test ./e2e/outside -v -count=1 -timeout 30m -long

That is the whole check. The slow lines need root, `ip` and `tc`. Without `-long` it is the short part that `go test ./...` runs, which takes no looks.

**With the programs of e445288, run once, all 73 tests passed.** It took 397 s on 15 cores, and judged 131,169 calls and 2,702 looks. No recorded call broke a promise.
In three tests that destroy or roll back more than f disks, the rules that hold only within f were broken 15 times, which is logged and allowed. With the public timers, no write failed through orderly stops, and writes were back 21 s after three members fell silent.

Two tests each failed once in the fifth check, and **we never found the causes**. Much of the code that they exercise has been rewritten since, but passing does not show that those faults are gone.

| test | how it failed | since then |
|---|---|---|
| `NoCallFailsWhileItsBytesAreMoving` | At ec99847, a gateway with 400 calls at once refused one read after five members had answered, and `where` at 1 Mbit/s missed a member's copy. | It has passed three times. It failed once more, with other symptoms, when it shared four cores with about eight other networks. |
| `SpoiledConnections` | At 24294da, a gateway's metric said `ok` once while its own writes had been refused for 10 s, over connections that the test swallows. | It passed all nine runs of the sixth check. |

## Each promise, and its test

These rules apply to the record of every test that has a load.

| promise | rule | holds |
|---|---|---|
| A write is saved only with a valid proof, and no read is unproven. | `proof verifies`, `nothing invented` | always |
| No read is below the client's floor. | `floor` | always |
| Every call ends in a documented way. | `documented outcome` | always |
| A read with a gap is neither fresh nor strict, and an error with one says so. | `a gap is told` | always |
| A read that misses a saved write is not fresh, nor absent without a gap. | `a miss has a gap` | however many disks are lost |
| Fresh reads are fresh, revisions rise, and each has one proposal. | `fresh`, `saved is not absent`, `ordered`, `one proposal` | within f |
| Conditions hold, conflicts are real, and a refused write has no effect. | `condition held`, `conflict is real`, `no effect` | within f |
| The verdict is not `ok` with a steward out, with under seven peers, amid a gap, after a write-off, or while a block's writes are refused. | the rules for looks | always |
| What was saved can be read back, and the verdict is `ok` again unless the test has left a reason. | `finish` | at the end |

The tests supply the faults. Their names are shortened here, and begin with `Test`.

| promise | tests |
|---|---|
| Outages cost only time, and evict nobody. | `OutagesCostOnlyTime`, `RandomOutages`, `SleepersWake`, `WritesReturnAfterEachHalf`, `TwoShortAbsences`, `ATermThatOpensWithoutTheDead` |
| One honest holder is enough, for older revisions too. | `OneHolderOfSeven`, `TheOnlyHolderMayBeDamaged`, `TheLastCopyComesBack`, `EveryCohortGetsItsTurn` |
| A cohort loses nothing by waiting for sleepers. What only the sleepers or only their stand-ins have survives. | `ACohortThatDiesAroundItsStandIns`, `SleepersAndStandIns` |
| With the public timers an orderly stop costs no write, and writes come back without three silent members. The time is logged, and not judged. | `WithThePublicTimers` |
| A damaged proof costs only that proof. A member that has lost one never vouches for the revision before it. | `ADamagedProofCostsOnly`, `ADamagedProofIsNeverForgotten` |
| No condition is judged across a gap before its write-off. | `ALongGap` |
| A saved upload is on five disks. Members and writers who die or lie in mid-upload change no answer. | `ASavedUpload`, `UploadsThatAreCutShort`, and `couriers` among the `Scenarios` |
| Splits and merges change no answer, and a merge keeps the gap of either half. | `CohortsSplitAndMerge`, `AMergeHidesNoLoss` |
| Peers that move are found with no steward. | `PeersThatMove` |
| A folder is never restored as a mixture of revisions, and a gateway's cache never passes off an old file as fresh. | `AFolderThatKeepsChanging` |
| Reads that are replayed from another address, pass and all, bring it at most three times their size. | `OverheardReads` |
| Bad disks change no answer. They are reported, and crashes are not. | `TwoBadDisks`, `FlippedBitsInEveryFile`, `StoresDeletedUnderRunningPeers`, `TheFloorHolds`, and the five with `Restored` in their names |
| A loss shows as a gap in the JSON, the header and the message, for "absent" too, before and after the write-off. | `ALossIsNeverPassedOff` |
| A copy that returns is a clash that names its block, whether that was created, overwritten or deleted meanwhile. | `ACopyThatReturns` |
| A loss is reported, and the finding outlives every peer's folder and every steward's. | `ALostRevisionIsReported`, `AFindingOfLossOutlives` |
| After a loss the verdict is `damaged`, and `where` and `restore` name the files. | `AMassLossIsCalledDamaged`, `ASlowStatusIsNotOk`, `RestoreBringsBackWhatIsLeft` |
| It is not `ok` with full disks, a stuck ledger, or one operator in three seats. | `ThreeFullDisksAreNotOk`, `AStuckLedger`, `OneOperatorWithThreeSeats` |
| Full disks lose nothing, and evict nobody. | `ThreeFullDisksLoseNothing`, `APeerThatIsAlwaysFull` |
| An error names the stewards, the cohort or the caller's line, whichever is true, whether nodes are dead or paused. | `AnErrorNamesItsTrueCause` |
| Reads do not need the stewards. | `StewardsAreNotOnThePath` |
| Stewards with only their keys, with `--found`, or with old backups start no second ledger. If all nodes forget, it is reported. | `ForgetfulStewards`, `TwoLedgersAreReported` |
| A steward recovers from a flipped bit in any file of its ledger. | `AStewardWithAFlippedBit` |
| Clocks that step by hours or a year cost only time. | `ClocksThatStep` |
| Three stewards of four evict, pardon, change inviters and cancel invitations, and two do not. | `AQuorumOfStewardsEvictsAndPardons`, `ACancelledInvitation` |
| A second invitation raises a quota; `put` and `add` say what they replace; a peer refuses another network's store. | `NothingIsReplacedOrIgnored` |
| Revoking, pruning, quotas and leaving do what they say. | `ARevokedWriter`, `APruneDrops`, `UnfinishedWritesSpendAQuota`, `AllTheFoundersLeave` |
| Races, bursts, stalls, crowds and spoiled packets cost at most refusals. | `RacingWriters`, `ManyWritersShareOneGateway`, `ABurst`, `AStalledGateway`, `ACrowd`, `SpoiledConnections` |
| No transfer fails while its bytes move, from 1 to 50 Mbit/s, with queues from 20 ms to 10 s. | `NoCallFailsWhileItsBytesAreMoving` |
| Commands, fields, exit codes and statuses are as documented. A proof is checked offline, and no changed byte of it passes. | `TheInterface`, `TheLabsInterface`, `TheBenchmark`, `ATraceIsReplayed` |
| The promises hold among liars, by the lab's checker. | `Scenarios` |

## What each check found

It has been made six times. No call has ever returned unproven bytes or gone below a floor, and nothing that an honest peer still had was lost. All figures are measured.

| check | at | calls judged | result |
|---|---|---|---|
| first | before a532a37 | 9,455 | four faults |
| | a532a37 | 9,713 | passed |
| second | df89782 | 30,933 | passed |
| | 8a42143 | 28,306 | one test failed |
| | f170117 | 27,776 | all 27 passed |
| third | 10cb90c | 60,085 | all 33 passed, after one fault in a rehearsal |
| fourth | 82a2579 | 76,096 | all 39 passed |
| fifth | 077368d | 75,078 | 8 of 41 failed, six of them through a flaw in the suite; the new tests found more |
| | a54bdfb | 97,154 | 4 of 58 failed: two for faults, two for wrong expectations |
| | 24294da | 98,988 | 3 of 58 failed |
| | ec99847 | 94,693 | 1 of 58 failed |
| sixth | 504e954 and later, in parts | not counted | three faults, three wrong tests, and two failures for want of processor time |
| | e445288 | 131,169 | all 73 passed |

| check | what was wrong | what was done |
|---|---|---|
| first | A healthy network refused 343 of 900 racing conditional puts, because the client took "busy" for a verdict. | It backs off and tries again. None failed in two runs. |
| first | In 20 of 150 races the loser saved the winner's write a second time. | It first stands back twice, for about 30 and 60 ms: 0 of 150, twice. Letting a condition hold over a second commit would have cost a read, and passed an old `ETag`. |
| first | Six of seven disks were wiped, rolled back or corrupted, and `findings` stayed empty. | A peer keeps its store's id outside the store, and reports `corruption`. |
| first | `lanternlab run` exited with 1 for bad input. | It exits with 2. |
| second | Two members were restored and two others paused. One of the restored never got ready, and writes stopped for the three minutes that the test waits. | The ledger issues another term once fewer than t of the ready are live, and writes resumed after 16 s in four runs of four. Getting ready from f + 1 ready members needed a new argument for safety; counting unready seats in `status` would have left the hole. |
| third | A full gateway closed connections unannounced, and 54 of 1,500 writes got no status. | It was mended, since a write cannot safely be repeated. |
| fifth | **The verdict was `ok` just after every disk had been wiped.** The survey read the ledger before the incomplete term was issued, and the seats after it had opened. Three tests caught it by chance, and 5 of 12 `status` commands that were frozen midway said it. | Mended, and `ASlowStatusIsNotOk` holds it. |
| fifth | **Three full disks made a false loss.** They could not finish a handover, so the ledger wrote off terms whose members all answered, four times in three minutes. | The term now waits for room or a replacement. |
| fifth | A gateway that was paused for over 10 s reset 36 connections whose requests had arrived. | Mended. |
| fifth | **A write-off came 11 s after the missing members had returned,** because those who were to copy from them had fallen asleep. | Mended after 24294da. |
| fifth | With a queue of 10 s on a line of 20 Mbit/s, 47 of a gateway's 160 writes were refused. `where` gave up on a healthy block of 1 MiB at 1 and 5 Mbit/s. | [Both go by progress now.](slow-lines.md) |
| fifth | `prune` did not mention a gap, and four statements in the documents were wrong or missing. | Mended. |
| sixth | **A peer crashed at its start** if a piece of a large write arrived before it was ready to serve. | Mended in 8c93cf5. |
| sixth | **A full member's omissions were never reported.** Audits gave it time to fill its seat, and it had handed the seat over before that ran out. | A member that says that it is full gets no such time. |
| sixth | `pardon` exited with 2 for a vote that had counted. The first steward was slow to answer, and the second called the vote a repeat. | After such a refusal, the command looks in the ledger. |
| sixth | With up to ten networks on four cores, three of seven leavers needed over three minutes, and gateways on slow lines lost dozens of writes to timeouts. | Nothing. No answer was wrong, and both tests passed with more processor time. |

### On real machines

Three times, six machines of one core held two networks at once, of 12 and 18 peers, each with a liar or two. A seventh made 120 reads and 40 writes a second to each, for 440 to 500 s.
They went through eight power cuts that lost unsynced writes, two-way and one-way partitions, 8% loss of packets, and the destruction of a machine.
The lab's checker was told of no fault, so it excused nothing. It found no violation, and nobody was evicted. The fifth and sixth checks did not repeat this.

| at | revisions saved, all read back | reads that missed | reads unconfirmed | writes that missed |
|---|---|---|---|---|
| df89782 | 25,545 | 124 of 119,590 | 45% | 29% and 26% |
| 10cb90c | 14,594 | 296 of 105,875 | 59% and 56% | **56% and 52%** |
| 82a2579 | 27,838 | 18 of 120,111 | 32% | 26% and 18% |

The machines were 80 to 90% busy and the schedules differed, so the rows are no measure of speed and cannot be compared.
**Recovery from a partition of 35 s was slow every time.** In the last run 56% and 40% of writes missed in the 20 s after it healed, and 9% and 1% in the next 15 s.
[One cause has been removed since](partitions.md), but that has not been run on real machines.

## The check of rows 1 to 44 and 75 to 85

A **mixed load** (`mixed_test.go`) adds prunes, logs, reads by number, `add`, `ls`, `restore`, paths and lists at the gateway, `where`, `findings`, grants, revocations, a quota and interrupted commands.
It runs on nine peers and four stewards under overlapping faults (`storm_linux_test.go`), with the quick timers and the public ones. Each node has an ext4 disk on a loop device, so a power cut drops what was not synced. The liars are the lab's.

    go test ./e2e/outside -v -count=1 -timeout 60m -long -run 'MixedLoad|TwoLiars|AllFailForAWhile|KeepCopiesBack' -seed 2

Sixteen runs, at commits from 5b9649f to just before the fix of outside-14, made **77,913 calls and 1,028 looks under 361 faults**, and the liars falsified 53,281 replies.
The faults were 73 kills, stops and pauses, 36 power cuts (13 of every node), 147 disks that were full, unwritable or unreadable, 46 stores that were wiped, rolled back, unmounted or damaged, 14 times that stale members answered alone, 43 changes of lie, and 2 mass losses.
The counts below are from those runs. Others, which are not counted, ended on a mistake in the new tests or showed outside-11 and outside-12.
**The last three runs were at 773e20c, with all four fixes, and passed:** bad disks under both timings, and mass losses, with 14,938 calls and 84 faults. The other storms were not repeated there.

It found four bugs, all fixed: [outside-11](bugs/outside-11.md), [outside-12](bugs/outside-12.md), [outside-13](bugs/outside-13.md) and [outside-14](bugs/outside-14.md).
**The judge can fail.** Each rule has a planted violation. With `-programs` and those of b1b6fac it broke six rules, two of them only for want of fields that are new.

"One test" means that the mixed load does not cover the row, and that its test in this folder passed once at a2fb1df.

| rows | result |
|---|---|
| P1, P3 | Held in 48,079 answers, and 39,295 reads returned only what was written. Proofs and receipts were verified for `put`, `get`, `delete` and `add` by command. |
| P2 | Held in 29,668 reads. One test for a read by number. The floor of `log` was not judged. |
| P4, P12, P13 | Held: every saved revision was read back, unless it was pruned, destroyed on purpose or in the collection with the quota, or its run had failed. |
| P5 | Held for members that deny, withhold or drop, in three runs. Unanchored proofs were not checked. |
| P6, P9, P20, P21, P39 | One test each. |
| P7 | Held in the lab's `flood` on 25 peers: 75,371 bad proofs, and none of 18,114 reads missed. A first run, on cores that other networks shared, refused about 4,500. A thousand addresses were not checked. |
| P8 | Not checked. It is open as faults-3. |
| P10, P11, P26, P28 | Held in 27,765 fresh or absent reads and 6,228 paths. One test for an older revision. |
| P14, P15 | Held in 11,345 saved writes. |
| P16 | Held for 3,297 rejections, 4,302 conflicts and the refused writes, `add` among them. A saved write whose `--proof` or `--receipt` cannot be written exits with 1, and says that it is saved. |
| P17, P18 | Held in 3,216 conditional writes and 4,302 conflicts. |
| P19 | Held: every kind of request worked beside two members under each of 14 lies, though `two-faced` found no reply to falsify there. **It broke for the ledger** (outside-11). |
| P22, P23, P29 | Held in 1,049 prunes and 4,369 reads by number, and for `--dry-run`, a guest and a stranger. **It broke in `log`** (outside-13). |
| P24 | Held in 222 writes, made a lease and a quarter after the revocation. The bound of a heartbeat, and a writer with a liar's help, were not checked. |
| P25 | Writes over a quota of 1 MB were rejected with no effect, and no delete or prune was. The overshoot and a cohort's share were not checked. |
| P27, P30 | Held in 969 strict lists and 1,953 confirmed logs, but for outside-13. |
| P31, P32 | Held in 482 answers with a gap, and 472 reads by number. One test for the table. |
| P33 | **Broken** for the list of folders (outside-14). |
| P34 | Held for six commands, each followed by a power cut. A damaged home was not checked. |
| P35 | Held in 48 first reads from one working seed or steward, and beside members that misdirect. |
| P36 | Held in the lab's `mob`, with 1,836 reads. Nothing shows that a cache lied there. |
| P37, P42 | Held in 7,944 restores and pages, with links, permissions and times, and for the receipts of the changing folders. |
| P38, P41 | Held in 1,256 adds and 1,250 confirmed lists, and in one test after a write-off. `ls NAME` was not checked under faults. |
| P40, P43, P84 | Held in the cases of `TestCommandsAndGatewaysKeepWithinTheirBounds`. |
| P44 | Not checked independently. The 385 tests in `web` passed. |
| P75, P76, P77, P79 | Held in 1,028 looks and in the findings at the end of each storm, and in one test for each known bug. A `damaged` amid the faults was not judged, nor were forks or a liar's findings. |
| P78 | Held in 364 calls, and no withholder was called a holder. Slow lines were not checked. |
| P80, P83 | Held: all 77,913 calls ended in a documented way. One test for the cache headers. |
| P81, P82 | One test each. Stewards cut off from the peers alone, and slow lines, were not checked. |
| P85 | Held at 116 MiB with 300 stalled readers. All 1,024 connections were not tried. |

A peer whose sync has failed takes no change until it is restarted, as its log says, and a steward on an unreadable disk ends. The tests restart them, as an operator would.

## The check of rows 45 to 74 and 86 to 88

It ran on the commits from 170c7b2 to 54ce954, on a crowded machine, with every node as its own process. It found four bugs, all now fixed. No saved revision was lost, and no call broke a rule but for the two cases below the table.

- **Eight records, of 29,535 calls,** were judged by the rules above. Three were storms on real ext4 disks, one with the quick timers and two with the public ones. Their 80 faults came three or four at a time:
  power cuts that dropped what was not synced, disks that were full, failing, unmounted, wiped, rolled back or flipped, leavers, and replaced stewards. A fourth storm of 36 faults had its copies and proofs checked, but not its record.
  The other five were an upgrade from b1b6fac, votes and a lost council, three full members, rolling restarts with the public timers, and hostile messages. The code of these runs was not kept.
- **Ten runs of the lab** judged 57,101 calls amid 281 faults, with two liars in each. Three had the public timers. There was no violation, but 34,284 of the calls met more than f bad members, so only the promises that always hold bound those.
  One run failed because a partition had no effect. One failed because its leavers needed over three minutes beside two members that stall; with no other fault, a leaver beside two such members took 166 s.
- **The judges can fail.** The rules caught b1b6fac calling replaced revisions fresh, nine times. The count of copies called every revision short when it was shown only six disks.

"One test" means that an existing test of real processes was run once, and passed.

| row | result |
|---|---|
| P45 | Held: 1,805 altered proofs exited with 7. Other bytes and the specification's vectors were not checked. |
| P46 | **Broken** for minutes, with the public timers: [outside-33](bugs/outside-33.md). Otherwise 210 old proofs of 210 were anchored after two or three stewards had been replaced. |
| P47 | Held for a file of 3 MiB, and for 361 proofs with a huge number put in. The limit of 50 signatures was not checked. |
| P48, P49 | Held in three tests of unanchored proofs and two of forks. |
| P50 | Held: 1,245 sampled revisions each had seven copies on disk, and the lab's 6,664 copies were all made. |
| P51 | Held: every storm's stores were refilled, and `corruption` was reported. The findings were not matched to each fault. |
| P52 | Held: seven faults that flipped bits, and one test. Whether such a member confirms reads meanwhile was not checked apart. |
| P53 | Held in one test, and in four runs of the lab with members that bluff, drop or keep only proofs. |
| P54 | Held: eight power cuts of every node. |
| P55 | **Broken**: a stop took 11 s, [outside-32](bugs/outside-32.md). In 8 stops with a steward down, 4 of 815 writes ended as unknown, each because a rival had overtaken it. On starved cores the test of orderly restarts loses writes, at b1b6fac too. |
| P56 | Held once: 22.9 s, with a steward down. |
| P57 | Held: 30 blocks had their first cohorts again after 8 restarts and 3 pauses, and one test. How much was fetched was not checked. |
| P58 | Held: six peers left amid storms, some of them across a power cut. |
| P59 | Held once: 67 writes were rejected with 507, and reads, restarts, a delete, a prune and the handover to spares worked. [store-3](bugs/store-3.md) is still open, and was not tried. |
| P60 | Held: 14.6 MB with a limit of 16, across restarts, and two tests of bandwidth. That the bandwidth is remembered was not checked. |
| P61 | Held: 506 false accusations, and random transactions under one steward's key, evicted no honest peer. |
| P62 | Held in two tests. The public timers were not checked. |
| P63 | Not checked. Only the ledger's own tests cover it. |
| P64 | Held in one test of peers that move with the stewards down. NAT was not checked. |
| P65 | Held once: writes stopped after 15.6 s, and 270 plain reads went on. Repair meanwhile was not checked. |
| P66 | Held: no `equivocation` in any storm, and one test of its report. |
| P67 | Held: eight stewards' folders were wiped or rolled back in the storms. One was seen to refuse a vote while it caught up. |
| P68 | Held once: three of four kept only their keys, waited, and went on when the fourth ran. Copying its files was not checked. |
| P69 | Held for an absent steward, and for one that sent random transactions. One that lies in consensus, or tries to fill disks, was not checked. |
| P70 | Held: ten replacements under load. `nominate` refused a council with two strangers in it, but for the size of the step, so its count of those running was not checked. |
| P71 | Held once each: a repeated vote, a withdrawn one, a retired steward's, and votes from before a change of council counted for nothing. |
| P72 | Held: two of eight racers got an invitation's two uses, and an expired one and a peer's were refused. Cancelling, and removed inviters, were not checked. |
| P73 | Held: three moves, one from b1b6fac, had 2,444 saved writes in order after the old peers were stopped. Each had been killed once first. In two, the next run reported conflicts and exited with 4, and a third run finished. |
| P74 | Held in one test, and with peers' clocks three hours wrong in the lab. [stewards-21](bugs/stewards-21.md) was then still open, and was not tried. |
| P86 | Held: 109,278 random messages of every kind, from strangers, a peer and a steward, and 14,236 pieces of junk crashed nothing, and no node passed 97 MiB. Floods from many addresses were not checked. |
| P87 | Held in one test of replayed reads, and junk brought no answer. Passes, and replayed answers, were not checked. |
| P88 | **Broken** for the index, [outside-31](bugs/outside-31.md), and for two small files, [outside-34](bugs/outside-34.md). Held for segments, floors, findings, epochs, proofs, the genesis and a steward's folder of b1b6fac. Another network's store was not checked. |

The two cases were the nine reads of b1b6fac, and 15 calls whose proofs `verify` refused because its genesis file was older than the stewards, as the documents say it will.

## The second check of rows 1 to 44 and 75 to 85

It ran on commits from 29a34ad to 78241d9, on a crowded machine, with fresh seeds from 7101 up. It found one bug, [outside-45](bugs/outside-45.md), which is fixed. No call got a wrong answer, and nothing saved was lost but what we destroyed on purpose.

Twenty-four networks, with the quick timers and the public ones, took **108,966 calls and 1,168 looks under 506 faults**, and liars falsified over 150,000 replies.
The faults were 175 kills, stops and pauses, 65 power cuts (18 of every node), 63 disks that were full, unwritable or unreadable, 44 stores that were wiped, rolled back, unmounted or damaged, 20 times that stale members answered alone, 135 changes of lie, 2 mass losses and 2 cuts between peers and stewards.
Eleven were the storms above, and thirteen were variations whose code was not kept. Two more runs are not counted: one failed to make a fork, and one had a genesis with no seeds.
The lab's `chaos`, `flood` and `town` judged another 55,483 calls amid 43 faults, with no violation. Only two storms, one run with a quota and `town` were at 78241d9.

**The judges can fail.** Each rule of the mixed load caught its planted violation, and after the mass losses the rules for within f flagged 273 reads. The judge of the reading room flagged an older revision in a browser that had seen nothing. The variations' other judges had no planted violation.

"One test" means that the row's test of real processes passed once, at 73022bd.

| rows | result |
|---|---|
| P1, P3 | Held in 71,573 answers, and 59,041 reads returned only what was written. |
| P2 | Held in 40,272 reads, and in two tests with every peer rolled back. The floor of `log` was not judged. |
| P4, P12, P13 | Held: every storm's saved revisions were read back, with the same exceptions as before. |
| P5 | Held in one storm, in the lab, and in two tests of unanchored proofs. |
| P6, P9, P20, P21, P35, P39, P40, P43, P84 | One test each. |
| P7 | Held in `flood`: 109,454 bad proofs, and none of 26,835 reads missed. A thousand addresses were not checked. |
| P8 | **Broken**, and open as [faults-3](bugs/faults-3.md). In `town`, with 21 peers, the p99 was 262 ms for reads of up to 64 KB and 631 ms for larger ones. Over all reads it was 557 ms before the deaths and 524 ms from then on. |
| P10, P11, P26 to P30 | Held in 37,659 fresh or absent reads, 21,838 reads by number, 5,902 paths, 1,777 confirmed logs and 941 strict lists. |
| P14 to P18 | Held in 16,381 saved writes, 3,804 of them conditional, and 5,601 conflicts. In three storms, five `add`s raced while peers restarted every few seconds. |
| P19 | Held: every kind of request worked beside two members under each of 14 lies. |
| P22, P23 | Held in 5,207 prunes and reads of pruned blocks, and in one test. |
| P24 | Held: 30 writers were revoked in mid-stream, beside two members that at times signed everything, and none of 2,875 writes that began after `revoke` had returned took effect. No writer forged a pending proposal with its liars, and [writes-5](bugs/writes-5.md) was not tried. |
| P25 | Held beside two members that sign everything. A quota of 4 MB was passed once by 0.5 MB, which was 1.6 s of writing, and once not at all. All 425 blocks were then deleted and pruned amid outages. One cohort took 111 MiB, of the 111.7 that it may. |
| P31 to P33 | Held in 939 answers with a gap, and in tests of the table and of the list of folders. |
| P34 | One test of power cuts. A damaged home was not checked apart. |
| P36 | Held: five peers outside a hot block's cohort spoiled or stalled 28,140 replies, and none of 6,171 calls failed or was stale. |
| P37, P38, P41, P42 | Held in the storms' adds, restores and receipts, in 1,234 confirmed lists, and in 683 calls of `ls NAME` under faults. Three moves from a network with two liars and no stewards kept all 547 revisions in order; one was killed six times while it wrote. |
| P44 | Held: Chromium warned in all 217 visits in which a proxy flipped a bit, cut or lengthened a reply, or passed off another folder or an older revision. Only a text file was tried. |
| P75, P77 | Held in the looks. With every steward dead, `status` went from `degraded` to `damaged` as peers died, and `findings` and `where` answered. |
| P76 | Held in tests of losses. In three storms, all 12 `damaged` looks came while or just after three or more peers were out or lying, which is a loose bound. [repair-20](bugs/repair-20.md) is open, and was not tried. |
| P78, P82 | Held in 339 calls of `where`, and in both tests of slow lines. |
| P79 | Held in every storm's findings, and in tests of losses, clashes, forks and false accusations. Racing writers with four liars made no fork, so forks under load were not checked. Nor was a liar that tries to remove another's finding. |
| P80, P83 | Held: every call ended in a documented way. One test for the cache headers. |
| P81 | **Broken** when two stewards were cut off from the peers alone (outside-45). Its other cases held, before the fix and after. |
| P85 | Held: 1,200 readers that stalled took a gateway with a cache of 16 MiB to 299 MiB. |

## The second check of rows 45 to 74 and 86 to 88

It ran at caf41fd and 2de3675, and at 2de3675 with the fix of [outside-60](bugs/outside-60.md), which is the one bug that it found. The fixes that came after 2de3675 were not checked.
The records have **114,741 calls**. No saved revision was lost, and the new programs gave no wrong answer. The code of the first five kinds of run was not kept.

- **Three storms among the stewards,** one with the public timers, ran on real disks under the mixed load: 30,217 calls and 204 faults, up to four at once. Stewards were wiped, rolled back, damaged, replaced, and cut off from power as they started.
  One run failed because a steward ended on the I/O errors of a power cut before our signal had frozen it. Its record broke no rule.
- **Two upgrades from 36f2395** under that load had 8,032 calls. One went node by node, and one through a power cut, with the public timers. Both runs failed the rules, but only for calls that we cut short by killing the gateways, and for those that saw one such write.
- **A steward that lies in consensus** voted twice, proposed junk, censored, misdated its votes and flooded, in four runs of 32,269 calls. In two, the others were killed and wiped meanwhile.
  In one, on two crowded cores, four changes to the ledger in a row timed out. That did not recur with a lighter load and the public timers, nor in the same run with the fix and less crowded cores.
- **Three peers of seven behind Linux's NAT,** one of them symmetric, had 945 calls. **Two peers of 36 that try for other cohorts** had 9,517.
- **A network of b1b6fac** was upgraded and moved. **The judge can fail:** of the 463 calls to the old programs, it caught six that called a replaced revision fresh.
- Seventeen tests of this folder judged 23,813 calls, and the lab's `chaos` on a new seed 9,485 amid 29 faults. "One test" below includes those in `e2e`, whose nodes may share a process.

| rows | result |
|---|---|
| P45, P47 | Held in the test of altered proofs. The limit of 50 signatures and the specification's vectors were not checked. |
| P46, P70 | Held in six replacements under load, and one test of three in quick turn. The refusals of `nominate` were not checked. |
| P48, P49, P53, P57, P61, P62 | One or two tests each. No steward's lie got a peer evicted. How much a returning peer fetches was not checked. |
| P50, P51, P52 | Held: after each storm every seat had the busy blocks and the verdict was `ok`, and the lab's 617 copies were made. One test each for the reports. |
| P54 | Held in nine power cuts of every node. |
| P55 | Held in one test with the public timers. |
| P56 | Held twice: 24.7 s and 24.9 s, once with a steward down. |
| P58 | Held: two peers left amid the stewards' storms, two in the test of P63, and seven at once in one test. |
| P59, P60 | Two tests of full disks, and one of bandwidth. The size of a full store, and that the limits are remembered, were not checked. |
| P63 | Held as far as can be seen from outside. The two fell silent, were wiped, left, and came back with new addresses, invitations, operators and capacities. In twelve returns they gained one seat that they had not had, among 16 cohorts. Whether that peer was a candidate there cannot be seen. |
| P64 | Held with the stewards down: a new reader found all seven within 21 s after a hidden peer restarted, two routers changed address, and three public peers moved in turn. Port mapping and the public timers were not checked. |
| P65, P68, P72, P74 | One or two tests each. Copying a steward's files, and expired invitations, were not checked. |
| P66, P67 | Held: 27 stewards' folders were wiped, rolled back or damaged in the storms, and eight beside the liar. All caught up, and there was no `equivocation`. That they answer nobody meanwhile was not checked. |
| P69 | **Broken**: the liar put 981 MB on an honest steward's disk, [outside-60](bugs/outside-60.md). With the fix, and the quick timers, we saw at most 104 MB. With a core of its own, the liar delayed a change to the ledger by at most 2.5 s. |
| P71 | One test. That no vote counts twice was not checked. |
| P73 | Held: 98 saved writes and a folder of b1b6fac were moved in order, with `--accept-handover` as the documents say. One test. |
| P86, P87 | One test of strangers, and one of replayed reads. Random messages, passes and replayed answers were not checked. |
| P88 | Held: a steward's folder of b1b6fac was refused and left alone, and its stores and home opened, as did all folders of 36f2395. Two tests. |

## The check of what the others had left out

It ran at c581b7d and 0d832dc, and the floods and limits again at a873443, on a crowded machine and with every node as its own process. It found two small bugs, both fixed: [outside-80](bugs/outside-80.md) and [outside-81](bugs/outside-81.md).
No call got a wrong answer, and nothing saved was lost but the one revision that we destroyed. **One row, P7, did not hold at its heaviest here.** The code of these runs is not in the project. For the vectors, the signatures and the expired invitations, the program was built with a clock that can be set, or with a counter.

The rules above judged 36,401 calls. The load of `e2e` checked 7,655 saved writes and 9,888 fresh reads, and the lab's checker about 290,000 calls under floods. The faults are in the table. The new checks had no planted violation, but a good pass and a new reader served as controls.

| rows | result |
|---|---|
| P2 | Held for `log`. With every node rolled back, all 78 calls below a floor were refused, whether `log`, `get`, a write or `Lanternpost-Min-Revision` had set it. |
| P7 | Held at 20,000 datagrams a second from 1,024 addresses, with full streams of all four kinds of bad proof: no call of 27,856 missed, and the p99 of reads was 43 ms. **At 300,000 a second the stated limit of a fifth of the writes was passed.** In `siege` with 1,024 addresses, 47 to 76% of writes and 0.3 to 27% of reads missed in four runs; at b1b6fac it was 45 to 63% and 0.3 to 1.3% in three. The honest load alone nearly filled the victims' core, and we had four cores of the five that it needs. With two fifths of that load, 20, 24 and 57% of writes missed, and 18, 19 and 67% at b1b6fac. It has to be measured again on a quiet machine. |
| P24 | Held. Two members showed a revoked writer's forgeries as pending, about 6,400 times in all, to reservations and to handovers, amid 30 kills and pauses of the others. None is among the 647 revisions. Of 682 writes, 31 were refused as in doubt, which is [writes-5](bugs/writes-5.md). |
| P34 | Held in 240 homes with a file flipped, cut, zeroed or overwritten. Every damaged `floors` and key gave exit code 2 and was left alone, and no home read below its floor. A `floors` file that is deleted is not noticed, and the error for a damaged one offers that as the way to forget them. |
| P45, P47 | Held. `verify` gave the vectors' verdict on all 50 proofs, at their own times, and on all 23 geneses, and rejected other bytes. With 16 members, 16 stewards, a grant and a stamp it checked 40 signatures, and none when a quorum had too many. |
| P49, P79 | Held in eight forks under load, each made by three members that sign everything and a writer that sends two proposals. Meanwhile the block was overwritten, or holders were killed, paused or left, or the liars, the stewards or all nodes were killed. Each time both sides were kept, the ledger named the three, and only they were evicted. |
| P79 | Held in `findings` and the verdict, while two members hid, resolved, reworded, redated and crowded out a true loss, by their answers and by 81 transactions; also with the stewards down, and with only the liars left. A liar can change a finding's count. **It could push true findings off the dashboard** (outside-80). |
| P51, P52, P62, P65 | Held. A member with a damaged proof confirmed none of the 453 queries that came before it had the proof again. With the public timers, a withholder and a dropper were reported and evicted within 91 and 121 s. One test each for matching reports to faults, and for repair with the ledger down. |
| P57 | Held: after a stop, a kill and a pause, a peer that had missed 5.2 MB of over 52 received 5.4 MB. One that had missed nothing received 87 kB. |
| P59, P60 | Held. Both limits were remembered across kills, and a flag for one left the other. With a limit of 20 MB, and over 100 MB written amid handovers, the store reached 21.3 MB. The kernel counted at most 197 kB a second from a peer limited to 200, but **its metric said up to 27 times the limit** (outside-81). |
| P64 | Held with the public timers, and four peers behind Linux's NAT with a fake UPnP router. Two had a port forwarded, one found that useless, and one with `--no-port-mapping` sent no search. With the stewards down, a new reader found all seven within 41 s after a restart, a router's new address, and its forgetting the mappings. |
| P67 | Held for old, empty and damaged folders: a steward that could not catch up served none of 61,064 requests of every kind. It still vouched for callers' addresses, which needs no ledger; its replies to batches of queries were not opened. While it caught up it never showed an old charter. |
| P68 | Held four times, twice with blocks pruned, for which we built a program with frequent checkpoints. Three stewards that had only their keys went on from a copy of the fourth's files, with it and without it. |
| P70, P72 | Held. `nominate` refused all 14 bad changes, with stewards dead, paused, absent, moved or named twice. Expired invitations admitted no peer or collection and raised no quota, also for a caller whose clock was an hour behind, and when they had expired while the stewards were down. One test each for cancelling, and for another network's store (P88). |
| P71 | Held: 1,432 votes, nearly all of them replays, were sent to every steward across a withdrawal, a kill of all stewards, a restored one, a pardon and a second eviction. None counted twice. |
| P86 | Held: 184,017 random messages of all 109 kinds, filled with the network's own values, came from an owner, a member and a steward. Nothing crashed, no node passed 99 MiB, and the load broke no rule. |
| P87 | Held, by a caller written from the specification. None of 17,985 unverified asks brought over three times its size, nor did eight kinds of bad pass, or a cookie that was old or another port's. Thirteen ids with good passes brought one address 511 fragments. Of 127,788 replayed answers none passed for new, across the reader's restarts. |

In one run the three evicted members were stopped at once, and two late members could then not take over for the two minutes that we waited. That is [as designed](../docs/design.md#handovers), and leaves the cohort with no voter to spare until its next term.
Nine runs failed through mistakes in the new tests, such as a stale genesis file, or a namespace that forwarded no packets. All were run again, but for a last step that asked a peer limited to 200 kB a second for 1 MiB in 3 s.

**Still unchecked:** P7 at its heaviest on a quiet machine; real routers, NAT-PMP and IPv6; the 257th change of council; the vectors of single signatures, which no command takes; forks made by rolled-back stores; and the reading room with files that are not text.

## The third check of rows 45 to 74 and 86 to 88

It ran at 6c977cd, and four runs at d0133c8. Later fixes were not checked, and [repair-20](bugs/repair-20.md)'s only in those four. The rules judged about 83,000 calls and inquiries. No call got a wrong answer, and nothing saved was lost. **One row is broken: P7's limit on failed writes,** which is [outside-120](bugs/outside-120.md). The code of the new runs is not in the project.

- **Six storms** on real disks, with seeds from 730411 to 730419, had about 180 faults, several at once. Two had the public timers. Stewards were wiped, rolled back, replaced and cut off from power, and their logs were cut short, flipped or removed. Disks were full, unwritable, unreadable and unmounted, two peers lied, and a peer was paused for 20 s as it left.
- **One of them was an upgrade from 36f2395,** through a power cut everywhere. It failed the rules for 15 calls that we cut short by killing the gateways, and for four reads that saw one such write. With those calls taken as refused or unknown, its puts and gets broke no rule. **The judge can fail:** one stale read that we planted in that record broke four rules.
- **All seven holders left at once,** in four runs, while five were paused for longer than the grace, two had disks that came and went, and their heirs were killed. Each store was deleted when `leave` allowed it, and everything was read back. In two runs a leaver waited after a failed sync, said that it needed a restart, and left once it had one. In the first run two leavers were still waiting after three minutes; we had not restarted them or kept their logs, so we only infer the same cause. One more run never began, because our genesis was invalid.
- **Stewards' syncs stalled for 3 s,** 43 times in 45 s. One steward logged that its ledger was `older than an epoch that others hold`. That was true for the moment, and it caught up by itself: the ledger then went on without each steward in turn. Only the advice in that message misleads, and [the guide](../docs/operating.md) now says so.

| rows | result |
|---|---|
| P7 | Reads were not starved at 290,000 datagrams a second from 1,024 addresses. **23 to 34% of the writes failed,** where a fifth may. |
| P45 | Held for the specification's vectors, through `verify`. |
| P46, P70, P72 | Held in three replacements under load, and one test each of replacements in quick turn, of the refusals of `nominate` with expired invitations, and of cancelling. |
| P50, P53, P58 | Held in the runs of leavers, where 30 blocks had seven copies in the end. The receipts themselves were not watched. |
| P51, P52, P54, P61 | Held in the storms, which had nine power cuts everywhere. Reports were not matched to each fault. One test each of a member with a damaged proof, and of false accusations. |
| P66, P67, P68 | Held: there was no `equivocation`, every steward answered again, and stewards that were all rolled back in a power cut waited. Their silence while they caught up was not checked. |
| P49, P59, P60, P64, P65, P71, P73, P74, P87, P88 | One to three tests each, some of them in `e2e`, whose nodes may share a process. P60 was checked only for bandwidth, and P64 only for addresses that change. |
| P86 | Only that no node crashed among the liars and the floods. Random messages were not sent again. |
| P47, P48, P55, P56, P57, P62, P63, P69 | **Not checked this time,** but for P69's absent steward. Nor were NAT, a steward that lies, or an upgrade node by node. |

## The third check of rows 1 to 44 and 75 to 85

It ran on five cores of a crowded machine, one network at a time, with seeds from 9301 up: six storms at 2cc1e8b7, and four storms and the single tests at ded60352 with the fix of [outside-100](bugs/outside-100.md), a small bug that we found by reading.
No call got a wrong answer, and nothing saved was lost but what we destroyed on purpose. One run failed after its storm, through our own mistake: it began a `move` with the stewards down and a genesis that had no seeds.

The ten storms, two of them with the public timers, took **54,929 calls and 563 looks under 277 faults**, and liars falsified 33,031 replies.
The faults were 101 kills, stops and pauses, 30 power cuts (7 of every node), 63 disks that were full, unwritable or unreadable for a while, 47 times that stores were wiped, rolled back, unmounted or damaged, 11 times that stale members answered alone, 23 changes of lie, and 2 mass losses.
Five storms had about 7,000 further calls, whose code was not kept: blocks and folders written over each other, and three rivals who appended to one block by conditional writes amid conditional deletes and prunes.

**The judges can fail.** When the rivals left out one condition in ten, their judge found a lost write and two that had replaced the same revision. After the mass losses the rules for within f flagged 246 reads.

| rows | result |
|---|---|
| P1, P2, P3 | Held in 34,926 answers, 19,186 reads against a floor, and 28,757 reads of what was written. |
| P4, P12, P13 | Held: every storm's saved revisions were read back, with the same exceptions as before. |
| P10, P11, P26 to P30 | Held in 17,680 fresh or absent reads, 11,023 reads by number, 3,693 paths and 1,164 confirmed logs. |
| P14 to P18, P20, P22, P23 | Held in 8,219 saved writes, 2,229 of them conditional, and 3,091 conflicts; in 2,998 prunes and reads of pruned blocks; and in the rivals' 3,701 writes, 167 deletes and 146 prunes. |
| P19 | Writes and fresh reads came back after every round beside two liars. That every kind of request works under each lie was not checked again. |
| P24, P25 | Held in 198 writes after a revocation, and in the rejections over a quota. The overshoot was not measured. |
| P31 to P33 | Held in 899 answers with a gap. Three gaps were opened in the cohort of the list of folders while six `add`s raced, and healed without a trace. |
| P37, P38, P41, P42 | Held in every storm's restores and receipts, and in 818 confirmed lists. |
| P43 | Held in 779 writes, of which 288 replaced the other kind and named its revision. None of 83 deletes of a folder was silent. |
| P73 | Held once with the stewards dead and two peers at a time out: an interrupted `move` was run again, and 290 writes in order, 53 folders and the list arrived. |
| P75 to P80, P83 | Held in the looks, the findings at the end of each storm, 249 calls of `where`, and the outcome of every call. A `damaged` amid the faults was not judged. |
| P5, P21, P35, P36, P39, P40, P82, P84 | One test each. |

**The cause of [archive-84](bugs/archive-84.md) is still unproved.** Its failure did not come back. With a trace built in, nine gaps showed six times that a read refused with a gap is followed at once by a confirmed one without, so that moment is real.
But it never fell on the first volume, which alone would have been marked, and in six of those gaps a program with the fix taken out left no mark either.

**Not checked this time:** P6 to P9, P34, P44, P81 and P85; slow lines; unanchored proofs and forks; mending the list after a write-off; and a holder that is paused for longer than its wait, since our pauses lasted seconds.

## The check with a steward that lies

It began at bc8f4163, and ended with the four fixes below. Every node was its own process, and one steward of four ran a patched build. That code is not in the project.

- **Its replies** were fuzzed, replayed, refused or delayed, or showed forged epochs, charters, successions, stamps and findings. It also falsified all that no signature covers, leased every seat, and dropped transactions that it had taken.
- **Its transactions** called every peer silent, convicted peers, showed wild clocks, and voted to evict, to invite and to shrink the council.
- **In four runs it was two processes with one key,** each connected to different honest stewards, which proposed and voted differently.
- **Meanwhile** peers were killed and paused, and honest stewards had 46 faults: 20 kills of one to three, 7 pauses, 8 rollbacks, and 11 wipes of one to three.

The clients were the usual load, and commands that register, cancel, grant, revoke, vote and nominate. Eleven runs passed, one of them with the public timers. They had **51,804 calls and 859 looks**, amid 14,549 false replies, 1,136 false transactions and 2,479 steps of consensus that were signed twice.
Three other runs with the liar failed, and showed [stewards-60](bugs/stewards-60.md) and [stewards-61](bugs/stewards-61.md). No read or write got a wrong answer in any run, and nothing saved was lost but one block that we destroyed.

| row | result |
|---|---|
| P19, P76 | **Broken:** false addresses held up handovers, so that writes were refused, gaps opened for a while, and the verdict was `damaged` (stewards-61). They held after the fix. |
| P24 | Held in 14 revocations. |
| P46, P70 | Held: all four stewards were replaced in turn, the liar last, and 12 old blocks stayed anchored though it served false bridges. The refusals of `nominate` were not checked. |
| P61 | Held: nobody was evicted. |
| P66 | Held: the stewards' files agreed on all 1,165 epochs, and there was no `equivocation`. |
| P67 | Held: every wiped or rolled-back steward came back by itself. Its silence meanwhile was not checked. |
| P68 | Held: two were wiped at once three times. When all had been wiped, the liar's `--found` started no ledger, and they went on from one folder. |
| P69 | Held: the ledger always went on, and no steward's folder passed 10 MB. The longest wait for a block that we saw was about 6 s, beside the two processes. Floods were not tried. |
| P71 | Held: two honest votes, one of them cast again, carried nothing, and the third did. None of the liar's motions was carried. |
| P72 | Held for invitations that were used up or cancelled. Expired ones were not checked. |
| P79 | **Broken:** the liar could take the name off a loss (stewards-60). It could neither hide nor invent one in 72 listings. |

**The guide's procedures** were followed under load, with no liar. The council grew to five and to seven, dropped two dead stewards and then a live one, and replaced and moved one. Each steward was restarted and restored, and three that had lost their folders were given copies.
After each step writes were saved, and old and new proofs were anchored. A new reader with seeds read with all the stewards stopped. The last run passed, with 8,734 calls.
The first showed [stewards-62](bugs/stewards-62.md). Two more failed because our genesis had no seeds, or was published before the council had changed; the guide now says when that is.
Three evictions in a network of seven showed [stewards-63](bugs/stewards-63.md), which broke P81.

**What those runs left out** was then checked on real processes, with the quick timers and no liar. The runs for P67, the full disks and P70 were under the usual load, and its 11,798 calls broke no rule.

| row | result |
|---|---|
| P67, its silence | Held in eight restarts: two each after a crash, a rollback, a wipe and flipped bits. Each time the steward had missed a grant, and in four the others were paused for 4 s so that it could not catch up. A probe asked it eleven kinds of request, one every few milliseconds. It said `busy` 11,740 times, and none of its 3,888 answers came during such a pause, or had an old epoch or entry. |
| A steward's full disk | Held on real ext4 disks: one steward, then the same one restarted while full, then two at once. Each logged `the disk is full`, the first after a minute, and went on by itself once there was room. The ledger then moved with a third steward killed. With two full, the verdict said that the ledger was stuck. With one full and still answering, it said `ok`. |
| P72, expiry | Held for peers and collections, with used and unused invitations, on an idle ledger. It also held for invitations that expired while all the stewards were killed or paused, and for 230 guests who came as the stewards started again. Those admitted before stayed. |
| P70, the refusals | **Broken:** four stewards could shrink to three and move one at once ([stewards-71](bugs/stewards-71.md)). The other eleven unsafe or invalid nominations were refused and left no vote, and three safe ones were taken. They had dead, moved, doubled and unstarted stewards, wrong addresses and wrong keys. The 257th change was not tried. |
| `add` after a write-off | Held with three members of the list's cohort dead, and with all seven wiped. Before the vote, `--mend-list` failed and said why. After it, each of three folders was added at the first attempt, the last with `--mend-list`. A new reader then listed and restored them byte for byte with no warning of a gap, and after `acknowledge` the verdict was `ok`. |

## The check of NAT, IPv6, upgrades and the rows that had been skipped

It ran at aaebbd14. The second upgrade, the relays that moved, the thousand strangers and P8 ran at 45086479 or just after, and three runs were repeated with the fix of outside-150. Every node was its own process, on five crowded cores, but for tests of `e2e`, in which we did not check that.
The rules judged about 110,000 calls and inquiries. No call within f got a wrong answer, and every saved revision that we asked for came back. **P8 is still broken, and P64 was broken in two new ways.** The code of the new runs is not in the project.

**The judge can fail.** One stale read, planted in the record of each storm, broke four rules. It also flagged the real stale reads of the rollbacks below.

- **Two upgrades from bc8f4163,** with the public timers, took nine peers and four stewards one at a time under the mixed load. Old and new gateways ran side by side, and the same homes were used by old and new commands in turn. Six nodes then went back to the old release, the network had 12 faults with a power cut everywhere among them, and the six were upgraded again. All held.
- **Behind NAT,** six of nine peers used relays, three of them behind symmetric NAT. Two and then all three public peers were killed, three routers changed address, and 12 more faults followed. Calls worked within 24 s of each step, in two runs. In three more runs every relay moved.
- **With IPv6 alone,** a network held through 13 faults, and another held with four peers at homes, two of them behind firewalls. Clients with only IPv6 also read and wrote at peers with both families, in up to 7 s while the cores were full.
- **With both families at homes,** a client with only IPv4 was refused, in both runs. That is [outside-151](bugs/outside-151.md), which has since been fixed. The first run also showed [outside-150](bugs/outside-150.md), which is fixed.
- **Rolled-back stores made no fork.** Four times, three members voted, were rolled back at once, and were asked to vote for a rival in the same term; each refused. In eight more rounds an ordinary writer's second write fell in a later term, and both writes survived. Where three whole folders were restored within a heartbeat, some stale reads passed for fresh and some conditions did not hold, which is beyond f. In a ninth round all the stewards had been rolled back behind the peers, and waited as P68 says, so that run timed out.

| rows | result |
|---|---|
| P6, P9 | Held. All seven signers died and were written off, and one came back while newcomers crashed. All 30 blocks had seven copies after 66 s, and it sat in the cohorts of only 12. The tests of lone holders in `e2e` passed too. |
| P8 | **Broken,** as [faults-3](bugs/faults-3.md) says. In one run of `town` with 23 peers, the p99 was 213 ms up to 64 KB and 696 ms above. |
| P34 | Held: 78 calls below a floor were refused after every node was rolled back, and 120 damaged `floors` gave exit 2. A home whose `floors` is deleted is a new reader. |
| P44 | Held in the reading room's own tests, in Chromium against a real network, with no other load. |
| P47 | Held: the largest proof cost 40 checks of signatures, and those with too many signers cost none. |
| P48 | Held in three tests of `e2e`. |
| P55 | Held: 26 peers of both releases stopped within 9.9 s, and none of 2,976 steady writes failed. |
| P56 | Held once: 24.5 s. |
| P57 | Held after a stop, a kill and a pause: a peer that had missed 5.2 MB of 52 received 5.4. |
| P62 | Held with the public timers: two cheats were reported and evicted within 150 s. |
| P63 | Held, in a weak check: 14 outsiders won no seat in 32 returns, half with empty stores, while 16 seats fell vacant. They did not lie or `leave`. |
| P81 | Held in 12 outages and a stuck ledger. Evictions and full disks were not tried. |
| P83, P85 | Held in the gateway's own tests, and for freshness in the storms. Memory was not measured under faults. |
| P86 | Held: 194,344 random messages of 112 kinds, from a stranger, a peer and a steward, crashed nothing, and the test of a thousand strangers passed. Floods were not tried, and their open bugs stand. |

**Not checked:** 40,000 peers; real routers, and port mapping; liars behind NAT or during an upgrade; an upgrade of hidden peers; a machine that is rolled back with its memory, which could vote twice; and P34 through a real power cut. The power cuts of these runs were kills, which drop no unsynced data.
Our first run behind NAT was stopped, because it wrongly waited for seven holders while two were dead and not yet unseated.

## The fourth check of rows 1 to 5, 10 to 43 and 75 to 84

It ran at ten commits from 817374dc to 9ed2ef39, after the changes to the write path, the store's recovery, the release and `where`. Later commits were not checked. **It found no broken promise.**
The rules judged 67,078 calls, 14,179 inquiries and 1,038 looks, and 6,463 further calls had rules of their own. Fourteen storms had 302 faults and 72,201 false replies. The code of the new runs is not in the project.

- **All nine storms that CI runs** passed at the first try. Seven had five cores to themselves, and the two long ones with the public timers shared them with up to three other networks.
- **Five storms on seeds 48101 to 48104,** two with the public timers, added rival conditional writes amid deletes and prunes, and `where` of a large folder. In three, two stores also lost a file for a while, their index or the end of a log, and in two of those a peer left. In the other two, two peers lied while honest ones moved, or paused in threes.
- **Twice, the last holder lacked a file of its log** after six of seven were wiped. `leave` exited with 1, and when the file was put back all 60 revisions and the whole folder came back.
- **The judge can fail.** We planted two bugs in one build: it called a few saved writes refused, and never synced its log. The first broke "no effect" in 21 calls, and the second left a gap after the power cut, for which the storm failed.

| rows | result |
|---|---|
| P1 to P3, P10 to P20, P22, P23, P25 to P30 | Held in the storms. Beside two liars, with the public timers and on crowded cores, conditional writes once took 48.5 s to return after a power cut everywhere; we did not find out why. In three other runs with those timers it was 15 to 19 s. |
| P4, P5, P31, P32 | Held in the mass losses, with the last holder, and when all seven founders left. Omissions were reported. |
| P24 | Held in every storm, and in one test with members that had missed the revocation. |
| P37, P39, P41, P42 | Held in the storms, and in two runs with lost chunks. |
| P34, P35, P40, P43, P83, P84 | One test each, of the floor after a rollback for P34. The storms judged the gateway's answers too. |
| P75 to P77, P79, P80, P82 | Held in the looks and the findings, and every call returned with a documented code. |
| P78 | Held but for one word. Of 156 searches of a sound folder, 153 exited 0, three exited 4, and none called it absent. Three that exited 0 had files in the JSON's `lost`, which means lost or out of reach. Each of those came within two seconds of an outage of each of the seven honest peers, and one was in a storm with liars. Whether they also had the files in `unknown` was not recorded. A scripted test then showed that the text could call such files lost ([verdict-120](bugs/verdict-120.md)). After the mass loss, `where` named just the 112 files of 170 that `restore` lacked. |

Three runs failed through our own mistakes. One had an invalid genesis, and two did not tell the judge of the large folder, which was the only name that `ls` then seemed to invent. One of those also gave the leaver only 20 s after the storm. With the same seed and a longer wait, it left with exit code 0.

**Not checked:** P21's limits, P33 but for gaps that healed by chance, P36, P38 after a write-off, P81, damaged homes, unanchored proofs, forks, slow lines, a leaver with the public timers, and that `damaged` is said only when it is true.

## The fifth check of rows 1 to 5, 10 to 43 and 75 to 84

It ran at 4271e752 and then at 834c1b9a, two networks at a time on a busy machine. Later commits, which change `where` and the store's probe, were not checked. **It found no lost data and no wrong answer, and one new bug:** `leave` does not end while a block keeps being pruned ([outside-180](bugs/outside-180.md), since fixed).
The rules judged 49,432 calls, 10,767 inquiries and 709 looks. Eight storms, on seven fresh seeds from 59301 to 59310, had 251 faults and 51,409 false replies. The faults included power cuts, full and failing disks, and mass losses. The code of the new runs is not in the project.

Six storms passed. One failed of outside-180, and in a run of its own a leaver then stayed through 117 prunes in 70 s, and left 8 s after the last. The other failure was our repeat of that storm, which gave `leave` a wrong path and so never ran it. Neither broke a rule of the record.

| rows | result |
|---|---|
| P1 to P4, P10 to P20, P22 to P32 | Held in the storms. Beside two liars, with the public timers, conditional writes took 51.2 s to return after a power cut everywhere. The fourth check saw 48.5 s there, and we still do not know why. |
| P5 | Held in the three tests of `e2e` for unanchored proofs and forks. No storm had either. |
| P21 | Held for 24 names and 9 sizes, by command and by HTTP. |
| P33 | Held with three, four and five members away for about 6 s. Reads then had no gap, the verdict was `ok`, and the findings of the handovers stayed, as resolved. |
| P36 | No read of 1,743 was stale or wrong while all seven peers outside the cohort lied to 48 readers. It was slow: when they corrupted, denied or withheld, 22 to 27 reads ended well in 7 s, against 805, and 24 were refused while they withheld. Members were limited to 2 MB/s. We did not count what one bad cache costs. |
| P37 to P39, P41, P42 | Held. After a cohort was wiped and written off, `--dry-run` restored nothing, `add` uploaded the 3.5 MB of 28 that it had foretold, all 40 files came back, and a second `add` uploaded nothing. |
| P75, P77, P79, P80, P82, P83 | Held in the storms' looks, findings and calls. |
| P76 | None of 79 looks said `damaged` in a storm in which only two peers were harmed or lied, beside stewards' outages. Seven looks said it in the five storms with wider outages, and we did not match them to the faults. The mass losses were called `damaged`. |
| P78 | Of 251 searches of a sound folder, none called it absent and one exited with 4. One, at 4271e752, had files in `lost`, close to an outage of all seven honest peers; its `unknown` was not recorded. After a mass loss, `where` named the 8 lost files of 120. |

**Not checked:** P34 beyond the storms' floors, P35, P40, P43 but for its warnings, P81, P84, damaged homes, slow lines, and a leaver with the public timers.

## The last check of rows 45 to 74, 87 and 88

It ran at 4271e752, in a quarter of an hour, with existing tests and the lying steward of the check above. **It found no broken promise,** and no run failed or was repeated to make it pass.
The rules judged 29,689 calls, 1,738 inquiries and 662 looks, with every node as its own process. Many of the shorter tests have assertions of their own and no load.

- **A storm of bad disks,** on seed 190190, had 27 faults: kills, pauses, stops, power cuts, and disks that were full, wiped, rolled back, unmounted, unreadable, unwritable or had flipped bits.
- **A storm with lying peers,** on seed 190191, had 4,907 false replies and three other faults.
- **A lying steward ran as twins,** with at least 1,743 false replies and 533 double signatures, while honest stewards were rolled back, wiped and killed.
- **At 0f1699a3,** after late changes to the log, to downloads and to `where`, we ran one more storm of bad disks (seed 190192, 12 faults) and three tests of repair. Their 3,581 calls broke no rule. Nothing else was run again.

| rows | result |
|---|---|
| P45, P46 | Held. Altered proofs were rejected, those of 753a175 verified, and proofs stayed anchored after every steward was replaced. |
| P49 | Held in two tests with no load, one with the stewards down. |
| P50 to P52, P54 | Held in the storms, with one holder of seven, with restored stores and damaged proofs, and when every process was killed at once. |
| P53 | Held in two tests within one process. From outside we saw only that nothing was lost when peers left. |
| P58 | Held when all the founders left at once, under 7,421 calls, and when a leaver's store had vanished. |
| P59, P60 | Held in two tests of full cohorts, one of `--max-disk` and one of `--max-bandwidth`. |
| P61 | Held against false accusations, an owner who prunes during a hearing, and the lying steward. |
| P64 | Held under load for peers that moved with the stewards down. NAT was not tried, and [outside-151](bugs/outside-151.md) was still open. |
| P65 | Held: writes ended 14.7 s after the stewards lost their quorum, and reads and repair went on. |
| P66 to P69, P71, P72 | Held beside the lying steward, and in the tests of forgetful stewards, two ledgers, flipped bits, votes and cancelled invitations. No epoch was signed twice beside the liar. |
| P70 | Held in the tests of replacement and of `nominate`, without the usual load. |
| P73 | Held in four tests of `move`. |
| P74 | Held under 1,918 calls, with steps of up to a year. |
| P87 | Held for overheard reads on real processes. The bounds on amplification were checked only within one process. |
| P88 | Held for newer files on real processes, and within one process for a newer index and other rules. |

**Not checked:** storms with the public timers; NAT and relays; floods; expired invitations and a steward's silence while it catches up, but for the tests of their packages; a council that grows, shrinks or moves under load; `move` amid faults; and clocks whose rates differ. We planted no bug this time to show that the judge can fail.

## The check of all rows at 0eb52352

It ran at 0eb52352, with a new recorder, checker and verifier of proofs, whose code is not in the project. Later commits were not checked. **It found four bugs. In the storms within f, no saved revision was lost and no stale read of a block was marked fresh.**
Ten storms, four of them with the public timers, had 85,540 calls and 583 faults: outages, partitions, power cuts, liars, harmed disks, and nine changes of the council. The load had folders, lists, logs, prunes, revoked writers and a quota, and five storms ended with a `move`.
The checker can fail: we planted false answers in a record for 50 of its rules, and it caught them all. We also made 59 scripted checks, and ran 211 tests of `e2e` and `e2e/outside`, of which two failed.

| rows | result |
|---|---|
| P11, P67, P68 | **Broken.** Three stewards that are restored from backups vote again on decided blocks, once they have caught up to the last epoch. If the steward with the whole ledger was then paused for 6 s, the ledger forked and stopped in four runs of five. With no pause, `ForgetfulStewards` stalled in one run of nine. That was [stewards-100](bugs/stewards-100.md). |
| P32, P33, P59, P76 | **Broken.** If a full disk leaves a cohort with a gap fewer than t members that have room, the gap is written off at once. The network is then `damaged`, though every member is back within seconds. That was [stewards-90](bugs/stewards-90.md). |
| P31, P83 | **Broken for logs.** After a loss and a new write, `?log` is marked fresh beside its gap. If all the older revisions were lost, it has no gap and passes `?strict`. That was [reads-50](bugs/reads-50.md). |
| P23 | **Broken.** While one member's disk takes no writes, a read by number returns revisions that were pruned. That was [reads-60](bugs/reads-60.md). |
| P55, P82 | In doubt. On crowded cores, one stop of 25 took 10.7 s, and the test of slow lines failed. That test passed when we ran it once more with cores to spare. |
| P5, P36, P48, P49, P53, P62, P74, P85, P87 | Held in the existing tests alone. |
| P7, P8, P44, P63 | Not checked from outside. |
| all the others | Held in the storms or the scripted checks. |

Five of our own checks were wrong at first, and were changed. For example, one wanted seven copies seconds after a seat had moved, and one cut only the padding off a `floors` file.

**Not checked:** floods, NAT, lines with delay, lying stewards and caches, and the cases of the known issues. The storms had only one leaver, and we did not count the liars' false replies.

## The check of all rows at a83e3f59

It used the same recorder and checker, and later commits were not checked. **Of the 88 promises, 79 held and eight were broken, and P63 was not checked. No saved revision was lost within f, and no stale read was marked fresh.**
Ten storms, three of them with the public timers, had 98,628 calls and 589 faults. The checker again caught all 50 planted answers. The 59 scripted checks held, and the four bugs of the last check did not show. Some rows rest only on the project's own tests.

| rows | result |
|---|---|
| P10, P23, P28 | **Broken.** The home that had pruned a revision read it again from members that had missed the order. That was [reads-61](bugs/reads-61.md). |
| P23 | **Broken** by `move`. That was [archive-221](bugs/archive-221.md), and [archive-214](bugs/archive-214.md) was left. |
| P10, P37, P59, P69 | **Broken**, by the open bugs [archive-200](bugs/archive-200.md), [archive-179](bugs/archive-179.md), [store-3](bugs/store-3.md) and [stewards-23](bugs/stewards-23.md). |
| P7, P8 | **Broken**, by the open bugs [outside-120](bugs/outside-120.md) and [faults-3](bugs/faults-3.md). The machine was very busy. Floods from 1,024 addresses failed 42 to 61% of the writes, and once 22% of the reads. |

Other trials of the same commit broke further promises, each in a case that this check did not have. Their bugs are in the [index](README.md), and each says who found it.

**Not checked:** NAT, lines with delay, lying stewards and caches, and whatever takes a changed client.

## The check that is kept

The earlier checks of all rows used code that was thrown away, so none could be repeated. `TestEveryPromise` is [one command](../docs/promises.md#one-command-for-every-promise) that ends with a table of the rows.
We built it on the storms and their rules, and not on the lab's checker, because only they drive the command, the gateway and folders. It adds cuts and partitions, stewards that are wiped or rolled back, rival `add`s, an upgrade from 7df0df12 under load, and a whole turnover of peers.
Its new rules are for exit code 9, unanchored or forked reads, `where` on a folder, stamps, and the level.

These runs had four or eight cores of a busy machine, so they show safety and nothing about speed.

| programs | seed | networks | calls | other requests | looks | faults | falsified replies | result |
|---|---|---|---|---|---|---|---|---|
| 2014a704 | 380101 | all but `turnover` | 13,122 | 3,458 | 277 | 85 | 5,367 | no rule broke |
| 71a67e56 | 380103 | `turnover` | 9,986 | 2,543 | 114 | 45 | 1,894 | no rule broke |
| 71a67e56, from a fresh clone and an empty home | 380104 | all five | 26,025 | 6,750 | 528 | 191 | 5,951 | no rule broke, but **one wait ran out** |
| 71a67e56 | 380105 | `up` | 4,008 | 839 | 42 | 14 | 5,749 | no rule broke |
| 71a67e56 | 380102 | `disks`, twice | 2,281 | 600 | 33 | 27 | 0 | no rule broke |
| abe78c42, on eight cores, independently of the work on it and on the check | 380104 | all five | 33,886 | 8,124 | 519 | 191 | 14,721 | **54 rows held, none broke, and 41 were not checked** |
| 7d4030e2, likewise, since the read path had changed | 380104 | all five | 36,056 | 8,544 | 499 | 202 | 15,373 | **the same** |

Only the last three runs had all of the changes that the second planted bug led to, and only the last two had those that are described below. The faults do not count changes of lie, votes, or restarts by the operator. The check has evidence for 54 rows of 95, and for many of those it covers only a part of the row.

**The wait that ran out** made the table call P58 broken. Three of seven `leave` commands had not returned after three minutes. Their peers ended by themselves within 25 s more, and everything was read back.
We first blamed the wait for two liars. That was wrong: both had been evicted before the leaves began. An independent trial then logged each round of the release, in this release and in 7df0df12, and found three stretches.

| stretch | what takes the time | in the run that failed | this release | 7df0df12 |
|---|---|---|---|---|
| until the last seat has gone | A cohort lets its leavers go a handover's time apart, which is 12 s. The evictions had left all seven in every cohort, so that takes 72 s at least. | about 70 to 90 s | 40 to 82 s | 39 to 64 s, and one had no seat |
| the grace | It is a timer. | 30 s | 30 s | 30 s |
| the wait for receipts | A copy goes only when all seven members answer in one term, or the wait for the last ones is over. The storm nearly always has a node out. | not logged | 46 of 54 rounds that freed nothing had a member silent | 33 of 41 |
| the slowest `leave` | | 180 to 205 s | 131 s | 134 s |

The last two columns are one run each, side by side on four cores each. With three networks of each release on the same four cores, no leaver of either had finished after 186 s. So we found no sign that the product has become slower to leave. The split of the run that failed is inferred from its terms and from these runs, since it had no such log.

**The test was wrong.** It kept the outages going until the last `leave` had returned, and gave that three minutes from its start. But [a later term may begin the wait again](../docs/design.md#repair), and each restart brings a term, so no time is promised while outages go on. Even one wait is too much: the timers alone come to 72 + 30 + 90 = 192 s.
The outages and their three minutes are as they were. The seats must now be gone after 150 s of them, which the old limit implied. If a leaver is still waiting at three minutes, the outages end, and it has the documented wait of three graces, or 90 s.
That allows a leave that takes 180 to 270 s, and nothing else that was not allowed. `TestAllTheFoundersLeaveAtOnceUnderLoad`, whose crashes end, still has three minutes in all.
With a planted bug that keeps leavers in one cohort, the new step failed on both its limits. In the last two runs above, the leaves took 95 to 157 s, so the old limit would have been met too.

**Three more faults of the check** came to light then, and are mended.
- With seed 380104 the liars never bluffed. They were pardoned before they had been evicted, and so had no seats. They are now pardoned again.
- After a failure, later steps on that network were counted as held, though their errors could not be seen. They are now not counted.
- The rule on rival `add`s bore on no row, so a breach would have failed the test and left the table clean.

**Planted bugs.** Each was built with `go build -overlay`, and run on `disks`.

| bug | what the check said |
|---|---|
| A segment is never synced. | It failed. After the power cut the list of folders kept a gap, and five conflicts had no rival. The run ended there, so the loss itself was never read back. |
| One confirmation makes a read fresh. | All five runs failed, but the first four only because reads were fresh and not anchored. **It took four changes to get a stale read,** which three rules then caught. We had guessed that restarted members would confirm old revisions, but they confirm nothing. So members are now cut off while they keep their leases, just after writes have worked, and the others cannot bring them up to date. There are also readers with no floors. |

The first showed a message with a false cause: an `add` whose base is lost and written off while it runs blames another writer, though it also names the gap.

**Not checked:** P7 to P9, P21, P25, P33 to P36, P39, P40, P43 to P45, P47 to P49, P55 to P57, P59, P60, P63 to P65, P68, P69, P72 to P74, P81, P82, P84 to P88, P90 and P92 to P94.
Nor are the parts of other rows that take a changed writer or steward: backdated proofs, proofs that are held back, and stewards that lie. Rival `add`s are judged only for real conflicts with no effect, since no command shows which revision an `add` began from.

## The check with gc, listings and exports

Two more owners now add, check, list, delete and prune a folder beside `gc`. That brings in P73, P94, P95 and P97 to P99.
With a planted bug, in which `gc` marks nothing as needed, P37, P95 and P98 came out broken. Each run below had 100 s of faults and ten cores, on a machine whose other cores were overloaded.

| commit | seed | calls | networks that passed | what failed |
|---|---|---|---|---|
| `3c54c881` | 30753 | 33,118 | 1 of 5 | On `up` and `turnover`, an erased revision was reported as unanchored, for good. The other two failed by faults of the check. |
| `169f144d`, with `ff9abca8` merged | 19260 | 35,414 | 4 of 5 | On `upgrade`, one such report was made, and resolved. |
| `827dc666` | 27565 | 22,698 | 5 of 5 | Nothing. Of the 104 rows, 60 held and 44 were not checked. |

No call got a wrong answer in any of them.

**The bug.** A member is away with an unstamped revision, while the others erase it and close its term. It returns, finds that nobody has a stamp, and reports that.
The report is now resolved when the order arrives, and after the second run the member also asks for orders before it reports.
A newcomer can still be handed such a revision before the order, and must then report it. So after the first run the check was changed to accept that finding, only if it is resolved, and only for the owner who has no retention.

**Faults of the check.**
- The tenant asked for a retention, which cannot be chosen at level 4. There it now has the default, and runs `gc`.
- With the public timers we expected an export to be anchored within three minutes. Stamps take ten, so there it must only be fresh.
- With those timers we also expected erased bytes to leave every disk in three minutes. Two former stand-ins kept them, and would have for their day of grace. They now ask for orders in each sweep, which is still too rare for the check, so only the quick timers have that step.

**Found by hand, and mended.** `move` and `export` left out hidden chunks that kept revisions needed. A void order came to life when its writer had a grant again.
A recovery key acted on its own collection from another's home. `add` took a writer's junk under a chunk's second name for the chunk. `export` did not name the proofs that it could not read.

## With S3, the recovery key and rot

The check now also has S3 clients, a writer who tries to leave its prefix, a theft, a file that rots on every disk, and a read while the ledger is down. That brings in P39, P65, P96 and P100 to P103.
These runs had one network at a time, on four cores.

| seed | networks | faults for | result |
|---|---|---|---|
| 41001 | `up`, beside four to six other networks | 80 s | P99 broken: a deleted file was on eight disks after `gc`. P103 broken, by a fault of the check. |
| 41002 | `up` | 40 s | P103 broken, by the same fault. |
| 41003 | all five | 80 s | All passed, with the mended `gc`. |
| 41004 | `up` | 100 s | It passed. |

**The bug.** Seven members kept an unfinished write of a chunk, whose order `gc` had cancelled. [That is mended](freeing-space.md#our-wrong-guesses). The eighth peer had a copy in a log file too small to be compacted, and by the code it had released that before the erasure. [That is not mended](freeing-space.md#what-is-left), and the manual now says so. The step still wants every disk clean, so it can fail that way.

**The fault of the check.** The S3 library remembers the first secret that a client has signed with, so the uploads with a wrong one were signed rightly.

**A stricter rule.** A resolved `unanchored` finding was excused by its name. Now the cohort must also confirm that its revision is gone.

**Two tests that failed only on starved cores** were both at fault themselves.
- The test of clashes failed in 4 of 5 runs. It took its backup before the last writes had stamps, and their term closed before the disk returned. They were rightly served as unanchored, and reported. It now allows just that, for the revisions that have no stamp in the backup.
- The test of adjacent releases failed in 2 of 2. Three votes outlasted the twelve epochs that it allowed, and the level rose before a steward could be turned back. It now measures a vote first. Two of its 9,600 calls also ran out of their 3 s in a handover, with about a third of a core for each network. That limit stands, so the test needs cores of its own.

**After the last fixes,** at `e51c435fd`, the whole check ran once, with seed 8760, and passed. [The manual](../docs/promises.md#the-latest-result) has its counts. The simulator found no violation in the 10,000 seeds from 42000000, which took an hour of processor time.

## Races with gc, S3, imports and an upgrade

A separate harness, which is not in the tree, drove the built programs with every node as a process and the local timers. Its rules came from the manual.

| network | load |
|---|---|
| 9 peers | Blocks, with many writes cut short. `add`, `delete`, `prune`, `cancel` and `gc` race with retentions of 0, 3 s and a day, often just as an order falls due. Two S3 gateways serve versions, multipart uploads and conditions beside `gc`. Exports run beside it all, and a thief is replaced. |
| 9 peers, filled by `7748687b` | Blocks, folders, prunes, grants and receipts. It restarts under load with three peers late, rises to level 7, and takes the first network's exports while `gc` runs and `import` is killed. |
| 7 peers | Writes are cut short, and readers who each reach different members then read them in turn. |

Two peers lie, or return with old or empty disks. Other peers, stewards, gateways and commands are killed, paused or cut off, and sometimes all nodes are killed at once.

| seed | commit | calls | result |
|---|---|---|---|
| 1 | `96ef560e` | 9,960 | It had only the first two networks. The harness took "no answer" for success; judged again, the record held. |
| 3 | `96ef560e` | 15,927 | A resumed `import` exited with 4, because `gc` had carried out the orders that it had brought. The manual says so, and later runs go on with `--restore-erased`. |
| 5 | `994b3138` | 11,178 | **Wrong answers after `--restore-erased`.** |
| 6 | `6aa6b8db` | 10,214 | One rule failed by a fault of its own: a put of unknown outcome took effect after the export. Judged again, the record held. |
| 7 | `6aa6b8db`, with the mend of `c4f2d3ce` | 23,101 | All held. |

Seed 7 had 16 changes of lies, 6 old or empty disks, 26 other faults of nodes, 124 of gateways and 147 of commands. Of its 10,459 fresh reads, 4,232 returned a write that had not been acknowledged. In each run with all three networks, six wrong answers were planted in the record, and all were caught.

**The bug.** `--restore-erased` writes old revisions above newer ones, and S3 took them for new. An old tombstone then made every version but the current one answer 404, an old null version took the current one's id, and a deleted version came back. Now a revision between two copies of the same one counts as late, and deletes nothing that is newer. `TestRestoringWhatWasErasedLeavesTheVersionsAsTheyWere` covers it. A live version that is written late is still listed just below the current one, and not in its old place.

**Rules that were replaced.** An object that `import` names as held back need not be there until the flag is given. A key with a write of unknown outcome need not equal its source. In its place, every version that was saved before the export must be imported, which is the rule that showed the worst case of the bug.

**Held,** as far as the rules reach: P2 to P4, P10, P12, P14 to P18, P23, P24, P26, P28 to P31, P37, P41, P42, P61, P73, P89, P91, P94, P95, P97, P98, P100 to P102 and P107.
**Not checked:** the other rows, the public timers, power cuts, more than f bad members, quotas, `export --from-peers`, and whether erased bytes leave the disks. The third network also passed on `e7d87ff6`, so it does not reach the rarer ways in which a fresh read went back.

Beside a `gc` with a retention of seconds, or in an outage, an export can exit with 4 or 9, and a `cancel` that races with `gc` or another cancel often exits with 4.

## Upgrades, spare copies, races, moves and erasure

A separate harness, which is not in the tree, drove the programs of `8a94a136`, with every node as a process. Its rules came from the manual, and each was written before the first run of its scene.
The README's `up` and its commands for folders were run first, from a fresh clone. The other networks were founded as the steward's guide says, with the local timers unless the table says otherwise.

**No saved revision was lost, and no answer was wrong.** The last run of each of the 15 scenes makes 15,501 calls, amid 37,564 falsified replies, and 4,292 revisions were read back at the ends. All 71 false entries that were planted in copies of those records were caught.
The machine was overloaded, so no time was judged.

| scene | what happens | calls |
|---|---|---|
| upgrade from `7748687b`, once with each timing | Blocks, folders, grants, a revocation, receipts and prunes. All restart under load with two peers late, and the level rises. Then two power cuts, four changes of council while peers sleep, a power cut, every steward restored from its key while all peers are off, and another power cut. | 748 |
| upgrade from `df229703`, and from `7df0df12` | The same, up to the rise of the level. | 586 |
| late volunteers, from `7748687b` and from `7df0df12`, with the public timers | The upgrade follows a power cut. Four peers of 11 stay off until every steward has been replaced and the power has failed again. | 248 |
| lost marks | Every steward's marks are deleted in a power cut. | 73 |
| spare copies, with all four stewards down, and with two | Ten peers of 20 die in seven steps, four or more of them from one cohort, and two lie. A holder has slept through erasures. In the second, a host sleeps through further erasures after the stewards' return. | 1,432 |
| races | 596 `add`s race plain and conditional puts for their names. Two commands and two gateways fight over two blocks. | 5,957 |
| `move`, in two scenes | Nine moves beside writers, while stewards stop and return, peers restart, or two members miss the freeze and then sit beside liars that sign everything. Then `freeze` and `--undo` amid outages. | 2,280 |
| erasure, in two scenes | `delete`, `prune`, `cancel` and `gc` with a retention of 12 s, two S3 gateways with versions, exports, an import that is killed twice, and 11 revocations with writes under way. | 3,857 |
| sweep | Two `gc`s run while folders need their chunks again, and copies of manifests outlive their originals. | 320 |

In the last four rows two peers lie, and commands, peers and stewards are killed. A power cut shuts down the nodes' ext4 image without flushing it.

**No upgrade, change of council or power cut gave a store a new id,** or left a gap. With two peers late, no answer had a gap even for a moment. With the marks deleted, all ten stores took new ids and the verdict was `damaged`, as the manual says, and every revision was still read back.

**Spare copies** brought every block home, and nothing erased came back. Seven and eight cohorts were then written off, so their blocks read with a gap though nothing was lost. While the stewards were down, every read of a newest revision was unconfirmed or refused. Some reads by number exited with 0, which the design allows if t members have the revision. None did in the cohort that was watched, once three of its members were dead.

**Rules that were replaced after they had failed.** In each case the programs were right.

| first form | why it failed | present form |
|---|---|---|
| Every proof verifies against the client's genesis file. | The stewards had changed since that file was written. | If `verify` exits with 4 and says `unchecked`, `verify --refresh` must pass. |
| No read with a caveat exits with 0. | Two reads by `7df0df12` itself, which has no code 9. | The same, for every other program. That release's warning counts as a 9. |
| `ls` lists no folder but those that `restore` gives with 0. | One restore was unconfirmed. | With 0 or 9. |
| A conflict on a revision needs a newer one in the log. | The condition named a made-up revision of a block that was never written. | Or the log is empty. This record was judged again, and not made again. |

Two more failures came from the harness. It recorded a revocation under the wrong key, and it imported into a collection that already had a block of one name. That import also left out two more blocks while the ledger was stuck, for a reason that was not recorded. The two later imports were whole.
One planted entry was missed at first, because any order excused an export, even a later one. Now only an order that could have been carried out by then does. One upgrade was stopped while the old release was filling it on a starved disk, and the nodes' folders were then moved into memory.

**Held,** as far as the rules reach: P1 to P4, P12, P14 to P18, P23, P24, P26, P28 to P30, P41, P43, P51, P54, P61, P65, P70, P73, P75 to P77, P80, P89, P91, P94, P95, P97, P98, P101, P102 and N70.

**Not checked:** the other rows; partitions and lossy lines; lying stewards; liars during an upgrade; wiped or rolled-back peers; quotas and full disks, and so the room for spare copies; spare copies with the public timers or of real size; multipart uploads and real S3 tools; the recovery key; `export --from-peers`; and whether erased bytes leave the disks.
Each scene had one or two seeds. Beside busy writers most runs of `gc` exit with 4 for a conflict, and they freed only 12 MB in all, so its races were met lightly.

## Terms, proxies, keepers and upgrades

A third harness, which is not in the tree, drove the built programs with the local timers. Every node was a process in a network namespace of its own. A model that wrote none of the product took the rules from the manual, and read the code of proxies and the verdict only to reach their cases.
Each write has bytes of its own, and one judge treats blocks, folders and S3 objects alike. It knows a stale answer by its revision and, for S3 and imports, by the order in which the writes ended.

**No saved revision was lost, and no answer was wrong.** All figures are measured, and count each scene's last run on that commit. The machine was overloaded, so no speed was judged.

| commit | scenes | calls | faults | falsified replies | revisions read back | false entries planted, all caught |
|---|---|---|---|---|---|---|
| `33e36b3b` | all but `crowd` and `keep` | 8,196 | 154 | 23,542 | 1,608 | 161 |
| `6b3952e8` | all but `narrow` and two upgrades | 9,911 | 155 | 19,782 | 1,268 | 139 |
| `46d4fa7c` | all twelve | 10,110 | 193 | 24,727 | 1,729 | 194 |

On `2dc22839`, `crowd` and `archive` were stopped before their last reads, for want of processors. Their 3,730 calls broke no rule.

| scene | what happens | rows |
|---|---|---|
| `blocks` | Commands and two gateways put, delete, prune, read and list, beside `gc`, `export` and `watch`. The retention is a day, so after `cancel` every revision must be there. | P1 to P4, P10, P12, P14 to P18, P23, P26 to P30, P61, P75, P80, P83, P94, P97, N71 |
| `archive` | A folder whose large files come and go, and two buckets with versions, conditions and multipart uploads, beside `gc` with a retention of 4 s. Readers use `restore --sync`, tar files and the public S3 gateway. The last clean export is imported, and its answers count as reads at the time of the export. | P37, P39, P73, P95, P98, P101, P102, N25, N78 |
| `terms` | Seven peers restart every few seconds. Two members miss the writes, and some readers hear only those, two liars and at most one more. | P2, P26, P28 |
| `handover` | Seven founders leave for newcomers, beside two forgers, and their stores are deleted. | P12, P26, P58 |
| `crowd` | 48 gateways read two changing blocks at once, at times while the peers outside the cohort hear only members that are behind. On `46d4fa7c`, 3,767 replies named proxies and 92 named caches. | P26, P36 |
| `narrow` | Writes of up to 1 MB overlap on downlinks of 20 Mbit/s, during repair. | P10, P12, P50 |
| `theft` | Reads by number while an order waits, and the members' files afterwards. A thief deletes, prunes and writes through `replace-owner`. | P24, P97, P99, P100 |
| `spares` | All stewards die, and then all seven members of a cohort, 22 s apart. One other peer lies. | P76, N70 |
| `keep` | A keeper is killed, and sleeps through an erasure. Then every store is wiped. | N74 |
| three upgrades | `7748687b`, `df229703` and `7df0df12` each write blocks, folders, grants, a revocation, a prune and a receipt. All restart as [the manual](../docs/upgrading.md) says, with one peer late. The level rises to 7 under load, `gc` runs, and every node is killed. | P89, P91, N4 |

In `blocks`, `archive`, `narrow` and `keep`, two peers tell the lab's lies in turn, or return with old or empty disks. Up to two others are killed, paused or cut off, one way or both. Stewards are paused, killed or wiped, gateways and commands are killed, and now and then all honest nodes are.

**A planted bug** let t − 1 members confirm a read. The first form of `terms`, with eight peers, missed it. With seven, so that every cohort has the same members, and longer cuts, it found 14 stale reads among 1,407.

**Five dead holders.** [An earlier check](wrong-answers.md) saw only `degraded` with five holders of a block dead and no stewards. Here the verdict was `degraded` with up to four *members* dead, and `damaged` from the fifth on, in all 63 looks on three commits, from the owner's home and from new ones.
A stand-in or a former member also holds a block, so five holders can be four members, and P76 then asks for `degraded`. We found no broken promise. That the earlier harness counted such a peer is inferred, since its record is gone.

**Faults of the harness.** The upgrades first demanded the history of a block that the old release had deleted, after `gc` had rightly erased it. That history is now read back before `gc`. The changelog warns of this, and an owner who runs `gc` before `orders` gets no new wait.
The search for erased bytes first found them on every disk, because another collection's file came from the same seed.

### The scripts of earlier bugs

On `33e36b3b`, 109 of 121 scripts were right at once, on starved cores. These were not:

| scripts | why | then |
|---|---|---|
| `commit/4`, `leads/8` | the open bugs [writes-464](bugs/writes-464.md) and [writes-465](bugs/writes-465.md) | |
| `commit/2`, `council/8`, `gateway/2`, `keeping/4`, `wrong/1` | Their scenes need what was changed on purpose: a `revoke` with no quorum, stewards that start without peers, `wget -r`, a prune that erases at once. | Each was right once its scene allowed for that, with its last assertion unchanged. |
| `gateway/3` | `add` now refuses its tree without `--remove`. The manual says that `rclone` fails there. | not run again |
| `folders/1`, `folders/2`, `liars/3` | They could not set their scenes in time. | Each was right with more processor time. |
| `scale/2` | The lab gave no figures, twice. | **not judged** |

On `46d4fa7c` only 13 ran. Nine were right, and four could not set their scenes: `commit/2`, `commit/4`, `commit/6` and `anchors/7`. The last was right on `2dc22839`.

**Not checked:** the other rows, among them N72, N73 and N75 to N77; the public timers; power cuts that lose unsynced writes; quotas and full disks; lying stewards; liars during an upgrade; and proxies that replay, which only the simulator has.
The record shows that proxies were named, and not how many reads they served. Beside writers and faults many runs of `gc` exit with 4, and they freed only 6 to 43 MiB in a run of `archive`.

## Our wrong guesses

- We expected exit code 6 from a put that has sent nothing, 7 for an edited genesis, and a read of a deleted block to succeed with no lease. The programs were right each time.
  The first repair of that last test accepted any of the block's tombstones; now no saved write may outrank the one that is named.
- Three times the quota's test failed to leave its seven writes unfinished. A writer who has not written lately asks for a permit first, and a new gateway sends large writes one at a time. Each write now has a gateway that has just written.
- We suspected that two short absences, end to end, would let stale reads pass for fresh. They do not. We then expected the verdict to be `ok` after them, and it is not:
  with the timings of `up` an incomplete term is written off after 25 s, not 40, and a write-off counts for good though everybody has returned.
- We expected fresh reads from a cohort with three full disks. Its next term may have to wait for room, so the test now asks for reads, and for no gap.
- That test then left 1 MiB writes unfinished, which can no longer be done: a large write is not proposed until five members have its bytes. It now leaves 196 small ones, against a quarter of the quota.
- The test of a slow `status` waited to see an incomplete term, which may now be written off within three seconds. It missed that, and never ended. It now takes the write-off as well.
- With the public timers, we expected members that had been paused to have every copy within three minutes. Nine copies were still missing, as the verdict said, and peers reconcile only every ten minutes. That is mended: see [faults-4](bugs/faults-4.md).
- The test of slow lines let threads end inside a namespace, and Linux then killed the nodes that those threads had started. Six tests failed of that at 077368d.
- We took `status` for blind to nodes whose clocks are ahead. Our false clock had moved `time.Now` and not the kernel's timestamps on packets, so every datagram looked old.

## What is not covered

- **What takes a member's keys or the wire protocol:** forks, unanchored proofs, lying stewards, false accusations, floods from strangers, lying guides, the bound on what a pass brings to its own address, aiming at a cohort, and the edge cases of Ed25519. `e2e/`, `proof` and the lab cover those.
- **What takes long:** a year of rotation, the hours for which sleepers are awaited, and every figure about speed or scale.
- Changes of stewards, relays, and `bench --against etcd`. The tests of crowds judge only the answers, and do not show that caches were recruited.
- The slow lines have narrow links and queues, but no distance. The stepping clock is one built into the program, not the kernel's.
- With more than f stores rolled back and not caught, old revisions can be served as fresh. That is beyond f, and is logged but not failed.
- These were checked once by hand, and held: real disks that fill; `add`, `restore`, `put` and `get` on nine lines while one peer died and another was paused; proofs and receipts that 753a175 made.
