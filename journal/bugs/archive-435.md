# archive-435: Two flags of `wget` name every copy `NAME?revision=N`

Status: open.

**Found by.** An independent test of the fixes to mirrors and seeds.

**How it showed.** `wget -r` with `--trust-server-names` or `--content-disposition` exited with 0, and the copy lacked the stored names. `df229703` does not have this.

**Cause.** With these flags `wget` names a copy after the redirect that [archive-420](archive-420.md) added. With `-k`, a stored link to `a b/index.html` was also seen to become absolute.

**Fix.** None yet. A `Content-Disposition` might cure one of the flags.

**Cost.** None so far.

**Test.** `TestWgetKeepsTheStoredNamesWhenItTrustsTheServer` in `e2e/outside`, with `-long`, which is expected to fail.
