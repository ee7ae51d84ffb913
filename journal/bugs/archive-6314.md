# archive-6314: a writer with one prefix could show any key in a listing

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** An edited block made a listing show another writer's key twice.

**Cause.** The key was taken from the block's bytes, which no grant limits.

**Fix.** It is taken from the name. A key that is too long for that must have the name's hash.

**Cost.** None.

**Tests.** `TestABlockCannotShowAnotherKeyInAListing`.
