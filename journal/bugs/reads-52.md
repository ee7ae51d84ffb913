# reads-52: Each reader of `?log` held a block's whole history in the gateway's memory

Status: fixed.

**Found by.** A trial of the client, on the real programs.

**How it showed.** Sixty slow readers of a log of 5,000 revisions took a gateway with a cache of 64 MiB to 1,190 MiB. They needed no token.

**Cause.** Every request fetched its own log, and kept the parsed proofs until its last byte was sent. Nothing shared or bounded those.

**Fix.** Those who wait for the same block share the next log, as they do a list of folders, and eight are fetched at a time. Only the encoded reply is kept while it is sent. If that is over a chunk, all the readers of the same revisions share one copy, which counts against a limit in bytes. A reply that has been held for longer than a line of 1 Mbit/s needs makes room for a new one.

**Cost.** The cache of files is a quarter smaller. While slow readers fill the limit, another long log gets 503, and a reader that is overdue may be cut off; short logs are not affected. Eight long logs make other long ones wait; see [reads-53](reads-53.md). A history that is being fetched is still held whole, so the memory for those eight grows with their length, though no longer with their readers.

**Test.** `TestSlowReadersOfALogCannotFillAGatewaysMemory` in `e2e/outside`, and `TestSlowReadersOfLongLogsShareOneCopyWithinALimit`, `TestLogsAreSharedIfOnlyTheirStampsDiffer` and `TestFewHistoriesAreFetchedAtOnceAndThoseWhoWaitShareTheNext` in the gateway.
