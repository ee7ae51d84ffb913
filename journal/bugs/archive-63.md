# archive-63: A small hostile folder could make `where` hold gigabytes of paths

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A few kilobytes of listings in the first format made `where` keep 300 MB of paths, and more of them would have taken any amount.

**Cause.** It keeps the path of every file that needs a chunk, in order to name those that are lost. In the first format a listing can be repeated, and a path can be 512 KB.

**Fix.** A folder in the first format is refused once those paths come to 256 MiB.

**Cost.** An honest folder in the first format with over some two million files cannot be checked by `where`. It can still be restored, and added again.

**Test.** `TestWhereDoesNotHoldEveryPathOfAHostileFolder` in `archive`.
