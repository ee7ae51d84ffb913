# The tests that went

## From 7df0df12 to df229703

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

## From 7748687b to its merge with e7d87ff6

These verdicts are model-labelled. The model that gave them wrote none of the merge. It read the changed lines of every test that both trees have, and the successors of those that went; for most tests of a deleted mechanism it checked only that the mechanism is gone. It ran only the tests that it added or changed, and those of release.

### The 55 tests that went

Sixteen have a replacement as strict, 30 tested a mechanism that is gone, one has been restored, and eight are looser.

| tests | verdict | what there is now |
|---|---|---|
| Nine on the list of folders: rotted, deleted, unconfirmed or mended lists, names that one member has, and marks that outlast an add or a move | as strict | `catalogue_test.go` and `listgap_test.go` ask the same of labels and of the old list. |
| Eleven on writing, pruning and merging that list across gaps | mechanism gone | No write can cover a gap, which now comes from the charters. `TestTheVolumesOfEarlierReleasesAreFollowedPastOneThatIsLost` keeps the reader's part. |
| Eight on a move's marks, and on putting back the owner's write | mechanism gone | A move never buries that write without `--replace`, which the model's judge now demands after every run. |
| Eight on inheriting | mechanism gone | Rivals and forgeries are in `TestAHandoverCarriesEveryProposalAboveTheNewestProofButNoForgery`. |
| Three on names in memory | mechanism gone | All names are in the index: `TestNamesOutlastARestartAndGoWithTheirBlocks`, `TestListingsDoNotFillTheMemoryWhileTheIndexCannotBeSaved`. |
| Founding as in the README, a new term's quota, empty proposals' weight, the note of graces, pending and superseded proposals, and parity | as strict | Seven renamed or wider tests. |
| `TestAReaderGoesToTheCachesThatBusyMembersNameButNotToThoseThatCachesDo` | restored | Its message is gone, but a cache's head can carry advice, and a reader that took it passed the package's short tests of caches. It fails `TestAReaderGoesToTheCachesThatMembersNameButNotToThoseThatCachesDo`. |
| `TestAProofThatIsShownAfterItsVotersHaveGoneFindsItsBytes` | looser | A superseded revision that was never saved may lose its bytes, and is then `unbacked`. In the other half the successor plants the vote itself, so only the handover's test shows that it is carried. |
| `TestAnHeirKnowsWhatProposalsWithContentWeigh` | looser | It passed. Its case is now part of the open [store-15](bugs/store-15.md). |
| `TestAWriterSendsALargeBlockOnceAndLiarsCannotStopIt`, `TestLiarsWhoWithholdCostAFastWriterOnlyOneMoreCopyForTheHonest` | looser | The bounds hold on a line of 20 Mbit/s. A fast writer sends seven copies, on purpose. |
| `TestAPeerClaimsNoMoreThanItsDiskHoldsOrItsLineCanRefill` | looser | A claim is bounded by measured demand, and no longer by six hours of the line. |
| `TestFoldersShareNoChunksAndADeletedOneIsNotReused` | looser | A name keeps its space after a delete, and the fence of `gc` guards its chunks. |
| `TestAMergeThatFailsAnywhereIsFinishedByTheNextAndKeepsTheGap` | looser | A move marks the list's gap last, where it did so first. Until a run has brought the whole list, `ls` shows what has come with no gap. |
| `TestAGapThatHealsLeavesNoMarkOnAListThatWasMendedBefore` | looser | A mark that `7748687b` left counts until it is mended, though its gap has healed. That errs towards doubt. |

### Tests that stayed and changed

No scenario file changed, nor did `internal/lab/check` or `rules_test.go`. No seed changed. No test has left the race detector's run, and those that a plain `go test` now skips are run by `.ci/run`.

