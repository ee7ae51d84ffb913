# archive-643: After `key` or a failed `register`, a home that was not mounted read as empty

Status: fixed.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** On a bare mount point, `key`, `grant` or `register` left a new key. Then `get --strict` of a saved block exited with 3, against P27. `df229703` has it too.

**Cause.** After [archive-303](archive-303.md), only some commands marked the key that they made.

**Fix.** The one function that makes a key marks it. `up` clears the mark of its own owner.

**Cost.** A copy of a home from before `register` asks the stewards once, or else the peers, as in [reads-623](reads-623.md).

**Test.** `testdata/slips.txtar` in `cmd/lanternpost`.
