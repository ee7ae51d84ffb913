# archive-328: `move` exited with 0 beside a minority of running stewards

Status: fixed.

**Found by.** An independent test of the fix for [archive-320](archive-320.md).

**How it showed.** Two stewards of four answered, and `move` exited with 0. A third returned, and the old network saved more.

**Cause.** The roll call objected only to a quorum.

**Fix.** It objects to any steward that answers.

**Cost.** A steward that nobody can stop keeps `move` from exiting with 0, though all that is listed is moved.

**Test.** `TestASalvageSaysIfMoreCanBeSavedOrItsListsMayBeBackups` in `survey`.
