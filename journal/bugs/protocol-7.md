# protocol-7: One liar stopped every large write by answering drafts with "missing"

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** With six honest members well, a write of 20 KB sent 320 drafts to the liar and was refused after 10 s.

**Cause.** A round asked again any member that said "missing". For a draft that went on without end, and for the first seat it also restarted the upload.

**Fix.** Only a proposal or a publication is sent again after "missing". To any other request that answer is a plain refusal.

**Cost.** None.

**Test.** `TestOneLiarsAnswerToADraftCannotStopLargeWrites` in `internal/protocol/client/quorum`.
