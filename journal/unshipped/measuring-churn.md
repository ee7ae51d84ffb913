# The network measures its own churn

This entry is from `03c20a60`, and describes that commit. [Little of it ships](../left-behind.md).

**What `03c20a60` has.** From level 7 the ledger adds up the seats that fall vacant, the time until their heirs begin to copy, and the time for which members say that they are copying.
`status` turns that into an expected loss by one formula, and is `degraded` at one revision a year.

## The problem

The size of a cohort is fixed at founding, and the right size depends on churn that a founder can only guess. A network that had guessed wrong said `ok` until it had lost something.

## The formula, against the model

A revision is lost when an honest holder goes while each other seat lacks it or has a liar. With n seats, a rate r of vacancies, a share q of seats without the bytes and 1% of liars, that happens at n·r·(q + 0.01)ⁿ⁻¹.
These are blocks a year, **simulated** by `lanternlab year --peers 312 --hours 20`, one run each. The ledger's figure is from its own sums in that run.

| cohort | the ledger expects | the model, with 1% liars |
|---|---|---|
| 5 of 7 | 25 | 24 |
| 5 of 7, with a region named | 26 | 51 |
| 7 of 10 | 0.00019 | 0.00019 |
| 9 of 13 | 1.4e-9 | 4.2e-10 |
| 10 of 16 | 4.2e-14 | 3.3e-14 |
| 10 of 16, with a region named | 2.0e-12 | 1.1e-12 |

The model's own figures are good to about a factor of two. Both take departures to be independent, so neither sees a region that fails for good.

## Choices

- **Seats are counted, and not peers.** Whether a peer is lost or asleep is known only much later, but the ledger knows at once when it sets somebody to copy. A sleeper's first night therefore counts, and an orderly leave does not.
- **Bare seats do not count as lacking.** Their sleepers have the bytes, and there are never more than n − t of them, so a power of their share would be far too high. If the sleeper never returns, its whole wait counts then.
- **Liars are assumed.** Those that matter are never caught, so they cannot be measured. With 10% in the formula, every large network of sevens would be `degraded`.
- **Evidence takes a day and 500 seats,** whatever the timing in the genesis. A drill that kills a few peers in a minute would otherwise pass for a rate of thousands of percent.
- **A peer's claim to be copying counts for no more than its seats,** so a liar adds about what the formula assumes of it anyway.
