# outside-61: The test of a mass loss took bytes that had been released for a copy

Status: fixed. The fault was in the test.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In one run, whose output did not keep its list, `where` never came to name just the three files that the test held to be lost. Two more files had bytes on only one of the surviving peers.

**Cause.** The test searches the peers' files for a file's bytes. That peer had given up its seat before the loss, and had released its copies to the seven members, all of whom were then killed. Its log still had the bytes, and its index did not. So those two files were lost too.

**Fix.** If all seven present members of a cohort that has a file are killed, and a former member is left, `where` may name the file or not. Every other file is judged as before, and once the dead are back, none may be named.

**Cost.** None.

**Test.** `TestAMassLossIsCalledDamagedAndWhereNamesTheLostFiles` in `e2e/outside`, with `-long`.
