# archive-170: A gateway called a lost race a failed condition

Status: fixed.

**Found by.** The trial of the clients and connectors, on the real programs.

**How it showed.** Two callers wrote one block with `If-Match: *`. It existed throughout, but about seven writes in a hundred got 412, which says that it does not. It was the same with `If-None-Match` and a revision that had never been. That broke P18 and P80.

**Cause.** The gateway judges such a header against the newest revision, and makes the write depend on that one. If another write came between, it passed the conflict on, though the header might still hold.

**Fix.** After such a conflict it judges the header again. A write that has lost sixteen races is refused with 503, and nothing has been written.

**Cost.** Such a write takes longer where it used to fail.

**Test.** `TestWithTheDefaults` in `cmd/lanternpost`, in its part "gateway does not call a lost race a 412".
