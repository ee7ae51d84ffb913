# stewards-900: One clock that is left ahead has valid invitations refused

Status: fixed.

**Found by.** An independent test of level 6, on the real programs. No release has it.

**How it showed.** Two stewards' clocks went 400 s ahead, and one was put right. An invitation with 200 s left was refused, even once the other steward was off. That breaks P74.

**Cause.** The rule for [stewards-483](stewards-483.md) went by the date, which had followed the false step, for as long as any one steward's last report bore it out.

**Fix.** The rule is taken out.

**Cost.** stewards-483 is open again. It takes three wrong clocks at once, and admits only somebody who was invited.

**Test.** `TestOneClockThatIsLeftAheadSpoilsNoInvitation` in `internal/protocol/steward/ledger`.
