# outside-6503: No download link in `/files` worked in a browser

Status: fixed.

**Found by.** Clicking a `.csv` in a listing, in Chromium.

**How it showed.** Nothing happened.

**Cause.** Listings are served in the same sandbox as stored pages, and that forbade downloads.

**Fix.** The sandbox has `allow-downloads`. A stored page's links to files were just as dead, so it has that too.

**Cost.** A stored page can offer a download. It still runs no script.

**Test.** `TestWithTheDefaults/a_listing's_links_download_in_a_browser` in `cmd/lanternpost`.
