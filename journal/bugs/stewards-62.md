# stewards-62: A steward that had moved was said not to answer

Status: fixed.

**Found by.** [The check from outside](../outside-check.md), an independent check of the promises.

**How it showed.** A steward was moved as the guide says. With a genesis file from before that, `status` said `degraded`, and that only three of the four stewards answered, though all were well.

**Cause.** The survey learned of the change from the others, but asked again only if the stewards' ids had changed.

**Fix.** It asks again after any change of council that is new to it.

**Cost.** None.

**Test.** `TestAStewardThatHasMovedIsAskedAtItsNewAddress` in `internal/protocol/client/survey`.
