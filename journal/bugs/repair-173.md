# repair-173: A member that was long cut off from its neighbours waited for its turn to catch up

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. A member could reach the stewards, and so kept its seat and its lease, but could not reach its neighbours for 14 to 21 minutes. Half a minute after it was back it had none of the writes that it had missed, and nothing but a turn would have brought them.

**Cause.** Neighbours try a silent member for only one period after a write ([faults-4](faults-4.md)), and a member whose own turn had failed waited a whole period for the next.

**Fix.** A turn whose neighbour is out of reach passes to the next neighbour in 15 s. So a member that is cut off goes on trying until somebody answers. This only brings a comparison forward.

**Cost.** One more call for each turn that falls on an absent neighbour, and one every 15 s for each seat of a member that can reach none. A member that can reach some neighbours, all of which are behind or lying, still waits for its turn.

**Test.** `TestAMemberThatWasLongCutOffFromItsNeighboursCatchesUpBeforeItsTurn` in `internal/protocol/peer/repair`.
