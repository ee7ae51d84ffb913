# stewards-475: A store that is restored from a backup goes unnoticed if all the stewards have lost their marks

Status: fixed. Listed as `K8`.

**Found by.** It was admitted before, and had no test.

**How it showed.** No steward tells the peer that its store had got further, so it votes as after a crash. That breaks P11. A machine that is rolled back with its memory might also vote twice, which no test shows.

**Cause.** Only the stewards remember how far each store got. See [the decision](../backups.md).

**Fix.** Until its store has been judged, a peer sends a mark of zero, so a steward that remembers none says zero too, however often it is asked. If the ledger knows the peer and no steward knows its mark, the store takes a new id. It keeps its copies, and does not count in a handover.
A steward that starts with no marks gives every other a whole try at passing them on, so that one slow steward that has them is enough.

**What was tried and thought before.** While the members who saw its later writes are down, none can tell the restored store from the rest. In one run a peer is switched off at the moment of the backup, and starts later. In the other it runs on, acknowledges writes and is restored, while the members who saw that are down. Without the marks, every disk that can be reached is the same in both.
So a rule must disown every store that starts while the stewards have no marks, or none. After a power cut that is every member of every cohort, which is then [written off](../recovery.md#stores-that-are-gone) though nothing was lost. We first thought that worse than the bug. But a gap that is reported is better than an old revision that is called fresh.
Marks in the ledger would outlive the files `marks` and `marks.log`, but that needs a new level, and a backup that is newer than the last of them would still pass.

An independent review found that this holds only while the witnesses are down, as they are in the test: more than f members within reach could expose the backup. We worked through two ways, and built neither.

- Members could testify to a write that the store has acknowledged and lacks. If more than f honest ones hold it, any t members include one, so a handover finds that write anyway. Their word would help only with another write, and a store also lacks what it has pruned or released.
- Members could keep each other's signed marks, as stewards do, and one witness would then be enough. That takes a new message and a new file at every peer, and so a new level. A peer could not wait for all its fellows, so the test would still fail.

**Cost.** If all stewards lose their marks while three members of a cohort are down, that cohort is written off when those return, though their disks are whole. Peers that run on just say their marks again. A peer that is killed between its enrolment and its next heartbeat takes a new id too.
Stewards that all have old marks still let a newer backup pass, and so does a liar that shows an old mark when no other has any.

**Test.** `TestABackupIsGivenAwayThoughAllStewardsHaveLostTheirMarks` and `TestStewardsWithoutMarksWaitForASlowOneThatHasThem` in `internal/steward`, and `TestAStoreKeepsItsIDOnlyIfSomeStewardKnowsHowFarItHadGot` in `internal/protocol/peer/membership`.
