# 3 of 4, 5 of 7 or 7 of 10: what `03c20a60` added

This entry is from `03c20a60`, and describes that commit. [Little of it ships](../left-behind.md).

**What `03c20a60` has.** By default a cohort has seven members, of which five must sign and two may be bad. A network can choose other numbers in its genesis, and one with heavy churn should choose 10 of 16.

## At 5% of departures an hour

These are **simulated**, one run each, by `lanternlab year --peers 312 --hours 20 --cohort-size N`, with [today's rules for vacancies](vacancies.md) and seats of 2.3 GB. The last column is calculated.

| | f | blocks lost in a year: 1% liars; 10% | gaps, if 1% ignore handovers | whole in an hour | Mbit/s | GB a peer | cohorts over f: 1% liars; 10% |
|---|---|---|---|---|---|---|---|
| the target | | under 1 | under 10 | 99% | | | |
| 5 of 7 | 2 | 24; 1,040,000 | 324,000 | 100% | 2.7 | 26 | 0.003%; 2.6% |
| 7 of 10 | 3 | 0.0002; 1,900 | 27,000 | 100% | 3.8 | 38 | 0.0002%; 1.3% |
| 9 of 13 | 4 | nearly 0; 3.0 | 2,100 | 100% | 5.0 | 49 | nearly 0; 0.6% |
| 11 of 16 | 5 | nearly 0; 0.004 | 166 | 100% | 6.1 | 60 | nearly 0; 0.3% |
| **10 of 16** | 3 | nearly 0; 0.005 | 2.9 | 99.99% | 6.1 | 60 | 0.002%; 6.8% |

Loss goes by n, and gaps by n − t, since a gap opens when fewer than t members hand over. Under ten gaps takes six members to spare. With at most 16, that leaves a threshold of 10, whose quorums overlap in only four.
So 10 of 16 meets the targets at a price in freshness: it is a little safer than 5 of 7 against 1% of liars who collude, and less safe against 10%. A network that fears those more than gaps should take 11 of 16.

### On real peers

These ran on busy cores, so they say nothing of speed.

- A network of 18 was founded at 10 of 16 by the manual's commands, with the local timing and one cohort. Six peers were killed at once. It returned the block, saved another revision, and opened no gap.
- `smoke` with 24 peers at 10 of 16, with liars, three deaths, a leaver and a restart, broke no promise and restored all 505 lost copies. It was overloaded, and refused 2% of its reads and 13% of its writes. Most of its calls were to cohorts that were over f, so it is weak evidence for the promises that need f.
- The simulator, patched to 10 of 16, found no violation in 96 seeds, after which our time ran out. Its lying proxy also had to be patched, since it sends each head twice, and 32 cannot be encoded.

### Not built

Signers that hold no bytes would save most of the disk, but t acknowledgements would no longer be t copies. And a running network cannot change its size, since both verifiers take it from the genesis.
