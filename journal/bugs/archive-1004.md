# archive-1004: `Archive.Open` with `NoBytes` called a sound folder no folder

Status: fixed.

**Found by.** An independent test of the Go packages.

**How it showed.** It returned `ErrFormat`. `df229703` has it too.

**Cause.** The option reached the read of the manifest, and the empty result was parsed.

**Fix.** `Open` always reads the manifest's bytes.

**Cost.** None.

**Test.** `TestAFolderOpensWithOptionsThatAskForNoBytes` in `archive`.
