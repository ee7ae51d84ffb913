# The tests that went: what `03c20a60` added

This entry is from `03c20a60`, and describes that commit. [Little of it ships](../left-behind.md).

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
| `TestInheritingDoesNotTakeAMemberPastACollectionsQuota`, `TestAnHeirKnowsWhatEmptyProposalsWeigh` | as strict | Both were marked as failing. The first is `TestANewTermDoesNotTakeAMemberPastACollectionsQuota`, and the second is part of the open [store-15](../bugs/store-15.md). |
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
