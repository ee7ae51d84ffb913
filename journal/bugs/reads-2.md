# reads-2: `move --proofs` was suspected of not syncing what it writes

Status: no bug. It has always synced them. An independent review agrees.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** `put --proof` did not sync its file, and the proofs of a move cannot be fetched again once the old peers are deleted.

**Cause.** There is none. The move makes its folder with `durable.MakeDir`, and writes the genesis and each proof with `durable.WriteFile`, which syncs the file and then the folder. It does so before it moves the block.

**Fix.** None was needed.

**Cost.** None.

**Test.** `TestOnlyWriteFileReplaces` in `internal/base/durable` covers the helper, but cuts no power.
