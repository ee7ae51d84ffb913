# The journal

One file for each decision that shaped Lanternpost: the problem, the options with their numbers, the choice, and what we got wrong on the way.
Entries record what was known when they were written. For how things stand, read [the design](../docs/design.md).

| about | entries |
|---|---|
| trust | [proof format](proof-format.md), [signatures](signatures.md), [anchoring](anchoring.md), [bridges](bridges.md), [floors](floors.md), [revocation](revocation.md), [eviction](eviction.md), [motions](motions.md), [cohort size](cohort-size.md) |
| protocol | [its shape, and the simulator](protocol-shape.md), [breaking its rules](mutations.md), [ledger](ledger.md), [clocks](clocks.md), [never signing an epoch twice](one-history.md), [seating](seating.md), [churn](churn.md), [writes that wait for a term](stalls.md), [quotas](quota.md) |
| repair | [reconcile](reconcile.md), [release](release.md), [gaps, and findings that last](gaps.md), [pacing](load.md#repairs-pacer) |
| machinery | [store](store.md), [transport](transport.md), [peers behind NAT](nat.md), [versions](versions.md), [folders](archive.md), [volunteers](volunteers.md), [one verdict, and true causes](verdict.md) |
| speed | [baseline](baseline.md), [storms](storms.md), [load at a server](load.md), [strangers](strangers.md), [load at a caller](calling-load.md), [slow lines](slow-lines.md), [cost of a read](read-cost.md), [cost of a write](write-cost.md), [relays](relay.md), [cold reads](cold-reads.md), [hot blocks](hot-blocks.md), [scale](scale.md) |
| checking | [lab](lab.md), [yardstick](yardstick.md), [checker](checker.md), [benchmark](bench.md), [promise tests](promise-tests.md), [outside check](outside-check.md), [flaky tests](flaky-tests.md), [security reviews](review.md) |
