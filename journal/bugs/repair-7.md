# repair-7: Members whose disks refused every write kept their seats, and the verdict was ok

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** Three members had a limit on the size of files. With three spare peers, their cohort never wrote again, and nothing was reported.

**Cause.** A store called itself full by free space alone.

**Fix.** A store is also full from a failed write until a trial write of a block's size succeeds, and for good after a failed sync. It then tells the stewards, hands its seats over, and reports `corruption`. The errors of the log no longer name the member's path.

**Cost.** While its disk refuses writes, a store tries one whenever it is asked whether it is full.

**Test.** `TestMembersWhoseDisksRefuseWritesAreNotCalledHealthyAndGiveUpTheirSeats` in `e2e`, and `TestAStoreWhoseDiskRefusesWritesIsFullUntilItTakesThemAgain` in `internal/storage/store`.
