# stewards-841: A cancellation hurried a pending raise of the level

Status: fixed. It came with the fix of [stewards-722](stewards-722.md), and was never released.

**Found by.** An independent test of that fix, on the real programs.

**How it showed.** An idle network at epoch 5 had carried a raise for epoch 8. One cancellation made three epochs, the level rose, and a vote to put it off was refused. The documents spoke of one epoch.

**Cause.** Each steward had an epoch made for the decision, and none looked for a pending raise.

**Fix.** A steward first brings its ledger up to date, and asks for no epoch while a raise waits. It lodges the next one that is made anyway. The documents say that a decision makes up to one epoch for each steward.
A stamp that a steward sent before it saw the raise carried still makes its epoch. To refuse that would take a new rule of the ledger.

**Cost.** Lodging takes two more blocks. While a raise waits, a decision has no witness until the next epoch ([stewards-472](stewards-472.md)).

**Test.** `TestCancellationsDoNotHurryARaiseOfTheLevel` in `internal/steward`.
