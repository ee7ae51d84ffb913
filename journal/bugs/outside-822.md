# outside-822: `up` did not resume if a steward had lost only its key

Status: fixed.

**Found by.** An independent test of the operator's tools.

**How it showed.** With one steward's `identity.key` deleted or empty, `up` gave up after three minutes, which broke N53.

**Cause.** The fix of [outside-330](outside-330.md) left the others waiting for a folder that might be mended. But that steward exits at once, and `up` does not restart it.

**Fix.** A key that is missing or damaged counts as lost. The folder is left as it is, so the steward returns at the next `up` if its key is put back.

**Cost.** Whatever only that steward had of the ledger is given up. A steward that cannot start for another reason is [outside-913](outside-913.md).

**Test.** `TestAStewardThatHasLostOnlyItsKeyIsMissed` in `internal/app/localnet`.
