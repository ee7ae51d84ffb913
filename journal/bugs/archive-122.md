# archive-122: A copy of a whole collection left out a folder called `.` or `..`, with no error

Status: fixed. It is what [archive-35](archive-35.md) had left.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** After `lanternpost add photos .`, both `rclone copy` and `wget --recursive` of the collection succeeded without that folder.

**Cause.** The list linked to it as `././` or `./../`, which every client takes for the list itself or what is above it.

**Fix.** The list links to it with wide dots, `．`, which the gateway reads as dots unless a folder has that very name.

**Cost.** None. The reading room is [archive-136](archive-136.md).

**Test.** `mirrors.txtar` in `cmd/lanternpost`.
