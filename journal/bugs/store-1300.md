# store-1300: One flipped bit in a file of settings kept a peer from starting

Status: fixed.

**Found by.** A test that flipped bits in the files of running peers.

**How it showed.** The peer exited until its operator deleted `reach.json`. By the code, a flip inside a name or a value was worse: the file still parsed, and a limit was lifted or changed in silence.

**Cause.** The files had no checksum, unknown names were ignored, and any failure to parse was fatal.

**Fix.** Each file has a copy with a checksum. The peer goes by the copy if the file does not parse, has an unknown name, or differs from the copy in one bit. It then reports a `corruption`, and writes the file again.
With no copy, a lost `reach.json` gives the defaults without port mapping. Lost limits are still refused until both are given, since no limit could fill the owner's disk or line, and a low one would give up seats.

A checksum in the file itself would have refused every edit by hand. The defaults alone would have moved a peer to another port, and could not cover the limits.

**Cost.** Two more small files. An edit by hand that changes exactly one bit, such as an 8 into a 9, is taken for damage; the report says to give the flag. Damage to several bits that still parses is taken for an edit.

**Test.** `TestNoFlippedBitChangesAPeersSettings` and `TestWithNoCopyOnlySettingsThatHaveASafeValueAreMadeGood` in `internal/storage/home`, and `TestAPeerRemembersItsFlags` in `cmd/lanternpost`.
