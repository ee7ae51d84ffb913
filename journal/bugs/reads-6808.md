# reads-6808: A paused command made its home's gateway answer 500

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A `put` was stopped while it had the home's floors locked. The gateway of that home then answered 500, which its documents do not have.

**Cause.** The error for locked floors was not classed as a refusal.

**Fix.** It is a 503 that names the cause and not the file, and commands exit with 4. The read is still refused: to answer without raising the floor would let a later read go back.

**Cost.** None.

**Test.** `TestARefusalSaysWhyAndWhatEndsIt` in `gateway`, and `TestLockedFloorsAreARefusal` in `cli`.
