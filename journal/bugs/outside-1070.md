# outside-1070: `up` advised moving away the folder with the only key and ledger

Status: fixed.

**Found by.** An independent test of the fix of [outside-913](outside-913.md).

**How it showed.** The steward of `up --stewards 1` could not start, and `up` said to mend its folder "or move it away". No release gave that advice.

**Cause.** The advice was given for every steward that is awaited, and such a one may have the only whole ledger.

**Fix.** The advice is deleted. `up` says which stewards cannot serve and why, and to mend that.

**Cost.** An operator who cannot mend an awaited steward is not told how to go on. Once its folder is moved away, the others go on if they are a quorum, and what only it has is lost.

**Test.** `TestUpAdvisesOnlyToMendItsOnlySteward` in `cmd/lanternpost`.
