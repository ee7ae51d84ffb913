# verdict-103: `where` lists a file as lost or out of reach if its only holders are busy at that moment

Status: open. One fix was tried and given up.

**How it showed.** In a test. A block's only holder showed its proof, and said once that it was too busy to send its copy. `where` found no holder.

**Cause.** A busy member is not asked again, and [verdict-100](verdict-100.md) doubts the answer only if more than f are busy.

**Fix.** None yet. To fail whenever one member is busy passed the marked test, but then one liar can withhold the list of a real loss for ever. The asker cannot tell it from a busy holder. To ask again after a pause was not tried: it would make the mistake rarer, and would lengthen the search.

**Cost.** None.

**Test.** `TestABlockIsNotLostBecauseItsOnlyHolderIsBusyOnce` in `internal/protocol/survey` is marked.

**Meanwhile.** If a file has only one or two holders left and they are busy, `where` can list it as lost or out of reach; run it again, or try `restore`, before you give the file up.
