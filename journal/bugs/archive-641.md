# archive-641: Three slips in a path still destroyed data

Status: fixed.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** `put b /dev/stdin <&-` emptied a block. `--receipt` replaced a file of the tree that began with `LPR`. On exFAT, `put c in --proof IN` replaced the input. `df229703` has all three.

**Cause.** The checks of [archive-302](archive-302.md) knew stdin only as `-`, a receipt by three bytes, and a file by its inode. Under FUSE, exFAT gives each spelling its own inode.

**Fix.** Any path that leads to descriptor 0 is stdin. A receipt must begin with a well-formed proof. Two spellings of a file or folder are distinct only if the folder above lists both.

**Cost.** A receipt in the tree whose start is damaged must be removed by hand.

**Test.** `testdata/slips.txtar` in `cmd/lanternpost`, and `TestTwoSpellingsAreTwoFilesOnlyIfBothAreListed` in `internal/app/cli`, which checks the rule but mounts no exFAT.
