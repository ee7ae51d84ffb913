# outside-211: A test of the gateway wanted 404 from a read that could not be confirmed

Status: fixed. The test was wrong, and the gateway was not.

**Found by.** A run of `go test ./...` on two cores of a busy machine.

**How it showed.** `TestWithTheDefaults` asked for a path that a folder lacks, and got 503: the revision did not have it, but there might be a newer one.

**Cause.** A read is unconfirmed if three members are a moment late, and the gateway must then not say that a path is absent. The test allowed for that where it wanted a fresh read, and not where it wanted 404. That the members were late is inferred from the answer; their logs show no handover.

**Fix.** Unless it names a revision, the test repeats such a request for as long as it gets that very refusal. It must still end in 404, and any other answer fails at once.

**Cost.** None.

**Test.** That test, in `cmd/lanternpost`.
