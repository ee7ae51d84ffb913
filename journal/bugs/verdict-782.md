# verdict-782: `where` missed a holder that had been back for under a minute

Status: fixed.

**Found by.** An independent review of [verdict-478](verdict-478.md).

**How it showed.** In a test. A file was `unknown`, though its only holder had come back before the search of the folder ended.

**Cause.** A silent member was asked again only after a minute, and never about the chunks that it had missed.

**Fix.** At the end of a folder's search, each member that may hold a missing chunk gets one last question. If any is back, the folder is searched once more. One that returns after that question is still missed, and the file is then `unknown` and never `lost`.

**Cost.** About 3 s more if a file is unknown and a member is dead. A member that comes back, or a liar, can double the time of a search in which some chunk was not found.

**Test.** `TestAHolderThatIsBackByTheEndOfASearchIsFound` in `archive`, and `TestALastQuestionFindsAHolderThatHasJustComeBack` in `internal/protocol/client/survey`.
