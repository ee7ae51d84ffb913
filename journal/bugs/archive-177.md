# archive-177: A link with a colon needed blocks of other cohorts, and `rclone sync` deleted its file while those were down

Status: fixed. It is what [archive-171](archive-171.md) had left.

**Found by.** An attack on that fix, on the real programs.

**How it showed.** Three peers were killed, none of which held the folder's manifest. `logs/./12:00.txt` gave 503, and `rclone sync` deleted the mirror's copy and exited with 0.

**Cause.** The gateway first looked for folders called `logs/.` and `logs/./12:00.txt`, which are in other cohorts, and a refusal ends the search.

**Fix.** The readings without the dot come first.

**Cost.** A folder whose name really has such a dot is found later, and not at all if a shorter name has the path.

**Test.** `TestALinkWithADotIsFirstReadAsItsListingWas` in `internal/app/gateway`.
