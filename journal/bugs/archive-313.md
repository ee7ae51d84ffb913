# archive-313: The added folder's own permissions and time are not kept

Status: open.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** A folder of mode 700 was added, and came back in a new folder with mode 755. That breaks P37.

**Cause.** The manifest has no place for them.

**Fix.** None was tried. It takes a new format of manifest, which `df229703` and its reading rooms could not read.
A block beside the manifest, like the [record of mounts](../mounts.md), would leave them able to read. But the manifest's proof and receipt would not cover it, and any writer could change what an old revision restores.

**Cost.** None.

**Test.** `TestTheTopFoldersPermissionsComeBack` in `archive`.

**Meanwhile.** Make the target first, with the permissions that it should have.
