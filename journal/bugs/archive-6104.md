# archive-6104: `prune --recovery-key` said "erased", and left the files public

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A plain `get` served the pruned file's chunks, and no order waited on them. A prune at retention 0 left them too.

**Cause.** After the manifests were erased the command only tended the chunks, which it took for an add under way.

**Fix.** A prune that erases runs a sweep for that name's chunks, which leaves its other orders waiting. If anything is left, `erased` is false and it exits with 4.

**Cost.** Such a prune of a folder lists the collection.

**Tests.** `taking-down.txtar` in `cmd/lanternpost`.
