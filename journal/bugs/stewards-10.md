# stewards-10: `acknowledge` covered a loss that came while the votes were being collected

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** In a quiet network, a second loss was confirmed between the first vote and the last. It was acknowledged, though two voters could not have seen it.

**Cause.** A loss was dated by the newest epoch, which is older than the loss, and a quiet ledger issues no other.

**Fix.** The ledger issues an epoch when it confirms a finding, and dates the finding by that.

**Cost.** One more epoch for each block that confirms a finding. It is part of version 4 of the rules.

**Test.** `TestALossThatComesWhileVotesAreCollectedIsNotAcknowledged` in `internal/protocol/steward/ledger`.
