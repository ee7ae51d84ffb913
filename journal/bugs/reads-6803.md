# reads-6803: A listing lost its caveat, and the 503 before it blamed the members

Status: fixed.

**Found by.** A test in Chromium, on real processes.

**How it showed.** With the stewards killed, the 503 page spoke only of members, and its link opened a listing with no caveat. A gap was named only below the last file.

**Cause.** The link names a revision, and a read by number need not be the newest. Only a call that failed was diagnosed, and this one had an answer.

**Fix.** Caveats go above the rows, and a listing of a named revision says that it is not confirmed to be the newest. Before it refuses an unconfirmed answer, the gateway probes the stewards, and so does the block page.

**Cost.** Such a refusal can take a second longer. Refusals share one probe a second.

**Test.** `TestARefusalSaysWhyAndWhatEndsIt` in `gateway`, and "while the stewards are away" in `web/test/room.test.ts`.
