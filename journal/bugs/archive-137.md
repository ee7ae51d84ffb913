# archive-137: `move` cannot read a network of `753a175`

Status: no bug. Nothing is lost and no answer is wrong, and it was never promised. What is promised of that release is that its proofs and receipts verify and that its format of folders is read, and both hold. An independent review agrees: the guide of that release said that there was no way to move a network to newer rules, and no promise says otherwise.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** With its stewards stopped and its peers started under this release, the stores opened, and `move` was refused. The program of `b1b6fac` could not read that network either.

**Cause.** The peers of that release kept no directory, so only their stewards know who sits in which cohort. Those stewards have version 2 of the ledger's rules and an older protocol. To guess the cohorts from the stores would let `move` say that nothing is left behind without having shown it.

**Fix.** None. [The guide](../../docs/upgrading.md#older-networks) gives the way out: export from its peers' folders, and import that. A folder of 415 files came over so, when we tried it.

**Cost.** Such an export cannot show that it is whole.

**Test.** `TestProofsMadeBy753a175StillVerify` in `proof`, and `TestAReceiptMadeBy753a175StillVerifies` and `TestAFolderStoredBy753a175IsStillRead` in `archive`.
