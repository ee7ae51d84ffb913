# archive-313: The added folder's own permissions and time are not kept

Status: fixed.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** A folder of mode 700 was added, and came back in a new folder with mode 755. That breaks P37.

**Cause.** The manifest has no place for them.

**Fix.** Version 4 of the manifest has them. A target that was there already keeps its own, except with `--sync`, since it may be a home folder.
A block beside the manifest, like the [record of mounts](../mounts.md), would leave them able to read. But the manifest's proof and receipt would not cover it, and any writer could change what an old revision restores.

**Cost.** Earlier verifiers and reading rooms cannot read such a folder.

**Test.** `TestTheTopFoldersPermissionsComeBack` in `archive`.
