# The baseline

**What ships.** Nothing on this page does. It records the system before any work on speed, which other entries compare themselves with.

The baseline is commit `21e557635885f4b94d3869642686951f9fb55382`. All figures are measured on a 32-core
AMD EPYC virtual machine. [Another entry](earlier-figures.md#on-loopback) has the commands, and the same figures afterwards.

## Cost

`lanternlab bench --against etcd`: the median of three runs, and the worst in brackets. No call missed.

| | CPU-ms an operation | etcd's | operations per CPU-second, times etcd's | a second |
|---|---|---|---|---|
| put 4 KB | 7.95 (7.96) | 2.01 | 0.25 (0.25) | 3,048 |
| get 4 KB | 0.947 (0.955) | 0.982 | 1.06 (1.04) | 22,977 |
| get-first 4 KB | 1.64 (1.67) | 1.01 | 0.62 (0.58) | 12,429 |
| put 512 KB | 37.7 (38.1) | 27.0 | 0.73 (0.68) | 507 |
| get 512 KB | 4.67 (4.76) | 3.48 | 0.74 (0.71) | 5,114 |

## Storm and flood

`docs/scenarios/storm.toml` and `flood.toml`, which came later but run at that commit. **One run each.** Neither broke a promise.

| | storm | flood |
|---|---|---|
| read p99, ms: calm | 713 | 106 |
| all; from the fault; damaged; worst 10 s | 1,671; 1,819; 1,933; 2,196 | 414; 467; 483; 479 |
| read p99.9, ms | 2,327 | 664 |
| reads missed; unconfirmed | 0 of 210,014; 3.7% | 0 of 129,093; 2.2% |
| write p99, ms; missed | 6,619; 212 of 29,330 | 541; 0 of 18,172 |
| copies lost; seconds until back | 267,170; 37 | 1,621; 11 |
| CPU-ms an operation | 6.32 | 6.27 |
| peer PSS, MiB: median, most | 48, 59 | 34, 109 |

The storm in the table had `settle = "45s"`, which it did not need. An earlier one **did not finish**: we stopped it after 370 s and it left no figures.
Its cores waited 400 s in all for the host, against 36 s in the run above, so it may say more about the machine than about the code.
The flood's waited 81 s, which makes its column look somewhat worse than it should.

The built-in `storm` is not used here: it offers 10,880 calls a second, which is past what this machine carries with 100 peers.
