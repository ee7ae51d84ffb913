# writes-7603: An `add` was confirmed while the only holder of an aborted write had no seat

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** An aborted `add` had reached one member, which went down and got a stand-in. The right `add` found nothing to do, and exited with 0. The member came back, and `gc` made the aborted tree the newest.

**Cause.** A confirmation took the promises of the present members for those of all who may have something pending. A handover needs only t of the old ones.

**Fix.** A revision is not confirmed while any member of its term has no seat, so the caller writes. A member that had its seat only after that term is [still missed](writes-7604.md).

**Cost.** An unchanged tree makes one new revision after its cohort has lost a member.

**Test.** `TestARevisionIsNotConfirmedWhileAMemberOfItsTermHasNoSeat` in `internal/protocol/client/quorum`.
