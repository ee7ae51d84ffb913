# writes-2401: `revoke` and a repeated `grant` could leave a proven write unsettled

Status: fixed. These are what [writes-804](writes-804.md) had left.

**Found by.** The first case was known. The model found the second, as soon as it had `revoke`'s listing.

**How it showed.** A key's write that had its votes could become a block's newest revision after the command had exited with 0, against P24.

**Cause.** A `grant` that narrowed a key's limits and was cut short changed nothing when it was repeated, and so returned at once.
And releases up to `7748687b` hand over only a block's highest pending proposal for certain. If that was another writer's, no member listed the revoked key's beneath it.

**Fix.** A `grant` to a key that is listed already always changes the ledger's entry, waits for the leases and settles, as `revoke` does. And the listing counts any pending proposal of an earlier term as one to finish.

**Cost.** To repeat a `grant`, if only to print it again, takes two leases: 50 s on a public network. Nothing shows whether an earlier call ended, since the ledger keeps no old limits. A `revoke` can bring another writer's abandoned write of an earlier term to life, as any conditional write to that block would.

**Test.** `TestARepeatedGrantSettlesWhatTheFirstLeft` in `e2e`, `TestARevocationFinishesAnEarlierTermsWriteThatMayCoverItsKeys` in `quorum`, and the model's `revoke-only-its-own`.
