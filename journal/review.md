# A security review, and two corrected tests

The reviewer wrote none of the code, and read it as a stranger, a seated peer, a writer and one steward would.

## Two tests that their authors had corrected

**`ledger/property_test.go`: the corrections were right, and two were a little looser than needed.**

| correction | verdict |
|---|---|
| Restart the peers before the newcomers join | As strict. The old order rekeyed peers that were not yet enrolled. |
| A report counts as one on a gap only if it names the new term | A gap report with the wrong term could go unnoticed. Evictions are now told apart by their kind, and the term is required. |
| Writable at some instant of the last second of three minutes | The limit is the same, but a ledger whose terms never stop changing has such instants too. It must now also be writable in 90 of 100 samples of the next minute. Measured: 100 of 100 in each of 150 seeds. |

**`sim/judge.go`, `awaitRepair`: right to drop the one quiet instant, but not as strict.** It had two holes.
The watch ended in silence at 150 s, so a shortfall that arose after 50 s could never fail. And a missing copy was timed by peer,
so passing the seat on to another peer that lacked it too counted as repair. Now every shortfall that arises in the 150 s is
followed to its end, and a missing copy or stamp is timed by revision, whoever lacks it. Seeds 1 to 2,000 passed.

## Found and fixed

Each was first shown by a test that failed, except where it says otherwise.

| who | what they could do | fix |
|---|---|---|
| a stranger | Keep every new writer out, and a new member's `Close`, with 500 wasted requests a second. Simulated, at 4,000 a second: 5,698 of 5,698 checks for new writers were refused. | A stranger's first four checks come from a second pool. A seated sender's `Close` counts as useful (that part has no test of its own). |
| a stranger | Hold all 4,096 connections from one host; or, with a few dozen identities, all of a queue's bytes, by announcing frames that never come. Found by reading; only the fix is tested. | Queues are shared by public address, and the last quarter of the connections is for addresses with few. |
| any writer, or just time | A conflict leaves its reservation behind. After 16,384 in a term, a cohort refused conditional writes on new blocks, of **every** collection, until the term ended. | On overflow, the highest of each collection stands for all its blocks. Dropping one would break a promise, and keeping them on disk has no bound. |
| a writer | Take the last seq, which locked the block for the rest of the term, even after the writer was revoked. | Members vote only up to a ceiling that keeps rising. |
| one liar | After a power cut, or in an incomplete term, keep the handover from ever ending by listing proposals without end. They could be signed with any key, and were stored. | A source's chance has an end. Proposals of unregistered collections fail the source. |
| one liar | Hide the stewards from a search, with hints that gave their ids false addresses. | Hints about stewards are ignored. |
| one liar | Make every read of an absent block take 5 s, by claiming a revision and never sending it. | It is shunned after the first, and then waited for no longer than a head is. |
| t members of any *past* term | Answer for ever that their term is open: a stale read marked fresh. | An expired charter is used only after a search as far as the stewards has found no other. Refusing it outright would let a wrong clock stop reads. |
| one steward | Make `Revoke` report success without revoking, by showing the entry from before the grant. | The newest entry from f+1 stewards. |
| a peer with a writer | Get an honest peer evicted: accuse it over a pruned revision, and flood it so that its log, which holds the order, is refused or late. | That acquits. |
| a race | A store that lost a proof between the check of the term and the read still promised, or confirmed a read, as open. | Checked again after the read. The test covers the promise; the read has no seam for one. |

Nothing was found in the verifier, its memory of signatures, the codec, the floors' use in `client`, the release rule within f, or restoring a folder.
The store's log and recovery, the floors' file, the ledger's snapshots and seating, and the command line were not read until [the second review](#a-second-review).

## Left

- **Floods from many addresses.** A few dozen public addresses can still fill a queue, about 260 every connection, and 125 new connections a second drain the newcomers' pool
  (all calculated). Private addresses are not told apart at all.
