# outside-372: `If-Match` with a tombstone's tag held alone, and failed in a list

Status: fixed. Listed as `leads/12`.

**Found by.** An independent test of the gateway, on the real programs.

**How it showed.** A `PUT` with a delete's `ETag` got 200, and with one more tag beside it 412.

**Cause.** A list was judged against the newest revision, and a tombstone was taken for none.

**Fix.** It is held against the tombstone's tag.

**Cost.** None.

**Test.** `testGatewayConditions`, a part of `TestWithTheDefaults` in `cmd/lanternpost`.
