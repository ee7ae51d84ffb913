# verdict-130: `where` called a file lost on the word of members that were still taking over

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. Two members were gone, two denied a chunk, and three were in a handover and had nothing yet. The loss was not marked as unknown, so the text would call the file lost, though only two members vouched for that.

**Cause.** [verdict-120](verdict-120.md) counted every answer as a member's word, also one that vouches for nothing.

**Fix.** A member that shows no proof, and does not answer in an open term, counts as not heard. The JSON's `lost` and the exit code are as before.

**Cost.** The text calls a real loss unknown while more than f members have no proof of the chunk and do not vouch for it, as when they have no lease or know that they have lost its proof.

**Test.** `TestMembersThatAreTakingOverDoNotShowThatAChunkIsLost` in `internal/protocol/client/survey`.
