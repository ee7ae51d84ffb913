# protocol-5: `revoke` could report success though nothing was revoked

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** One steward lied and one was cut off. Both showed the entry from before the grant, `revoke` succeeded, and the writer went on writing. `grant` could be fooled in the same way by an entry from before a revocation.

**Cause.** The entry was read from only as many stewards as include an honest one, and an honest one may be behind. An amendment that the ledger refused as stale was not noticed.

**Fix.** The entry is read from a quorum of the serving council, which the client first asks for. `revoke` succeeds only on an entry that lacks the writer and is newer than the first that it saw. `grant` and `register` read the same way.

**Cost.** Each look takes one more round trip. A `grant` that changes nothing now needs a quorum of stewards too.

**Test.** `TestARevocationThatSucceedsHasStoppedTheWriter` in `e2e`, and `TestALiarAndAStewardThatIsBehindCannotPassOffAnOldEntry` in `internal/protocol/common/council`.
