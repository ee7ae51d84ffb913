# stewards-720: `findings` missed a second history until an intact steward restarted

Status: fixed. It was part of [stewards-491](stewards-491.md).

**Found by.** An independent review of that bug.

**How it showed.** Restored founders agreed on blocks of their own while the intact stewards ran on, cut off from them. Once they met again the ledger stood still, and no steward named the cause.

**Cause.** A steward was shown the others' commits, and compared them with its blocks, only at its start.

**Fix.** Every reply to a poll has the newest commit. A steward compares those whenever it has had no block between two polls. Its verdict on another stands until that one shows a commit that fits, or the ledger moves.
If the second history is the shorter, only the intact stewards may notice. A client learns of those from a peer or from its genesis file.

**Cost.** A commit in each reply, which is about 100 bytes for each steward. The message is unchanged, but earlier releases fill that field only for a steward that is starting.

**Test.** `TestStewardsThatKeepRunningReportASecondHistory` in `internal/steward`.
