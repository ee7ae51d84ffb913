# stewards-475: A store that is restored from a backup goes unnoticed if all the stewards have lost their marks

Status: open. Listed as `K8`.

**Found by.** It was admitted before, and had no test.

**How it showed.** No steward tells the peer that its store had got further, so it votes as after a crash. That breaks P11. A machine that is rolled back with its memory might also vote twice, which no test shows.

**Cause.** Only the stewards remember how far each store got. See [the decision](../backups.md).

**Fix.** None has been tried. Stewards that have lost their marks could have every store take a new id.

**Cost.** None.

**Test.** `TestABackupIsGivenAwayThoughAllStewardsHaveLostTheirMarks` in `internal/steward`.
