# reads-371: `ls --blocks` printed names that were never written

Status: fixed.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** A name with a zero-width joiner or a soft hyphen was printed with U+FFFD in its place, and `get` of that exited with 3.

**Cause.** Such characters were replaced, as in warnings.

**Fix.** The name is quoted, as `ls NAME` does with a path.

**Cost.** A name with a quote or a backslash is quoted too.

**Test.** `list-blocks.txtar` in `cmd/lanternpost`.
