# archive-240: The gateway called some folders absent, or hid them from `rclone`, because of their names

Status: fixed.

**Found by.** A trial of the clients, on the real programs.

**How it showed.** With no fault. A folder whose name had nine parts or more was 404, also with `?strict`. One whose name began with a slash was 400. And `rclone copy` of a collection exited with 0, and left out a folder whose name had both `/` and `／`, or `x/y` if there was also `x／y`.

**Cause.** The search for a folder's name stopped after eight parts, and what it had not looked at passed for absent. It also stopped at an empty first part. Where a wide slash would be ambiguous, the list fell back on the link that [archive-35](archive-35.md) had shown `rclone` to pass over.

**Fix.** If no name of up to eight parts has the path, the gateway tries the longer ones that are in the list of folders. It passes over names that no block can have. An ambiguous link has `%2F` in its name for each slash. Only if yet another folder has that very name does the link keep its slashes.

**Cost.** A request for a missing path of over eight parts also reads the list of folders, and gets 503 if that cannot be confirmed or has a gap. So does each request to a folder with so long a name.

**Test.** `mirrors.txtar` in `cmd/lanternpost`.