- **Strangers share one turn at the pacer**, so a flood delays a former member's offers for as long as it lasts. The copy is kept meanwhile.
- **A steward checks one signature for every `Submit`** before any limit applies. The gateway has no limit on slow readers; a public one needs a proxy in front.
- **A revoked writer and one liar can still write**: the liar shows the proposal as pending, and an honest conditional write finishes it.
  The writer cannot tell it from one that t members voted for before the revocation. (Mostly closed by the second review.)
- **Pending proposals that nothing supersedes are kept**, and a liar with a registered collection can add its own during a handover, for as long as that lasts.
- **A peer that always says "busy", or announces false addresses, is never convicted.** The other way round, one whose uplink is
  kept so full that only the shortest replies get out, for a whole hearing, looks like one that stalls. (The first is [now suspended](churn.md).)
- **t bad members can make a former holder release its copy**, by saying that it was pruned (closed since), or just as well by giving receipts and then dropping it.
  And until their charter expires, or while the stewards are out of reach, a past term's t can still fool a client that asks only them.
- **The ledger never forgets an admission.** It grows only as invitations are spent. Forgetting is not cheap to get right: an evicted peer must stay out,
  an old enrolment must not be replayable, and a peer that comes back after a year would need a new invitation. (Done [since](churn.md).)

## Changes to tests, read by someone who did not make them

| change | verdict |
|---|---|
| `TestLastHonestCopy…` waits for the write-off before the holder returns | As strict. No assertion changed. Before, the members could get the copy by their handover, so that releasing it was right; now only the bluff stands between the holder and a release, and the test insists that it was told. |
| `TestRetiredKeys…` sends the forged stamp first, and insists on each reply | Stricter about replies, but it lost a case. The order had been random, and now the late stamp always came first, so it never arrived as an upgrade of a stored proof. **Tightened:** members alternate between the two orders, and none may mark the proof as stamped. |
| A quarter of the lab's clients base conditions on their own floor | Stricter. It adds false conditions, which the load had almost none of, and the checker is told the condition that was sent. Those clients' writes succeed less often, so figures for conditional writes are not comparable across the change. |
| A liar counts against f only from its start until 30 s after its end, and a flooder not at all | Stricter: it only takes excuses away. An eviction is still excused by any earlier lie or flood, and now no longer by a later one. |
| The test of replacing stewards waits for one to catch up before the next fails | Right. It had two of five stewards out at once, which the ledger does not claim to survive. No assertion or limit changed. |
| The outside check lets a conflict pass when the next revision is the same write again | Right, and narrow: only the very next revision, with the same bytes, that no call returned as its own. The design allows that second commit. |
| The simulator excuses a copy that a fault destroys before the writer has heard | The diagnosis is true. All 23 such seeds fail before the change and pass after it. In a trace of each, the honest members held the bytes when they acknowledged, and every one of them was wiped before the write returned. But the excuse was too wide: it outlived the fault, so a write that was acknowledged *afterwards* could have been lost unnoticed. **Tightened:** an honest acknowledgement ends the excuse. The 23 and seeds 1 to 20,000 still pass, and the three planted bugs are caught. The million seeds were not run again with the tighter judge. |
| The simulator's peers follow a prefix that has split twice | Right. Each of the 4 seeds has a second split, and the stand-in asked for two halves only. `membership.refresh` follows every part, and heartbeats start it again while the old route is left. No assertion changed. This rests on reading `refresh`, which the simulator does not run. |
| The outside check accepts a refusal that names a tombstone, while no term is open | The diagnosis is true, but the replacement accepted *any* tombstone of the block. **Tightened;** see [the outside check](outside-check.md). |
| `TestReplayedDatagram…` has a deadline on its read | As strict. It only turns a hang into a failure. |
| `TestStreamsCarry…` goes on if its UDP port is another program's | No assertion changed, but such a run no longer knew that it had tested dropped datagrams: the other program may leave. **Tightened:** the port is now reserved, and the test insists on having it. |
| The old members in `TestALiarCannotDragOutAHandover` also answer `AskClosed` | Needed, and as strict. Without it the handover never reaches the liar's list. With the end of a source's chance removed, or the check of the registry, the test fails as it should. |
| The members in `TestTheLastStampIsNotReleased` refuse offers at first | Needed, since a holder now hands its stamp over, and as strict. With stamps left out of the holder's survey, it still fails. |

