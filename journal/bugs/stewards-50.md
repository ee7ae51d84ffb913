# stewards-50: A steward whose log had lost its end voted without its lock

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test: a steward had precommitted to a block, and its log was then cut short, or one bit of a message's length was flipped. It took the log for whole. With one liar, it could have decided the block a second time.

**Cause.** A vote reaches the log only after its record, so a power cut can leave a good log without it. The check of [stewards-26](stewards-26.md) therefore accepted any log that it could read to the end.

**Fix.** Before a steward signs anything that may follow a lock, it logs and syncs a hash of that. A log is whole only if it leads to that message, or to the vote.

**Cost.** One more sync for each block, and for each signature in a later round. Earlier releases pass over the new message. A steward that an earlier release left between the record of a vote and its log sits out that block.

**Test.** `TestALogThatEndsBeforeALockIsNotTakenForATornOne` in `internal/steward/comet`.