| test | verdict | why |
|---|---|---|
| `TestACrowdOfAnySizeIsServedQuicklyWhileItsBlockIsRewritten` | restored | The largest crowd's bound had been raised from 400 ms to 800, which hid a real regression: [faults-31](bugs/faults-31.md). That is fixed, and the bound is 400 again. [reads-1500](bugs/reads-1500.md) was another, which no old test covered. |
| The simulator's rule for release | stricter for safety, looser for disk | A holder with room needs every honest member's receipt. With a liar in the cohort it need let go only when short of room. |
| About 65 tests of release | restored in part | All had come to use a leaver. With a holder that stays, 52 of the 65 that were run pass, and 13 fail; those 13 were not traced one by one, but such a holder no longer does without a member. `TestAHolderWithRoomOffersAndReleasesAsALeaverDoes` runs 17 of the 52. |
| `TestASectorThatComesAndGoesHoldsUpTheReleaseOfNoOtherCopy` | looser, and sound | A leaver's flaky copy may go, but only on the evidence on which a sound one does. |
| `TestStraysThatTheCohortHasAreOfferedAgainOnlyToANewTerm` | looser | It allows a bounded number of calls where it allowed none, and still no offer. |
| The simulator's `outliveVoters` | looser | It follows a proposal beneath another proposal, and no longer beneath a proof, where it may expire. |
| `TestABlockGoesBackToItsCohortWhenTheCrowdHasGone` | looser | Holders may be filled for 30 s after the crowd, where it was 5 s. |
| `TestMovingAgainAfterAPruneBringsNothingBack`, `TestAPruneDoesNotHideWhatAMoveStillOwes` | as strict | All six cases are back, and nothing erased may be written. `ErrErased` takes the place of success, since the old peers then have the only copy. |
| `TestAFolderThatIsAddedBeforeAMoveDoesNotHideTheOldOnes`, `TestAMoveDoesNotUndoTheOwnersPutOfAnOlderText`, `TestAMoveThatMissesAPruneDoesNotUndoIt` | behaviour changed | The move needs `--replace` or its journal, and refuses without. |
| `TestAGapInTheListOfFoldersStaysUntilItsOwnerEndsIt` | looser | `add` no longer reports the list's gap. `ls` does. |
| Four tests of a tiny peer in `level6_test.go` | as strict | They are pinned to level 6, and level 7 has two of its own. |
| `TestACopyThatReturnsFromALostTermIsReportedIfItClashes` | as strict | It had gained an excuse for unanchored reads, which the merged rules ignored. That is deleted. |
| The storms' rule for findings | as strict | A resolved `unanchored` passes only for an erased revision, in collections that the old storms lacked. |
| `TestACrashIsNotTakenForBadInput` | looser under the race detector | It also accepts SIGSEGV there, and now demands the report of SIGABRT. |
| `TestWhereUDPIsDroppedOnlyTheFirstCallWaitsForIt` | stricter | It keeps its limits, and bounds the worst call too. |
| `TestVersitygwsSuitePasses`, which is new | looser than at `e7d87ff6` | It skips three more cases. With one go its checks of unsigned streaming trailers on tagging and versioning. |

### Promises

Six rows give less than before. P22, P23, P25 and N29 follow from retention: `gc` erases a deleted block's history, a prune only hides and depends on hearing a member that has the order, and what waits may take a collection to twice its quota, or three times with chosen names. P90 is suspended for this step too. P94 excepts gaps that the owner has accepted. The list's own rule, that rows are only ever added, now allows rewording.

### The fixes of 7748687b

A script listed every line of Go that `7748687b` added to a declaration and that the same declaration now lacks, wherever it has moved. Each is rewritten in place, or belonged to the shared list, the old move, inheriting, the waits of release or the names in memory. No fix was found to be lost.

### What has been restored since

| test | now |
|---|---|
| `TestAMergeThatFailsAnywhereIsFinishedByTheNextAndKeepsTheGap` | Restored as `TestAMoveThatBringsOnlyAPartOfTheListKeepsItsGap`, which failed: [archive-3100](bugs/archive-3100.md). |
| The tests of release | All 52 that fit a holder with room now run on one, where 17 did. The other 13 want a copy dropped while a member is dead, lies or refuses it, which P53 now forbids such a holder. |
| The other seven that went; `outliveVoters`; the tests of strays, of a crowd that has gone, and of `add` in a gap | Not restored. Each old assertion is the opposite of a design that was merged on purpose, or needs a mechanism that is gone. |
| `TestACrashIsNotTakenForBadInput`, `TestVersitygwsSuitePasses` | Not restored. The one allows for a fault of Go's, and the other's three cases expect another answer than ours, which we give on purpose. |

## From 7bdec13f to f0a74dfb

These verdicts are model-labelled too, by a model that wrote none of the changes. A script compared every declaration of the tests and the simulator by name, and the model read each difference, with those of the scripts, the scenarios and `.ci/run`.
It ran only the tests that it added or changed, and those of `move`. `internal/lab/check` and `rules_test.go` are unchanged. None was found to be looser than its change of behaviour requires.

