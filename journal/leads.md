# Leads that had never been settled

Independent tests and readings of the code had left suspicions that nobody had followed up, and earlier entries admit failures that were never explained. This is what became of each. "Not tried" means that the doubt stands.

## From tests and readings

| lead | result |
|---|---|
| A wrongly mended record that still decodes is applied, and might prune. | Fixed as [store-389](bugs/store-389.md) and [store-581](bugs/store-581.md). |
| An unanchored or forked list of folders has no mark. | Fixed as [reads-360](bugs/reads-360.md) and [archive-772](bugs/archive-772.md). |
| An unanchored order to prune gives "absent" with no mark. | Fixed as reads-360 and [reads-451](bugs/reads-451.md). |
| Stewards that are restored from before a change of council might give stale reads, through peers that never learned of it. | Two earlier tries did not show it. Not tried again. Such stewards now stop when they hear of the change ([stewards-340](bugs/stewards-340.md)), but not before ([stewards-491](bugs/stewards-491.md), open). |
| A vote that a change of council voids reads "carried". | Fixed as [stewards-341](bugs/stewards-341.md). |
| `up` does not resume if a steward was replaced, and the other three are restored from before that. | It failed three runs of three, and two of two on `16b57e0d`, with no loss. It resumes if a grant followed the replacement, so the successor may only have been behind, and the wait right. Not traced. |
| Of 10,000 fresh seeds of the simulator, 93003109 closes a term "before any honest peer had its stamp". | It does so from `fb212bf2` on. Four honest peers did have the stamp, until the simulator damaged that record at all four, 2.6 s before the closing. That is beyond f, and the check looks only at the moment of closing, so it seems too strict. [An independent trace agreed](gone-tests.md#two-seeds-that-the-judge-rejected), and the judge is corrected. |
| Two overlapping replacements once left a steward saying that it was not in the council. | Not repeated in ten pairs of replacements, on two networks. The second was voted in 5 to 9 s after the first, with newcomers that waited, restarted, or were off or paused, and once with a rival motion. The whole new council had caught up within 20 s each time. |
| The lab's scripted liars never falsify `Sample`, `Acks`, `Salvaged`, `Missing` or `Status`. | Still so, and not tried on real processes. The simulator's liars do falsify `Acks`. Tests of single lies have shown [repair-474](bugs/repair-474.md) and [verdict-478](bugs/verdict-478.md). |
| Liars that stall had no `omission` finding after 150 s, twice. | Not repeated with the local timers. In two runs of nine peers, peers logged an `omission` for both liars within 75 s. With the public timers 150 s is too soon, since silence is [excused for 20 minutes](audits.md). One run with those timers had none after 21.5 minutes, which leaves little time for the three failed audits that must follow. A longer run was not tried. |
| Four racing writes ended with 504 in rolling upgrades. | In two rolling upgrades from `df229703` with 16 racing writers, none of 7,247 acknowledged increments was lost or doubled. About 8% of the writes ended with an unknown outcome, some of them cancelled on purpose. Racing writes also ended with an unknown outcome in the handover below, with no upgrade. |
| Forks, write-offs, losses and stores of over 128 segments had not been taken across an upgrade. | Each has now been, once, with no loss or wrong answer. See [below](#upgrades). |
| Damaged stamps and certificates are never reported. | Fixed as [store-383](bugs/store-383.md). |
| Full peers retry certificates without end. | Read, and not run. [store-390](bugs/store-390.md) ended that for revisions from before certificates. Others are still retried, with a pause that doubles up to the period of reconciling. |
| A merge may reopen a spent quota, as a split did. | [stewards-345](bugs/stewards-345.md) covers both, and its test has a merge. On real processes a quota stayed spent through 1,083 writes, as 24 and 20 peers fell to 8. But no cohorts merged in either run. |
| A collection can pass its limit in a cohort by 4 MiB. | Repeated in a test. Fixed as [store-850](bugs/store-850.md). Writes that are checked at the same moment, or beside a prune in another seat, are open as [store-940](bugs/store-940.md). |
| Slow readers of long lists are never shed. | Repeated in a test, and over TLS on real processes. Fixed as [archive-851](bugs/archive-851.md). |
| 1,000 stalled downloads take more memory than P85 allows. | Repeats with the largest chunks: [archive-852](bugs/archive-852.md), open. |
| P46a has never met a real forger that kept its voting keys. A steward's key has not been run twice on its own, nor a peer under a hard limit on memory. | A steward's key was run twice, once in each of three ways, beside writes and restarts of two stewards. In the same home the second process refused to start. With a copy of the home, the copy took the first one's place after a restart, and `status` said `degraded`. With the key alone it never caught up. All 65 writes were read back, and there was no finding. The two processes never had different colleagues across a partition. The forger and the limit on memory were not tried. |
| `lanternlab run storm --seed 1799482561` missed 25% of its reads on 32 idle cores, and exited with 0. `7df0df12` missed two fifths as many calls. | Not tried. The exit code is as documented, since `storm` sets no `reads_served`. The misses are unexplained. |
| An independent record of calls left 63 promises unchecked. | A later one, of 235,633 calls and 428 faults on `16b57e0d`, had liars, floods, upgrades and `move`. It left 30 unchecked, and many of the 131 that held were checked only in part. It found [reads-1030](bugs/reads-1030.md) and [repair-1031](bugs/repair-1031.md). |

## From earlier entries

| failure | result |
|---|---|
| `world` reported 53, 164 and 2 saved revisions [as lost](many-reads.md). | Not tried again, and those disks are gone. In four later runs with such reports, at least four honest disks had each revision whole. |
| Beside two liars, conditional writes took [about 50 s](outside-check.md) to return after a power cut. | Repeated, with liars that stall. See [below](#a-power-cut-beside-liars). |
| A gateway's metric [once said `ok`](outside-check.md) while its writes had been refused for 10 s. | Repeated under two of four faults, in one run each. Fixed as [verdict-1040](bugs/verdict-1040.md). The test that first showed it passed one run without the fix, so we cannot be sure that the cause was the same. |
| On slow lines one read of 400 [was refused](rare-failures.md), and `where` missed a copy. | Not tried. |
| `TestPrefixesSplitAsPeersJoinAndMergeAsTheyLeave` [hung once](rare-failures.md). | It had not recurred in 30 runs. Not tried again. |
| Starved networks [had not resumed their handovers](flaky-tests.md) after two minutes. | No lasting stall repeated, but repair under load was slow. See below. |
| On crowded cores, writes failed in orderly restarts, a stop took 10.7 s, and changes of the ledger [timed out](outside-check.md) beside a lying steward. | Not tried. |
| On real machines, 40 to 56% of writes [missed for 20 s](outside-check.md) after a partition healed. | Not tried, since it needs several machines. |
| One repair [took 109 s](cost-of-the-fixes.md), and small writes cost 28% more processor time. | Not traced or profiled. |
| `TestReadsAtHomeRarelyMiss` and `TestRepairLeavesTheLineFitToUse` [fail on a busy host](flaky-tests.md). | Not tried. |
| The test of `headroom` can fail under `-count`. | Fixed as [faults-30](bugs/faults-30.md). |

## Upgrades

An independent test of the operator's tools, on `16b57e0d`, took a gap, a healed gap, a write-off, a loss and a fork across an upgrade from `df229703` or the raise to level 6. Each had one run, with no loss or wrong answer. The fork was made with the test bed of `df229703`.

We had `df229703` write 151 segments at each of seven peers. Small disks kept the segments under 1 MiB, and we then gathered them on an ordinary disk.
The nodes were upgraded one at a time, about half of them after a kill, and raised to level 6. In that one run a new reader got all 611 blocks back, `where` found seven holders for each of the third that we asked about, and there was no finding.

## A power cut beside liars

Nine peers and four stewards had the public timers and the mixed load of `e2e/outside`. All but the two liars lost their power, eight times in one run, and the lies changed each time.

| the liars | power cuts | conditional writes were back after |
|---|---|---|
| stall | 2 | 49.6 and 48.6 s |
| tell other lies | 6 | 20 to 21 s |

We read the logs of the first. The stewards issued new terms 9 s after the return, and these opened at 21 s, once the old leases had run out. In two cohorts only three of the five honest members were in that term, so writes needed the liars.
The next term came 23 s later. That fits the ledger's rule: it counts members that stall as voters, and leaves a term that seems to work open for a `rekey`, which is 20 s, so that restarts cannot keep a cohort closed.
No promise bounds this wait, and the checker found no violation, so we changed nothing. [The figures for a power cut](earlier-figures.md#a-power-cut-everywhere) are for a network without liars.

## Starved networks

An independent test of `fb212bf2` starved, stuttered or paused whole networks for up to a minute under light load, with local and public timers. No write was lost, writes worked again within about 4 s, and no false finding was filed.

We added load, and a handover or a repair. The lab ran 14 peers and four stewards on four cores of a busy machine, with 8,000 blocks of 4 KiB, 600 reads and 100 writes a second, and seed 1. The load lasted 100 s, or 70 in the last row.
At 10 s two peers left or were killed, and two joined. From 11 or 18 s, twelve peers and all the stewards were paused for nine tenths of the time, for 45 s. Each row is one run, and the last two shared their cores with other networks.

| two peers | starved | reads missed | writes missed | repair took | of that, after the load |
|---|---|---|---|---|---|
| leave | yes | 13% | 31% | 63 s | none |
| are killed | yes | 0% | 14% | 105 s | 15 s |
| are killed | yes | 20% | 33% | 117 s | 27 s |
| are killed | no | 0.7% | 0.5% | 80 s | 20 s |

The checker found no violation, every saved revision was read back, and repair ended in every run. Misses had all but ceased within 15 s of the end of the starving.

After a kill, the newcomers did not fill their seats until the load had ended, with or without starving.
In the third run the two newcomers also filed false findings against each other, which is [repair-853](bugs/repair-853.md), fixed.

### Why the newcomers were slow

It is the pacer at its minimum, and breaks no promise: P5 lets repair be late, and it ends under the load, as P50 requires.
A build that logged the pacer showed a newcomer's share at a twentieth from ten seconds after the kill. Work is timed by the clock, and on the full cores one step of a handover took 8 to 17 ms. So it made about five steps a second, of at most 24 proofs each, for eight seats.

We ran the unstarved scenario again with `until_repaired`, so that the load went on until repair had ended. Other work shared the machine, though not the four cores.

| programs | reads and writes a second | repair took, s, in each run |
|---|---|---|
| after `16b57e0d` | 600 and 100 | 96, 106 |
| `df229703` | 600 and 100 | 55, 96 |
| after `16b57e0d` | 200 and 30 | 20 |

No call missed, and the checker found no violation. With a load of 70 s, while another job loaded the same cores, `16b57e0d` took 79 s and `df229703` 89. So the release has the same behaviour, and these few runs cannot show whether it is faster.
