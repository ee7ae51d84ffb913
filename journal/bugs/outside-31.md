# outside-31: A peer took an index of a newer version for damage, and replaced it

Status: fixed.

**Found by.** [The check from outside](../outside-check.md), an independent check of the promises.

**How it showed.** The program of b1b6fac was started on a store that this release had used. It rebuilt the index and reported `corruption`. This release did the same with an index of a later version, though a program that meets a newer format must say so and leave it alone.

**Cause.** An index of any other version counted as damaged.

**Fix.** The store refuses to open, and names both versions. The error says that deleting the index has it rebuilt. Programs that have been released cannot be changed, so b1b6fac still rebuilds this release's index.

**Cost.** To go back from a later release may take that one step by hand.

**Test.** `TestANewerIndexIsRefusedAndLeftAlone` in `internal/storage/store`.
