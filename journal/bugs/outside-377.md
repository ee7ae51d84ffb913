# outside-377: The filter did not find a path that it had just shown

Status: fixed. Listed as `room/5`.

**Found by.** An independent test of the reading room, in Chromium.

**How it showed.** A path from the results gave "0 of 10,744 items".

**Cause.** It looked only at the last name of each path.

**Fix.** A filter with a slash looks at the whole path.

**Cost.** None.

**Test.** "the filter finds what is in the folders below, and Back returns to the place", in `web/test/room.test.ts`.
