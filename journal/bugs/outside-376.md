# outside-376: The reading room said that something was not there with no word of a gap

Status: fixed. Listed as `room/4`.

**Found by.** An independent test of the reading room, in Chromium.

**How it showed.** With five peers dead, a deleted name or an absent path had only "this browser has checked that".

**Cause.** Only pages that showed content had notices.

**Fix.** A page that says that something is not there has the notices of what it rests on. The gateway's word that a revision is unanchored or unconfirmed is among them.

**Cost.** None.

**Test.** "a page that says that something is not there has the notices that other pages have", in `web/test/room.test.ts`.
