# repair-474: Three liars can hide a loss from members whose disks are full

Status: fixed. Listed as `K6`.

**Found by.** It was admitted before, and had no test.

**How it showed.** The liars claimed bytes that nobody had. No full member reported the loss, so the verdict was `degraded` and not `damaged`. That broke P76.

**Cause.** A full member believed more than f members who said that they had the bytes.

**Fix.** This was the third bug of its kind, after [repair-171](repair-171.md) and [repair-172](repair-172.md), so no count of claims now stands for the bytes. Once a day a full member asks a claimant for a random leaf, and checks it against the proof. If that fails, it tries to fetch the revision, and times the miss as usual.
To fetch everything would be simpler, but would cost a member its whole backlog each day.

**Cost.** One small call a day for each revision that a full member lacks, for which one holder reads its copy. Liars who keep most of the bytes are caught only on the day that a missing leaf is drawn.

**Test.** `TestThreeLiarsCannotHideALossFromFullMembers` in `internal/protocol/peer/repair`.
