# archive-425: `wget -r` left a listing in the place of a stored `index.html`

Status: fixed.

**Found by.** An independent test of the clients.

**How it showed.** A stored page linked to `posts/one/index.html`. In the copy that file held the listing, and `wget` exited with 0.

**Cause.** `wget` saves a folder's listing as `index.html`, and does not fetch an address twice.

**Fix.** For `wget`, a listing links to that file with a second slash. That is a new address for the same copy, so the stored page is written last. With `-nc`, `wget` replaces nothing, so that needs `--default-page`, as does `-c`.

**Cost.** Such a page may be fetched twice.

**Test.** `TestACopyHoldsOnlyWhatWasSaved` in `e2e/outside`, with `-long`.
