# repair-81: A large block never came from a lone holder that refused most requests

Status: fixed. It is to repair what [transport-90](transport-90.md) was to a handover.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test the only holder served one request in twelve, as one at the least `--max-bandwidth` does in a flood. In an hour it sent 443 MB, and none of its twenty revisions of 256 KiB got a second copy.

**Cause.** A download gives up a revision once every holder has refused one piece four times. It then threw away the pieces that had come, and the next sweep began with the first again.

**Fix.** The pieces are kept, and the next sweep asks only for the rest. Up to 16 revisions keep their places until they are whole, or have gained nothing in eight periods of reconciling.

**Cost.** A peer may hold 16 MiB more in memory. Liars who serve parts of 16 lost revisions can take those places, and the others then fare as before.

**Test.** `TestLargeBlocksComeFromALoneHolderThatRefusesMostRequests` in `internal/protocol/peer/repair`.
