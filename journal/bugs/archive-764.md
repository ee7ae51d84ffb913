# archive-764: `wget -r -c` takes an older listing of the same length for the newest

Status: fixed.

**Found by.** It was admitted with [archive-602](archive-602.md) and [archive-434](archive-434.md).

**How it showed.** A file was renamed, and the listing kept its length. `wget -r -c` exited with 0 without the file. A listing can pass for a stored `index.html` of its length in the same way.

**Cause.** `wget -c` asks for what follows the end of its copy, and says nothing else about that copy.

**Fix.** None was tried. To refuse that request fails every repeated `wget -r -c`, as in archive-434. To pad a listing by its hash would only make the miss rarer. The documented command has no `-c`.

**Cost.** None.

**In the end.** `wget -r` is now refused, and [a revision comes as one file](../mirrors.md#wget-is-sent-to-one-file).

**Test.** `TestACopyHoldsOnlyWhatWasSaved` in `e2e/outside`, with `-long`.
