# archive-6313: versions and markers were listed out of order

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** All markers came first, and then all versions.

**Cause.** The front end encodes two lists.

**Fix.** The gateway notes the order, and puts the reply's entries in it.

**Cost.** One more pass over the reply.

**Tests.** `TestVersionsAndMarkersAreListedInOneOrder`.
