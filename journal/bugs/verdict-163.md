# verdict-163: A loss that had made way, and was alleged again, could not be acknowledged

Status: fixed. It is the part of [verdict-162](verdict-162.md) that its fix missed.

**Found by.** An attack on that fix, on the real programs.

**How it showed.** In eight cohorts 1,100 blocks were lost, and the stewards acknowledged them. The verdict stayed `damaged` over a few dozen, and `acknowledge` said that none was waiting.

**Cause.** One or two slow members filed such a loss again after it had made way. The ledger then had it as an allegation, which no vote covers, and the survey no longer counted it among the unnamed.

**Fix.** Only a confirmed finding takes a loss out of the unnamed ones.

**Cost.** None. Members that restart still file all their losses again, so beyond 1,024 that can call for another vote, as [repair-16](repair-16.md) says.

**Test.** `TestAnAcknowledgementCoversTheLossesThatHaveMadeWayAndNoLaterOne` in `internal/protocol/client/survey`.
