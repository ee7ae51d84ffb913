# outside-6404: `up` never resumes once its collection is frozen

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** After `freeze`, and so after any `move`, `up` was silent for three minutes, stopped every node and exited with 1. That breaks N53.

**Cause.** It insisted on a write, and excused only the refusals on a list.

**Fix.** A refusal of its write shows that the network runs. After any other failure it also says why, and serves reads if the peers answer.

**Cost.** None.

**Test.** `TestUpResumesAFrozenCollection` in `cmd/lanternpost`.