## The signature tables

`internal/base/sigcheck` is our own curve arithmetic, so someone who did not write it read it. The shortcut accepts only when [s]B − [k]A, computed with scalars taken modulo the group's order, encodes to the
signature's R. That differs from the true point by at most a small-order one, so ZIP 215's equation holds. The formulas are complete, so no z is zero; s must be canonical; keys that are not get no table.
A mistake in the arithmetic would cause a mismatch, and a mismatch goes to the library. Nothing was found.

## The last changes for speed

These were read, not tested further, for lost data and wrong answers. Nothing was found.

- **Votes out of turn** (`cohort/unsent.go`, `Linger`): a vote raises the bar before it leaves, and a proof or a promise is checked whatever the order.
- **`AskClosed`** is answered only by a member that knows later terms for the whole prefix, and learning those closed the old one. `canWait` changes only the pace.
- **Pieces** are checked against the proposal, and served only with its proof. **Salvage** keeps to the floor, is never fresh, and is off for strict reads.
- **Reused buffers**: only a write's content aliases its frame, and the store has written it before the reply. `Put` copies what it lends. A recycled reply's bytes were read for it alone.
- **`store/tops.go`** is set wherever a head is, and starts empty after a recovery.
- **A leaver's successor charter** inherits the gap and its timer, and cannot push the gap out of the charters that are kept.

## The power cut that comes with a wipe

The simulator's judge was changed after seeds 377104, 669785, 675868, 721208 and 896781 failed, so someone who did not write the change checked it. It is right.

- **The diagnosis is true.** All five fail before the change and pass after it. In a trace of each, earlier wipes at the same instant took the copy of every honest peer that had acknowledged the revision.
  The last holder had neither acknowledged it nor given any receipt since it became provable, and lost it at the power cut of its own wipe.
- **It is as strict as it should be.** Survival is still judged just before the fault, and the excuse covers only what was held then and is gone once the disk is swapped. The first judge excused that too.
  A copy that was acknowledged but not synced would be excused at this one cut, but the swap discards that disk whatever was synced. Restarts and other power cuts excuse nothing.
- **A planted bug is still caught.** With the sync before an acknowledgement removed, 28 of seeds 1 to 2,000 fail (simulated); with it, none do. A missing sync before a receipt was not planted.

## A second review

Another reviewer, who also wrote none of the code, read it as a stranger, a seated peer, a writer, one steward and a failing disk would.

**Read:** all the product code of `store` (with `seglog`, `index` and `disk`), `floors`, `home`, `findings`, `transport/datagram`, `hot`, `piece`, `quota`, `archive`, `gateway`, `client`, `cli`, `peer`,
`quorum`, `cohort`, `repair`, `ledger`, `steward` (with `comet`, `audit` and `annals`), `proof`, `wire`, `codec`, `membership`, `council`, `pace`, `fingerprint`, `survey`, `dashboard`,
`transport/p2p` and `transport/direct`, and most of the rest of `transport`.
**Not read:** the lab, the simulator, the dashboard's templates, and the scalar curve arithmetic of `sigcheck`.

### Found and fixed

Each has a test that failed before the fix.

