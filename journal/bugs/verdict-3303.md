# verdict-3303: `status` said that a read had failed which spare copies would have served

Status: fixed.

**Found by.** Reading the code.

**How it showed.** Three members were dead, four had only the proof, and a host had the bytes. The verdict was `damaged`, and `where` named no holder.

**Cause.** The survey asked members and former members, and a reader also asks the hosts.

**Fix.** If fewer than t members answer, the survey's read asks the hosts too, and so does `where` for the block that it is given. Only a true sample counts for a host, so busy liars among them hide nothing.

With t members silent the verdict stays `damaged`, and now says that readers may be served. A write that was saved at just those t is out of reach, and spares that were made from the other two look the same as whole ones.
`check`, and `where` for a folder's chunks, still call such a block unknown. They never call it lost: a reader turns to hosts only if over f members are unheard, and one is enough for that.

**Cost.** Up to 3 s for the guides and 3 s for dead hosts, only where fewer than t members answer.

**Test.** `TestAReadThatASpareCopyServesHasNotFailed` and `TestWhereNamesTheHostsThatProveASpareCopy` in `internal/protocol/client/survey`.