| tests | verdict | what there is now |
|---|---|---|
| Sixteen on mounts | as strict, or mechanism gone | `emptied_test.go` has every scene that lost files. The record of mounts is gone, so a folder whose files have all been overwritten passes. |
| Those of `--exclude`, `restore`, `verify`'s exit codes, a gateway's caveats, `wget -r`, bare ranges, `revoke` and a finding's count | behaviour changed | Each wants a refusal or a caveat where it wanted success. The harnesses add `allow-unconfirmed` and judge the marks as before; `ways_test.go` has the defaults. |
| Those of a failed sync and an unmounted disk | behaviour changed | They ask the same after the store has started anew. A copy that lacks only an unsynced write keeps its id, as after a power cut. |
| Those of `damaged` | behaviour changed | A report, an unnamed loss and a holder that stalls are `degraded`. None has become `ok`. |
| `TestBusyLeaversPutOffAReportForLongOnlyIfMoreThanFVouch` | behaviour changed | Its leavers now refuse samples too. One that gives a sample puts a report off for a day, where it was an hour; `TestALeaverThatShowsTheBytesPutsOffAReportForADayAndNoLonger` has that bound. |
| Those of restored stewards, marks and clocks | as strict | Most have lost their marks. At level 7, clocks that were ahead take `accept-clocks`, and level 6 keeps the old assertions. |
| `TestForgetfulStewardsStartNoSecondLedger` | as strict | It always meant to give back a whole ledger, and the first steward's may not be. Every assertion stands, and the one that forbids `ok` does not depend on that choice. It was read and not run. |
| `TestADecisionIsWitnessedOnlyOnceTwoThirdsOfThePeersHoldIt` | as strict | Half must fail and two thirds pass. Why its first form failed once is still only inferred. |
| Those of a move that writes late | behaviour changed | Stricter on order, and looser on progress: a revision that a run has passed over is refused for good, with `ErrOutOfOrder`, where it was written late. |
| Those of a move from a running network, of rot in a handover, and of the read beside a `put` | behaviour changed, or mechanism gone | The freeze, the bare proposal and the clearance have the same scenes. |
| The vector "hides and cancels" | behaviour changed | It is valid. No release has had either order. |
| The planted bug "clearances are not honoured" | as strict | The simulator no longer hunts it. We planted it, and `TestAFolderThatIsAddedDuringAPutIsNotReplaced` failed. |
| `town`, `home`, `world` and `everyday` | other workload | Liars take turns, so that every lie plays. No limit changed. |

### Two seeds that the judge rejected

Each was replayed on its own commit, with the stores' contents printed. With the corrected judge each tells the same story there, less the violation. Later workloads differ, so neither seed shows anything now, and `judge_test.go` has the scenes.

| seed | what happened | the correction | still rejected |
|---|---|---|---|
| 59100597, on `7bdec13f` | At 14.044 s the former member had the proof of 5.4429563, which erases all below 5.4085052, and nothing else. The fault then damaged that record. The judge took the erased 2.8161214 for released. | When a proven order rots, a round that is under way forgets the proposals that it erases. | A proposal that the order keeps, one of another block, and any drop beside a mere vote or a plain write. |
| 93003109, on `7748687b` | Four honest peers had the stamp at 18.935 s, and one fault damaged all four. With f = 1, P46a does not cover that. The stamp later came back from the liar. | A closing is excused if one fault took every honest stamp, there were more than f, and none has returned. | A closing after f or fewer have rotted, or after the last was dropped. |

### Promises since 7748687b

| weaker | why |
|---|---|
| P22, P23, P25, N29; P90 | The retention, and the one restart of the merge. |
| P38, N17; N13; P45; N61 | `add` no longer guesses; `restore` is the only mirror; `verify` can say `unchecked`; a peer starts anew after a failed sync. |
| P54, P74, P76 | The wait for half of the peers, the invitations' clock, and a verdict that takes a failed read. |
| P43 | Its race of two `add`s was "always", and is "within f". It never held beyond f, since no conditional write does. |
| P94 | Not kept in one case, which the row now names. A write-off within f takes the stewards' vote, and after `accept-gaps` a listing then has no caveat. `7748687b` showed the gap for good, which would stop `gc` and S3's listings for good. |

### The limits of the threat model

