# archive-6105: an empty `--prefix` granted everything

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** `grant KEY --prefix ""` exited with 0, and lifted the key's limit.

**Cause.** An empty flag was the same as none.

**Fix.** Every `--prefix`, and the name of `cancel`, has a type that refuses an empty value.

**Cost.** A script must leave the flag out to mean all names.

**Tests.** `taking-down.txtar` in `cmd/lanternpost`.
