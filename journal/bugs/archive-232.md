# archive-232: On a disk that ignores case, `verify` passed a folder with one file missing and another added

Status: fixed.

**Found by.** A trial of the clients, with the real programs and a real exFAT disk.

**How it showed.** The receipt had `README` and `readme` with equal bytes, and the folder had `README` and `intruder`. `verify` exited with 0.

**Cause.** It looked each stored name up, which found one file twice, and then compared only the counts.

**Fix.** The paths that the disk lists must also be those of the receipt, or all be those with their accents decomposed, as some systems list them. The two sets are compared by a sum of hashes under a random key, which takes no memory for each file.

**Cost.** A folder no longer passes if the disk lists one of its names in another case or spelling, though the stored name finds the file. The error does not say which name that is.

**Test.** `TestAReceiptIsComparedWithTheNamesThatTheDiskLists` in `archive`.
