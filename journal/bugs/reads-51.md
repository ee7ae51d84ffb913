# reads-51: A long log was cut off after ten seconds, though its pages kept coming

Status: fixed.

**Found by.** A trial of the client, on the real programs.

**How it showed.** A block had 45,000 revisions on a healthy network. `log` and `prune` exited with 4 after ten seconds, and `?log` gave 503.

**Cause.** Only waits for the line counted as progress of the call. A page of proofs did not.

**Fix.** A page that takes a member's list at least 32 revisions further gives the call its ten seconds again, also in a read that looks at the log. It need not show anything new, since the log may need a member that is slower than the first. No page counts once enough members have listed theirs, so f liars cannot prolong a log beyond what the others take. A page that is short, repeats itself or turns back does not count either.

**Cost.** If more than f members fail or lie, a liar that the log needs can take up to five seconds for every 32 real revisions, as a slow member could. `--timeout` bounds that.

**Test.** `TestALogGoesOnWhileThePagesThatItNeedsKeepComing` in `internal/protocol/client/quorum`, and `TestALongLogIsNotCutOffWhileItsPagesKeepComing` in `client`.
