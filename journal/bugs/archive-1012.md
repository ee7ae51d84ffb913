# archive-1012: `wget -r` saved `a%20b` as `a b`, over the file of that name

Status: fixed.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** The copy had one file with the bytes of the other, and `wget` exited with 0.

**Cause.** `wget` decodes a file's name twice. 1.20.3, 1.21.3, 1.21.4 and 1.25.0 all do.

**Fix.** The gateway gives 409 when `wget` follows a link to a file whose name would change in that way. `wget` copies the rest, and exits with 8.

**Cost.** Such a file [is left out](archive-1013.md), where it was copied under a wrong name. Without a `Referer` it is still served, so `wget -O` can fetch it. Under another user agent, `wget` is not known, and still saves it under the wrong name.

**Test.** `TestACopyHoldsOnlyWhatWasSaved` in `e2e/outside`, with `-long`, in "names have percent signs".
