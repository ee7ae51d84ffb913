# protocol-962: With an old genesis file, `verify` passed a proof whose two bridges contradicted each other

Status: fixed. It was a part of [protocol-490](protocol-490.md).

**Found by.** An independent check of the argument that no fix of that exists.

**How it showed.** With a genesis file from before a change of stewards, any bit of either bridge could be flipped, and `verify` exited with 0. That broke P45.

**Cause.** A bridge was held only against the history in a succession.

**Fix.** A council leaves one history, so the bridges of a charter and a stamp from the same council must lead to the same hash. `verify` and the reading room call a file altered if they do not. That needs no succession.

**Cost.** A file with two junk bridges on epochs of the serving council used to pass, and is now refused with any genesis file. An honest client of `df229703` can have exported one: nobody signs a bridge, and that release keeps whatever bridges a lying holder sent with a stamped proof. From `fb212bf2` on, a client leaves them out.
For such a file `verify` prints `invalid` and exits with 7, and the reading room says "This receipt has been altered", though every signature holds. That falls short of P46. `Verifier.Verify` still gives the true verdict, so reads and repair are not affected, and a proof that is exported again passes.

No rule can pass that file and keep this fix. The same genesis file is current before a change of stewards and old after it, and a liar can send the very bytes that a flipped bit would leave. Since [protocol-368](protocol-368.md), the file is refused anyway by a genesis that knows its council to have retired. So this fix brings that refusal forward, and extends it to old genesis files.

**Test.** `TestBridgesThatDoNotMeetShowAnAlteredFileToAnOldGenesis` in `proof`, and `TestProofsStayAnchoredAfterEveryStewardIsReplacedAndTheRetiredCannotForge` in `cmd/lanternpost`.
