# archive-6300: an empty condition or version id was passed over

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A put or a delete with an empty `If-Match`, or a `DeleteObjects` with an empty or misspelt `VersionId`, replaced or deleted the object.

**Cause.** The front end takes an empty value for none, reads only the first of a repeated header or query, and drops XML that it does not know.

**Fix.** The gateway reads ETags itself, and an empty list matches nothing. Other empty limits, repeats and unknown elements are refused.

**Cost.** None.

**Tests.** `TestNoConditionIsPassedOver`.
