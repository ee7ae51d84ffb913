# verdict-111: Three liars of different cohorts can replace the words of an omission or a bad proof

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. One member reported an omission. Three liars, each alone in its cohort, repeated it in other words, and `findings` gave only their words and one of their blocks. Its kind and the peer to blame stayed true.

**Cause.** All of one peer's omissions are one finding, and so are its bad proofs. A reporter counts as a member if it sits in the cohort of the block that it names. So more than f of those members can be lying, and [verdict-101](verdict-101.md) leaves room for only f.

**Fix.** Such a finding lists its `cases`: every block, revision and wording that a member gives. A peer adds at most one, so it takes nobody else's place. The detail leaves room for f liars in each cohort that reports, up to eight other wordings, names their blocks, and says that there are cases. A wording now includes its block and revision, since even one liar could repeat the others' words with a later date and another block.
An earlier try added f other members' wordings to every finding. It helped against liars that agree, but not against three that each have their own words.

**Cost.** The JSON has the new fields `cases` and `unlisted`, and a detail can have about 2.5 kB. The finding's own `block` and `revision` are still those of one case, which can be a liar's: nothing tells a lone honest member from a lone liar. A survey keeps 65,536 cases of members for each kind. It takes over 250 lying members to fill that, four times as many as can fill the list of findings itself, and a finding then says how many reports it has left out.

**Test.** `TestLiarsOfSeveralCohortsCannotReplaceTheWordsOfALoneMember`, `TestHundredsOfLiarsCannotTakeAMembersCaseFromAFinding`, `TestOneLiarCannotMoveTheWordsOfOtherMembersToAnotherBlock` and `TestAFindingSaysHowManyCasesItHasNoRoomFor` in `internal/protocol/client/survey`.
