# archive-175: A folder of a newer format passed for a block that is no folder

Status: fixed.

**Found by.** The trial of the clients and connectors, on the real programs.

**How it showed.** A manifest was stored with its version set to 4. `ls` left it out with no warning, a strict list was fresh without it, its files gave 404, and `add` wrote over it. That broke P88.

**Cause.** A newer manifest gave the same error as any other block.

**Fix.** It has an error of its own. A list names such a folder and is not fresh, a gateway gives 500 for its files, and `add` refuses to replace it. Only the versions 4 to 8 count, so that no text which begins with `LPA` is mistaken for a manifest.

**Cost.** A block that happens to begin like that must be deleted before a folder can be added under its name.

**Test.** `TestAFolderOfANewerFormatIsNamedAndLeftAlone` in `archive`.
