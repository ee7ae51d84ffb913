# outside-330: `up` never resumed once a steward's folder was lost

Status: fixed.

**Found by.** An independent test of upgrades. Listed as `upgrade/1`.

**How it showed.** With one steward's folder of four deleted, `up` gave up after three minutes, and nothing could be read.

**Cause.** Stewards that start together wait for all the others, and `up` never gave them `--without`.

**Fix.** `up` names each steward whose folder is empty or has another key, and gives the others `--without` for it. [outside-822](outside-822.md) does the same for one that has lost only its key.

**Cost.** Whatever only the lost folder had of the ledger is given up.

**Test.** `TestUpResumesThoughAStewardHasLostItsFolder` in `cmd/lanternpost`.
