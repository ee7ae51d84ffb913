# writes-6005: A log can show an attempt that was never saved

Status: open.

**Found by.** Reading the code.

**How it showed.** In a test. A liar made a proof of a write's first attempt, and listed it. The log then had the write twice, with another between. The lower copy can never be acknowledged or be the newest. A write whose outcome was unknown can show in the same way, and S3 then lists its version.

**Cause.** A log has every revision that any member can prove, since a lone holder may have the last copy. Nothing tells that from a proof that no quorum has acknowledged: a certificate can be lost too.

**Fix.** None yet. Members turn away a proof that they have passed over if it comes without its bytes, as it mostly does from its writer. A whole copy or a tombstone is kept. At first those were turned away too, which refused a lone holder's copy, and failed a test on real processes.

**Cost.** None.

**Test.** `TestALogShowsNoAttemptThatCanNeverBeSaved` in `internal/protocol/client/quorum`.
