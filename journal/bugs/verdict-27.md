# verdict-27: After a lost store, `leave` went by the verdict, which is both too strict and too lax

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A peer whose store had been wiped long ago, and fully repaired, could not leave with exit code 0 while one other member was asleep. In a large network, where one always is, it never could. But an acknowledged write-off does not bear on the verdict, so it could while its missing disk might have the very revisions that were given up.

**Cause.** The fix of verdict-1 took the verdict `ok` for the proof that the missing store had no last copy.

**Fix.** A leave asks that question itself. In every cohort t members must be open and agree, and more than f of them must want no bytes. The ledger must keep no open loss or write-off, acknowledged or not.

**Cost.** Once a network has a write-off, every peer that has ever lost a store leaves with exit code 1. It still hands everything over, and stops.

**Test.** `TestAPeerThatOnceLostItsStoreCanLeaveANetworkThatLacksNothing` in `e2e`, and `TestOnlyANetworkThatCanMissNoLastCopyLacksNothing` in `internal/protocol/client/survey`.
