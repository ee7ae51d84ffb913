# writes-800: A `PUT` with a body and no length emptied the block

Status: fixed.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** A `PUT` with neither a `Content-Length` nor chunks, or with chunks in HTTP/1.0, got 200 and saved an empty revision. That breaks P80.

**Cause.** `net/http` gives such a request an empty body, and `readBody` did not tell it from one of length 0.

**Fix.** It gets 411.

**Cost.** `curl -X PUT` with no data gets 411 too. An empty block needs `Content-Length: 0`.

**Test.** `TestAPutOfNoStatedLengthIsNotTakenForAnEmptyOne` in `internal/app/gateway`.
