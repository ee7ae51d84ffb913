# archive-1013: `wget -r` cannot copy files with certain names

Status: fixed.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** `wget` shortens a name of 240 bytes and writes a tab as `%09`, and exits with 0. It gets 409 for a file such as `a%20b`. With `LC_ALL=C` it gets 404 for any file or folder with `%` and two hexadecimal digits in its name.

**Cause.** `wget` makes up the local name, and decodes a link twice.

**Fix.** Only [archive-1012](archive-1012.md). A link that is escaped once more would be the address of another name. The other two renamings depend on the reader's disk and flags, which the gateway cannot see, so it does not refuse those files.

**Cost.** None.

**In the end.** `wget -r` is now refused, and [a revision comes as one file](../mirrors.md#wget-is-sent-to-one-file).

**Test.** `TestACopyHoldsOnlyWhatWasSaved` in `e2e/outside`, with `-long`.
