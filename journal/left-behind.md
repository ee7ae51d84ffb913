# What was left behind in `03c20a60`

**What ships.** Its fixes that change no format, and none of its features or speed work. The commit is in the history, joined by a merge that takes nothing from it.

## The problem

It has 58 commits that never passed CI together. Four of them change level 7, protocol 7 or store format 4 in place, which `73da3cd6` has released.

| option | what was found |
|---|---|
| Merge it | It stopped the ledger of a network that `73da3cd6` had run in two trials of three, and in the third could not be turned back. With 5 of 12 peers upgraded, 12 of 16 cohorts could not save writes. |
| Merge it, and raise every version | All nodes would restart together again, and its features would lie under every fix. |
| **Pick what is compatible** | Chosen. Such a build resumed and was turned back in all three trials. |

No test had noticed, since the ledger had no recording of level 7, and the file of messages was simply written again. [Both are now frozen](levels.md).

## What was picked

| commits | what they fix |
|---|---|
| `38ce2685`, `34c55058`, `414e38f5` | [archive-3205](bugs/archive-3205.md), [archive-3300](bugs/archive-3300.md), [stewards-5000](bugs/stewards-5000.md) |
| `94a70a70`, `82b82034`, `91455da1`, `367f3df1`, `5ab036a6` | [the collapse of a large network after a short stall](late-crowds.md) |
| `ba8130a3`, `0035bae8` | a test's own fault, and the lab's large loads |
| parts of `9479e308` and `c6c7f042`, written anew | an export's stamps, and [volunteers' addresses](bugs/outside-6502.md) |

## What does not ship

| kind | entries |
|---|---|
| features | [`watch`](unshipped/watching.md), [`keep`](unshipped/keepers.md), [BagIt](unshipped/bags.md), [public S3](unshipped/doors.md), [`--only` and `--deny`](unshipped/public-gateway.md), [regions](unshipped/spreading.md), [the forecast of churn](unshipped/measuring-churn.md), and `status --sample` |
| rules and speed that must be redone for level 8 | [early stand-ins](unshipped/vacancies.md), [confirming through a handover](unshipped/confirming.md), [proxies](unshipped/proxies.md) with [their bug](unshipped/reads-5800.md), [reading only a piece](unshipped/cold-pieces.md) |
| speed that is compatible, and has yet to be picked | [routes](unshipped/routes.md), in `0d383c23`, `867a8b00`, `46d4fa7c` and `e4d5e236` |
| what was tried in vain | [turns on a downlink](unshipped/turns.md) |
| measurements | [the first run of 40,000 peers](unshipped/first-40000.md), which was of shipped code; [the second](unshipped/where-the-time-goes.md); [sizes of cohorts](unshipped/cohort-size.md); [each target](unshipped/level-7.md) |
| checks | [the tests that went](unshipped/gone-tests.md), [reviews](unshipped/review.md), [the check from outside](unshipped/outside-check.md) |
