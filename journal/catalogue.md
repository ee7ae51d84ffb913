# Listing blocks

**What ships.** No list is stored. Members answer ordered range queries from the proofs that they hold, and `Client.List` merges the cohorts' pages. [The design](../docs/design.md#listing) has the rules.
That is the first step of a catalogue. [The plan](#the-plan) has the rest: the list of folders is still the old one, and there is no `Watch` and no listing by HTTP.

## The problem

A block's id is the hash of its name, so neighbours in order are in different cohorts. `ls` showed only what `add` had entered in a list of folders, which has needed 25 fixes. Only `Salvage` found what `put` had stored.
S3 and `gc` both need a true listing. We wanted:

- every block by prefix and in order, with many writers and a million names;
- nothing hidden by a crash, and a caveat on any list that may be incomplete;
- no extra round trip in a write, and at most a quarter off the rate of small ones;
- blocks from `7df0df12` listed without their owners doing anything;
- space that does not grow for ever.

Most writers are commands that save one thing and exit, and some are grantees, who may not prune.

## The options

1. **A root over B-tree pages,** written conditionally, as an index that `Salvage` can rebuild.
2. **A journal for each writer.** An entry goes first, as an intent, and anyone compacts the journals into sorted pages.
3. **Ask the members.** Each keeps its own blocks in order of name.

The rates of 1 and 2 are from an earlier trial of their writes alone, which was not kept: 4 KB objects on `up`, two runs of 6 s. Their listings and compaction were never built, so the rest of their columns is reasoned.

| | 1. root | 2. journals | 3. members |
|---|---|---|---|
| four clients, against 673 and 827 writes a second with no index | 324 and 274 batched; 43 and 44 not | 625 and 503 batched | no second write |
| a lone writer, against 329 a second | 127 | 148 | no second write |
| extra serial round trips | a conditional write | a write, or else a crash hides the block | none |
| a crash between the two writes | hides the block until a rebuild | leaves an intent to settle | there are not two |
| commands that write once | contend for the root | each needs a journal that readers must find, which is a shared root again | nothing to do |
| grantees | can spoil the root, and cannot prune old pages | cannot prune what they compact | nothing to do |
| blocks from `7df0df12` | a writer must rebuild | a writer must rebuild | listed at once |
| space | a tombstone for each old page | a tombstone for each old entry's block | none on disk yet |
| one cohort is lost | all is unlisted if it had the root | a tail or a page is missing | only its own blocks are missing |
| requests for a page | a few reads | a few reads, and one for each live journal | **seven for each cohort** |

Batching is what makes 1 and 2 bearable, and a command that writes once has nothing to batch. It pays over half its rate. Only 3 meets the list above, and its one fault is the last row.
That fault can be [mended on top of it](#large-networks), while the others need 3 beneath them in any case, to be rebuilt.

## What it measured

These are from `up` on loopback. All nodes and the client shared four cores, of a machine that was busy with other work, so take them as rough. A small Go program wrote blocks of 4 KB, 32 at a time, and then paged through them. Each listing was run once.

| | 12 peers, 16 cohorts, 20,016 names | 48 peers, 64 cohorts, 10,064 names |
|---|---|---|
| the first page of all, while members read their logs | 801 ms | 447 ms |
| a page of 1,000, median of the first and second pass | 19 and 19 ms | 104 and 55 ms |
| all names, in pages of 10,000 | 0.26 s | 0.22 s |
| all names by `Salvage`, which had 300 more to find | 5.6 s | not run |
| a listing of one name, straight after its write, 300 times | 3.6 ms, none missed | 19 ms, none missed |

- **Writes.** In three alternating runs of 5,000, the old program saved 449, 381 and 635 a second. The new one, with the collection's names in memory, saved 418, 578 and 656. The noise is larger than any cost.
  A member does one lookup in a map for each proof, and one insertion in a tree if the collection has been listed.
- **Faults.** With two peers paused, `ls --blocks` gave all 20,300 names in 0.5 s, confirmed. With all seven of one cohort killed it gave 19,007 in 6.3 s, and exit code 9: first unconfirmed, then with a gap. Once one of the seven was back it gave all 20,300, still with code 9.
- **A million names in one store** (`BenchmarkNames` in package store, on one shared core, with the log in the page cache) took 20 s to index. A page of 100 for one seat in 16 then took 0.9 ms.
- **Old blocks.** On a network that `7df0df12` had founded and written to, a new reader listed the blocks and the folder straight after the upgrade.

No slow or distant network was tried, and no network with a million names.

## Liars

A saved write is with t members, so any t members of the open term include an honest one that has it. Leaving a name out, or showing an old revision, therefore gains a liar nothing.

Invention is the harder half. To send each entry's proof would cost about 2 KB and six signature checks where the claim takes under 100 bytes, which is probably why `Salvage` is twenty times as slow.
So an entry that more than f members give alike is taken on their word, and any other is settled by an ordinary read. **That is weaker than a read:** f+1 liars can put a false entry in a listing, where it takes t and the writer to forge a proof.
Nothing that destroys data may rest on a listing alone. `gc` does not: it decides what to keep from signed parents, and lists only to find garbage.

A member whose claim a read does not bear out loses its whole list and its vote, so a page of inventions costs one read. It must lose both. If it kept its vote, an honest member that was wrongly doubted could confirm a page without the write that it alone had shown.
A page must be full unless it is the last, so nobody can slow a listing by sending short ones. The word that a member is still indexing prolongs the wait only while more than f say it.

## The plan

Each step lands alone.

1. **Keep the names on disk.** Today a member reads one record of the log for each block after every start, which on a spinning disk is about three hours for a million (calculated at 10 ms a read). Names beyond its 128 MiB [spill into the index](bugs/store-484.md), but are read again too.
   Add a keyspace of collection and name to the index, and put the name and the tombstone's flag in the head, so that `setHead` can add and delete the key. Fill it for old stores in upkeep, with the cursor in the state, and answer `Indexing` until then. `Store.Names` and the messages stay as they are. Measure the write rate again, since this adds a key for each new block.
2. **Pass over what is not wanted.** Tombstones are sent, since one member's must outweigh another's old revision, so a prefix with a million deleted names is slow to list. Let members leave out those that have a certificate, and let the tally read any name that not all vouching members list.
   Add a delimiter to a successor of `ListNames`. Until then a caller skips a common prefix by giving it, with the byte 0xff, as `After`, at one sweep for each.
3. **Folders.** A folder is a block whose bytes are a manifest. List the names outside `.lanternpost/`, and have members mark those that begin with a manifest's magic, so that `ls` reads only those. Switch `ls` and the gateway, then stop writing the old list, then delete its code.
4. **End a gap.** A cohort's gap marks every listing for as long as its charter has it, so S3 would answer 503 for good. There is no index to rebuild, but the owner needs a way to accept the loss: a reserved block that names the prefix and the gap's last term, which `List` reads only when it meets a gap.
5. **`Watch`.** Give each member a counter of changes and a bounded ring of the latest names, and a request that waits until the counter moves. Settle each name that it reports by the same tally.
   A watcher that hears t members of each cohort misses no saved write. After a new term, a restart or an overrun of the ring, it lists that cohort again and compares. So it delivers each block's newest revision at least once, and no order between blocks.
6. **HTTP and S3.** `Listing.Next` is the continuation token, and any caveat is a 503. A listing has no ETags or dates. Add the content root to `Named`, and let members send the first bytes of small blocks, to be agreed on like the rest.
   An S3 key of up to 1,024 bytes does not fit in a name. Keep its first 400 bytes for the order, add a hash if it is longer, and sort those few after reading them.
7. **Tests that are missing.** The simulator's clients do not know `ListNames`, and the checker does not judge listings. Only `e2e/list_test.go` does, through faults, lies, splits and merges.
   A liar is also forgotten between pages, so it can cost a slow read on each.

### Large networks

A page takes 112 requests among 16 cohorts, 448 among 64, and about 460,000 among the 65,536 of 40,000 peers. At 32 cohorts at once and 100 ms a round trip, that is 0.8 s for 256 cohorts and over three minutes for the last (calculated). So this suits S3 up to a few hundred cohorts.
Past that there are two remedies, and neither adds a write. Neither has been tried.

- **Keep a bucket's names in few cohorts.** An S3 gateway chooses its blocks' names. It can append the first counter that makes the id fall in a span which is fixed when the bucket is made. For 16 cohorts of 65,536 that is 4,096 hashes on average, under a millisecond, and a reader works out the same name.
  `List` then covers that span alone, which its `cover` already can, and still shows every saved write. Chunks stay spread over the network. The price is that 16 cohorts bound the bucket's rate of writes. We would do this first.
- **A compacted index for other collections.** One sweep with full pages gets a million names from 65,536 cohorts, since each has about 15. Whoever has swept can save the result as sorted pages under one root, with its date.
  That answers in a few reads, but is always unconfirmed, and any writer can make it again. Its old pages need `gc`.

## Our wrong guesses

We began by taking it as given that a listing which asks every cohort is too slow to offer, and that a catalogue must therefore be written. `Salvage` seemed to bear that out, but its cost is in proofs and in having no order.
We also expected the store's index to have the names. It has only ids, and that is why the first step reads the log.
A step of indexing was at first bounded only by its 512 reads. At 10 ms a read, in virtual time, that took 5.12 s, while a client waits 3 s for a member and handovers share its two workers. A step now also ends after 250 ms.
