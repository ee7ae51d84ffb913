# archive-6318: a second gateway admitted an object that could not fit

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** It was stored until the quota was spent, and only then refused.

**Cause.** The stewards' count was older than the first gateway's upload.

**Fix.** An upload of over a tenth of what is left waits for a count that is newer than itself. Smaller ones, and those that run at the same time, can still be refused half way: see [archive-7106](archive-7106.md).

**Cost.** Such an upload waits up to 12 s.

**Tests.** `TestASecondGatewayAdmitsNothingThatCannotFit`.
