# The tests of 7df0df12 that df229703 lacks

A model compared each of these 26 tests with its successor, by reading both. It ran none of them. Replacements are named as in `df229703`.

Eleven have a replacement that is as strict, and eight tested only a mechanism that is gone. Seven asked for behaviour that was changed on purpose; their rows say what is no longer given. None leaves a mechanism that remains without a test.

| test | verdict | replacement or mechanism |
|---|---|---|
| `TestABareProofIsLeftOutOnlyIfAnHonestMemberHasPrunedIt` | mechanism gone | A salvage no longer asks members what they have pruned (`ff2d3b0f`). The store keeps a half-done prune instead: `TestAStoreOf7df0df12KeepsItsHalfDonePruneThroughRebuilds`. |
| `TestAChunkThatMembersAreStillFetchingIsUnknownUntilTheyReportItsLoss` | behaviour changed | `TestAChunkIsLostOnlyIfEveryMemberShowsThatItLacksIt` (`768eff7e`) keeps the case of members that are still fetching. But a loss that five members reported was sure with two silent or busy. One unheard member now keeps it `unknown`, as P78 says. |
| `TestAFailedReadDoesNotFreeAMemberFromItsPromise` | mechanism gone | Certificates replaced the promise not to acknowledge, `MayAcknowledge` (`724360d7`). |
| `TestAFileThatWasJustListedHasAHeadDuringAnOutage` | behaviour changed | It was marked as failing. rclone now lists by WebDAV (`4c97093d`), so a HEAD need not succeed in an outage. `TestNoOutageMakesRcloneDeleteAFileFromAMirror` tests the harm itself, with four kinds of outage at each of six requests. |
| `TestALossAboutWhichAMemberIsNotHeardIsUnknownAndStillListed` | behaviour changed | `TestALossAboutWhichAMemberIsNotHeardIsUnknownAndNotLost` has the same scene, and pins the unheard member too. Such a file is now only in `unknown`, and not also in `lost`. |
| `TestAMemberKeepsButDoesNotAcknowledgeWhatItHasPromisedNotTo` | mechanism gone | The promise not to acknowledge (`724360d7`). |
| `TestAMemberThatHasSaidThatARevisionWasLateDoesNotAcknowledgeIt` | mechanism gone | That promise, and `AskLateness` (`724360d7`). |
| `TestAMoveDoesNotPruneTheOwnersWriteAlongWithPrunedCopies` | mechanism gone | A move no longer prunes anything (`d52bf686`). |
| `TestAMoveDropsThePrunedCopiesAndNothingElseWhereverItIsKilled` | as strict | `TestTheMoveAfterAnUnsureOneCopiesOnlyWhatWasKeptWhereverItIsKilled` has the same 30 kills and the same checks. |
| `TestAMoveNamesAnOrderThatRepeatsAPrunedCopy` | behaviour changed | An unsure move now makes no copy without the owner's flag: `TestOnlyTheFlagForItsDoubtLetsAMovePublishABlock`. What is published on a flag stays, though a later run sees that it was pruned; archive-214 lists that cost. |
| `TestAMoveThatIsUnsurePrunesNothing` | mechanism gone | A move no longer prunes anything (`d52bf686`). |
| `TestAPatternThatEndsInASlashIsMatchedFromTheTop` | behaviour changed | `build/` was refused as ambiguous, and now matches at any depth, as in git (`4d8c7f7d`). `TestPatternsAreThoseOfGitAndRsync` pins that and the three anchored forms. `TestAPatternWithTwoMeaningsUploadsNothing` has the refusals. |
| `TestARealLossIsReportedThoughAllWhoCanSayThatItWasLateDo` | as strict | `TestARealLossIsReportedThoughLiarsDenyThatItWasSaved` still wants all five honest members to report it. |
| `TestARestoredStewardAndALiarDecideNothingAgainOutOfThePeersHearing` | as strict | `TestARestoredStewardAndALiarDoNotDecideAgainWhatTheThirdNeverSaw` has the same scene, and has lost its mark. The peers' word no longer counts (`12338606`). |
| `TestARestoredStewardVotesWithoutAnotherOnlyOnceThePeersHaveSpoken` | as strict | `TestARestoredStewardVotesWithoutAnotherOnlyOnItsOperatorsWord` forbids the vote even when all peers have spoken. It watches for 5 s after the warning, where the old one watched for 10 s from the start. |
| `TestAStewardHoldsRoomForTheMarksBeforeItHasAny` | mechanism gone | The file `marks.spare` (`dd628e07`). |
| `TestAStewardIsStaleOnlyUntilItsNextSignature` | mechanism gone | A steward's note that it is stale, `checkStanding` (`12338606`). A start of all stewards but a dead one, which that test protected, now waits for `--without`. That is the open bug stewards-400. |
| `TestAStewardWithAFullDiskGoesOnSavingMarks` | behaviour changed | `TestAStewardWithAFullDiskGrantsNoLeaseWhoseMarkIsNotSaved` wants each mark on disk before its lease, which is stricter. But a steward with a full disk now stops leasing, where it went on. |
| `TestAWholeMoveDropsWhatAShortOneBeforeItDidNotKnowToBePruned` | as strict | Renamed to `TestAShortMoveAndThenAWholeOnePublishNothingThatWasPruned`. |
| `TestAWriterWhomTheMembersHavePromisedNotToAcknowledgeIsToldThatItsOutcomeIsUnknown` | as strict | `TestAWriterThatComesBackSavesWhatWasReportedAsUnbacked` has the same scene, and wants the write saved. The bound of a second went with the refusal. |
| `TestAnAddLearnsWhatItReplaced` | as strict | `TestWhatWouldHideAFolderOrABlockIsRefused` checks `Replaced`. A block that came during the upload, or that reads missed, must now stay: `TestABlockThatAnAddHasNotSeenIsNotReplaced`. The check that `Replaced` is empty for an unused name was not carried over. |
| `TestFoundEndsTheWaitForPeersThatAreGone` | as strict | `--without` took the place of `--found` here. `TestARestoredStewardVotesWithoutAnotherOnlyOnItsOperatorsWord` checks that it ends the wait and loses no epoch. |
| `TestMarksOutlastACrashWhileTheirFilesChangePlaces` | as strict | `TestTheMarksOfAnEarlierProgramAreKept` reads what such a crash left. `TestMarksOutlastAPowerCutAtAnyPointOfASave` covers the log that replaced the two files. |
| `TestOneBusyMemberCannotKeepAReportedLossUnknown` | as strict | `TestAMemberOfAnotherCohortCannotKeepALossUnknown` has the same scene and the same condition on `unknown`. |
| `TestStartingTogetherEndsTheWaitForADeadSteward` | behaviour changed | Starting together no longer ends the wait, since it could fork the ledger (`12338606`). `TestWithoutEndsARestoredStewardsWaitForADeadOne` has the same scene with the new remedy. |
| `TestWrongClocksAndLongOutagesGiveRetiredMembersNoMoreTime` | as strict | It was marked as failing. `TestRetiredMembersCannotBackdateWhateverTheClocksShow` has no mark, has both of its cases and two more, and judges the proof's verdict in place of the charter's expiry. |
