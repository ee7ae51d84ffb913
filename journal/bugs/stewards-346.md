# stewards-346: A revoked writer saved writes after `revoke` had returned

Status: fixed.

**Found by.** An independent test of writes, on the real programs. Listed as `commit/2` and `record/2`.

**How it showed.** While the peers could not reach the stewards, a writer went on saving for up to 12 s after `revoke` had exited with 0. That broke P24.

**Cause.** `Revoke` slept for a heartbeat and a quarter, and took it that every peer had heard. A member that has not votes until its lease ends, and can win one more.

**Fix.** After that pause it asks every cohort, and returns when t members of each refuse the key. Otherwise it waits out two leases. If its timeout ends first, it exits with 6. `register` and `grant` ask in the same way, and wait for as long as some cohort is seen to turn the writer away.

**Cost.** A question to each seat. With a cohort out of reach, or on a network of over 256 cohorts, `revoke` takes 50 s with the public timings.

**Test.** `TestRevokeReturnsOnlyWhenNoCohortObeysTheWriter` in `internal/steward`.