| who | what they could do | fix |
|---|---|---|
| one liar | Claim a newer term, and when asked for it show the present charter with false addresses for the others. The client cached those. Its next read heard only the liar, and returned a stale revision, marked unconfirmed. | An answer to that question counts only if its charter is newer. |
| one liar | Recruit its fellow members as caches for a revision, with a false size or dead parents. The empty entry hid their own copy, so no honest member served pieces, and a reader who fetches in pieces has no other way. | A member is no cache for its own cohort. |
| one liar | Answer a query for a head with one packet that announces 1.2 MB, which the reader allocated, up to nine times a call. | A question with a short answer gets at most eight fragments. |
| one liar | Keep the proposal of a write that was reported as not allowed, for a later conditional write to finish. | Below. |
| a revoked writer and one liar | Have any conditional write commit the revoked writer's bytes under its own signature, or pass them to honest members at a handover. | Below. |
| t members | Make a former holder drop its copy by saying "pruned". | It asks for the order, and verifies it. The index now remembers which revision that is. |
| a disk | Fail to read the end of the log at a start. The seals there were unreadable too, so synced records passed for a torn write: they were cut off, for good, and the store kept its id. | What cannot be read is a loss, and is left on the disk. |
| a backup | Come back with no finding, and vouch for a term of which it had forgotten the end. | Below. |
| an `add` that was cut short | Leave a chunk's proof with one member. The next `add` skipped that chunk and reported the folder saved. So it did for a chunk whose bytes were all lost. | It skips a chunk only if more than f members say that they hold the bytes. |
| nobody | `get --revision R` said "no such block" when only R was missing. | "No such revision", with the same exit code. |

**A refusal must be true.** Once a signed proposal has left, no reply can show that it is dead.

| option | verdict |
|---|---|
| Call every such refusal an unknown outcome | True, and one line. But a mistyped collection or a full quota would always exit with 6. |
| Ask for a permit before every write | A round trip more for each. |
| Ask for a permit in place of the question whether the term is open, and skip it for a writer who has had one | Chosen. The command line asked that question anyway. A long-lived client pays one round trip for each new writer, and its first write after a revocation, or over the quota, is unknown. |

**A revoked writer's proposal.** The first review left this, since a writer cannot tell a forged proposal from one that was voted for in time. It need not: any t promises will do, and so will any t sources of a handover.
So those that show a revoked writer's proposal are set aside until more than f do. Simply ignoring the proposal would be wrong, for it may be proven and have been read.
If an honest member has one and f others are dead, conditional writes to that block wait for the next term, whose handover takes it after one and a half lease waits.

**A store from a backup.** The peer keeps a mark of how far the log is synced, outside the store. It could have made only a finding of that. But a peer that knows it has lost acknowledged writes should not count
toward the t who hand a term over, so the store takes a new id too. That costs nothing within f, and time beyond it. In `lone-holder` four of one cohort's seven lose their disks, and it now goes through an incomplete term:

| one run each, one core, measured | read misses | write misses | violations |
|---|---|---|---|
| the old id | 0 of 3,349 | 0 of 557 | 0 |
| a new id (chosen) | 0 of 3,349 | 39 of 557 | 0 |

With the old id, the same fault with no honest holder left gives stale reads marked fresh.

Nothing was found in compaction, the index, the floors' file, the ledger's snapshots, seating and checkpoints, the datagrams' keys, nonces, cookies and amplification,
the hashes of pieces, the gateway's paths and token, or the paths and links of a restore.

**One was missed.** A member that lost its disk between closing a term and being pulled from still counted toward the handover. Another reader of the same code found that, and fixed it (d35e73e).

### What landed meanwhile

Every change to product code from 9809491 to 8742d1b was read in the same way. Nothing in them needed a fix.

| change | why it holds |
|---|---|
| An incomplete term opens once the stewards say that the leases have ended | Any two quorums of stewards share an honest one, and the members who are left, with the liars, are fewer than t. With the check always true, four cases of `cohort`'s test fail. |
| Direct connections for writes | TLS proves both identities. Each direction has its own key, and a record's nonce is its number. |
| Signatures checked in lanes | The shortcut can only accept, and only on an exact match. The bounds on limbs were followed by hand, not proved. |
| Fines for junk | They go by identity. No way was found for a liar to make an honest writer send what a member calls invalid. |
| The ledger forgets old peers | An eviction is kept, and a forgotten enrolment cannot be replayed. |
| Suspension of a peer that is always busy | A flood can bring one on an honest peer, but never an eviction, and few at once. |
| Parity, shared windows, bundles, hedges, and votes held for caches | A liar can cost time. Bytes are still checked against the proof. |

`TestTheLastStampIsNotReleased` was changed, and is as strict as it was.

### Left

These come from reading. None was tried.

