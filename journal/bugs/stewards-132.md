# stewards-132: A steward held no room for the marks until one had changed

Status: fixed. It is what [stewards-130](stewards-130.md) had left. The spare file, and its tests, have since given way to the log of [stewards-135](stewards-135.md).

**Found by.** An attack on that fix, on the real programs.

**How it showed.** The stewards were given that fix while nobody wrote, and their disks then filled. The first write was saved and its marks were not, so three backups passed after the stewards' restart.

**Cause.** The spare file was made only after marks had been saved.

**Fix.** A steward makes it as it starts, and sees to its size once in a lease.

**Cost.** None.

**Test.** `TestAStewardHoldsRoomForTheMarksBeforeItHasAny` in `internal/steward`.
