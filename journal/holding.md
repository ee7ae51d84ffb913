# Showing that a copy exists, and that none does

For each chunk of a folder, `where` has every member read its copy, hash all of it, and send one leaf of 1 KiB with the path to the content root.
A file is `lost` only if every member has answered and none has the chunk. Otherwise it is `unknown`, and `where` names the members that were not heard.

## The problem

We changed one byte of an uncompressed chunk on all seven disks. `where` said "7 of the 7", and `restore` then failed: members had answered from their indexes.
We stopped a file's only two holders, and `where` said "lost". Its rule let five denials outweigh two silent members, so that a liar could not hide a loss by saying nothing. And `unknown` was a part of `lost`, so a script could not use either list as it stood.

## Options for a copy

The figures are calculated, for seven copies of a chunk of 1 MiB.

| option | sent to the asker | what it shows |
|---|---|---|
| Every member sends its copy, as for a single block. | 7 MiB | everything |
| Members hash their copies, and say yes. | a few bytes | nothing about a liar |
| The receipts of a [release](release.md): a keyed hash of the whole copy. | 1 MiB, since only who has the bytes can check one | everything |
| One of the pieces that readers fetch. | 448 KiB, and seven whole copies of any chunk under 64 KiB | that piece |
| **One leaf, with its path.** | 9 KiB | that leaf |

We had expected to use the receipts. They cost as much as a `restore`, and a check of a whole collection has to be cheaper than that.
The path is made of the hashes of all the other bytes, so an honest member finds rot anywhere in its copy in the one pass that makes the sample.
The asker picks a different leaf for each member, from a secret that is new in each search. A liar who has kept a tenth of a block passes one time in ten, and one who fetches the leaf from a neighbour always passes.
So if f members or fewer pass, they must still send the whole chunk. With more, one of them is honest and has hashed it all.

A member reads through the system's cache. Rot under a cached page is found once that page has been dropped.

## Options for a loss

A silent liar and a silent holder look the same, so no rule can call the first case lost and the second not. We chose never to claim a loss that is not shown.
The cost is that one member can keep a lost file `unknown`. It cannot make the file look healthy, and it is named.

A member that has the proof without the bytes may still get them from former members. `where` used to fetch each such member's whole book of findings, and to count reports of the loss against f.
Now the reply to the request for a sample says whether the member is still fetching. That removed the books, three thresholds, and one of five kinds of doubt.
A member whose own copy has rotted does not count as fetching, or seven rotten copies would stay unknown until the wait for a loss had passed.

Our first version asked only the present members. On the real programs two stopped holders were `unknown` for ten seconds, lost their seats, and were then `lost`. So a member with no copy now names those who have left its cohort within the write-off time, and `where` asks them too.
After that time the ledger no longer counts on them either. With no limit, one peer that had gone for good would keep every later loss unknown. Members keep those names only in memory, so they are forgotten if every member that knew them restarts.

## The age of a scrub

Rot that nobody has read cannot be known, so `status` says for how long it may have gone unread. The age counts from the beginning of a peer's last whole pass, because that is when its first revisions were read.
A small store finishes a pass in every round. It notes one in 60 periods of auditing, so that its disk can rest, and a restart can only make the age too great.
