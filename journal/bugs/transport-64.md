# transport-64: Two members that kept saying "busy" could hold a reader that had begun a revision

Status: fixed.

**Found by.** An attack on the fix of [transport-62](transport-62.md). Who made it was not recorded.

**How it showed.** In an attack on the fix of transport-62, two liars sent one piece and then took turns to refuse, each just before it would be late. With round trips of 200 ms, a fetch took 13 s in place of 3.4 s, though an honest member would have served it. A liar that was the last source left, and took 3.9 s over each refusal, held a fetch for 68 s in place of 16 s.

**Cause.** A source that had been forgiven was put in reserve. But the members of a hot block are all in reserve, and among equals the reader asks the one that claims the quickest line. And the reader's patience was a count of refusals, each of which takes as long as the source likes.

**Fix.** Among equals, a source that has been forgiven is asked after those that have not. A source is forgiven for ten seconds at most.

**Cost.** An honest member that is slow to refuse is given up after those ten seconds, even if it has refused fewer than twelve more times.

**Test.** `TestTwoBusyLiarsHoldUpAFetchThatInsistsNoLongerThanAnother` and `TestALiarThatIsSlowToRefuseCannotStretchTheTimeThatAFetchInsists` in `internal/protocol/common/gather`.
