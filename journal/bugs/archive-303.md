# archive-303: A home that was not mounted read as an empty collection

Status: fixed.

**Found by.** An independent test of leads from the code, on the real programs. Listed as `leads/10`.

**How it showed.** With `--genesis` and a bare mount point for a home, `get --strict` exited with 3, and `ls --blocks` gave an empty list with 0.

**Cause.** Any command made a key in a home that had none, and then read that key's collection.

**Fix.** A command on the home's own collection exits with 2 if there is no key. A key that `status`, `findings`, `gateway` or a read of another collection has made is marked, and its own collection is refused until it is seen to be registered.

**Cost.** If such a key is registered by another program, its first use asks the stewards once.

**Test.** `testdata/slips.txtar` in `cmd/lanternpost`.
