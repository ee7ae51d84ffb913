# outside-43: A peer can go on refusing reads of its index after its disk has come back

Status: open. No fix has been tried yet.

**How it showed.** In one run of the mixed load amid bad disks, a member still answered that its index was damaged, with an input/output error, three minutes after the last fault.

**Cause.** Not traced. The index may keep a file open that the fault has spoiled.

**Fix.** None yet.

**Cost.** None.

**Test.** `TestTheMixedLoadAmidBadDisksGetsNoWrongAnswer` in `e2e/outside`, with `-long`. It is marked as expected to fail, though it has mostly passed.

**Meanwhile.** If `where` says that a member refuses with a damaged index after a fault of its disk, restart that peer.
