# verdict-93: `where` called a file lost whose chunk lay beneath a later revision

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In tests. One member showed a writer's proof of a later revision under a chunk's name, without bytes, and left it out of the history. `where` listed the file as lost, though seven members held the chunk. It did the same for a chunk beneath a writer's junk, if ordinary reads ran out of time.

**Cause.** A history of one revision was taken to be the revision that had no holder. And older revisions were looked for by ordinary reads, whose failure was taken to show that nobody held them.

**Fix.** The members are asked for each other revision in the history, oldest first, by the same rules as for the newest. If no history comes within `--timeout`, `where` fails with exit code 4.

**Cost.** Such a chunk is fetched from every member, and not from one. A chunk with a proof and no holder costs a request for its history.

**Test.** `TestALaterProofWithNoBytesDoesNotMakeAFileLost` and `TestAChunkBeneathJunkIsNotCalledLostBecauseTheTimeRanOut` in `archive`.
