# outside-379: The reading room and the dashboard named wrong causes

Status: fixed. Listed as `room/7`.

**Found by.** An independent test of the reading room, in Chromium.

**How it showed.** Another network's gateway was "faulty or dishonest", its link was "dropped" by the owner, a proxy's 502 was the network's fault, a deleted block was a folder, and a folder's file was "never saved".

**Cause.** Each message assumed the commonest cause.

**Fix.** The room tells another network's proof, a name with no revisions and a proxy's answer apart. The other two messages claim only what is known.

**Cost.** One more request for a cited revision that is not found.

**Test.** "neither the network nor the owner is blamed for a proxy's error or another network's link", in `web/test/room.test.ts`.