| entry | verdict |
|---|---|
| writes-470, repair-471, store-477, archive-331, stewards-560, verdict-478 | Sound. Each gives two runs that look the same to whoever must decide. A borrower is a liar within f, so a count is not exact even there. |
| reads-482, stewards-701, and what gaps hide of archive-310 | Beyond the model, but not shown to be unfixable. reads-482 is an exception to the fourth promise, which the design says holds always. |
| archive-600 | It needs no fault at all, only a client that checks nothing. The argument holds as long as a plain `wget` is to be served. |
| stewards-723 | Sound. A heartbeat from a peer that knows of more changes of council is no testimony, so the founders cannot count that peer without learning of them. Among over 64 peers the quorums meet [only by chance](one-history.md#a-quorum-of-peers), and a sixth of the peers lying can be enough. |
| Keeping `lodge.go` | Sound. A change of council has no epoch for a heartbeat to carry, and levels 4 to 6 make none for a decision. Its odds were overstated, and are corrected. |

## From 7748687b to 33e36b3b, by name

The two sections above count these tests in groups. This one names all 91 functions that `7748687b` has and `33e36b3b` lacks; ten are named in those sections, and are not repeated.
The verdicts are model-labelled, by a model that wrote none of the changes. It read the old tests on disks, leavers, the verdict, proofs, the store and the forecast beside their successors, and about half of those on the list of folders, moves and inheriting. For the others, and those on `wget`, it checked only that the mechanism is gone.
None needed restoring. This lists them again:

    comm -13 <(git grep -hoE '^func Test\w+' 33e36b3b -- '*_test.go' | sort -u) <(git grep -hoE '^func Test\w+' 7748687b -- '*_test.go' | sort -u)

### Disks and mount points

The quoted cases are those of `TestAFolderThatHasLostFilesAndKeepsNoneIsRefused`, which also demands that nothing was written, and that the right `--remove` passes and a wrong one does not.

| tests | verdict | what there is now |
|---|---|---|
| `TestATreeThatIsPartlyUnmountedDoesNotReplaceItsFolder`, `TestAMountPointWithAMarkerInItIsKnownToo`, `TestAnUnmountedDiskIsKnownWhateverHasBecomeOfItsMountPoint`, `TestADiskThatHasLeftALinkToItsNewPlaceIsNotSavedAsDeleted` | as strict in what they refuse | "a bare mount point", "a marker", "no mount point", "a job has written there" and "a link to the disk's new place". `TestAFolderThatIsExcludedHasLostNothing` has the exclusion, for the first of these only. To delete a folder's last file now takes `--remove`. |
| `TestAMountPointWithAMarkerIsKnownWhereNoRecordTells`, `TestADiskAboveTheTreeIsMissedWhenItIsAway`, `TestAFolderOfAnExFATDiskMayBeEmptiedByMoves` | stricter | All three were marked as failing. "a marker", "the disk is at the top, or above" and "all have moved" have no mark. |
| `TestADiskThatIsUnmountedDuringAnAddIsNotSavedAsEmpty`, `TestADiskThatIsEjectedWithItsMountPointDuringAnAddIsNotSavedAsDeleted`, `TestADiskThatIsAwayForAPartOfAnAddIsNotSavedAsEmpty` | as strict | `TestWhatGoesAwayDuringAnAddIsNotSavedAsDeleted` has the three scenes, and wants the path named and no revision in each. |
| `TestAMountedDiskMayBeEmptiedAndItsFilesMayBeMovedOffIt` | as strict | "one is renamed and one is deleted" and "some files are deleted". |
| `TestAnOldFolderWithOtherFilesIsNotTakenForAMountPoint` | behaviour changed | A folder whose files are all replaced by others is now refused without `--remove`, as P38 and N18 say. |
| `TestARecordOfMountsThatCannotBeReadIsNotTakenForNone`, `TestARecordOfMountsThatCannotBeReadIsNotTakenForNoneAtTheTop`, `TestARecordOfMountsThatCannotBeSavedStopsOnlyANewRevision`, `TestReplacingADiskByItsCopyClearsEveryRecordOfMounts` | mechanism gone | The last index takes the record's place, and `TestAnIndexThatCannotBeReadLetsOnlyTheSameTreeThrough` has the unreadable case. |
| `TestAStoreWaitsForItsUnmountedDisk` | as strict | `TestAStoreKeepsItsIDWhenItsDiskIsMountedAgain` has every assertion, and one more on the id. The store starts anew where it went on. |

### Leavers, handovers and the verdict

| tests | verdict | what there is now |
|---|---|---|
| `TestALeaverWhoseCopyWasCutOffTakesNoReceiptsForOtherBytes` | as strict for safety | `TestALeaverWhoseCopyIsUnreadableTakesNoReceiptsForOtherBytes` is the same but for its fault, a bad sector in place of a failed sync. We put the old fault back and ran it. The leaver still takes no false receipt, but its leave does not end on that store, which a peer now gives up to start anew. **No test has a peer leave while its syncs go on failing.** |
| `TestAMemberInheritsFromAHolderThatWasAwayAndThenRests`, `TestAQuickSecondTermDoesNotKeepMembersFromInheriting`, `TestASlowLiarCannotHoldUpInheriting`, `TestASlowLiarCannotHoldUpInheritingOfRivals`, `TestInheritingARivalAtTheTopLeavesAMemberAWitness`, `TestInheritingChangesNothingThatWritersGoBy`, `TestLiarsCanNeitherPlantProposalsNorKeepAMemberFromInheriting`, `TestLiarsCannotMakeAnHeirAWitnessForAForgery` | mechanism gone | Nothing is copied after a term has opened, so there is no later try, and no rest to test. The handover carries every proposal above the newest proof: `TestAHandoverCarriesEveryProposalAboveTheNewestProofButNoForgery`. |
| `TestInheritingDoesNotTakeAMemberPastACollectionsQuota`, `TestAnHeirKnowsWhatEmptyProposalsWeigh` | as strict | Both were marked as failing. The first is `TestANewTermDoesNotTakeAMemberPastACollectionsQuota`, and the second is part of the open [store-15](bugs/store-15.md). |
| `TestARottenWriteIsCarriedOverBareOnlyToPreventAWriteOff` | behaviour changed | `TestRotInAnUnsavedWriteHoldsUpNoHandover` has the same four cases and assertions. The absent get a lease, where they had until the write-off. |
| `TestTheWaitsOfEveryGraceFitInOneNote` | renamed | `TestTheChancesOfEveryGraceFitInOneNote`. |
| `TestNewcomersThatWaitForSlowLeaversDoNotDiscreditTheirCohort` | stricter | It was marked as failing. `TestNewcomersThatWaitForSlowLeaversDoNotMakeTheirNetworkDamaged` judges the verdict itself. |
| `TestLossesThatTheLedgerOnlyCountsAreDamageUntilTheyAreAcknowledged` | behaviour changed | `TestLossesThatTheLedgerOnlyCountsAreDamageOnceMembersNameThemAndUntilTheyAreAcknowledged` wants `degraded` until members name the losses, as P76 now says. |
| `TestAnAlteredBridgeIsNoticedWithAGenesisFromBeforeTheChange`, `TestAnExportedProofStaysAnchoredWhenItsStewardsAreReplaced` | behaviour changed | Both were marked as failing. Such proofs are now `unchecked`: `TestABridgeThatTheGenesisIsTooOldToCheckNeverPasses`, `TestAnExportedProofIsUncheckedOnceItsStewardsAreReplacedUntilItHasItsBridges`. |

### The list of folders

| tests | verdict | what there is now |
|---|---|---|
| `TestADeletedListOfFoldersHasAGap`, `TestAMarkInASupplementOutlastsAMove` | as strict | `TestFoldersOfEarlierReleasesAreListedAndTheirGapStaysUntilMended`. |
| `TestAListWhoseBytesHaveRottedStopsNoAddAndCanBeMended`, `TestMendingTheListExcusesNoNameThatItHasMissed`, `TestMendingTheListLeavesNoNameThatCanGoMissingInSilence`, `TestAMendingWhoseOutcomeIsUnknownStillSaysThatFoldersMayBeMissing` | as strict | Mending now refuses a part that it cannot read, and replaces none: `TestAnOldListWhoseBytesHaveRottedStopsNoAddAndCanBeMended`, `TestMendingAnOldListExcusesNoNameThatItHasMissed`. |
| `TestANameIsNotSaidNeverToHaveBeenAddedOnAnUnconfirmedList` | as strict | `TestADoubtfulListingNeitherPassesForWholeNorShowsThatANameWasNeverAdded`. |
| `TestANameThatOnlyOneMemberHasIsEnteredAgain`, `TestANameThatOnlyOneMemberHasInASupplementIsEnteredAgain` | as strict | `TestALabelIsWrittenAgainOnlyIfFewMembersHaveIt`. |
| `TestAddingAFolderDoesNotEraseTheGapInTheListOfFolders`, `TestAGapThatHealsLeavesNoMarkOnTheList`, `TestAGapThatHealsBetweenTwoReadsLeavesNoMarkOnTheList`, `TestTwoGapsThatHealAroundAConfirmedReadLeaveNoMarkOnTheList`, `TestAGapIsNotErasedByAWriteOfTheListWhoseOutcomeIsUnknown`, `TestAGapThatOnlyTheWriteOfTheListMeetsIsNotErased`, `TestAGapBelowASupplementsNewestRevisionIsReported`, `TestASupplementThatLostAllItsOlderRevisionsHasAGap`, `TestPruningTheListDoesNotEraseItsGap`, `TestNoBlockOfTheListOutgrowsItsShareOfACohort`, `TestOnlyTheRevisionsThatCountAreTakenFromAnOldList` | mechanism gone | No name is written to the shared list, and its gap comes from the charters. What users see is in `TestFoldersThatAreAddedAcrossAnOpenGapAreListedAndHideNoOthers` and `TestPruningASupplementGivesTheListAGap`. |

### Moves, and the rest

| tests | verdict | what there is now |
|---|---|---|
| `TestAMoveDoesNotSucceedWhileTheOldNetworkSavesMore` | behaviour changed | `TestAMoveBringsWhatTheOldNetworkSavesMeanwhile` has the same scene, and still wants the late write in the new network. The move fetches it, where it refused. |
| `TestASalvageSaysIfMoreCanBeSavedOrItsListsMayBeBackups` | as strict for backups | `TestASalvageSaysIfItsListsMayBeBackups`. The freeze has replaced the other half. |
| `TestAMoveDoesNotTakeItsOwnUnfinishedWorkForTheOwners`, `TestAPruneThatKeepsALateRevisionIsNotUndone` | mechanism gone | No revision is written late: `TestAMoveWritesNoAbandonedRevisionAboveALaterOne`, `TestARevisionThatWasPassedOverIsNeverWrittenAboveLaterOnes`. |
| `TestAMoveFindsTheBlocksThatAnEarlierRunBegan`, `TestAMoveNeverUsesAnIDThatIsInTheLog`, `TestAMovesMarkNeverPutsTwoRevisionsInTheWrongOrder`, `TestAMoveThatCannotGoOnPutsBackTheOwnersPutThatAStoppedOneBuried`, `TestAMoveWithNothingLeftToWritePutsBackTheOwnersPut`, `TestTheOwnersPutIsPutBackThoughTheNewCohortOnceHadAGap`, `TestTheOwnersPutIsPutBackThoughTheOldNetworkNoLongerShowsTheBlock`, `TestTheRunAfterAKilledOneThatAcceptedAShortListPutsBackTheOwnersPut` | mechanism gone | A journal has replaced the marks, and the owner's write is never buried: `TestAShortMoveThatIsStoppedDoesNotBuryTheOwnersPut`. |
| `TestWgetCopiesASiteHoweverItsPagesLinkToFolders`, `TestWgetCopiesFilesOfAnyName`, `TestWgetKeepsAStoredIndexPageWithItsDefaults`, `TestWgetSkipsNoFileOfARejectedListingBehindACache`, `TestWgetTakesNoOlderListingOfTheSameLengthForTheNewest` | behaviour changed | `wget -r` is refused, as N13 says, and `TestACopyHoldsOnlyWhatWasSaved` checks that. |
| `TestListingOneCollectionDoesNotPushOutTheNamesOfAnother`, `TestNamesTakeBoundedMemoryAndAreNeverCutShort`, `TestNamesThatDoNotFitInMemoryAreListedAndLeaveWithTheirBlocks` | mechanism gone | All names are in the index. Pages and rebuilds are in `TestNamesAreThoseOfProvenBlocksInOrder`. |
| `TestPendingsAreTheHighestOfEarlierTerms`, `TestSupersededPendingOutlivesItsRivalForAWhile` | behaviour changed | `TestPendingsAreAllOfEarlierTermsAboveTheNewestProof` and `TestOnlyASupersededProposalExpiresAndOnlyWhenAsked` each keep more. |
| `TestParityMendsAnyOneLoss`, `TestANetworkFoundedAsInTheREADMEServesNewReadersWithoutItsStewards` | wider, and renamed | `TestAnyParitiesMendAsManyLosses`, `TestANetworkFoundedAsInTheGuideServesNewReadersWithoutItsStewards`. |
| `TestChanceOfLossMatchesASimulation`, `TestLiarsThatAreCaughtSoonerHoldFewerSeats`, `TestWaitingForSleepersIsNoWorseThanDoingWithoutTheirSeats` | mechanism gone | `lanternlab year` has replaced the forecast's formula for losses, and `TestCalculatedChancesAgreeWithCounts` checks its arithmetic. What is left of the forecast has no test, and had none. |
