# archive-6715: Deleting a folder hid the chunks of a live copy

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** Until the next `gc`, a gateway refused the chunks of a copy whose original was deleted. To delete the copy did the same to the original.

**Cause.** A delete ordered the chunks deleted without looking at any other block.

**Fix.** It first marks what the enrolled copies need, and the listed folder whose space the chunks are in.

**Cost.** A delete or prune of a folder reads two rosters and the blocks in them. That of a copy also reads the list of folders.

**Test.** `TestOrdersWaitAndSpaceComesBack` in `e2e`, in its two stories of a copied manifest.
