# archive-6211: `restore --sync` broke a repository that it said it kept

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** It named the files of `.git` as kept, and deleted its empty folders.

**Cause.** Every empty folder that the revision lacked was deleted.

**Fix.** While any file is kept, a folder goes only if a revision has it. Nor does one go from a tree in which anything else stays.

**Cost.** None.

**Test.** `TestASyncLeavesTheEmptyFoldersOfWhatItKeeps` in `archive`.
