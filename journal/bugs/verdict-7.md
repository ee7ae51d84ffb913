# verdict-7: A list of the ledger's findings that came late was taken for empty

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** The ledger kept a loss, its list took four seconds, and the verdict was `ok`.

**Cause.** The survey gave a page 3 s though its bytes were moving, and did not look at how many stewards had finished.

**Fix.** A page may take as long as the slowest line needs. If too few stewards finish the list for a liar to be outvoted, the verdict is `degraded` and says so, and `findings` warns.

**Cost.** None.

**Test.** `TestAVerdictIsNotOKIfTheLedgersFindingsCouldNotBeRead` and `TestAListOfFindingsThatNeverComesIsNotTakenForEmpty` in `internal/protocol/client/survey`.
