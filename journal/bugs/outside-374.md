# outside-374: A preview joined lines that end in a carriage return

Status: fixed. Listed as `room/2`.

**Found by.** An independent test of the reading room, in Chromium.

**How it showed.** The lines `apple,1` and `20 pears,3` were shown as `apple,120 pears,3`.

**Cause.** A browser shows a lone carriage return as nothing.

**Fix.** Every kind of line end is shown as a line feed. Downloads are untouched.

**Cost.** None.

**Test.** "a preview breaks its lines at carriage returns", in `web/test/room.test.ts`.
