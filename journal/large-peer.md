# A peer with 20 TB

**What ships.** Segments grow with the log, to 1 GiB. A large store skims the segments that it compacts. The index's cache is a 128th of the index. Scrubbing speeds up so as to end within 75 days.
No format changed. [The manual](../docs/scale.md#a-peer-with-20-tb) has the figures, which come from small copies on a disk in memory.

## The problem

With 40 million copies, three things failed, and one was slow (calculated from the code, and from a store of 10 million).

- Every segment begins with a list of all the segments. At 64 MiB each, that list outgrew a record at about 16 TiB, and a start would have opened 300,000 files.
- Scrubbing read 2 MiB a minute, which is 11 months for each TB.
- Each compaction passed over the whole index to free at most 512 MiB. That took 305 steps of a second at 10 million.
- With a cache of 2 MiB, a read took 5.6 reads of the disk.

## Options

| for the list of segments | verdict |
|---|---|
| list only the changes | A new kind of record, and a lost segment would take a part of the list with it. |
| segments sized by the disk | A new peer with a large disk would have one file for its first gigabyte, and could free nothing in it cheaply. |
| **segments of a 512th of the log** | Chosen. Nothing changes below 32 GiB, and 20 TB are about 21,000 files. |

| for compaction | verdict |
|---|---|
| more victims for each pass | A full store has room for three segments' worth, so a pass of 40 minutes might free 200 MB. |
| an index by segment | Another key for every record, and a conversion. |
| **skim the victims' headers, and look each record up** | Chosen, where the victims are under a sixteenth of the log. The pass remains for whatever damage hides, and ends as soon as nothing is left. |

Copies of 32 bytes are the worst case for skimming, since it costs a look for each record. Freeing the first segments of 10 million such copies took 106 steps (**measured**, once). Copies of 512 KB would take one step for each 64 MiB.

We had meant to scrub in the order of the log, to save seeks. But a pass of 75 days is only six copies a second, at two reads each. So the order stayed, with its one place in a note, and only the pace changed.

## What went wrong

We took "nothing is live in the segment" to mean that the index no longer points into it. But it still had the charters and anchors that nothing used. Copies that came back later relied on those, whose records were gone, and a rebuild of the index dropped them.
The model test showed that in one of 15 other seeds, and not in its own. Such a value is now written again whenever it comes back into use.

## What is left

- Nothing has been run on a spinning or throttled disk, with 40 million copies, or after a crash at this size.
- The cache is sized when the index is opened, so a store that grows a hundredfold gets it at its next start.
- The garbage of a seat that is given up is spread over every segment. None is compacted until an eighth of it is garbage, and then seven bytes are moved for each that is freed.
- Weighing for quotas, and the review of findings after a start, still read all of the index.
