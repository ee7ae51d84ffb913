# archive-3201: A key that has been pasted is published

Status: fixed.

**Found by.** Saving each secret of a home as editors and mail do, and giving it to every way to write.

**How it showed.** A key file with no-break spaces still opened as a key, yet every way to write took it. So they did one that was wrapped, or had a note above it.

**Cause.** The guard wanted the label at the very start and ASCII spaces after it, while the parser takes any space.

**Fix.** The guard drops spaces and invisible characters, and looks anywhere in the first 256 bytes. What lies further into a file is still not found.

**Test.** `TestEverySecretThatAHomeMakesIsKnownUnderAnyName` in `internal/storage/home`.
