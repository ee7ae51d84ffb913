# store-581: A note that was mended wrongly was believed

Status: fixed. It is what [store-389](store-389.md) had left.

**Found by.** An independent test of damaged disks gave the lead.

**How it showed.** In a test. Six bytes of a note were changed so that their checksum passed for that of one damaged byte. The store kept its id, and had another value or none for that key. Notes say what a store has dropped, set aside or half pruned. Random damage to a note of 50 bytes does this about three times in a million.

**Cause.** A replay copies a note into the index, and had nothing but the checksum to check it against.

**Fix.** A note's body, which was empty, is now four bytes of its SHA-256. A mended note that does not match counts as lost. Earlier releases pass over that body, so the format keeps its version.
A mended note that has no hash is believed as before, unless it would prune. To count all of those as lost would cost a store its id for one flipped bit, which is far more common.

The other records that nothing signs need no hash. A changed removal names no proposal, so the copy stays. Stamps, votes and certificates are read from the log when they are served, and fail their checksum then. A changed layout gives another id, or names a file that is not there; otherwise it misstates one file's length until the next layout.

**Cost.** Four bytes for each note.

**Test.** `TestAWronglyMendedNoteIsNotBelieved` in `internal/storage/store`.
