# protocol-368: `verify` exited with 0 for a proof whose bridge was altered

Status: fixed. Listed as `anchors/6`.

**Found by.** An independent test of anchoring, on the real programs.

**How it showed.** After a change of stewards, about one flipped bit in ten left a proof `anchored` or `unanchored`.

**Cause.** A bridge that leads nowhere was treated like a missing one.

**Fix.** `verify` and the reading room call such a file invalid, as the specification now says. Nodes and readers still only pass over the bridge, since a liar could otherwise add one that spoils a stored proof at the next change of stewards. They drop every bridge that they have not found true, so that no exported file has one.

**Cost.** A genesis file from before the change cannot check a bridge, and still passes any.

**Test.** `TestAFalseBridgeShowsThatAFileWasAlteredAndIsNeverPassedOn` in `proof`, and the forgery in `cmd/lanternpost/stewards_test.go`.
