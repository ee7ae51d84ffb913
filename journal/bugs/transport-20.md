# transport-20: One reader of large blocks kept a limited peer from answering a handover

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** While a stranger read large blocks from a peer with `--max-bandwidth`, the peer refused all 24 of a neighbour's requests for a long list of pending writes. The fix for [verdict-8](verdict-8.md) brought this.

**Cause.** Any reply that turned out long was refused while the node was a second behind, whoever had asked. A reader that asks without a pause is first each time that the debt is paid.

**Fix.** While the node is behind, each known node may still have long replies at a sixteenth of the rate, and all of them together at a quarter. Those count towards the limit, and are refused if the debt would pass its bound.

**Cost.** Readers get up to a quarter less from a peer that is at its limit while its neighbours want long replies.

**Test.** `TestAGreedyReaderDoesNotKeepLongRepliesFromANeighbour` in `internal/transport`.
