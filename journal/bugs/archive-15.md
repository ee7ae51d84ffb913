# archive-15: A proof's ETag stayed the same when it gained its stamp, so a returning reader was told that a good folder may be forged

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A browser that had seen a proof before its stamp got 304 for it afterwards. Once the charter had expired, it called the revision unanchored.

**Cause.** A proof's tag is its revision, and the gateway took a matching tag for unchanged bytes.

**Fix.** A proof is sent whole every time, with `Cache-Control: no-store`. Its tag is still the revision, on which scripts rely.

**Cost.** About 2 KB for each repeated request.

**Test.** `TestWhatTheGatewayTellsCachesIsTrue` in `e2e/outside`, and "a browser that came before the stamp never calls the stamped proof unanchored" in `web/test/room.test.ts`.
