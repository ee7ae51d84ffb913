# outside-378: Changed files were not compared if a link led to their folder

Status: fixed. Listed as `room/6`.

**Found by.** An independent test of the reading room, in Chromium.

**How it showed.** With `latest -> v2` and two files of `v2` changed, the page "found no difference".

**Cause.** Chromium showed the files under the link's name alone, and the page passed over those.

**Fix.** It follows the receipt's links, and compares each such file with the one to which they lead.

**Cost.** None.

**Test.** "a receipt with no stamp is to be exported again, and files that are shown below a link are compared", in `web/test/room.test.ts`.
