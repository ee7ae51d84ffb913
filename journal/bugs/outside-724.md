# outside-724: `up` did not resume if a replaced steward was lost just after `df229703` had moved its port

Status: fixed.

**Found by.** It is what [outside-721](outside-721.md) had left.

**How it showed.** The folder was lost before any later release had resumed the network, and the others were told to go on without the founder's key. The real programs show it too.

**Cause.** Neither the key, the present address nor `layout.json` tied the node to its seat any more.

**Fix.** The other stewards' `genesis.json` still does. A file with changes of council is never replaced by that of `up`, which has none, so it keeps the founders' addresses from before the move.
`up` follows each seat through the changes, and takes for its successor the newcomer who got the address that it had. It does not take just any seat that no node claims, since that steward may run elsewhere.

**Cost.** None.

**Test.** `TestAStewardThatWasReplacedIsMissedThoughItWasLostDuringARollback` and `TestASuccessorThatRunsElsewhereIsNotMissed` in `internal/app/localnet`.
