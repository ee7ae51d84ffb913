# archive-36: A saved file was 404 if the first part of its folder's name was a folder too

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** With the folders `photos` and `photos/2020`, `/files/ID/photos/2020/f` was not found.

**Cause.** The gateway stopped at the shortest name that was a folder.

**Fix.** It goes on to the longer names if that folder lacks the path.

**Cost.** A 404 in a folder takes one more round trip and up to seven more reads, and is a 503 if one of those is refused.

**Test.** `testGatewayFolders` in `cmd/lanternpost`.
