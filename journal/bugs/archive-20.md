# archive-20: Each request for a list of folders held every parsed manifest at once

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** Four requests for a list of 250 folders took a gateway with a cache of 64 MiB to 906 MiB.

**Cause.** The list kept each folder with its root page, and each request made its own list.

**Fix.** A list keeps only a summary of each folder. A gateway reads 48 manifests at a time for all lists together, makes one list of a collection at a time, shares it among those who waited, and sends it item by item.

**Cost.** A long list takes more round trips through a gateway.

**Test.** `TestListsOfFoldersCannotFillAGatewaysMemory` in `e2e/outside`.
