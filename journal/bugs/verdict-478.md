# verdict-478: `where` counts a liar that borrows its sample as a copy

Status: a limit of [the threat model](../../docs/design.md#threat-model). Listed as `K15`.

**Found by.** It was admitted before, and had no test.

**How it showed.** A chunk with three copies is said to have four. That breaks P78.

**Cause.** A sample does not show who has the bytes.

**Fix.** No question can catch the borrower while all members keep the same bytes. Take two runs. In one, member L has a copy and runs the shipped program. In the other, L has none. When it is asked, it reads the block from a holder, as anybody may, runs the same program on those bytes, and drops them.
Each reply depends only on the question, L's keys and the bytes, so the asker gets the same replies in both runs. That covers a hash under L's own key, and a request for the whole copy, which would pass the marked test and catch only a liar that borrows too little.
The second L is later by one read, which takes milliseconds near a holder. An honest member may be later by seconds, and [must still be counted](verdict-61.md). So `where` counts L in both runs or in neither.
A fix needs each member to keep bytes of its own that it cannot quickly make from the others'. That is another format for every store, and repair from any one holder would have to pay for that slow step. It was not tried. A borrower never hides a loss, since it needs somebody to borrow from.

An independent review found that this holds. This entry also had a holder that was missed, which [verdict-782](verdict-782.md) has fixed.

**Cost.** None.

**Test.** `TestABorrowedSampleDoesNotCountAsACopy` in `internal/protocol/client/survey`.
