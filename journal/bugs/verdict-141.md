# verdict-141: `where` calls a file lost if its only holder missed the first query of the search

Status: open. [verdict-120](verdict-120.md) took it for part of a limit of the design. It was found after the last change to the programs, and no fix was tried.

**How it showed.** In a test. One member did not answer the first query of a search, about a block that others held. An hour later in the same search it was back, and the only holder. It was not asked, and the loss was not marked as unknown.

**Cause.** A search remembers a member that did not answer its first query, and never asks it again. So it takes a short absence for one that lasts throughout, though asking again would tell them apart.

**Fix.** None yet. For a block that nobody else holds, a silent member could be asked again, as a slow one is. That needs a bound, or each lost block would cost a wait for every dead member.

**Cost.** None.

**Test.** `TestAMemberThatMissedItsFirstQueryIsAskedForWhatNobodyElseHolds` in `internal/protocol/survey` is marked.

**Meanwhile.** `where` may call a file lost if its last one or two holders were briefly away when the search first asked them; run it again before you believe a loss.
