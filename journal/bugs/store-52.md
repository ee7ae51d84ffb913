# store-52: A file that came back after the rest had been released could not be used

Status: fixed.

**Found by.** A test of random faults, during the work on the fixes. Who wrote it was not recorded.

**How it showed.** In the test of random faults that showed [store-50](store-50.md). A former member released what it had while one file was missing. When that was put back, as `leave` advises, its revisions were set aside for good, and never reached the cohort. No bytes were deleted.

**Cause.** Proofs share the record of their charter. At a loss the store kept the charters that nothing used, and not those that other proofs still used. Those were compacted away once the other proofs had gone.

**Fix.** It keeps all the charters and anchors that it has at a loss. If there are more than 65,536, the unused ones come first.

**Cost.** A store that has had a loss keeps those records for good, at about a kilobyte each.

**Test.** `TestAFileThatComesBackAfterTheRestWasReleasedStillHasItsRevisions` in `internal/storage/store`.
