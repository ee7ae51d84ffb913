# archive-434: `wget -c` failed on an unchanged `index.html`

Status: fixed.

**Found by.** An independent test of the fixes to mirrors and seeds.

**How it showed.** With `--default-page`, each repeated run got 412 and exited with 8, though the copy was right.

**Cause.** The gateway refused `wget` every range of an `index.html`, since the local file might be a listing.

**Fix.** A range that starts exactly at the file's end appends nothing, so it is judged like that of any other file.

**Cost.** Without `--default-page`, `wget -c` takes a listing of exactly the same size for the page. A partly fetched `index.html` still gets 412.

**Test.** `TestACopyHoldsOnlyWhatWasSaved` in `e2e/outside`, with `-long`.