- **A revoked writer and a liar can still write once** to a block where honest members, with the liars, make over f who hold an unfinished write of its; or while over f members are out.
  Counting only those who show the very same proposal would merely put that off until the next handover, which must in the end take what it is shown. So it stays. ([That was wrong in part](revocation.md).)
- **A backup of a peer's whole folder brings its mark back too,** and a store that has lost only its last second may be past its mark. Neither is noticed. (The first [now is](store.md#a-backup-of-the-whole-folder).)
- **A read error that would have passed costs a copy.** After two tries the store takes the record for damaged, and compaction later frees it.
- **One bad member can keep caches from a hot block.** A fill that fails now bars it for that block, but it can still take their room with other blocks of its prefix. Readers are left with the members.
- **A liar that is first to show a new charter** can give false addresses with it. That costs a slow or unconfirmed read, after which the client looks again.
- **Junk datagrams with forged addresses** can use up a node's allowance for deriving keys, and its reserve for modest sites. Callers that it does not know then fall back to streams, after half a second.
- **Readers share a peer's `--max-bandwidth` by who asks first.** A stranger who asks for all of it, at three capped members of a cohort, can keep others from a confirmed read. (It now takes [dozens of addresses](volunteers.md#whose-bandwidth).)
- **A stranger can take all eight places on a relay,** or all the circuits to a hidden peer, which is then out of reach ([no longer](volunteers.md#whose-relay)). It can also have a hidden peer dial any address on its LAN, though only with libp2p's greeting.
- **Empty blocks count toward no quota.** Nor did pending proposals, so that a writer could fill disks with writes that it never published; [now they do](quota.md#votes-that-are-never-published).
- **A folder can be far larger than its manifest says,** by naming one chunk or listing many times. `restore` writes it all.

## A third review

A third reviewer, who wrote none of it, read every change to product code from 8742d1b to df89782, and some that only their authors had checked. Nothing needed a fix.

| change | why it holds |
|---|---|
| A member wiped during a handover does not count | Lists and proofs are asked of a named store, which checks its id after it has read. Bytes name none, but are checked against the proposal, and the pull comes after them. |
| No lease spans a change of stewards | Any quorum of the old council has an honest signer, who stopped leasing before it signed. A peer never claims a later council than the one it counts. A succession reopens the book of leases. The rule has a test; the race has none. |
| A vote held for caches | It is synced and signed, and every lock released, before the wait. That lasts 1.5 s at most, once in 3 s for a block. |
| Tolls and fines | No wait holds a lock or any budget. Neither a member's wrong clock nor an unknown council makes an honest write invalid. |
| Direct connections, without the low-water mark | Lengths are bounded before anything is read, and an error ends that direction for good. |
| Signatures in lanes, with the assembly | No value straight from `gather` is subtracted, so no limb goes negative. Fuzzing found no difference from big numbers in 672,189 inputs, or from the library in 50,770. |
| Caches only when replies pile up; initialisers unpacked | The first decides only who serves. The second changes no behaviour. |

**Left, from reading:** the toll of a peer with `--max-bandwidth` is shared by all strangers, in every class. A flood of short requests at three such members of a cohort can make them busy for writers too. ([Fixed since](volunteers.md#whose-bandwidth).)

Changes to tests since 9809491 that are not listed above. No built-in scenario changed, nor any rule of the lab's checker, and the simulator's judge only gained checks.

| change | verdict |
|---|---|
| `TestABadSourceCostsOnlyAHedge` | **Its limits were raised,** by 36 ms of simulated time, when hauls came to be paced. The old ones (50, 100 and 200 ms) are not met: a first haul takes 86, 112 and 211. As rewritten, a bad source may add exactly what it could before, pacing is bounded apart, and on a known link there is 1 ms of slack at most. So it is as strict about bad sources, and not about the whole time. |
| The lab's test of a trace and an idle liar is split in two | Every assertion is kept, and the replay must now pass. One case is lost: no write comes before the idle lie, so counting an earlier vote as that lie's would go unseen. |
| `TestACacheKeepsToItsVolunteersLimit` asks concurrently | As strict: the same requests and bounds, and a reply that waits no longer slows the asking. |
| `TestBadFrameEndsOnlyItsStream` has a client for each case | As strict. The sender of the bad frame must still be served, but fines no longer add up. |
| The client's memory is no longer tested for sharing nothing | It now shares, as `Config.CacheBytes` says. Its bound is tested exactly. |
| The headroom test accepts a lower GOGC at rest | It follows the product, and is no fault test. |
| The outside check sends strict reads over HTTP, and accepts a 403 | Only from a revoked writer, which no earlier test has. |
| Reserved ports; the ledger's chaos also suspends peers; fewer replays may be wasted | As strict, or stricter. |

## The last three changes

Someone who wrote none of them read f5fa075, f7da9c5 and f170117, and found no way to lose data, answer wrongly or issue terms without end. Two things were left.
The ledger's rules have no version, so stewards of different builds could diverge ([they have one now](ledger.md#a-version-for-the-rules)). And the extra wait for a crowd of silent peers, under 200 s, does not shrink with short timings.

## From 77db251 to 1e324c8

Someone who wrote none of it read every change to the product, as a stranger, a seated peer, a writer and one steward would.
One thing was serious: a single stranger could make a peer turn away most writes. [overload.md](overload.md#many-clients-the-peers) has the figures, the cure, and a cure that failed.
The rest is from reading, and from the race detector on the packages that changed most.

| change | why it holds |
|---|---|
| Votes and acknowledgements in two steps | The log's end is noted after the record, and synced to. The term is checked after that, and only then is a vote signed. No first step waits for another's second. |
| Pooled buffers | A write's is returned after its reply is encoded, and a cache takes a copy. Frames are joined up to 60 KiB, and borrow only from 64. |
| A stream's window | The batch is released before the reader waits. No handler changes the request that its weight comes from, and a failed write gives back its share. |
| Stewards remember marks | A heartbeat needs a cookie and counts only for its sender. The (f+1)th highest is believed, so neither a stranger nor one steward can have a store disowned. With the stewards down a peer still starts, serves and repairs. |
| Bytes with proofs | They pass the one rule, and are synced before the pull next waits. Wrong ones do not spoil their source's proofs. |
| `Closed.Revisions` | It decides only who hurries. A liar's huge count makes everyone seem behind, so they hurry. |
| Strays surveyed once a term | Only within the grace period. Dropping one takes the same receipts as before. |
| The ledger's queue, the relay's usher, shares of bandwidth, guides | They decide order and delay. None changes what is believed. |

**Left, from reading:**

- A steward remembers one store for a peer. A folder that is restored a second time from the same backup passes for a crash, which matters only if a term that names it is still being handed over.
- A lying steward who withholds a mark can hide a backup, if only one honest steward of those who answer had heard it.
- An old member that is restored between closing a term and being copied answers the rest of that handover, until its first heartbeat is answered.

Every existing test or judge that changed. No built-in scenario did, nor any rule of the lab's checker.

| change | verdict |
|---|---|
| `TestABadSourceCostsOnlyAHedge` | Back at the limits and workload of 3db5689, exactly. The paced version stays beside it for holders, with its limits unchanged. |
| `TestTheSeatsOfACrowdOfDeadPeersAreGivenAwayInTurn` | Rewritten for another design. It is as exact about the rate, to 5%, and newly bounds the wait of cohorts in need. **It no longer says that a small loss waits for nothing,** because now any loss takes turns. |
| `TestANewcomerHurriesIfTheCohortCannotWorkWithoutIt` | Stricter: both old cases with their answers, now given something to copy, and three more. |
| `TestATermThatClosesMidRequestVouchesForNothing` | As strict for a vote. Stricter for an acknowledgement, whose term now closes after the proof is stored. |
| `TestOnlyTheOwnerPrunesEvenWithTheWholeCohortsHelp` | Changed after it failed, and as strict. The old one passed only when a fined sender's retries slipped by together. Each of the four forgeries must still be called invalid within the same two minutes; only a single call may wait longer. |
| The gate's tests | Stricter about overload, but they had stopped checking the three limits and the kind of error. `TestEachGateRunsItsLimitAndThenRefuses` puts that back. |
| `TestEachLostByteIsMovedOnce…` no longer wants a rate | A run so short now has none. A new test holds the rate to 10%, but not as `Backlog` reports it. |
| `TestConvictionsAreSpaced…` | It follows a new cap of ten a second, which is a tenth of the old pace at 40,000 peers. As exact, with one more case. |
| The simulator excuses pruned revisions | Only below a provable order, and no earlier workload had one. Its new draws change what each seed does. |
| The simulator excuses disks wiped behind their receipts | Changed after a seed failed, and rightly: the holder cannot tell that run from one in which it must drop its copy. It applies only if t members truly had the copy, which nothing checked before. Its other changes only add checks and lies. |
| `wantest` gives each client's port its own line | **Easier than before,** though clients were never meant to share a queue. Peers' links are the same. Figures over a simulated distance cannot be compared across 6160d8c. |
| The lab's liars, hooks and recorder | The liars also deny and spoil the new reply. The recorder changed only the wording of errors. |
| Backups, headroom, cold reads, allowances, pulls, tolls, datagrams | The same assertions, for new names and signatures. |

## The command line, folders and the gateway

Someone who wrote none of them read `cli`, `archive` and `gateway` as an attacker and as an archivist, and tried them on a network from `up`.
Each of these was first shown by a failing test or on that network, except where it says otherwise.

| who | what happened | fix |
|---|---|---|
| an archivist | `add ~ backup` published the collection's secret key, for good. We fetched one through the gateway. | `add` refuses a path that has its own home's key in it. It does not know of other homes. |
| a script with an unset variable | `add "" NAME` published the working folder, and `verify RECEIPT ""` said "anchored" having checked no file. | Both are bad input. |
| an archivist | One lost chunk ended a restore, so that the files after it could not be had. | It goes on, names what is missing, and exits with 4. If the manifest cannot be read either, the network has gone, and it stops. |
| any writer | Make `verify` run for ever, with a valid receipt of under 200 KB whose one file names a byte 2^50 times. | Checking a receipt visits lists and not chunks, and passes over those that it has just seen. |
| any writer | Have `restore` write any amount, for a folder that `ls` calls 10 bytes. | It stops at the manifest's counts. |
| anyone who can write in the tree | Swap a folder for a link during an `add`, and have it publish a file from outside. | `add` reads through an `os.Root`, as `restore` writes. |
| a granted writer | Put a bad name in the catalogue, so that `ls` fails; or one name half a million times. | Bad and repeated names are ignored. |
| any writer | Send escape codes to a terminal, by a file's name in one of the system's errors. | All that goes to stderr as a warning or error is cleaned. |
| a stranger | Keep a gateway's connection for ever, by never reading, or never sending a body. There are 1,024. | Two minutes for one block, either way. A host that keeps reconnecting can still take them all, which is for the proxy. |
| nobody | A `receipt` that failed half way had already emptied the older file of that name. From reading. | The file is touched only once the receipt is whole. |

Nothing was found in restoring through links, in the gateway's paths, token and conditions, in its way of making room (1ae0b42), or in the exit codes.

**Left:** a manifest does not count folders and links, so a hostile one can have `restore` make them until it is stopped. And `restore` does not sync; after a power cut, run it again, and it checks every file.

`delete` and `prune` still read the catalogue for their warning, but now wait two seconds for it at most. Someone who thinks that they have unpublished a folder needs that warning, and the other ways to know cost more:
a block's whole log, or its bytes. We looked again for a safe way to free chunks, and [found none](archive.md#why-chunks-are-never-freed).

## From 704ab64 to 805f94e

Someone who wrote none of it read every change to the product, as a stranger, a seated peer, a writer and one steward would. No way was found to lose data or get a wrong answer.
Each fix but the last has a test. The first, third and fourth were seen to fail without theirs.

| who | what they could do | fix |
|---|---|---|
| one liar | **Crash a reader,** and so a gateway, by answering a fetch with a detour one round late, before giving a head in the new round. | The reader allows for that. Afterwards 20,000 seeds with two members who sent wrong replies at random times crashed and failed no ordinary read (simulated, and not kept). |
| a stranger | Feign a narrow uplink and fill its queue, so that distant readers were refused pieces. | Each other public address counts for a tenth of the queue at most. It can still delay them by a second. |
| one liar | Send each part of a revision just in time, and so hold up every round of repair for a minute or more, unpunished. | A source that takes longer over the parts than it may over the whole becomes a last resort. |
| a stranger | Send one bad write through a relay, and limit all who came by that relay to a handshake a second. | A relay's address is never suspect. |
| a writer | Race itself until its votes were held for 200 of the 250 ms that mean strain. From reading. | Held votes do not count. |

| change | why it holds |
|---|---|
| An incomplete term opens before it has merged | Nothing older than the term is fresh or meets a condition, and the old one can save no more. Its proposals are not released, and the ledger hears of readiness as late as before. |
| Backups, saved marks | It takes f+1 stewards to disown a store. The note is gone from the disk before any steward hears a higher mark. |
| Trimming the log of consensus | It happens only as a block is applied, and spares the newest files. |
| Audits in pieces | Each piece proves itself, and only a false or missing one is an omission at once. Stewards still audit for themselves. |
| Strain in replies | It takes over f members, and lasts a second. |
| The reply to another version | One byte, on a stream that has had its handshake. |
| The gate, the hurry, restore, the gateway | The first two decide only order and delay. Nothing was found in the others. |

**Left, from reading:**

- Heads count as a crowd's demand, and cost a stranger little. One who has made a block of 1 MiB hot can have 1,024 peers fetch it with about 1,500 queries a second (calculated). Each keeps to half of its own limit.
- A few dozen addresses whose reads really wait 100 ms at three members now have honest clients hold back reads, and not only writes. A writer who really slows most votes does that to writes.
- One datagram with a forged address makes that address suspect for 30 s. Its new callers may then have to fall back to streams.
- A member can tell an audit from a reader, as it always could, by a flag in the request.
- An honest steward that is far behind, and a lying one, can have a store disowned whose id changed meanwhile. It keeps its copies.

Every existing test or judge that changed. No built-in scenario did, nor any rule of the lab's checker.

| change | verdict |
|---|---|
| The gate's tests | The limits, the kind of error and the bounds on an overload are kept. **Given up:** an overload is refused after about 4 s and not 1, and a burst must fit 32 times the limit, so its test has a wider gate. (The wait has [since been shortened](overload.md#three-seconds-were-too-long).) |
| `TestWritesGiveWayOnlyWhileMostReadsWait` | Had been loosened to 15 s and 4 s. **Restored** to 2 s and 3 s. It now counts what callers hold back, since a member takes twice that share. |
| `TestAnOverloadedCohortIsAskedOnlyTwice` | Now once, if the strain is lasting. **Given up:** until then a write keeps trying. |
| `hot`: five tests ask whether caches are named | Needed, since a member may now send pieces with no crowd. **Tightened:** a cohort with nobody to recruit must serve those pieces. |
| `TestDeadCachesAreReplaced` | Unchanged, but the caches that it killed were no longer sure to be those that served. **Restored.** |
| `TestBadFrameEndsOnlyItsStream` | Had lost the check that another version gets no answer to its call. **Restored,** allowing the one byte. |
| The uplink's tests | More exact. **Given up:** pieces may be held 200 ms with no evidence, and 1 s and not half of one with it. |
| The two tests of yielding | Gone with it. Repair's tests bound a part and check the rest after it, but **none now bounds the queue that a dozen repairs make.** |
| `TestALiarCannotPassARevoked…` | Stricter: the three old cases with their answers, and two more. |
| `TestHostileListing…` has a manifest of one file | Needed, or every case would fail on the count and prove nothing. |
| The simulator | It only gains checks and a lie. An eighth of the seeds now run differently. |
| Marks, backups, the hurry, paths, the rules' pin | The same assertions, or more. |
