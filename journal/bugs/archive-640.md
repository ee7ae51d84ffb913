# archive-640: `restore` replaced a home's own files

Status: fixed.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** A folder with another network's `genesis.json` was restored into a home with exit 0, and `get --strict` then called a saved block absent, against P27. A folder with `floors/1.txt` removed the floors. `df229703` has it too.

**Cause.** [archive-302](archive-302.md) kept outputs from all of a home's names, but `restore` only from files that hold a key.

**Fix.** Both use one list of names. `restore` notes whether a folder is a client's, a peer's or a steward's home before it writes there. If so, it names and leaves out every entry with one of those names, and exits with 1. A target inside `store`, `grants` or the like exits with 2.

**Cost.** A backup of a home's files must be restored into a folder that has no key. A home is known by its key, and `up`'s folder by its layout, so one that has lost it is not protected. Nor is a store on another disk, if it is named by a path that does not pass through the home.

**Test.** `TestARestoreLeavesAHomesOwnFilesAlone` and `TestAnotherProgramsKeyMakesNoHome` in `archive`.
