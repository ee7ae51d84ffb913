# store-12: Going back to an older release deleted what a store had set aside

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then by hand: the program of b1b6fac opened a store of this release, rebuilt its index, and compacted away bytes that were set aside.

**Cause.** That program rebuilds an index of any other version, and takes the notes of what is set aside for ordinary notes. So it also lets expire the pending proposals that a store keeps after a loss.

**Fix.** A store that sets something aside, or keeps anything after a loss, creates the empty file `v2-has-set-aside`. Older programs take that for a segment of a later format, and refuse the folder without changing it. Any other store can still go back. It loses only the charge for expired proposals, as in any rebuild ([store-15](store-15.md)).

**Cost.** One more file, which the program of 36f2395 refuses too. If the disk will not create it, that is logged, and tried again each minute.

**Test.** `TestAnOlderReleaseRefusesAStoreThatHasSetSomethingAside` and `TestAStoreThatCouldNotBeMarkedForOlderReleasesTriesAgain` in `internal/storage/store`.
