# archive-425: `wget -r` leaves a listing in the place of a stored `index.html`

Status: fixed.

**Found by.** An independent test of the clients.

**How it showed.** A stored page linked to `posts/one/index.html`. In the copy that file held the listing, and `wget` exited with 0.

**Cause.** `wget` saves a folder's listing as `index.html`, and does not fetch an address twice.

It does the same with `--trust-server-names` or `--content-disposition`, if a stored page links to a folder without the final slash.

**Fix.** The documented command has `--default-page`, which keeps listings apart. Without that flag there is none.
We tried a link with a second slash, `.//index.html`, which is a new address for the same copy. But `wget` then resolved the page's own links against that address. A redirect and two more special cases did not cure that: with `-nc`, or behind some proxies, `wget` never ended, lost its password or lost pages that `df229703` had kept. So we took it out.
Not tried: a listing could link to every folder below it, so that all listings come before any page. That would walk the whole tree for each listing, and defeat `--level`.

**Cost.** None so far.

**In the end.** `wget -r` is now refused, and [a revision comes as one file](../mirrors.md#wget-is-sent-to-one-file).

**Test.** `TestACopyHoldsOnlyWhatWasSaved` in `e2e/outside`, with `-long`.
