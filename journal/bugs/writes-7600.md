# writes-7600: A copy that was given back after a handover was taken, but reported as refused

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** After any handover, `check --revision --repair-from` for an older revision exited with 4, though the members had taken the bytes. An import's resupply and the stewards' audit send the same request.

**Cause.** A member answered every revision that it had passed over as outbid, even a whole copy of one that it had listed all along.

**Fix.** A member keeps a whole copy, and acknowledges it without a signature, as [6005](writes-6005.md) describes. None of the three callers needs the signature.

**Cost.** None.

**Test.** `TestAnOlderRevisionCanBeResuppliedAfterAHandover` in `internal/protocol/client/quorum`.
