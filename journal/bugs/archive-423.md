# archive-423: nginx took a cut listing for whole, and cached it for a year

Status: fixed. Listed as `gateway/1`.

**Found by.** An independent test of the gateway.

**How it showed.** A gateway was killed during a listing. nginx served 110 of 60,000 files as a whole page from then on.

**Cause.** The page had no length, and in HTTP/1.0 a close is then a proper end.

**Fix.** Every listing has a `Content-Length`.

**Cost.** The index is walked twice, and the first row waits for the first walk.

**Test.** `TestAListingThatIsCutShortSaysSo` in `internal/app/gateway`.
