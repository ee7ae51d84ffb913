# archive-601: With `--reject`, `wget` skips files of a broken listing behind a caching proxy

Status: fixed.

**Found by.** The test of [archive-602](archive-602.md).

**How it showed.** A listing broke off, and nothing had changed. `wget -r --reject 'index.html*'` fetched about half of the files, and exited with 0.

**Cause.** `wget` 1.21 reads only the second part of a rejected page that it has resumed, whatever the server. The gateway refuses to resume a listing, but a cache hides the range.

**Fix.** None. We tried to refuse every listing that `wget` asks for twice in a row. But nginx turns a HEAD into a GET, so `--spider` and `-m --content-disposition` then always failed. The documented command rejects nothing.

**Cost.** None so far.

**In the end.** `wget -r` is now refused, and [a revision comes as one file](../mirrors.md#wget-is-sent-to-one-file).

**Test.** `TestACopyHoldsOnlyWhatWasSaved` in `e2e/outside`, with `-long`.
