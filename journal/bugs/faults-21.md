# faults-21: One quick head made a reader take the other members for dead

Status: fixed for up to f quick heads. What is left is part of [faults-3](faults-3.md).

**How it showed.** If one member's head came in 50 ms and the others' in 65, a reader asked again for 14 of a block's 16 pieces, all of which were on their way. That lengthens the queues which made the heads late.

**Cause.** A reader judges when a member seems dead by how far the heads are spread out. With one head there is no spread, and the guesses that it then writes off stay written off. A liar that answers without looking anything up could bring that about too.

**Fix.** Until more than f heads have come, a member has the usual patience. We also tried waiting for t heads, which leaves no piece to be sent twice when three or four members are quick. With that, `TestACrowdOfAnySizeIsServedQuicklyWhileItsBlockIsRewritten` failed four runs in six: its slowest reads come as a block cools and grows hot again, and other seeds of that model miss its bound now and then with or without the change. To count on a member's pieces again once its head has come saved little, since by then they have been asked for.

**Cost.** If no more than f members answer, the pieces of the others are asked for again only as hedges, or after that patience.

**Test.** `TestPiecesThatAreOnTheirWayAreNotAskedForAgainBecauseAFewHeadsAreQuick` in `internal/protocol/quorum`.
