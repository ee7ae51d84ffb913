# archive-6319: `MfaDelete` got 200, and was not carried out

Status: fixed.

**Found by.** Reading the code.

**How it showed.** A bucket seemed to be guarded, and was not.

**Cause.** The front end passes on only the status.

**Fix.** Anything else in that document is refused, but for `MfaDelete` as `Disabled`.

**Cost.** None.

**Tests.** `TestNoConditionIsPassedOver`.
