# reads-7: A collection could not be moved out of a network of the previous release

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A network of 16 cohorts was founded by the previous release, and its peers were started again with this one. Every block was moved, but no run could exit with 0, because 15 cohorts could not show that their last handover had ended. One slow liar in such a cohort could also hold a run for hours.

**Cause.** The previous release made no note of a handover's end. The only other evidence was a proof of the moved collection from the last term.

**Fix.** A member that finds its own vote in a proof of its last term, of any collection, makes the note. An idle cohort leaves the same disks whether its handover ended or never ran, so it is named, and `--accept-handover` accepts that doubt and no other. It still takes t members with their stores and nothing lost. Members are not waited for once their lists can change nothing. The guide says how to upgrade so that the flag is safe. Both ways were run with the real programs of both releases.

**Cost.** One more flag and JSON field. An upgraded peer goes through its index once, when it is first asked for a list.

**Test.** `TestAMembersOwnVoteShowsThatItFinishedItsHandover` in `internal/protocol/peer/repair`, `TestACohortThatCannotShowItsHandoverIsToldApartAndNotWaitedFor` in `internal/protocol/client/survey`, and `TestAcceptingAHandoverAcceptsNoOtherDoubt` in `internal/app/cli`.
