# The check from outside

`e2e/outside` was written from the requirements and the documents, without reading the implementation or its
tests. It imports nothing of the project. It runs `up`, kills and restarts what `network.json` lists, and damages
files. Meanwhile three command lines with homes of their own and three HTTP clients fight over three blocks, with plain and
conditional puts, deletes and gets. Every call is recorded, and judged by the rules in `record_test.go`. The code was read only after the first failures; the last three tests in `faults_test.go` came after that.

    go test ./e2e/outside -v -count=1 -timeout 30m -long

is the whole check. Without `-long` it is the part that `go test ./...` runs: 71 s on 2 cores. It has been made four times. The second had [a failure](#repeated-after-the-last-fix), and [the fourth](#the-fourth-check) has the latest results.

## What it found

The first check took 202 s on 4 cores, and judged 9,455 calls besides the lab's. No call ever returned unproven bytes or went below a floor, and nothing that an honest peer still had was lost. Four things were wrong.

**A healthy network refused racing writers.** Six conditional puts at a time through one gateway: 343 of 900 failed,
with "too many signatures to check". Lost races count as waste, the members said "busy", and the client took that for a verdict.
It now backs off and tries again until its timeout. In two runs of the same test none failed.

**The loser of a race saved the winner's write a second time**, in 20 of those 150 rounds. It showed as a writer's conflict with
itself: told revision R, it wrote on R, and heard that the block was at a later one, which had its own bytes. promises.md allowed for that, but
nothing said how common it was. The loser found the winner's proposal pending and finished it at once.

| | |
|---|---|
| Let a condition on R hold over a later commit of the same write | Not built. It costs a read for such conflicts, `If-Match` would pass on an old `ETag`, and the log would still have both. |
| Stand back twice, for about 30 and 60 ms, before finishing another's proposal | Chosen: 0 of 150 rounds, twice. A writer that really died costs the next one that wait. |

It can still happen when the winner is slow, and design.md now says so.

**Six of seven disks were wiped, rolled back or corrupted, and `findings` stayed empty.** The copies were back in seconds. The store
dropped damaged contents as it replayed its log, and told nobody; a peer with an empty store could not know that it had ever had another.
A peer now keeps its store's id outside the store, and reports both as `corruption` under its own name.

**`lanternlab run` exited with 1, not 2,** for a threshold that is no majority.

Some failures were the check's. It guessed the name of a finding. It expected 6 where a put that has sent nothing rightly gives 4, and 7 for
an edited genesis, which is bad input. Its rule that a conflict must have a cause now accepts one more, which promises.md
states: the very next revision is the expected one's write again.

## Each promise

| promise | how it is checked | result |
|---|---|---|
| Saved only with a valid proof; no unproven read | `verify` on the proof and bytes of every command-line put, delete and get. Every read's bytes were sent to that block. | kept |
| A read is not below the client's floor | Every client, across processes, and by `Lanternpost-Min-Revision`. Also with all seven peers rolled back, and with no copy in reach. | kept |
| One honest holder is enough, for older revisions too | Six of seven wiped, rolled back or corrupted at once, and then the seventh killed. A sole holder with a damaged index and header. One that returns after the write-off. | kept |
| Nothing saved is lost | All saved revisions are read back after: every node killed, every node paused, 20 random outages, each store deleted under its running peer, bits flipped in every file of every store. | kept |
| Fresh reads, rising revisions, one proposal to a revision | Compared over the record. | kept within f |
| Conditions hold; conflicts are real; a refused write has no effect | Compared over the record, and every revision that `log` lists. | kept within f; see above |
| Losses, damage and write-offs are reported; a loss is not healthy | `findings` and `status` after each. | fixed; see below |
| Outages evict nobody | `status` after them. | kept |
| Stewards are not on the path | One dead: all works. Two: reads go on, and writes end. One dead and one wiped: it seats restarted peers. | kept |
| A proof is checked offline, and is at most 4 KB | No socket under `strace`. A bit flipped in each byte, a cut, 3 MB added, other bytes and another network all give 7. | kept |
| Commands, flags, fields, exit codes, HTTP statuses, bad input | `interface_test.go`, `lab_test.go` | fixed one |
| `up` is ready in 15 s, stops everything on a signal, and resumes | Ready in 2 to 4 s. | kept |
| A lost peer is replaced in 20 s; a write-off takes at most 60 s | Logged, not asserted: 8 to 9 s, and 39 to 40 s. By hand, with 3 and 5 of 12 dead for good: 9 and 8 s, 46 and 45 s. | kept |
| All this among liars, with wrong clocks and one-way cuts; traces | `scenarios/`, judged by the lab's checker | kept |

## Repeated after the last fixes

At a532a37, once each and side by side, by someone who wrote none of the code. Nothing failed.

| | measured |
|---|---|
| The whole check | Passed in 159 s, and judged 9,713 calls besides the lab's. With all seven peers rolled back, 2 reads found a saved block absent and 3 conflicts had no cause in the record; those promises hold only within f. |
| `lanternlab run chaos --cores 4 --seed 11` | 29 faults, 16,384 calls, no violation and none excused. |
| `lanternlab run lone-holder --cores 4 --seed 12` | 4 faults, 8,988 calls, no violation and none excused. All 555 lost copies were back in 4.5 s. |

## A deleted block, with the ledger down

`TestStewardsAreNotOnThePath` failed once: it waited for every busy block to be read with no term open, and the load's last write to one of them had been a delete. Every read was refused, naming the tombstone.
The system was right. "Absent" claims freshness, which the check's own `fresh` rule holds it to, and nothing is fresh without a lease. The test was changed to accept such a refusal if the tombstone can then be read by its revision.

Someone who did not write that change checked it, and tightened it in two ways. It accepted any of the block's tombstones, so a system that refused to read a live block by naming an old delete would have passed:
now no write saved before the read may outrank it. And the new branch ran only when the load happened to end on a delete: now every run deletes one block first, and must be shown that tombstone.

## The second check

Somebody else who had read none of the code, and read none for this, listed the promises again. The new tests aim at what the first check left out, and at what had changed since.
The table above still applies, since its tests ran too. The gateway's readers now also ask for `?strict`.

**At df89782, run once, nothing failed:** 308 s on 6 cores, and 30,933 calls besides the lab's. No rehearsal before it found a wrong answer or a loss either.

| promise | how it is checked, always under load | at df89782 |
|---|---|---|
| A restored store is reported, and a crash is not | 18 rounds of kills amid 1 MiB writes, some as the store opens: no `corruption`. Then two stores are restored, and killed eight times as they start: those two are reported, and no other. | kept |
| An old disk does not vouch for what it forgot | Five save a revision, four are restored and the fifth is down. No read is fresh or absent until a write-off is reported. The revision returns with the fifth. | kept |
| An incomplete term opens only when the old one is over | Three or four members sleep for 8 to 18 s, and wake into it. In `schism.toml` they are cut off, both ways and each way, beside one that signs anything. Nothing is excused. | kept |
| A grant lets a key write; `revoke` stops it; "not allowed" had no effect | Guests write by command line and gateway while the owner's conditional writes finish what is pending. Two peers miss the revocation, and then every node is killed. | kept |
| A prune is for good, and drops nothing else | One holder sleeps through the order, and one is restored from before it. Pruned revisions are absent, at a gateway that had cached them too; the rest survive; no `loss`. | kept |
| `leave` returns only when the folder may be deleted | All seven founders leave at once, and each folder is deleted then. The heirs crash, and a steward is down. Every saved revision is read back. | kept |
| A peer that is always full or busy is suspended, not evicted | A peer past its `--max-disk` loses its seat, is reported, and is not evicted. `excuses.toml` has two that plead load, beside slow and leaving honest ones. | kept |
| The network may lose, spoil and replay | A proxy before every peer's TCP port flips, doubles, cuts or swallows one chunk in 40, 300 times. | kept |
| Caches cannot make a read stale | 48 readers of one 512 KB block, through a gateway with a cache and one without, while it is rewritten and capped peers are killed. In `mob.toml`, among liars. | kept |

To see that they can fail, four were run against 9809491, from before these features. Three failed, as they should: a restored store was not reported, restored stores gave a stale read marked fresh,
and the full peer kept its seat. The test of revoking passed there too.

Two failures in rehearsal were the check's. It gave a `--max-disk` below the least allowed, which no document then stated; it now fills the peer past 16MB first.
And it waited for `findings` to warn of nobody, though peers that have left are still asked; it now insists that as many answer as are running.

### On real machines

At df89782, one run of 500 s. Six machines of one core held two networks at once, and a seventh made 120 reads and 40 writes a second to each, 40% of the writes conditional. Packets were of 1,500 bytes.
The lab was told of no fault, so its checker excused nothing. `lanternlab host` starts no liars, so each node was run as `lanternlab node`, with its lies written into its `lab.json`.
A rehearsal showed that such a peer does lie: it was evicted for it. The lies ended with the last power cut.

| fault, in this order | |
|---|---|
| power cuts, losing unsynced writes | one machine; three; all; all again 5 s into the recovery; all, with disks at 300 operations a second |
| two-way partitions, with clients reaching both sides | stewards 2 and 2, for 18 s; three stewards from half of the peers for 35 s, with a power cut inside |
| one-way partitions | stewards 2 and 2, for 18 s; a steward and a third of the peers unheard, for 28 s |
| packets | 8% lost, 10% reordered and 5% doubled for 45 s, with a power cut everywhere inside |
| destroyed | one machine, with a steward of each network; then a power cut at all the rest |

| measured | 12 peers, audits off | 18 peers |
|---|---|---|
| liars | one signs anything, one is stale | one signs anything |
| violations; excused; undecided | 0; 0; 0 | 0; 0; 0 |
| revisions saved, and read back | 11,747 | 13,798 |
| peers evicted; reported as damaged; that took a new store id | 0; 0; 0 | 0; 0; 0 |
| incomplete handovers reported; of those, resolved | 43; 43 | 45; 45 |
| reads; misses; unconfirmed | 59,795; 115; 45% | 59,795; 9; 45% |
| writes that missed, of 19,897 | 29% | 26% |

The cuts were real: a file to which a line was added each second, and never synced, kept about 113 of 530.
The machines were about 90% busy when we looked, and the faults came close together, so the misses are no measure of speed.

### Repeated after the last fix

**At 8a42143, run once, one test failed:** 369 s on 8 cores of a busy machine, and 28,306 calls besides the lab's. No call broke a promise within f, but in `TestTwoBadDisksChangeNoAnswer` writes were refused for the three minutes that it waits.
Two of seven had been restored. `status` said that repair was over, so the test paused two others; but one of the restored two never became ready in the new term ("too few members of an earlier term have handed over"), which left four where five must agree. It was not run again.

**The system was at fault, and the test is unchanged.** The late member needed five of the *old* term, of whom two had new stores and two were now paused. The ledger saw a term that was ready, five live members and no reason to act, so this would have lasted until
the paused came back. The hole is old; it became easy to reach when restored stores began to take new ids, and newcomers to start their handovers at leisure.

| option | |
|---|---|
| Let a late member get ready from f + 1 who are ready already | The quickest, but a new argument for safety, and a change to the messages. Not built. |
| Count unready seats in `status` | Would have kept this test from the hole, and left the hole. |
| **The ledger issues another term** once fewer than t of the ready have been live for a `Handover` | Issuing a term is always safe, and the five then need only each other. |

**At f170117, with that fix and the same tests, run once, all 27 passed:** 255 s, and 27,776 calls judged besides the lab's. None broke a promise within f; four did in tests that go beyond f on purpose (three `fresh`, one conditional write).
A throwaway test then aimed at the hole, pausing two while neither restored peer was ready. It got there in four runs of four (in two, by pausing the restored briefly), and writes resumed after 16 s each time, in an *incomplete* term.
At 8a42143 the same test stalled for its whole three minutes in one run of two, and resumed after 16 s in the other, so not every such run needs the fix.

## The third check

A third person, who has read none of the code, listed the promises as the documents now state them, and added tests for those that were new or not covered.

**At 10cb90c, run once, all 33 tests passed:** 321 s on 8 cores of a busy machine, and 60,085 calls judged besides the lab's. Its programs are those of 1ae0b42.
No call broke a promise within f. Seven did in tests that go beyond f on purpose: six `fresh` with four of seven restored and the gap then written off, and one conditional write with every peer rolled back.

| promise | how it is checked, always under load | at 10cb90c |
|---|---|---|
| Writes that travel together each get their own answer | Volleys of 160 calls through one gateway, with from none to three conditional writers to a block. In mid-volley two members are paused; they wake as two others crash; all crash. Three times over, 15,611 calls. | kept |
| The same among liars | `stampede.toml`: 128 clients on one set of connections, one member that signs anything and one stale, and others paused and killed. | kept |
| Overload costs refusals, and a refused write has no effect | 96 blocks of 1 MiB at once; 64 more as three members fail; 1,500 small ones while nothing can finish. A conditional write then follows each that was not saved, to finish whatever it left. 1,888 of 10,156 calls were refused. | kept |
| Every cohort's turn comes to replace its dead | Of 19 peers, six die for good, and then six more. Each time all seven seats come to hold each of 120 blocks, of sizes around 8 KB. Then the last peer alone serves them all. | kept |
| A folder that is restored whole is found out, or counts against f | Two are restored, reported, and no other is. Then again while every node restarts, so that the stewards forget. Nothing is excused. With four restored, none vouches for what it forgot before a write-off is reported. | kept |
| Unfinished writes spend a quota, and a prune frees it | Seven writes of 1 MiB get four votes each. A quota of 8 MB then refused after 640,000 bytes were saved, and took 1 MiB again once the seven were deleted and pruned. | kept |

**A rehearsal found that a full gateway dropped calls.** At 1e324c8, 54 of the 1,500 writes ended with no HTTP status; none took effect. With raw sockets, a gateway with 1,500 connections
closed 117 in one try and 658 in another, after answers that had not said `Connection: close`. HTTP allows that, and for a moment the test gave each call a connection of its own.
But a caller cannot safely repeat such a write, so the gateway was fixed, and the test ran in its first form.

One failure in rehearsal was the check's. The quota's seven writes came from a writer who had written only once. They were refused with nothing written, so nothing was pending.
The test now writes ten times first, and insists that all seven end with an unknown outcome.

### On real machines, again

At 10cb90c, one run of 440 s, laid out as [before](#on-real-machines): two networks on six machines of one core, the same liars, the same faults in the same order, and a checker that was told of none.
There were eight power cuts, five of them at every machine that was left, and 40 s of bad packets. The faults came closer together than before, and one block in ten was of 128 KB.
A rehearsal on one machine showed that a peer started this way does lie: it was evicted.

| measured | 12 peers, audits off | 18 peers |
|---|---|---|
| violations; excused; undecided | 0; 0; 0 | 0; 0; 0 |
| revisions saved, and read back | 6,961 | 7,633 |
| peers evicted; reported as damaged; that took a new store id, of those not destroyed | 0; 0; 0 | 0; 0; 0 |
| reads; misses; unconfirmed | 52,937; 159; 59% | 52,938; 137; 56% |
| writes; those that missed | 17,640; **56%** | 17,411; **52%** |
| of those misses, turned away because reads were waiting | 2,515 of 9,931 | 3,074 of 9,009 |
| cohorts still incomplete at the end, with a machine gone and nothing written off | 0 | 1 |

The cuts were real: a file that was never synced kept about 30 of 400 lines, which is those since the last cut. Near the end the machines were 81% busy (the median), and one 96%.

Twice as large a share of writes missed as in the second check. The load and the schedule differ, so that does not show that the system has become worse, nor that it has not.

## The fourth check

A fourth person, who has read none of the code, listed the promises again, and added five tests and a scenario, all behind `-long`.

**At 82a2579, run once, all 39 tests passed:** 325 s on 12 cores, and 76,096 calls judged besides the lab's. No call broke a promise within f.
Two broke `fresh` in a test that goes beyond f on purpose, with four of seven folders restored and the gap then written off. No rehearsal found a fault either.

| promise | how it is checked, always under load | at 82a2579 |
|---|---|---|
| A term that opens without the dead hides nothing that they saved | Two members miss 80 writes, and return as three, four or five others die. Once writes work, each block gets a strict read, a plain one and an outdated condition; from 13 to 47 blocks refused. Then the dead return, amid more writes. | kept |
| The same among liars | `wake.toml`: three members die for 4, 6.5 and 15 s, beside one that signs anything and one that is stale. | kept |
| Absences shorter than a write-off excuse nothing, even end to end | Seven of 14 peers sleep for 30 s while the rest save revisions in terms of their own. Then they change places. | kept |
| Writes return after a long absence | Each half of the peers sleeps in turn, with two stewards and then with one. Conditional writes worked within 2 s of the last waking (logged, not asserted). | kept |
| A client that stalls answers its backlog | A gateway is stopped with calls under way, and 900 more pile up while its blocks are rewritten. The second time, every peer restarts meanwhile. None of the 900 may be refused, or be stale and called fresh. | kept |
| `restore` brings back what is left and names the rest; `add` refuses a folder with the home in it | One file of three is damaged at every peer, and two peers are down. | kept |

To see that they can fail, the last two were run against 704ab64. The gateway refused 5 of its 900, and `add` took the folder with the home in it.

**A wrong guess.** A rehearsal reported write-offs although no peer had been away for the 40 s that one takes. If the gap's clock ran on across both absences, revisions that only the second half had saved
would be given up, and stale reads would pass for fresh. The third row was written to show that, and did not. In a run that we looked into, terms 2 to 10 were written off;
blocks last written in term 11, the second half's own, read as unconfirmed until it woke. The test that had raised the doubt excused write-offs, and no longer does.

### On real machines, a third time

At 82a2579, one run of 500 s, laid out as [before](#on-real-machines): the same liars, the same faults in the same order, and a checker that was told of none. One block in ten was of 128 KB.
The machine that made the calls had two cores, and 22 to 35 s of quiet followed each partition, to show the recovery. A rehearsal showed that a peer started this way does lie: it was evicted.

| measured | 12 peers, audits off | 18 peers |
|---|---|---|
| violations; excused; undecided | 0; 0; 0 | 0; 0; 0 |
| revisions saved, and read back | 13,133 | 14,705 |
| peers evicted; that took a new store id; cohorts incomplete at the end | 0; 0; 0 | 0; 0; 0 |
| reads; misses; unconfirmed | 60,155; 3; 32% | 59,956; 15; 32% |
| writes; those that missed | 19,897; **26%** | 20,041; **18%** |

| of the writes due between a healing and the next fault: the share that missed; when the last of those was due | 12 peers | 18 peers |
|---|---|---|
| stewards 2 and 2, for 18 s | 0.1%; 1 s | 0.1%; 1 s |
| three stewards from half of the peers for 35 s, with a power cut inside | **35%; 32 s** of 35 | **23%; 26 s** of 35 |
| one way, stewards 2 and 2, for 18 s | 16%; 9 s | 7%; 8 s |
| one way, a steward and a third of the peers, for 28 s | **41%; still missing** after 22 s | 0.7%; 13 s |
| bad packets for 45 s, with a power cut everywhere inside | 0.7%; 1 s | none |

The cuts were real: a file that was never synced kept about 21 of 500 lines. The machines were 91% and 81% busy (the median) the two times that we looked.
The schedule was gentler than the third check's, so the totals cannot be compared as they stand.

## What is left

- **Recovery from a partition can be slow.** After the one of 35 s had healed, most writes still missed for the 18 s until the next fault, and six of the smaller network's 16 cohorts were given another incomplete term in that time.
  Handovers took 6 to 7 s on those busy machines, against a limit of 12 s. We did not separate that from the partition.
  **The third check saw it again.** For the 27 s between the healing and the next fault nearly every write missed. The median handover took 8 s in one network and 10 s in the other,
  and the ledger went on issuing incomplete terms, 19 and 35 of them to 16 cohorts each. It looks as if slow handovers are overtaken by new terms, which cause more handovers; we did not test that, and it is not fixed.
  Those terms were incomplete, and their handovers bunch at 9.3 to 9.9 s, which is the wait for old leases and one call's timeout. So the time goes in waiting, by our reading of the logs, and not in pacing.
  Writes came back within 15 s once the partitions and the bad packets had all ended.
  **In the fourth check it was shorter, and not gone.** In the 20 s after that partition healed, 56% of writes missed in one network and 40% in the other; in the next 15 s, 9% and 1%.
  After the two-way split of the stewards, writes stopped missing in about a second. We did not look for the cause of the rest; over the whole run, the commonest reason for a miss was too few working members, and the next was overload.
  [Later work](stalls.md#after-a-partition) found one cause and removed that wait, but has not been run on real machines.
- **`findings` counted peers that had left in good order as not answering,** for at least three minutes, until f5fa075. By hand, in the 40 s after a `leave`, 2 of 16 calls to `findings` and `status` still did. A killed peer was counted every time.
- **With all seven rolled back, old revisions were served as fresh** in the first check, to clients that had not seen the new ones. After a write-off they still can be. Both are beyond f, and documented.
- **Not shown:** that members did recruit caches in the tests of crowds, which judge only the answers; that the peers in `excuses.toml` were suspended; that a suspended peer is seated again.
- **Not checked from outside**, because it takes a member's keys or a long time: forks, unanchored proofs, a year of rotation, lying stewards, a revoked writer with a liar's help,
  the cost of floods, and every figure about speed or scale. Nor were changes of stewards, relays, the shares of addresses, or `bench --against etcd`;
  nor that a steward refuses other rules, since an edited genesis is refused for its hash first. `e2e/` and the lab cover most of those.
