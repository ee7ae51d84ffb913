# outside-70: The tests in a browser now and then looked at a page that had not finished

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** On a busy machine `TestWithTheDefaults/reading_room_in_a_browser` found the file's page with neither the letter nor the warning.

**Cause.** A fault of the test. It gave the page ten seconds of Chromium's virtual time. That clock waits for a reply's headers but not for a body that is read as a stream, so the ten seconds could pass in no time while the page was still waiting for the chunk. With the body half a second behind its headers, the old test failed in the same way in each of three runs. The page shows the warning as soon as the body has come.

**Fix.** The tests drive Chromium over its DevTools pipe and wait for the page's own state: a preview or a problem in the reading room, a refresh of the dashboard, and for a stored page its load event and the answer to each fetch. The liar's body now always comes late. The altered letter must not have been shown at any moment, and the browser must have complained of the script that it did not run.

**Cost.** None.

**Test.** `TestWithTheDefaults` in `cmd/lanternpost`. An independent review agrees that these are as strict as before, once their wait was mended (outside-90): they fail if a chunk is unchecked or shown for an instant, if a stored page acts with the gateway's origin, or if the dashboard does not refresh or complains.
