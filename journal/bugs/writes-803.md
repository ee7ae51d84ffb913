# writes-803: A `Put` whose context was already cancelled could take effect

Status: fixed.

**Found by.** An independent test of the clients, as a lead.

**How it showed.** In a test, a write whose call had ended was reported as unknown, and the next conditional write saved it.

**Cause.** A link sends whatever it is given, and notices its end only when it waits. A client that has written lately asks for no permit, so its first message is the proposal.

**Fix.** A write signs no proposal once its call has ended. If none has left before, the error is `ErrRefused`, and wraps the cause.

**Cost.** None.

**Test.** `TestAWriteWhoseCallHasEndedSendsNoProposal` in `internal/protocol/client/quorum`.
