# A fair comparison with etcd

**What ships.** `lanternlab bench --against etcd` builds etcd from source that is embedded in the lab, and runs the very same workload package against both systems. It counts the processor time of every process.
We use it to notice regressions in cost. We [no longer tune for it](write-cost.md#our-wrong-guesses), since it runs over loopback.

The figures here are from `b1b6fac` or an earlier commit.

## The problem

Our aims for cost were multiples of etcd's, so any difference between the two harnesses goes straight into the
result. And etcd's dependencies must stay out of this module.

## Options

| option | why, or why not |
|---|---|
| etcd's own benchmark tool | Not tried. It has its own keys, bytes and timing, so the work would differ. |
| A nested module in the tree | Works only beside a checkout, since Go cannot embed files from a nested module. |
| Embedded source, with `go.mod` under another name | Chosen. The workload is one standard-library package, compiled into both programs. Building took 10 s cold on 32 cores, and 1.6 s from the build cache. |

The price is that `go vet ./...` does not see `_etcd/main.go`; `LANTERNLAB_AGAINST=etcd go test ./internal/lab/bench` builds and runs it.

## Choices that move the figures

Clients that share a pool share checked signatures, so `get-first` reads each block once
for each *pool*, and with new pools that did not write it. The lab limits each peer's threads, so etcd's members get the same limit.
Puts are capped at 512 MiB, to bound the disk.

## The first figures

These are CPU-ms for an operation, measured in one run before [the baseline](baseline.md), on 32 cores that other work was also using.

| | put 4 KB | get 4 KB | get-first 4 KB | put 512 KB | get 512 KB | get-first 512 KB |
|---|---|---|---|---|---|---|
| Lanternpost | 6.84 | 0.81 | 1.42 | 54 | 3.89 | 4.39 |
| etcd | 1.81 | 0.81 | 0.81 | 374 | 2.74 | 2.96 |

**Do not trust one figure for large puts.** That run says we are 6.9 times cheaper there. Minutes later the same op alone gave 38 against
56, or 1.5 times, and an earlier run of etcd alone, before its threads were limited, gave 94. The cause was not found. Use an idle machine, and at least three runs.
