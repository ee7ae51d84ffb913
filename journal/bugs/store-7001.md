# store-7001: `gc` never freed a key that was overwritten over 1,024 times in each retention

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** An S3 key was overwritten 1,300 times in each 40 s, with a retention of 60 s. Each `gc` freed nothing. With the default retention, an overwrite every 42 minutes does that.

**Cause.** Each overwrite is an order. A member looked only at the newest 1,024, of which none was due, and refused the erasure.

**Fix.** A member seeks the order upward from what is to be erased, where it lies. See [standing orders](../standing-orders.md).

**Cost.** A member says that it is busy, and goes on at the next request, if some 500 void orders or 32,000 others lie in the way. A usual erasure verifies one proof, where it verified up to 128.

**Test.** `TestAnOrderStandsBeneathAnyNumberOfOthers` and `TestAMemberAnswersAsTheWholeLogDoes` in `internal/protocol/peer/dispatch`, and `TestOneRequestReadsOnlySoManyVoidOrders` there.
