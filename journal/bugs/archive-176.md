# archive-176: A browser went on seeing a gap that had healed

Status: fixed.

**Found by.** The trial of the clients and connectors, with the real gateway and Chromium.

**How it showed.** A page read a block while its cohort had a gap. After that had healed, each read still showed `Lanternpost-Gap: true`, beside `Lanternpost-Fresh: true`. That broke P83.

**Cause.** The header was sent only when it was true, and a cache keeps whatever header a 304 leaves out.

**Fix.** The answer to a conditional read says `Lanternpost-Gap: false` if there is no gap. An answer with a gap is also never marked to be kept for good; that part has no test of its own.

**Cost.** A script that sends `If-None-Match` must look at the header's value, and not only for its presence.

**Test.** `TestWithTheDefaults` in `cmd/lanternpost`, in its part "gateway reads as HTTP does".
