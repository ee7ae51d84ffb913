# archive-331: `move` can take a cohort that was cut off until its write-off for the newest

Status: a limit of [the threat model](../../docs/design.md#threat-model).

**Found by.** Reading the code, while fixing [archive-325](archive-325.md).

**How it showed.** Only in a test of the salvage so far. All members of a cohort, and every other peer that `move` asks, are cut off without a restart for a whole write-off, and are reached again only once the stewards are lost. Nothing is doubted, and the later term is not found.

**Cause.** Such members answer just as they would if only the stewards had gone.

**Fix.** None can exist, short of doubting every move. Take two histories in which the same peers are cut off at the same moment. In one the stewards are lost just then. In the other they go on, write the term off, and are lost later.
No message has crossed the cut, so the peers that `move` finds are in the same state in both, whatever they are made to record. The first is the ordinary loss of the stewards, in which `move` must exit with 0. So it does in the second.

To have members say when they last held a lease does not help. That time is the same in both, and no age is safe, since the stewards can vote to `write-off` without waiting for the week. Successors that went on calling former members would narrow it, but only where they run and can reach them.

An independent check found that the argument holds if every peer that `move` finds was behind the cut. To doubt a move only while some known peer is silent does not escape it, since the successors can all have joined after the cut.
But the bug was wider than the argument. `move` also missed the later term when it did find a successor, in a cohort that was not next door. That is fixed, as [archive-960](archive-960.md).

**Cost.** None.

**Test.** `TestASalvageDoubtsACohortThatWasCutOffUntilItWasReplaced` in `survey`.

**Meanwhile.** Give the old genesis a seed that served until the stewards stopped, with `reseed --seed`.
