# store-943: A disk that hung while its peer saved a route was never found hung

Status: fixed.

**Found by.** An independent test of the core.

**How it showed.** Three members' disks were frozen, and their cohort got a new term before any write reached them. They kept their seats and never opened the term, so no write was saved though there were spare peers. That broke P56 and P81, and `df229703` has it too.

**Cause.** Only the store's own calls were timed. A member saves a term's route in its home before it begins the handover, and the store's upkeep waits behind other writes to the home.

**Fix.** The writes of the routes, the findings, the witnessed epochs, and the store's id and mark are timed too. One that takes [80 s](store-1051.md) makes the store hung. They are counted apart from the store's calls and cannot make it slow, since each is several calls to the disk.

**Cost.** A peer whose home hangs is replaced even if its store is on another disk that works. The saving of the index is still not timed, but it holds up no write before that has reached the log.

**Test.** `TestAPeerWhoseHomeHangsIsOutOfServiceThoughItsStoreIsIdle` in `internal/peer`.
