# archive-6312: lists of ETags and weak ones never matched

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A read got 412 or 200 in place of 200 or 304, and a copy replaced its target although its condition was false.

**Cause.** The front end compares the header as one string.

**Fix.** The gateway reads the list, and compares weakly in `If-None-Match`.

**Cost.** None.

**Tests.** `TestNoConditionIsPassedOver`.
