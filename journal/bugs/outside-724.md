# outside-724: `up` does not resume if a replaced steward is lost just after `df229703` has moved its port

Status: open.

**Found by.** It is what [outside-721](outside-721.md) had left.

**How it showed.** In a test of the layout. The folder is lost before any later release has resumed the network, and the others are told to go on without the founder's key.

**Cause.** Neither the key, the address nor `layout.json` ties the node to its seat any more.

**Fix.** None has been built. `up` could take the one seat that no node claims. But that may belong to a steward that runs elsewhere, and to excuse that one could lose blocks.

**Cost.** None.

**Test.** `TestAStewardThatWasReplacedIsMissedThoughItWasLostDuringARollback` in `internal/app/localnet`.
