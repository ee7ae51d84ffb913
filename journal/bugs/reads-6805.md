# reads-6805: The reading room failed on deleted folders

Status: fixed.

**Found by.** A test in Chromium, on real processes.

**How it showed.** In an outage it showed a proven deletion as a raw error. An old link into a deleted folder failed after the first `gc`, though `cat` read it.

**Cause.** A tombstone that is not confirmed comes as a 503, and the room looked in the log only after a 404. `/v1/chunks` passed over chunks that `gc` had hidden, while the manifest that names them was not hidden.

**Fix.** That 503 names the tombstone's revision, and the room then fetches its proof. `/v1/chunks` reads as `cat` does.

**Cost.** Whoever knows a hidden chunk's hash can fetch it until it is erased. Peers always gave it to anyone.

**Test.** "while the stewards are away" and "a folder's history says that it was withdrawn" in `web/test/room.test.ts`.
