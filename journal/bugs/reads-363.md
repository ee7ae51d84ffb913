# reads-363: A gateway gave sound revisions the headers of unanchored ones

Status: fixed. Listed as `anchors/3`.

**Found by.** An independent test of anchoring, on the real programs.

**How it showed.** With the stewards down, a new revision had `Lanternpost-Anchored: false`, and nothing to tell it from a possible forgery.

**Cause.** Three places set the headers, and none knew of undated proofs.

**Fix.** One function sets them, with `Lanternpost-Undated`.

**Cost.** One more header.

**Test.** `TestHeadersTellAYoungRevisionFromAnUnanchoredOne` in `gateway`.
