# outside-622: `up` did not resume if a steward's successor lost its folder too

Status: fixed.

**Found by.** An independent test of the operator's tools, on the real programs.

**How it showed.** `up` gave up after three minutes. It also went on warning of a steward that had been replaced. That broke N53.

**Cause.** [outside-330](outside-330.md) went by the founders' keys, so the others were told to go on without the wrong one.

**Fix.** `up` takes each steward's key from the changes of council that any steward's folder has, and keeps it in `layout.json`.

**Cost.** None.

**Test.** `TestAStewardThatWasReplacedIsMissedUnderItsNewKey` in `internal/app/localnet`.
