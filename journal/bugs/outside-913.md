# outside-913: `up` does not resume if a steward cannot start though its key is not known to be lost

Status: open.

**Found by.** It is what [outside-822](outside-822.md) had left.

**How it showed.** In a test of the layout. One steward's `identity.key` cannot be read, and the others are not told to go on without it, which breaks N53.

**Cause.** `up` excuses only a steward whose key is missing, damaged or another.

**Fix.** None has been built. `up` could excuse any steward that exits at its start, but its folder may be whole, and have blocks that the others lack.

**Cost.** None.

**Test.** `TestAStewardWhoseKeyCannotBeReadIsMissed` in `internal/app/localnet`.
