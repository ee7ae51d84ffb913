# Three failures that had never been explained

At `b1b6fac` three tests had failed now and then, and nobody knew why. We ran each again and again on cores of its own, while the rest of the machine was busy, and traced what recurred.

| test | commit | runs | failures | what they were |
|---|---|---|---|---|
| `TestStrangersHoldNothingThatOthersNeed` | `19d24a7` | 25 | 1 | [transport-130](bugs/transport-130.md). Five more runs shared their cores, and one of them failed in the same way. |
| the same | with that fix | 50 | 1 | [transport-140](bugs/transport-140.md), a fault of the test. |
| the same | with both fixes | 57 | 0 | On starved cores it can still show [transport-131](bugs/transport-131.md), which is open. |
| `TestNoCallFailsWhileItsBytesAreMovingAndAllOthersDo`, with `-long` | `23e5085` | 12 | 3 | Two were [archive-110](bugs/archive-110.md), and one probably [verdict-80](bugs/verdict-80.md). |
| the same | with those fixes | 9 | 0 | |
| the same | `4271e75` | 9 | 0 | With the nine above, that is still too few to rule out a failure in twelve. |
| `TestPrefixesSplitAsPeersJoinAndMergeAsTheyLeave` | `23e5085` | 8 | 0 | |
| the same | `bc8f416` | 22 | 0 | The hang did not recur. |

The old refused read on a slow line did not recur either, so it is still not explained. Each test has had at least 30 runs, though not all on one commit.
