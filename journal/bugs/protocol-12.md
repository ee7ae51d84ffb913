# protocol-12: A floor fell if the folder could not be synced just as the file of floors was rewritten

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** `Raise` returned nil, and the floor was then lower than it had been raised to.

**Cause.** Any failure of the rewrite was taken to mean that the old file was still in place. After a failed sync of the folder it is not, and the raises went to a file that had no name.

**Fix.** After any rewrite, the floors look at which file has the name, and go on in that one. A new file is used only once its folder has been synced. If they cannot tell, the call fails.

**Cost.** None.

**Test.** `TestAFloorOutlivesARewriteWhoseLastStepFails` in `internal/storage/floors`.
