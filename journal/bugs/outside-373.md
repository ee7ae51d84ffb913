# outside-373: The reading room told the holder of a receipt to wait for its stamp

Status: fixed. Listed as `room/1`.

**Found by.** An independent test of the reading room, in Chromium.

**How it showed.** A receipt from `add --receipt` got "look again later", though a file can gain no stamp.

**Cause.** Receipts had the notice of a live page.

**Fix.** They have their own, which says to export the receipt again.

**Cost.** None.

**Test.** "a receipt with no stamp is to be exported again, and files that are shown below a link are compared", in `web/test/room.test.ts`.
