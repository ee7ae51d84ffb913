# protocol-3: One liar and a revoked writer could bring a saved write back above later ones

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A liar showed the owner a seq that members would take only in a minute, kept what the owner signed there, and then showed the last seq of all. The owner's seq wrapped round and was saved low. A minute later the liar replayed what it had kept, and a strict read returned the old bytes.

**Cause.** A write believed any seq that some writer had signed, on the word of one member, and its next bid could overflow.

**Fix.** Evidence of 2⁶³ or more is ignored, so a write's bids only rise. A seq above 2⁶² that at most f members show is first put to the cohort, unsigned, and is believed only if t members would take it now. No clock is involved.

**Cost.** One more round trip for a write that is shown such a seq. A request for a permit now names a seq.

**Test.** `TestASavedWriteCannotComeBackAboveALaterOne` and `TestOneLiarCannotPushAWriteBeyondTheLastSeq` in `internal/protocol/client/quorum`.
