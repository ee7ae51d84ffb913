# store-880: On a read-only home, `leave` did not say why it failed

Status: fixed.

**Found by.** An independent test of the fix of [store-487](store-487.md), before its release.

**How it showed.** A leaver had a read-only home and one rotten copy. It handed over all that it could read, and stopped. `leave` said that the peer had not handed its data over and should be started again, and named no reason.

**Cause.** The peer could not write `unaccounted`, and its lock could show only success.

**Fix.** The peer shows the text of that note in further locks on its key, one for each byte. A waiting `leave` prints the same reason as on a writable home. The peer's log could not serve, since it may be on the same disk.

**Cost.** Such a peer stops five seconds later. Only a `leave` that is waiting at the end gets the reason. Bytes that are set aside still make `leave` exit with 1, as documented, even if the members hold that revision.

**Test.** `TestLeaveNamesTheDoubtsThatTheHomeCannotNote` in `internal/app/cli`.
