# outside-32: A peer that was told to stop took more than the ten seconds that are promised

Status: fixed.

**Found by.** [The check from outside](../outside-check.md), an independent check of the promises.

**How it showed.** With the public timings and one steward down, eight peers were restarted in turn. Their cohorts still needed some of them, and one took 11 s to stop. A supervisor that waits ten seconds would have killed it as it closed its store.

**Cause.** The peer waited to be let go for the whole ten seconds, and only then began to close.

**Fix.** It waits for 9.5 s at most, which is a tenth of a heartbeat less. A machine that needs over half a second to close its store is still late.

**Cost.** A cohort that needs the peer has half a second less in which to replace its vote.

**Test.** `TestAPeerThatIsNeverLetGoStopsWithinTwoHeartbeats` in `e2e/outside`.
