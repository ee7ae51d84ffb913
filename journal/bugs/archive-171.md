# archive-171: `rclone copy` left out files with a colon in their names

Status: fixed, and amended by [archive-177](archive-177.md).

**Found by.** The trial of the clients and connectors, on the real programs. The review of `b1b6fac` had seen it once, and had not traced it.

**How it showed.** `rclone copy` exited with 0 and lacked every file such as `12:30.txt` that was directly below its URL, and `rclone sync` deleted good copies of those. A folder with such a name made the copy fail.

**Cause.** `rclone` puts `./` before a relative path whose first name has a colon. The gateway does not tidy dots away, since a folder's name may have them, so it answered 404.

**Fix.** If nothing is found as the URL is written, the gateway also tries it without a dot that comes before such a name. That alone made `rclone` pass over all that was in such a folder, since the links there did not begin with the URL that it had asked for. So a listing that is asked for with a dot has links from the root, with the dot escaped.

**Cost.** A request with such a dot can cause up to twice as many reads. Behind a proxy that adds a prefix, those links from the root lack it, as the gateway's redirects already do.

**Test.** `mirrors.txtar` in `cmd/lanternpost/testdata`, which runs the real `rclone`.
