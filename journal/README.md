# The journal

There is one file for each decision that shaped Lanternpost. An entry opens with what ships. Then it gives the problem and how we knew, the options with their numbers, why we chose, what failed, and our wrong guesses.
When a decision changes, its entry is rewritten. [The design](../docs/design.md) says how it all fits together, and explains [the words](../docs/design.md#words).

Many figures are from `753a175` or before it. That is the last commit before we stopped tuning for loopback, and began to judge changes by [slow and distant networks](yardstick.md).
If you are new here, begin with [anchoring](anchoring.md), [release](release.md) and [gaps](gaps.md).

| about | entries |
|---|---|
| proofs | [their format](proof-format.md), [signatures](signatures.md), [believing signers who have left](anchoring.md), [outlasting the stewards](bridges.md), [the size of a cohort](cohort-size.md) |
| reads and writes | [floors](floors.md), [gaps](gaps.md), [revoked writers](revocation.md), [writers who race](racing-writers.md), [writes that wait for a term](stalls.md), [quotas](quota.md), [folders](archive.md), [the gateway](gateway.md), [the reading room](reading-room.md) |
| the ledger | [running it on CometBFT](ledger.md), [clocks](clocks.md), [never signing an epoch twice](one-history.md), [partitions](partitions.md), [motions](motions.md), [what it forgets](forgetting.md) |
| membership | [seating](seating.md), [eviction](eviction.md), [replacing the dead in turn](churn.md), [leaving](leavers.md), [sleepers](sleepers.md), [recovering within 30 s](recovery.md) |
| repair | [reconcile](reconcile.md), [release](release.md), [repair in a storm](storms.md), [audits](audits.md), [the store](store.md), [restored backups](backups.md) |
| the network | [finding a cohort](routes.md), [streams](transport.md), [a read in one round trip](cold-reads.md), [how a write travels](write-connection.md), [uploading once](upload-once.md), [slow lines](slow-lines.md), [peers behind NAT](nat.md), [versions](versions.md) |
| load | [at a server](load.md), [at a caller](calling-load.md), [strangers](strangers.md), [caches for hot blocks](hot-blocks.md), [what grew with the network](scale.md) |
| cost | [the baseline](baseline.md), [a read](read-cost.md), [a write](write-cost.md), [an idle peer](idle-peer.md) |
| operators | [one verdict, and true causes](verdict.md), [the dashboard](dashboard.md), [what a volunteer gives](volunteers.md) |
| checking | [protocol code and the simulator](protocol-shape.md), [breaking each rule](mutations.md), [the lab](lab.md), [a volunteer's week](life.md), [the yardstick](yardstick.md), [the checker](checker.md), [the benchmark](bench.md), [a test for each promise](promise-tests.md), [the check from outside](outside-check.md), [flaky tests](flaky-tests.md), [reviews](review.md) |

## Things that we built and deleted

These had shipped to save processor time. Each entry says what the thing had gained, and why it went.

| what | its last commit |
|---|---|
| [Signature tables, with assembly](signatures.md) | `b211f1e` |
| [A signal handler in C for Go's monitor thread](write-cost.md#the-monitor-thread) | `623dfb6` |
| [Chores that fell due together](idle-peer.md#why-pulse-went) | `ac38866` |
| [Gathering writes into batches](write-cost.md#gathering-writes) | `d341fea` |
| [Our own records after TLS's handshake](write-connection.md#why-the-records-came-and-went) | `a5508b7` |
| [Reads that dozed](read-cost.md#dozing-and-why-it-went) | `3d72761` |

The entries on [load at a server](load.md), [load at a caller](calling-load.md), [calls without a connection](cold-reads.md), [finding a cohort](routes.md), [repair in a storm](storms.md), [caches](hot-blocks.md), [eviction](eviction.md) and [peers behind NAT](nat.md) name the mechanisms that they replaced.
