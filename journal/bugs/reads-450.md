# reads-450: One unanchored delete made `ls --json` call every folder unanchored

Status: fixed.

**Found by.** An independent test of the fix of reads-360, on the real programs, before any release had it.

**How it showed.** A folder that `verify` called anchored had `"anchored": false`.

**Cause.** The marks of the list were copied to each folder in it.

**Fix.** Each folder keeps its own marks. In a list that may lack some, each is `unconfirmed` and not `fresh`.

**Cost.** None.

**Test.** `TestEveryAnswerThatRestsOnAnUnanchoredRevisionSaysSo` in `cmd/lanternpost`, which had expected the wrong mark.
