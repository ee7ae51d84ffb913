# archive-7410: The backup that the guide asked for was too little for a new owner

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A home took a collection over with `recovery replace-owner`, and its `identity.key` was restored to an empty one. There `ls` listed nothing, and `add` said that the key did not own the collection.

**Cause.** Such a key owns the collection by a grant that only the recovery key can sign. The home keeps that in `grants`, and the collection's id in `collection`. The guide named neither.

**Fix.** [The guide](../../docs/archivist.md) names both. The program has not changed, so with the key alone `ls` still lists that key's own, empty collection, and the error of `add` does not name `replace-owner`.

**Cost.** None.

**Test.** None in the repository, since only the guide has changed. On real processes, a home that was restored from all three listed its folder and saved another.
