# repair-474: Three liars can hide a loss from members whose disks are full

Status: open. Listed as `K6`.

**Found by.** It was admitted before, and had no test.

**How it showed.** The liars claim bytes that nobody has. No full member reports the loss, so the verdict is `degraded` and not `damaged`. That breaks P76.

**Cause.** A full member believes more than f members who say that they have the bytes.

**Fix.** None has been tried. It could ask them for a sample.

**Cost.** None.

**Test.** `TestThreeLiarsCannotHideALossFromFullMembers` in `internal/protocol/repair`.
