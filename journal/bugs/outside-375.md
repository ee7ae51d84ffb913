# outside-375: The reading room showed a prune as a deletion, or as a new revision

Status: fixed. Listed as `room/3`.

**Found by.** An independent test of the reading room, in Chromium.

**How it showed.** A folder that was deleted and then pruned had two withdrawals in its history.

**Cause.** The verifier did not pass `keep_from` on.

**Fix.** It does, and each page says that such a revision only prunes.

**Cost.** None.

**Test.** "a prune is shown as a prune", in `web/test/room.test.ts`.
