# verdict-180: An acknowledged loss that had ended stayed in the ledger, and hid the next loss of that revision

Status: fixed.

**Found by.** A trial of the core, on the real programs.

**How it showed.** The only good copies of 400 blocks were on a member that was off, and the stewards acknowledged their loss. The member returned and all were repaired, but `findings` went on listing 144 as lost. One of those then rotted at every member, and the verdict was only `degraded`.

**Cause.** A member remembers 256 losses. For the others it goes through the ledger's list, and that list left out the acknowledged ones. So nobody resolved them, and a new loss was taken for the one that had been acknowledged.

**Fix.** The list that members go through has every confirmed loss that is not resolved. Members ask for it every half hour, so a revision that is found and lost again within that time still counts as one loss.

**Cost.** That reply stays as long after a vote as it was before, which is 1,024 findings at most.

**Test.** `TestAnAcknowledgedLossThatEndsDoesNotHideTheNext` in `internal/protocol/steward/ledger`.
