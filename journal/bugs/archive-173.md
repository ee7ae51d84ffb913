# archive-173: A HEAD failed for want of a file's bytes, and `rclone sync` deleted the mirror's copy

Status: fixed.

**Found by.** The trial of the clients and connectors, on the real programs.

**How it showed.** The members of one chunk's cohort were paused. `rclone copy` exited with 0 and lacked a file called `LETTER`, and `rclone sync` deleted the good copy that it had. With `LETTER.pdf` it failed, as it should.

**Cause.** If a name did not tell a file's type, the gateway fetched the bytes to guess it, even for a HEAD, and gave 503 if it could not. `rclone` takes a file whose HEAD fails to be absent.

**Fix.** Such a HEAD succeeds without a `Content-Type`. The GET that follows fails, and `rclone` reports that.

**Cost.** None. A HEAD still fails if the folder's manifest or index cannot be had just after it was listed, which is [archive-200](archive-200.md).

**Test.** `TestWithTheDefaults` in `cmd/lanternpost`, in its part "gateway answers a HEAD from the index".
