# stewards-24: A restored steward and a liar can decide a block again, if neither an honest steward nor most peers can show it

Status: open. It has been narrowed by [stewards-29](stewards-29.md), and no fix of the rest is possible.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Three stewards of four decided a block while the fourth was cut off. Then one of the three was cut off, one lost its folder, and one pretended to have decided nothing. The last two agreed on another block with the fourth. The test has no peers. With peers, it also takes that over half of the live ones have never seen an epoch of the first block, or that the steward came back from a backup. A steward that has lost only its lock is in the same case if all the stewards start together, as after a power cut.

**Cause.** Nothing that the restored steward can reach shows what it has forgotten. With the liar, that is two bad stewards of four.

**Fix.** None. The restored steward hears the same from everyone whether the absent one is dead and nothing was decided, or is cut off and has decided. So any rule that goes on in the first case forks in the second. These were weighed or tried:

- A wait for a quorum of the other stewards was built, and passes the test. Alone, it lets one dead steward and one lost disk, with no liar at all, stop writes for good, since the dead one could never be voted out. So it is kept, but the peers can end it. That is stewards-29.
- An operator's word that the absent steward is really off was to end that wait instead. It proves nothing: a steward that decided the block and then died is really off too, and the liar holds the signed epoch either way. It would give the same fork, after an outage.
- Time proves nothing either, since a partition can outlast any wait, and so can a liar's silence.
- A steward that comes back from a backup cannot tell that from a restart. Only a wait at every restart would guard it, and then one dead steward and one restart would stop the ledger for good.

An independent review agrees: a rule can only choose between this bug and a ledger that stops for good when a steward is dead and another loses its disk.

If the first block's epoch ever comes to light, it is reported as an `equivocation`.

**Cost.** None.

**Test.** `TestARestoredStewardAndALiarDoNotDecideAgainWhatTheThirdNeverSaw` in `internal/steward/comet`, marked as expected to fail.

**Meanwhile.** It takes a lying steward, another that has lost its folder, the other two cut off in turn, and an epoch that most peers never saw; restore a steward from its key alone while all the others are running, and watch `findings` for an `equivocation`.
