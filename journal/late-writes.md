# Writes that land late, or twice

**What ships.** A member acknowledges nothing beneath a sealed log that it lacked. A plain write recalls its attempts before it signs again. Members keep their votes for erasures, and a cancel asks for them. A command with nothing to do confirms that with every member.
[The design](../docs/design.md#late-writes) has the rules and what they leave. Proofs have not changed, and a write that meets no rival has the round trips that it had.

## The problem

Tests on real processes lost data in six ways, with no liar: [6000](bugs/writes-6000.md), [6001](bugs/writes-6001.md), [6002](bugs/writes-6002.md), [6003](bugs/writes-6003.md) and two in [6004](bugs/writes-6004.md). Each needed only a writer that was paused or stopped between its votes and its proof.
A proof is good for ever, and a plain write finishes nothing beneath it. So a log is never known to be whole, and a write that has failed is never known to be dead.

## A final log

| option | result |
|---|---|
| Finish every pending proposal beneath | A proof cannot be rebuilt from t−f voters, and to sign it again on top makes it take effect twice. Superseded proposals also expire. |
| Refuse a proof beneath an order | It misses a proof that is saved between the reading of the log and the order, with no liar. |
| Have each write name its predecessor | A plain writer cannot know that, so a block would take one write at a time. |
| **Seal the log as it is listed** | Chosen. `late-final` holds. Each of its rules is needed: `late-unsealed`, `late-in-the-next-term` and `late-without-the-newest` fail. |

Seals are in memory. To hand them over would have taken a record and a message, so a later term refuses every superseded revision of an earlier one. That fails a few writes that span a handover.
The client learns the level from the genesis, or else once from the stewards. No read asks.

## At most once

| option | result |
|---|---|
| Readers skip a repeated id | A head cannot show that it is a repeat, so each read would need the log. |
| A member that has the copy, and something above it, refuses the retry | Built first, in `b8eba663`. It passed the test on real processes, and the model broke it with one liar. |
| A member acknowledges the copy or votes for the retry, and never both | Not built. It holds in the model, but can split the members so that neither is saved, and conditional writes would then have to pass over a pending proposal. |
| The writer reserves, and then asks for a copy | Safe with no new rule, but it takes two more round trips in which any rival ends it. On a busy block it would seldom get through, by our reckoning. |
| **The writer asks, and reserves only if nothing is proven above its attempts** | Chosen. `once` holds, in 566,656 states. A busy block nearly always has such a proof. |

Whoever finishes a write passes over no proof, so a member looks at only four revisions for each attempt. Below level 8 the writer reads the log instead.

An erasure may have taken the copy. We first called the outcome unknown if any had come since the write was signed. One contest in 120 then failed a put whose bid lay beneath a fresh prune. Members now remember the last 65,536 plain writes that were proven.
We also took a liar's refusal of a proof, twice over, for a seal. That failed three contests, so it now takes more than f.

These are small puts to one block, in a second, from clients that each make one at a time. Seven peers and the clients shared five cores and loopback, with other work on the machine. The old and the new ran in turn, twice, and no put failed.

| clients | before, level 8 | after, level 8 | before, level 7 | after, level 7 |
|---|---|---|---|---|
| 1 | 242, 253 | 292, 288 | 250, 298 | 267, 329 |
| 4 | 421, 496 | 471, 488 | 440, 545 | 418, 569 |
| 16 | 668, 800 | 717, 812 | 742, 855 | 492, 779 |

So level 8 shows no cost there, and level 7 may have one. Distant writers lose more races, and were not measured. Nor was overload, where a put that busy members have turned away must reserve and recall before it tries again.

## Late erasures

| option | result |
|---|---|
| Turn the proof away beneath a seal | It ships, but is not enough: repair, a liar or a handover brings the proof all the same. |
| Erase only on a certificate | The store, its compaction, handovers, release and every reader of an erasure would change, and a certificate can be lost. |
| Save a revision that announces the erasure first | Safe, and only clients change. But each prune would keep one more copy of the block, which a spent quota may refuse. |
| Vote for nothing above a pending erasure | A writer that may not prune could never finish it, and the block would stay closed. |
| **Keep the vote, and have the cancel ask** | Chosen. `erasure` holds, and fails if the vote expires or is left behind. It costs nothing unless a race has happened. |

## Nothing to do

A reservation at t members shows every write that may have a proof. But a write with one vote can be finished too, and a confirmation leaves nothing that would stop that. Only a real write does, and a nightly `add` should not make one.
So a confirmation needs every member's promise, and a home notes the writes that it gives up on. While a member is silent, an unchanged tree thus makes a new revision.
A client that has given up on a member still asks it, but then waits only two round trips or 30 ms: see [archive-7100](bugs/archive-7100.md).
To note each write before it is sent would also cover a process that is killed while only a liar has its proposal. That is a sync before every write, and was not built.

## Callers that need no seal

- `onlySweptSince` follows a chain of conditional writes, between which nothing can be proven.
- `isOnlyRevision` vouches for the bytes of the newest revision, which nothing beneath can change.
- A member that lacks a cancel may vote for an erasure, but any t voters include an honest one that has it.
- `newestOf` only reports what a write has replaced.
- `enrol` takes an entry that more than f members keep. If f of those lie, the one honest holder has a whole retention in which to spread it.

## How it is tested

`model/late.pml` has three scenes across any number of handovers, with twelve planted bugs. It is searched for 3 of 4; the search for 5 of 7 was stopped after a minute. It leaves out gaps, and the finishing of a copy.
In the simulator's sweeps, writers are held between their votes and their proof, and a sweep that does not seal is caught. Its judge also finds [a write that is proven again above its replacement](judging-wishes.md) if the look for copies is left out.
