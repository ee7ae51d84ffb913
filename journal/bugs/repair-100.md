# repair-100: Three members that pleaded busy could hide a real loss for good

Status: fixed.

**Found by.** A test of the fix of [repair-80](repair-80.md). Who made that test was not recorded.

**How it showed.** In a test of the fix of [repair-80](repair-80.md). Nobody had the bytes of a proven revision. Three members said that they had them, and were always busy or late. After a day none of the four honest members had reported a `loss`, as all did before that fix.

**Cause.** The wait began again without end while more than f members vouched for the bytes. But a saved revision is lost just when more than f members have failed it, and losses are to be reported however many peers are bad.

**Fix.** The wait begins again only during the first day. After that such members count as pleading, so the loss is reported within about 25 hours.

**Cost.** Bytes that their honest holders refuse for that long are reported until they come. The day is one of trying ([repair-130](repair-130.md)), and outlasts a restart ([repair-131](repair-131.md)).

**Test.** `TestNoNumberOfMembersThatPleadBusyHidesALossForGood` in `internal/protocol/peer/repair`.
