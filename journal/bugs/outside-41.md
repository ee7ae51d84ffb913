# outside-41: One large unfinished write on slow members kept a cohort from ever finishing a handover

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Three members had `--max-bandwidth 300kB`, and the other four had lost their disks. For three minutes each term failed and was written off, and a saved revision could not be read. Nothing was lost: the three held every revision with its bytes.

**Cause.** The three also held one pending proposal of 1 MiB. Each of the four asked each of the three for all of it in one reply, which came to 12 MiB. Those replies were cut short, and so brought nothing. They were asked for again at once and ahead of all else, which left little of the lines to readers and to repair.

**Fix.** An old member is asked only for as many bytes as it delivers in about a second, beginning with 64 KiB. A longer proposal comes in pieces that each prove themselves. The members who have it share the work, and a failed request loses no piece that has come. Started from the same disks, the four now take over in under three seconds.

**Cost.** One new message, `FetchPendingPiece`. A handover with much pending takes up to four more round trips.

**Test.** `TestSlowMembersCanHandOverALargeProposal` in `internal/protocol/peer/cohort`. `TestASavedUploadIsOnFiveDisks` in `e2e/outside` showed it when the crash left such a proposal.
