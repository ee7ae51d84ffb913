# reads-365: A pruned revision was delivered with exit code 0

Status: fixed. Listed as `record/5`.

**Found by.** An independent check of a record of calls, on the real programs.

**How it showed.** Two members missed a prune, and later only they could be reached. A new reader got the pruned bytes with no caveat.

**Cause.** Silence was taken for "no order".

**Fix.** A read by number is unconfirmed unless t members have the revision, or have the term open and show no order. The copy is still delivered, since it may be the last. A gateway sends `Lanternpost-Unsure: true`, and does not let it be cached for good.

**Cost.** With over f members away every read by number exits with 9. It may wait half a second for heads that it used to do without.

**Test.** `TestAReadByNumberSaysWhatItCouldNotRuleOut` in `quorum`, and `TestAnUnconfirmedAnswerComesWithACaveat` in `client`.
