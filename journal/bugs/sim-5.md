# sim-5: One liar could outvote the honest guides on an address by repeating itself

Status: fixed.

**Found by.** The simulator's [contests](../contests.md).

**How it showed.** In the contest with seed 7103250, a conditional write failed after 10 s with one liar against it. The liar named one far member several times at a false address. That member answered at its true one just after the search had ended, and the write kept the false one.

**Cause.** Each entry in a guide's list was a vote, even if it named the same member again.

**Fix.** A guide has one vote for each member.

**Cost.** None.

**Test.** `TestLiarsCannotOutvoteAFarMembersAddressByRepeatingThemselves` in `internal/protocol/client/quorum`.
