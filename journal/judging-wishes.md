# The simulator judges erasures by what users asked for

**The problem.** The judge of `sim --sweeps` took any tombstone for an order, and knew nothing of cancels, revocations or outages. So it passed a release that erased by orders which nobody had given, or which were void or early.

**What ships.** The simulator notes each delete, prune and cancel where its user makes the call, and each revocation when it is over. It knows a call again by the second half of its write's id. For every saved revision that an erasure takes, some call must cover it, and must not have been void, cancelled, or ended by a later write. It must have been provable for three quarters of the retention, which allows for drifting clocks, by the true clock less the time in which the stewards were off. The judge reads no mark and no stamp, and calls none of the shipped rules.

| option | verdict |
|---|---|
| Judge the log by `retention.Standing` and `Rules.Void` | Not built. It would share their mistakes. |
| Add the second key to every seed | Not built. The seeds that catch a missing fence, roster or seal would change. So it plays in the odd seeds above 1,000. |
| Revoke at random times, while the key goes on giving orders | Tried. A grant that does not disown took 210 seeds to find, since a new order covered up for the old one. |
| **Revoke while a write is held, and let the key idle after most grants** | Chosen. That bug takes 5 seeds. The same play found [erasing-7700](bugs/erasing-7700.md). |

## Planted bugs

`go test ./internal/lab/sim -run PlantedBugsInOrders -planted` gives each bug 400 seeds, and requires the right verdict.

| bug | seeds until it was found |
|---|---|
| A finisher signs another key's order in force | 18 |
| A grant does not disown | 5 |
| A cancel ends no order | 4 |
| The retention counts a leap | 14 |
| A write is signed again without a look for its copies | 1 |

## What it does not cover

- Package `client`, S3, versions, imports and `move` cannot run in the simulator. The owner calls `quorum.Finish` and `Sweep.Disown` itself, so nothing shows that `revoke` and `grant` do.
- Stewards show the ledger the true time, without the check against the peers' clocks. No clock steps, and no recovery key is added.
- All runs are at level 8.
- It requires that nothing unwanted is erased. It does not require that a cancel leaves the orders that were not picked, or that what is due is erased.
- A held write goes on before the next grant, except in the test of erasing-7700.
