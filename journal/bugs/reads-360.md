# reads-360: An unanchored delete took a folder off every list, with no mark

Status: fixed. Listed as `anchors/1`.

**Found by.** An independent test of anchoring, on the real programs. The same mistake for an order to prune, and for the list of folders, was found by reading.

**How it showed.** A delete was cut short, and its proof came back after its term had closed. `ls` left the name out and exited with 0, `get` exited with a plain 3, and `PROPFIND` left the folder out.

**Cause.** A tombstone became `ErrAbsent`, which kept only the gap. Listings dropped tombstones before looking at their marks, and the list of folders ignored its own.

**Fix.** Such errors wrap `ErrUnanchored` or `ErrForked`, and lists have the caveat. The commands and the gateway pass both on, and WebDAV refuses. See [the design](../marks.md).

**Cost.** A mirror of the collection stops until the name is written or deleted again.

**Test.** `TestEveryAnswerThatRestsOnAnUnanchoredRevisionSaysSo` in `cmd/lanternpost`, and `TestAReadByNumberSaysWhatItCouldNotRuleOut` in `quorum`.
