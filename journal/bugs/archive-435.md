# archive-435: Two flags of `wget` name every copy `NAME?revision=N`

Status: fixed.

**Found by.** An independent test of the fixes to mirrors and seeds.

**How it showed.** `wget -r` with `--trust-server-names` or `--content-disposition` exited with 0, and the copy lacked the stored names. `df229703` does not have this.

**Cause.** With these flags `wget` names a copy after the redirect that [archive-420](archive-420.md) added. With `-k`, a stored link to `a b/index.html` was also seen to become absolute.

**Fix.** The redirect is gone. [A cookie](../mirrors.md#versions-go-in-cookies) names the version that `wget` was last sent, which bears on no name. The link with a double slash, which [archive-425](archive-425.md) had added, is gone too.

**Cost.** If a file changes while its download is broken, and a cache hides the range or cookies are off, `wget` fails where it had finished the older version. See also [archive-606](archive-606.md).

**Test.** `TestACopyHoldsOnlyWhatWasSaved` in `e2e/outside`, with `-long`.
