# archive-35: `rclone copy` of a whole collection left out every folder with a slash in its name, with no error

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** The folder `mirrors/2027` was missing from the copy.

**Cause.** The list of folders linked to it with an escaped slash, and `rclone` passes over such a link.

**Fix.** The list links to it with a wide slash, `／`, which the gateway reads as a slash unless a folder has that very name.

**Cost.** A mirror of a whole collection has the wide slash in that folder's name.

**Test.** `mirrors.txtar` in `cmd/lanternpost`.
