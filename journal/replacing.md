# What a write may replace

**What ships.** `add` commits on the revision that it read at its start. A write that would hide a folder or a block is refused without `--replace`. Members [see to that](#the-race) for a `put`. [The manual](../docs/folders.md#what-a-write-replaces) lists the cases.

## The problem

On the real programs, two writers who added under one name both exited with 0, and the newest revision lacked one's files. So did an empty mount point that was added over its folder, and a `put` with a mistyped name.
The last gave a warning, afterwards. The older revision was still there, but readers and mirrors follow the newest.

## Options for `put`

| | round trips before the write (by the code) | why not |
|---|---|---|
| read beside the write, and warn | 0 | It has happened by then. |
| the same, and write the folder back | 0 | Readers see the block meanwhile, and a crash leaves it. |
| members refuse a block over a folder | 0 | They would have to know the archive's format. |
| read, then write on a condition | 2 or 3 | Racing `put`s would fail, and so would all during a gap. |
| read, then write | 1 | It shipped at first. The write has a round trip of its own in which it signs nothing. |
| read beside the permit or the upload, and propose afterwards | 0, or 1 if the write needs no permit | It came next. A folder that is added between the read and the proposal is replaced. |

A read gives up on a short cohort sooner than a write, so this one is repeated for as long as a write would wait. It goes without floors. After a gap or lost bytes it reads the list of folders too.
When every `put` made that read first, it cost this:

| | `7df0df12` | with the checks |
|---|---|---|
| `PUT` of 4 KB to new names, one client, a second | 188 (169 to 202) | 171 (90 to 210) |
| the same over blocks | 158 (129 to 207) | 186 (134 to 207) |
| new names, 16 clients | 597 (525 to 666) | 495 (490 to 519) |
| over blocks, 16 clients | 571 (323 to 619) | 489 (401 to 568) |
| `add` of 20,000 files of 1 KB | 1.6 s (1.4 to 2.3) | 2.0 s (1.8 to 2.4) |

Each is the median and range of four runs, taken alternately, with seven peers on loopback and everything on four cores of a very busy machine. The second column has the other changes since that commit too, among them the lease on each file.
So they show only that the cost is about a sixth under load. `?replace` avoids it.

## The race

No read closes the time between itself and the proposal, and [a condition in its place](bugs/archive-310.md) made racing `put`s fail. Only the last of these was built.

| option | why, or why not |
|---|---|
| Keep manifests under a reserved name | It alone would also hold across gaps. But every command, address, receipt and verifier knows a folder by its block, stored folders would need converting, and `put` would still have to look, since it must refuse. |
| Members refuse the vote on a block over a folder | It is too late by then. A member that has missed the folder votes, or a liar keeps the proposal, and the next conditional write finishes it above the folder. To pass over it, that write would have to know which of two pending proposals was proven. |
| Folders leap far ahead in seq | It costs a `put` nothing, but rests on clocks, and fails for a folder that is published across a handover. |
| Reserve as a conditional write does, and then supersede what is pending | It needs no new message. But racing `put`s would void each other's promises, and fetch each other's pending bytes. |
| **A promise against folders alone, for a range of revisions** | It takes the place of both the permit and the read. Puts do not hold each other up, and one that loses a race bids again at once. Members must know a manifest's first four bytes. |

A member's answer needs no proof: t grants include one from an honest voter of any folder. Only if too few grant it does the writer read the block, and it then tells them up to which revision it has looked.
A clearance is signed as a reservation with a nonce of its own. Without that mark a liar could pass it on as a real one, which would shut the write out for ever.

At first a clearance went by datagram like the other rounds of a write. A new process then had to prove its address first, which cost the command a fourth round trip. It now counts as harmless, as a permit does.

A review found that to hold. A stranger gets no further than a permit does, and one check of a signature, after which it is disowned. Its `bad-proof` goes under the one finding for all strangers. Blocks are read, and a promise kept, only for a present writer's signature.
A replay can promise no more than that writer has signed, which costs an `add` one attempt, once. It can make a member read the newest revision and up to 64 pending ones, and gets a short reply. It uses up the writer's credit at that member, down to a newcomer's.

The simulator finds it at seed 92 if a pending folder is no obstacle. It did not soon find a member that forgets its clearance, since that race is narrow, so `TestAFolderThatIsAddedDuringAPutIsNotReplaced` runs an `add` at every point of a `put`.

What is left is a folder whose manifest and label are both hidden by gaps. No member has anything to show then.

## `add` during a gap

A cohort that looks for lost terms refuses conditional writes, for up to a week. To fail would stop every nightly `add` to its names, and to drop the condition would bring the fault back.
`add` once wrote without one, read the log before and after, and wrote an earlier rival's manifest back. That protocol of its own gave [four wrong answers](bugs/archive-300.md), and is gone.

| option | why, or why not |
|---|---|
| Mend the writing back | A loser has still written, and if it stops there its tree stays the newest. |
| Refuse until the gap ends | No folder in that cohort could be added for up to a week, just when its owner wants to add it again. |
| First end the gap with a plain write of the same manifest | That write can itself cover a rival. |
| **Have the condition judged by what is left** | Chosen. It is the rule that holds after a write-off. Only the client refused it before, so no message changes. |

`add` asks for that (`PutOptions.AcrossGap`) only if its first read showed the gap. Whatever that gap hides was saved before the `add` began, and so is no rival. If it returns, members report a clash.
A rival can be missed only if every copy of its revision goes missing during the `add`, in a second gap or in one that is written off before the `add` ends.

## What a gap hides

A name is entered in the list of folders before its manifest is written, and the list is usually in other cohorts. So where a gap bears on a name, the list says whether it may hold a folder.
If the list has a gap too, an empty tree or a lone file is refused. A `put` goes by what is left of the list, unless the home's floor shows that an open gap hides some of it.
To refuse every such `put` would stop all plain writes in a small network that has lost three peers, against P32.

## What is left

A tree of which only a part is unmounted has [an entry of its own](mounts.md).
