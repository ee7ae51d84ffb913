# outside-90: The test of the dashboard waited in vain if its refreshes overlapped

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** With each answer of the gateway held for 3.5 s, as a survey may take on a starved machine, `TestWithTheDefaults/dashboard_in_a_browser` waited until its deadline and failed, though the page had refreshed itself.

**Cause.** A fault of the test, brought by outside-70. It waited for a moment at which no fetch was unanswered. The page begins one every 3 s and a survey may take 8, so that moment need never come.

**Fix.** It waits for its condition, and then for the fetches that had begun by then. With the answers held as above, it passes.

**Cost.** None.

**Test.** `TestWithTheDefaults` in `cmd/lanternpost`. An independent review agrees that the new wait is as strict. No assertion changed, and it still waits for a slow fetch that a page begins before or at its load, on which the test of a stored page relies. Each step now has its own deadline, within the same limit on the life of the browser.
