# archive-604: `wget -c` joined the files of two folders

Status: fixed.

**Found by.** An independent test of the fixes to mirrors.

**How it showed.** A part of `images/old/disk` came from the folder `images/old`. Then `images` was added with that path, and `wget -c` added the rest of its file and exited with 0.

**Cause.** The gateway looked for other bytes only in the history of the folder that has the address now.

**Fix.** It looks in the history of every listed folder that the address can stand for.

**Cost.** A range without a condition or a cookie also reads the list of folders.

**Test.** `TestACopyHoldsOnlyWhatWasSaved` in `e2e/outside`, with `-long`.
