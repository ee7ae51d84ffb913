# archive-1011: `wget -r` skips a subfolder that a stored page names as something else

Status: fixed.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** A page had `<link rel="alternate" type="application/rss+xml" href="./comments/feed/">`. Nothing in that folder was copied, and `wget` exited with 0. A folder in a style's `url()` is skipped too. `<a href="docs">`, for a folder, makes each run exit with 3, though the copy is whole.

**Cause.** `wget` follows the links of stored pages. It fetches the listing without reading it for links, and does not fetch an address twice.

**Fix.** The documented command has `--follow-tags=a`, which ends the first case and not the other two.
We tried to serve files as `application/octet-stream` when `wget` comes from a listing. That ended all three for a plain run. But `-k` no longer converted stored pages, and a run that began at a stored page lost images in silence. So we took it out.

**Cost.** `wget` no longer fetches what only another tag names, and the listings name every file.

**In the end.** `wget -r` is now refused, and [a revision comes as one file](../mirrors.md#wget-is-sent-to-one-file).

**Test.** `TestACopyHoldsOnlyWhatWasSaved` in `e2e/outside`, with `-long`.
