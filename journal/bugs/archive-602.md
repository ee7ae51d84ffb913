# archive-602: `wget -r` skipped files after a listing broke off

Status: fixed.

**Found by.** An independent test of the fixes to mirrors.

**How it showed.** The folder changed before `wget` tried again. It fetched 36 files of 40, and exited with 0.

**Cause.** It joined the start of one listing to the end of another, in which the rows had moved.

**Fix.** `wget` gets 412 for a part of a listing, and for a listing that differs from the one that its cookie names. A range that starts exactly at the end passes, so that `-c` can go over a whole copy.

**Cost.** A run whose listing breaks fails, and so does `wget -r -c` if a listing has changed its length. With `-c`, an older listing of exactly the same length passes for the new one.

**Test.** `TestACopyHoldsOnlyWhatWasSaved` in `e2e/outside`, with `-long`.
