# transport-170: Stalled readers kept memory from an attacker's neighbours for over ten seconds

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test, a stranger abandoned 50 replies at one address, and then filled the memory for reads with replies that it left unread from other addresses. Ten seconds later, an honest reader at the first address was told that there was no memory to spare. A reader anywhere else was served.

**Cause.** A stalled reply is kept for 21 s unless somebody wants its room, and a claim evicted only what was worse than its own account. Ten seconds of silence weigh as much as nine abandoned replies, so an address with a worse name than that had to wait for up to 21 s.

**Fix.** A hold that has been silent for ten seconds makes way for any claim. The 21 s remain, since a shorter timeout would cut off readers on slow lines, and memory that anybody can have for the asking is denied to nobody.

**Cost.** An address with a bad name can now evict an idle connection from a full pool after ten seconds, as any other address could.

**Test.** `TestStalledReadersDenyNobodyAnythingAfterTenSeconds` in `internal/transport`.
