# archive-182: A link that the disk had refused kept a file or folder of a like name out of a restore

Status: fixed.

**Found by.** A trial of folders and moves, on the real programs.

**How it showed.** A folder had a link `README` and a file `readme`. On exFAT, which has no links and ignores case, neither was restored. A link `Docs` did the same to a folder `docs`. Both were named.

**Cause.** The link claimed its name before it was made, and kept the claim when the disk refused it.

**Fix.** A link that could not be made gives up its claim.

**Cost.** None.

**Test.** `TestALinkThatTheDiskRefusesIsInNothingsWay` in `archive`.
