# Export and import, in place of a move that merges

## The problem

`move` had needed 41 fixes. It kept no state, so each run guessed from the new network's log what earlier runs had done: from a seal, a place and a trace packed into 16-byte write ids, and otherwise from equal content.
It also merged. It went on over an owner's write if it expected to end on the same content, so a run that was killed could bury that write, and a third mechanism dug it out again. A fourth merged two lists of folders.
And it needed running peers: a shelf of disks could not be read at all.

## Options

| option | verdict |
|---|---|
| Export all bytes to disk, then import, in `move` too | Not taken for `move`, which would have needed a disk as large as the collection. It writes the proofs and the index, and its import fetches the bytes from the old peers. |
| A journal with a synced intent before each write | Not built. It costs a sync for each write, and a lost journal makes every block a conflict. |
| **A journal of outcomes, and a hash of the old revision in each write's id** | Chosen. The id settles the one write whose outcome a crash has hidden. The journal settles what a prune has hidden. To lose lines only makes a run refuse. |
| Refuse the whole import if any block has been written | Not taken. One `add` would hold up a rescue. Each block is judged alone. |
| Refuse such a block for good | Not taken, since `move` could then never exit with 0. `--replace` is the way out. |

The rule is now one sentence: an import writes only on top of its own copies. So it never buries a write, and nothing has to be put back.
Equal content counts in just one case, in which nothing is written: the log has the whole history in order, and ends as that does. That lets a finished move of `7df0df12` pass.

An export only grows. A second run that is shown less must not shrink a backup, so the folder's own proofs are one more source, and an order to prune from either source applies to both. The same step rebuilds a lost index.

Peers' folders are read by replaying their logs, and not by opening their stores. To open one converts it, cuts its tail and may rebuild its index, none of which a rescue should do to a last copy.
We considered counting t members' folders as a cohort's word, as with live peers. A folder may be an old backup, and nothing in it says so. So such an export is always unsure.

A review found that an import signed a revoked thief's deletes and prunes again with the owner's key. They were then no longer void, and `gc` erased by them.
To record in the export which orders are void would need the stewards, and an export must do without. To leave out other keys' orders would publish what an honest clerk had hidden.
So the copy of another key's order has a mark in its write id, which makes it void for members and clients alike. The price is that an honest clerk's orders must be given again. A stolen key that the owner goes on importing with cannot be told from the owner.

## What the tests showed

The random histories of the old `move` now run on `Import`, with a stricter judge: the owner's write must stay the newest after every run, killed or not. Half of the killed runs lose their journal's new lines.
An independent test found two silent losses: a mended index forgot the revisions whose proofs had rotted, and a proof whose charter lay in a bad sector was dropped uncounted. The index now keeps a list of losses, and stores lend each other charters.
The index had only a checksum, so whoever edited it and put that right could drop revisions or have unanchored ones signed, at the cost of a warning. It is now signed. Any signature would not do, since an editor can make one too, so an import names whose it takes.
One guess was wrong. We first refused every late revision that was older than an unlisted copy, in case it had been pruned. That is needed only if the cohort is unsure, since a sure one would have shown the order.
