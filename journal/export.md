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

## Exit code 0 did not mean that the old peers could go

An independent test found three ways to lose data after an exit code of 0. They share a cause: an import took blocks one by one, and knew nothing of what they name or of whose revisions lay beneath its own.

| what happened | why | now |
|---|---|---|
| `gc` ran between two runs of `move`, and 10 of 80 folders lost files. | Chunks were imported in the order of their ids. `gc` erased them as an abandoned add, and the journal said that they were done. | A chunk is no longer a thing to import. It is supplied to `Archive.Commit` when a revision names it, so an import keeps the rules of `gc` as `add` does. |
| An export beside a writer had 9 of 40 objects without their chunks. | The listing passed a chunk's id before it was written, and reached the object afterwards. | An export walks each revision. If a chunk is lacking it lists again, and takes only chunks from that list. It names what is still lacking, and exits with 4. |
| `--replace` had `gc` erase the writes that it promised to keep. | An order reaches all below a point, and the owner's writes lay below every copy. | Above another's content, a prune is left out and a delete is void. |

The options that lost:

| option | why not |
|---|---|
| Keep the journal's word for erased blocks other than chunks | A second restore from one backup then wrote nothing, and exited with 0. The network alone now says what is there. The price is that a move exits with 4 once the owner has erased something that it brought, where `7748687b` exited with 0. |
| Let `--replace` write erased revisions again | We built it so at first. A test then showed a pruned secret come back, because the flag had been given for another block's conflict. That has its own flag, `--restore-erased`. |
| Repeat the whole listing of an export until it is closed | It need never end beside a busy writer. A revision is committed after its chunks, so one later listing of chunks is enough. |
| Fetch a lacking chunk by its name | A read by name would have to search eight names and their histories, and would give the export a second way to judge proofs. |
| Keep an old prune above the owner's writes, as a void order | A void order still hides, so those writes would leave the log. |
| Refuse for good a revision that lacks a chunk | One lost chunk would strand a folder that exists only in an export. `--publish-incomplete` saves the rest, and never exits with 0. |

The prunes, erasures and fences of others only repeat the revision before them, so an import goes on above them. It used to call a fence of `gc` a conflict, and so sent owners to `--replace`.
`TestAnImportSucceedsOnlyIfTheOldPeersCanGo` in `e2e` has these stories.

## An import only appends

An import used to pass over a revision that it could not have, write it late when it turned up, and then write the newest again. S3 reads versions from the order of the log, so `ObjectVersions` had to guess which revisions were late, and what they had deleted.
That gave five wrong answers. The last was a late version that was listed just below the current one.

| option | verdict |
|---|---|
| A late revision says where it belongs | Not built. Every reader of a log would have to sort it, and an order reaches all below a point, so a late one's would still be wrong. |
| Write the late revision and all later ones again | Not built. A repeat must not delete anew what a cancel has brought back, so a replay needs a mark of its own, and one that is killed ends on an old version. |
| Refuse late revisions only for objects | It would leave the importer two ways to write. |
| **Append after the newest copy, and stop at what cannot be had** | Chosen. The new log is a prefix of the old, so whatever is read from it is right without knowing of imports. |

`writtenLate`, the marks of late versions, the second write of the newest revision and the rules for late orders are gone. The order that hides erased versions now rides on the next copy, so no moment shows them.
A copied cancel restates the owner's own prunes in the new network, which it used to undo.

It costs two things. One lost revision holds up its block's later ones until the owner gives `--publish-incomplete`. And a revision that belongs beneath a copy is refused for as long as that copy is there, so `--restore-erased` brings back only blocks that are wholly erased.
Two writers who race on one block of a running network can cause that too, if the lower revision is saved after an export has listed the higher. `freeze` before the export rules it out.

`TestAnImportedObjectIsAlwaysAsTheOldOneOnceWas` records what S3 shows of 16 keys after each random put, delete, delete of a version and cancel, with versions off, on and suspended, and with `gc`. After every partial import each key must show one of those views, and never an earlier one than before.

## Which revisions are an import's own

Four bytes of a copy's id depend only on its block, and an import took every revision that had them, or the mark of a void order, for its own. So [an old backup's prune erased what a move had brought](bugs/archive-6200.md).

| option | verdict |
|---|---|
| Put the old network into the mark | It does not tell two exports of one network apart, and the copies of earlier releases would become strangers. |
| Trust an unknown copy that lies beneath a known one | `--replace` leaves just that, so the next run would give the order. |
| **The whole mark must name a revision of the history, or of the journal for the same network** | Chosen. The four bytes now only make an import refuse. |

The price is paid by a standby that is fed from a new folder each time, with no common journal. Once the old network has erased something of a block, that block's later deletes are void there, and its prunes are left out.

An order in force rests on there being no stranger's write beneath it, so an import that may give one reads the log as final. Below level 8 it cannot, and any revision without a condition makes the block count as shared. Its own writes have conditions, and so finish what is under way.
An import that finds nothing to do needs no `Confirm`: it succeeds in the same way whether a late write has landed or not. An export seals nothing, since anybody may make one, and a write that lands later was not saved when it began.

## An import looks ahead

An import wrote each revision as it came. Since it may stop after any one, it [showed what a later order hid](bugs/archive-6900.md), and [left in force what a later cancel ended](bugs/archive-6901.md). It now works out first which orders stand at the end of the history.

| option | verdict |
|---|---|
| Leave out all hidden revisions | A backup must outlast a thief's order, and a cancel must work after a move. |
| Leave out the orders that were cancelled | An object would then show versions in a combination that it never had. They are copied as void. |
| Always put the order on the first revision that it keeps | It shortens the time for which a pruned revision shows, and has the same fault. It is done only for an order that is passed over, when that promise has been given up. |
| **Fetch all up to the order before the first hidden revision is written** | Chosen. `move` fetches those revisions and their chunks twice. |
| Cover the block with a void tombstone when the import stops | Not built. It needs a write after the interruption, does nothing for a kill, and gives an object a state that it never had. |

A block's newest revision cannot be hidden, so [a window is left](bugs/archive-6906.md).

## Fitting the quota

What waits under an order does not count against a quota, but its copy does until the order has followed it. So [a collection did not fit its own quota](bugs/archive-6905.md).
To refuse beforehand would have been clear, and would have left the owner stuck. To pass each order on to its chunks in every import costs a listing for each such block, and several large blocks at once would still fill the quota with their halves.
So only an import that does not fit as a whole takes those blocks first, and one at a time. It does not weigh blocks in order to run the small ones together.
