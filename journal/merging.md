# Merging the work that was set aside

**What ships.** All of `e7d87ff6`, merged at once onto `7748687b` as level 7, protocol 7 and store format 4. Every node [restarts together](../docs/upgrading.md).
The Windows package and the budget of lateness in `where` are left out, and the S3 gateway is a module of its own.

## The problem

`e7d87ff6` halved the p99 of large reads, and ended the loss of a collection to one command. But it had [never passed CI](set-aside.md), it lacked the fixes made since `df229703`, and five of its faults erased data after exit code 0.
The two trees conflicted in 124 files. Of the declarations that one side had moved, the other had fixed 33, so to take the moved copy dropped a fix without a word.

## Options

| option | verdict |
|---|---|
| One feature at a time | Not tried. Retention, `gc`, S3, capacity and the read path all change `Head`, `Lease` or `Names`, so each would need a restart of its own. |
| All at once, with nodes upgraded one at a time | Not tried. It takes 14 successor messages, two ways to read, two kinds of parity, and `inherit` kept alive. |
| All at once, with the version left at 6 | In a trial, honest peers of the two releases reported each other for omissions, 24 times in 40 s. |
| **All at once, with new numbers and one restart** | Chosen. A cohort cannot write while neither version has five of its members, and the step cannot be turned back. |

We merged by declaration, lower packages first, and then read each fix of the last release against the new code.

## What was mended before it shipped

| kind | now |
|---|---|
| A block could name chunks that had been erased. | [One function](freeing-space.md) confirms the chunks and commits, for `add`, S3 and `import`. |
| `gc` trusted a listing. | It heeds gaps, and reads a roster of each space's other users. |
| An export could be torn, and an import could erase later writes. | [An export follows its manifests](export.md), and an import orders only what it wrote. |
| S3 kept a second history, and took unknown calls for puts. | [Versions are read from the log](s3.md), and only listed calls are carried out. |
| A revision that had been read could lose its bytes. | [A fresh read settles it](settling.md). |
| A collection at its quota was stuck for the retention. | [What waits is excused](retention.md), within a bound. |

[The tests that went](gone-tests.md) and [the check from outside](outside-check.md) have the independent verdicts.

## Wrong guesses

- We expected the tests that go by the clock to fail in numbers. The first whole run, on 24 cores beside other work, failed one, and that was [a true fault](bugs/store-1301.md).
- We took the new caches to be better everywhere. They were worse [in a network of 14 peers](bugs/reads-1500.md), and [just after some have died](bugs/faults-31.md).
- We took import's rules for late revisions to be whole once its own tests passed. With S3's versions on top, they gave one version another's id.

## Speed

These are **measured**: `96ef560e` and `7748687b` in turn, on 32 quiet cores, with cohorts of seven. Times are in ms. [The manual](../docs/performance.md) has the method and the medians. No part's gain was measured by itself.

| network, seed | commit | small p99 | large p99 | damaged p99 | reads missed | unconfirmed | write p50; p99 | writes missed | repair, s |
|---|---|---|---|---|---|---|---|---|---|
| town, 590101 | old | 274 | 655 | 672 | 0 | 0.61% | 655; 1,638 | 0 | 100 |
| | new | 193 | 352 | 344 | 0 | 0.83% | 256; 827 | 1 of 1,251 | 89 |
| town, 590102 | old | 303 | 778 | 811 | 0 | 0.83% | 737; 2,753 | 0 | 115 |
| | new | 223 | 356 | 356 | 0 | 0.65% | 279; 909 | 0 | 90 |
| town, 590103 | old | 260 | 672 | 688 | 0 | 0.61% | 705; 1,982 | 0 | 70 |
| | new | 176 | 303 | 279 | 0 | 0.37% | 279; 786 | 0 | 56 |
| home, 590201 | old | 3,703 | miss | miss | 292 of 9,134 | 2.2% | 2,327; 9,044 | 10 of 1,243 | 11 late |
| | new | 455 | 3,899 | 3,670 | 0 | 6.5% | 1,130; miss | 55 | 25 late |
| home, 590202 | old | 10,093 | miss | miss | 350 of 9,228 | 2.4% | 2,392; 9,830 | 11 of 1,247 | 4 late |
| | new | 332 | 2,228 | 2,261 | 0 | 3.0% | 1,130; miss | 22 | 42 late |
| home, 590203 | old | 10,093 | miss | miss | 357 of 9,113 | 2.8% | 2,261; 9,830 | 11 of 1,181 | in time |
| | new | 492 | 4,063 | 4,162 | 0 | 2.5% | 1,016; 9,830 | 11 | did not end |

`e7d87ff6` had 311 and 373 ms for small reads in `home`, with other seeds on another day. The rule that a fresh read settles may be the difference. That was not traced, and nor were the missed writes.

## The simulator

Seeds 59100000 to 59109999 ran on `c4f2d3ce`, and **one was rejected:** in 59100597 a former member dropped a pending proposal 4 s after it had lost its seat.
The trace points at the judge. The member had stored a valid order that erased that proposal, and the simulator then damaged the order's record within the same round. The judge saw nothing above the proposal, and took it for released.
[An independent trace agreed](gone-tests.md#two-seeds-that-the-judge-rejected), and the judge is corrected.

## A design that was replaced

An import could write an old revision late, above newer ones, and S3 reads versions from the order of the log. The two together gave four wrong answers within an hour, each mended in `archive.ObjectVersions` or the importer, and each with a test.
With a fifth, a late version was listed out of order. That was too many for one mechanism, so an import now [only appends](export.md#an-import-only-appends).

## The last checks, on `7bdec13f`

- The whole of CI passed in 39 minutes, with the machine to itself. `world` had its excused failure.
- The record of calls was repeated with the seed 662866. Every rule held in 17,674 calls, and the six planted faults were caught.
- Of 121 scripts that show known bugs, 111 were right. Nine show bugs that are open. One cannot set its scene, since `prune` now only hides; with no retention it passed on an earlier commit.
- The unpacked amd64 deb started a network, and stored, restored and checked a folder.
- `TestEveryPromise` was not run.
