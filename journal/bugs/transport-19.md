# transport-19: Liars came to be all the nodes that a peer pinged, and could then slow it at will

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A tenth of the peers lied and were always up, and the others were away for five minutes in each hour. After two days the liars could take a node down to 0.75 Mbit/s in 20 tries of 20, by answering late. The fix for [faults-1](faults-1.md) brought this.

**Cause.** Only a landmark that fell silent was replaced, so honest ones left the panel and liars never did.

**Fix.** The fix for [transport-18](transport-18.md): every landmark is replaced in its turn, so the panel stays a random sample.

**Cost.** None.

**Test.** `TestLiarsThatAlwaysAnswerDoNotTakeOverTheLandmarks` in `internal/transport`.
