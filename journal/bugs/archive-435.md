# archive-435: Two flags of `wget` name every copy `NAME?revision=N`

Status: fixed.

**Found by.** An independent test of the fixes to mirrors and seeds.

**How it showed.** `wget -r` with `--trust-server-names` or `--content-disposition` exited with 0, and the copy lacked the stored names. `df229703` does not have this.

**Cause.** With these flags `wget` names a copy after the redirect that [archive-420](archive-420.md) added. With `-k`, a stored link to `a b/index.html` was also seen to become absolute.

**Fix.** The redirect is gone. [A cookie](../mirrors.md#versions-go-in-cookies) names the version that `wget` was last sent, which bears on no name. The link to a stored `index.html` leads to its plain address. With `-nc` or `--no-if-modified-since`, `wget` had resolved that page's links against the link's double slash and exited with 8, so it now gets 204 for those that lead nowhere.

**Cost.** If a file changes while its download is broken, and a cache hides the range or cookies are off, `wget` fails where it had finished the older version. With `-k`, a link to a folder stays absolute if its `index.html` was fetched before its listing, which is where `df229703` lost the page.

**Test.** `TestACopyHoldsOnlyWhatWasSaved` in `e2e/outside`, with `-long`.
