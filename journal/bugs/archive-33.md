# archive-33: `get -o`, `--proof` and `receipt -o` could spoil the file that they replaced, and did not sync

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** On a full disk `get -o` emptied the file that was there. After a power cut a proof file was empty, and a receipt was gone, though the commands had exited with 0.

**Cause.** They truncated the file and wrote it in place, with no sync.

**Fix.** Each is written under another name, synced, renamed, and its folder synced. `get` replaces its bytes and its proof only once it has both. A link is followed, owner, group and permissions are kept where the system allows it, and a device or a pipe is written as it is. Standard output is synced if it is a file. A folder that can be written but not read cannot be opened, so there the whole system is synced.

**Cost.** The file's folder must be writable, as the error then says, and other hard links keep the old contents.

**Test.** `TestOutputFilesAreReplacedWholeAndTogetherOrNotAtAll`, `TestAnOutputFileCanGoInAFolderThatCannotBeRead` and `TestAnOutputFileKeepsItsOwnerAndGroup` in `internal/app/cli`.
