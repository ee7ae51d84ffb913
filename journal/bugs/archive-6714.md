# archive-6714: `log` and `diff` misreported an object

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** `log` gave the sizes of an object's records, and showed a delete marker as content. `diff` called the object absent.

**Cause.** Both knew only manifests.

**Fix.** Both read objects too. `diff` also compares the hashes of two short ones that have the same size.

**Cost.** None.

**Test.** `TestTheVersionsOfAnObjectHaveTheirOwnSizesAndDifferences` in `archive`.
