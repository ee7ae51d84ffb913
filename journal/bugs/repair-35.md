# repair-35: A holder took the honest members' word that they had its copy, though they gave no receipts

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Five liars gave receipts. The two honest members said that they had the copy, and found that it had rotted when they were challenged. The holder dropped the last good copy at once.

**Cause.** The wait of [repair-24](repair-24.md) ended as soon as every member claimed a copy in a survey, which reads no bytes and syncs nothing. Any t receipts then did.

**Fix.** Every member that is still waited for must give a good receipt too, open or not, unless it says that the revision was pruned. One that cannot is offered the copy in the next sweep.

**Cost.** A member that claims a copy and gives no receipt puts off a release by one wait, as a silent one does.

**Test.** `TestAHolderWaitsForTheReceiptOfEveryMemberThatClaimsItsCopy` in `internal/protocol/peer/repair`.
