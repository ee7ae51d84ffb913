# archive-306: One failure ended a whole `restore`

Status: fixed.

**Found by.** Independent tests of folders, of use in the field and of leads from the code, on the real programs. Listed as `leads/4`, `folders/7`, `folders/8` and `field/3`.

**How it showed.** Files that could be had were neither restored nor named, against P39: when the manifest's cohort went away, when one file did not fit the disk, when the disk refused `chmod`, or when a folder on the way was another user's.

**Cause.** Every error that was not on a short list was fatal, and one cohort's silence was taken for that of the network.

**Fix.** Only an interruption or a malformed folder ends a restore. If nobody answers for any of 16 random names, it stops fetching, and names the rest. What meets a full disk is tried again alone. A file whose attributes are refused is kept, and the exit code is 1. A folder that only leads to `--path` may refuse them.

**Cost.** A restore takes longer to fail while a part of the network answers, and fetches a file that does not fit twice.

**Test.** `TestARestoreRestoresOrNamesEveryFileWhateverIsAway`, `TestAFullDiskGetsEveryFileThatFits`, `TestADiskThatKeepsNoPermissionsGetsEveryFileOnce` and `TestAnotherUsersFolderStopsNoRestore` in `archive`.
