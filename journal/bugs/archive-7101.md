# archive-7101: a writer with one prefix could forge uploads, or break their listing

Status: fixed.

**Found by.** A test of the fix [archive-6316](archive-6316.md) on real processes.

**How it showed.** It edited its own upload's block. The owner's listing then showed an upload of another key, or failed with 500.

**Cause.** The key comes from the block's bytes, which no grant limits.

**Fix.** The listing leaves out a block that is no upload, and an upload whose id has the tag of a grant that does not cover its key.
To look for the tag among those of the key's own prefixes would need no stewards, but a tag has 32 bits, so a forger could search for a key that has it.
Once the grant is revoked or changed, nothing tells such an upload from one of a former writer with no prefix. It is then listed, so that the owner can abort it.

**Cost.** A listing that has another writer's uploads asks the stewards once, and is a 503 if they do not answer.

**Test.** `TestAGrantCannotForgeOrBreakTheListingOfUploads`.
