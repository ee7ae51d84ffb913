package repair

// This file has the rules that span several files of the package. docs/design.md has the invariants that they serve.
// Times are those of the public timing.
//
// A timeout stands still while bytes move, so each call of a job also has a bound on its whole time, which is what its
// bytes would take at 2 KB a second. A reply that takes longer counts as silence.
//
// # Release
//
// A holder is pressed if it is leaving, or has under a fifth of its disk or its limit left. One that is not pressed
// keeps a copy that some member does not take, and offers it ever more rarely, down to once in a grace. Other strays go
// as follows.
//
//   - What an order has pruned goes at once, so the holder keeps asking f+1 members for such orders. It drops the order
//     itself in the same round if the members prove that they hold it, or say that they have pruned it in turn.
//   - For a proposal that it has only voted for, it fetches the proof if any member has it. Otherwise it drops the
//     proposal when the members say that they have none, by the same rule as for a copy.
//   - A proof without bytes goes once the members have taken it in nine sweeps, and still lack it.
//   - Bytes that are set aside stay until the holder has got good ones from the cohort.
//
// Once a holder has dropped a proposal that a handover would copy, it no longer hands over to late members of that
// term.
//
// # Losses at a full member
//
// A member that has no room still searches for what no member claims, and reports that. It fetches, and throws away,
// what it has missed before, and once a day what at most f members claim. It believes the claim of more than f, so that
// many liars can hide a loss from it until it has room.
//
// # Who can see a clash
//
// Any member can tell from its condition that a conditional write was made without a revision that has come back. Of
// any other write, a member can tell only if the lost copy reaches it late. It must by then have taken over a later
// term than that write's, or have voted for that write and released nothing since, and the term must not be incomplete.
