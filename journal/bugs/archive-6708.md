# archive-6708: `--repair-from` reported an upload that never happened

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** Given the true bytes of an older revision, it counted them as uploaded, wrote nothing, and blamed the copy.

**Cause.** It wrote a new revision on condition that the lost one was the newest, and took the conflict for success.

**Fix.** It hands the members the bytes under the revision's own proof, as an import does, and needs t to take them.

**Cost.** None.

**Test.** `TestRepairMendsAnOlderRevisionAndWritesNoNewOne` in `archive`.
