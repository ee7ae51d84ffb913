# verdict-111: Three liars of different cohorts can replace the words of an omission or a bad proof

Status: open. One fix was tried and given up.

**How it showed.** In a test. One member reported an omission. Three liars, each alone in its cohort, repeated it in other words, and `findings` gave only their words and one of their blocks. Its kind and the peer to blame stayed true.

**Cause.** All of one peer's omissions are one finding, and so are its bad proofs. A reporter counts as a member if it sits in the cohort of the block that it names. So more than f of those members can be lying, and [verdict-101](verdict-101.md) leaves room for only f.

**Fix.** None yet. To add f other members' wordings to every finding helped against liars that agree, but not against three that each have their own words. To keep the wordings of each cohort would let liars make a detail as long as they are many. It needs a list of cases in each finding.

**Cost.** None.

**Test.** `TestLiarsOfSeveralCohortsCannotReplaceTheWordsOfALoneMember` in `internal/protocol/survey` is marked.

**Meanwhile.** Three or more lying peers can replace the detail, block and revision that `findings` shows for an `omission` or a bad proof, but cannot remove the finding or change whom it blames; go by its kind and peer.
