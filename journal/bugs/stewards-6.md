# stewards-6: Stewards that restarted soon after a change of council waited for ever for the old council

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** One steward was replaced, another was down, and two restarted before the next checkpoint. They waited for a quorum of the retired council, and refused the newcomer.

**Cause.** A steward polls the council before it replays its blocks, and only those blocks held the succession.

**Fix.** A steward writes each succession to the genesis file in its folder when it applies it or hears of it, and reads that at its start.

**Cost.** None.

**Test.** `TestAQuorumThatRestartsAfterAChangeOfCouncilGoesOn` in `internal/steward`.
