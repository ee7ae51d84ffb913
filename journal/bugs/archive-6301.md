# archive-6301: a copy onto itself undid a put

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** Both got 200, and the old bytes were current, even with a condition on the source.

**Cause.** The source was read and judged once, and the write was not tied to it.

**Fix.** Such a copy is conditional on the revision that it read before its source, and begins again if that has changed.

**Cost.** Such copies take turns with other writes to the key.

**Tests.** `TestACopyOntoItselfUndoesNoPut`.
