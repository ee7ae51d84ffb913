# client-1006: `Dial` panicked without a genesis

Status: fixed.

**Found by.** An independent test of the Go packages.

**How it showed.** `client.Dial(client.Config{})` panicked.

**Cause.** Nothing checked the field.

**Fix.** It returns `ErrBadInput`.

**Cost.** None.

**Test.** `TestADialWithNoGenesisIsBadInput` in `client`.
