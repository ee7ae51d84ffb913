# archive-193: The reading room accused an honest gateway if a name was deleted and written again

Status: fixed.

**Found by.** A trial of the client's side, on the real programs.

**How it showed.** A writer deleted and rewrote a name three times a second. Up to 6 of 100 loads of its page said that the gateway was showing the past.

**Cause.** The gateway rightly had no proof to give. The page then asked for the log, to see the tombstone, and took a newer live revision there for a lie.

**Fix.** It opens the newest revision of the log, whose proof it has checked and held against its floor. A log that is empty or below the floor is still a lie.

**Cost.** None.

**Test.** "a name that is deleted and written again while it is being opened is no lie" in `web/test/room.test.ts`.
