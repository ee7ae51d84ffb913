# transport-45: A stranger could make one collection count as many at a gateway

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A collection's id in capitals got an archive of its own. So by spelling an id in many ways, a stranger could fill the cache of files with copies of one, and get round the rule of one list of a collection at a time.

**Cause.** Archives were kept under the id as it was written, and hexadecimal digits may be of either case.

**Fix.** They are kept under the id in small letters.

**Cost.** None.

**Test.** `TestEverySpellingOfACollectionHasTheSameArchive` in `internal/app/gateway`.
