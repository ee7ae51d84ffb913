# archive-178: `where`, `put` and a gateway's list still took a folder of a newer format for a block

Status: fixed. It is what [archive-175](archive-175.md) had left.

**Found by.** An attack on that fix, on the real programs.

**How it showed.** `where` called such a folder held by all seven members, having checked only its manifest. `put` replaced it with no warning. The list at `/files/COLLECTION/` left it out, so `rclone sync` deleted the mirror's copy.

**Cause.** Each of them treated every error from a manifest alike.

**Fix.** `where` fails with the error that names the format, and `put` warns as for any folder. The list links to it, and the link gives 500.

**Cost.** A folder whose name continues that of a newer one, after a slash, gives 500 too, since the shorter name may have the path.

**Test.** `TestAFolderOfANewerFormatIsNamedAndLeftAlone` in `archive`, and `TestWithTheDefaults` in `cmd/lanternpost`, in its part "gateway and where name a newer folder".
