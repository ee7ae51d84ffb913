# reads-370: One member made a pruned revision look lost

Status: fixed.

**Found by.** An independent check of a record of calls, on the real programs.

**How it showed.** A member that had missed a prune showed the proof, and withheld the bytes. `get --revision` exited with 4, "nobody serves its bytes", though six members had the order.

**Cause.** A read looked for the order only once it had a whole copy.

**Fix.** It also looks whenever the revision is proven and not served.

**Cost.** One more request in each round, to each member that lacks the proof.

**Test.** `TestAReadByNumberSaysWhatItCouldNotRuleOut` in `quorum`.
