# Listing blocks

**What ships.** No list is stored. Members answer ordered range queries from the proofs that they hold, and `Client.List` merges the cohorts' pages. [The design](../docs/design.md#listing) has the rules.
`Client.Watch` follows it, and the gateway serves it. [The plan](#the-plan) has the rest.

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
| space | a tombstone for each old page | a tombstone for each old entry's block | a key in the index for each block |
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

## Names on disk

At first a member read a collection's names from its log after every start, and kept them in 128 MiB of memory. That is about three hours for a million on a spinning disk (calculated at 10 ms a read), and a larger collection could not be listed.
The index now has a key for each name. We had planned to put the name in the block's head too, so that a release could delete the key. But every write rewrites the head, and every read decodes it. Instead a listing passes over the names of released blocks, and upkeep drops them slowly.

With a million names in one store, a start and the first page now take 0.11 s, where indexing took 20, and a page of 100 takes 1.1 ms (`BenchmarkNames`, in memory).
In three alternating runs on `up`, on two cores, 5,000 writes of 1 KB took 16.7, 18.4 and 16.7 s, against 18.2, 18.1 and 17.0 s with neither the key nor the ring. The noise is larger than any cost.

## Folders

The list of folders was a few shared blocks that every `add` rewrote on a condition, with supplements for when their cohort stalled, and marks for gaps that a rewrite would have hidden.

| in its place | verdict |
|---|---|
| List all blocks, and have members say which begin like a manifest | No write at all. But each `ls` reads the start of a million blocks, a folder whose cohort is lost cannot even be named, and `gc` cannot find an abandoned first `add`. |
| **A label for each folder, written once with no condition** | Chosen. Writers share nothing, and a gap stays in the charter, where no write can hide it. |

At first that made `ls` cost what any listing does, where it had been a few reads. The labels now have [a shelf](#large-networks).

## Watching

To list again and compare costs the whole collection at each look. So a member keeps a ring of its latest proofs, and a watcher asks what is new in it. It begins from the middle of the ring and not from its end, or it could miss a write that was half saved while it listed.
It polls. A request that waits would be quicker and cheaper when idle, but would hold one of the two workers that handovers share.
On `up`, on two cores, a watcher had 9,000 blocks after 2.6 s, and each later write 0.5 s after it.

## The plan

Each step lands alone.

1. **Pass over what is not wanted.** Tombstones are sent, since one member's must outweigh another's old revision, so a prefix with a million deleted names is slow to list. Let members leave out those that have a certificate, and let the tally read any name that not all vouching members list.
   Add a delimiter to a successor of `ListNames`. Until then a caller skips a common prefix by giving it, with the byte 0xff, as `After`, at one sweep for each.
2. **S3.** A listing has no ETags or dates, so the gateway reads each object once. Members could send the first bytes of small blocks, to be agreed on like the rest.
3. **Tests that are missing.** The simulator's clients do not know `ListNames`, and the checker does not judge listings. Only `e2e/list_test.go` does, through faults, lies, splits and merges.
   A liar is also forgotten between pages, so it can cost a slow read on each.

### Large networks

A page takes seven requests for each cohort, which is about 460,000 among the 65,536 cohorts of 40,000 peers, and one cohort that is down leaves it unconfirmed.
Where we choose the names, we now end each with the first number that puts its id on [a shelf](../docs/spec/folders.md#shelves), and list only that. It adds no write, and peers and proofs know nothing of it.

Our first plan was one span of 16 cohorts among 65,536. But in any network of up to 4,096 cohorts that span is a single cohort, which would take all of a bucket's writes, and run into its share of the quota after 64 MiB.
So a shelf fixes the *last* of an id's first 16 bits. Its spans lie evenly among the cohorts, and in a network of up to 128 a bucket is spread exactly as it was. These figures are calculated, but for the 56 µs, which `BenchmarkName` gives.

| spans | to work out a name | requests for a page | objects of 4 KiB that fit under any quota's shares | a lost cohort takes | used for |
|---|---|---|---|---|---|
| 4 | 1.8 ms | 28 | 42,000 | a quarter | labels, buckets, uploads |
| 16 | 0.45 ms | 112 | 170,000 | a sixteenth | parts |
| 128 | 56 µs | 896 | 1.3 million | 0.8% | objects |

A lost cohort is less likely to have any of a bucket, and then has more of it, so the expected loss is the same. A lost label loses no folder: `ls --blocks` still shows it. A bucket takes the writes of 128 cohorts, which is far more than a gateway sends. Past 65,536 cohorts, these listings grow with the network again.
A name's number depends on the collection's key, which we noticed only on reading `import`. That now works the numbers out again, and a space of chunks follows from the name without its number.
The lists of earlier releases have fixed names, so `ls` also asks the six cohorts of those.

Other names are the user's own, and need every cohort. A sweep used to ask 32 at once, and now goes up to 512 while they answer briskly. One through all names asks for up to a million a page.

We measured on 2,048 cohorts, as 28 real peers on four cores with 20 folders and 200 objects. The delay of 100 ms was added to each reply in the client. There were one to three runs of each.

| | before | after |
|---|---|---|
| `ls`, on loopback | 3.7 and 4.9 s | 0.29 and 0.17 s |
| the same at 100 ms, for a new reader | 20.9 s, 38,292 requests | 1.4 s, 706 |
| and once it has the routes | 7.8 s, 14,476 | 0.22 s, 210 |
| `ListObjects`, on loopback | 3.6, 1.3 and 1.2 s | 0.20, 0.09 and 0.07 s |
| `ListBuckets` | 1.1 to 2.3 s | 0.02 s |
| 20 names from every cohort at 100 ms, with routes | 7.2 s | 1.9 and 2.1 s |

A new reader took 8.1 s for the last, with the processors full. At those rates 65,536 cohorts would take one to four minutes. No slow line was tried.
Whoever has swept could save the result as sorted pages. That would answer in a few reads, but never be confirmed, and was not built.

## Our wrong guesses

We began by taking it as given that a listing which asks every cohort is too slow to offer, and that a catalogue must therefore be written. `Salvage` seemed to bear that out, but its cost is in proofs and in having no order.
We also expected the store's index to have the names. It has only ids, and that is why the first step reads the log.
A step of indexing was at first bounded only by its 512 reads. At 10 ms a read, in virtual time, that took 5.12 s, while a client waits 3 s for a member and handovers share its two workers. A step now also ends after 250 ms.
