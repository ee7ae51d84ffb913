# store-15: An owner can gather another quota's worth of proofs each time that a cohort's members have changed

Status: open. To hold those proofs to the quota was tried and undone.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test: a collection weighed 1 MB at the old members, nearly all for superseded proposals, and 2 kB at a member that took over from them.

**Cause.** A member charges a collection for the proposals that it has ([store-4](store-4.md)), and a handover carries only what is pending above a block's newest revision. An owner who kept the proofs can publish them all later. They are charged from then on.

**Fix.** None yet. To hold such proofs to the quota could lose a saved revision ([store-19](store-19.md)). Otherwise a new member would have to ask for each block's charge, and believe what f+1 members say. But of the t members that it hears, only one need be an honest voter, and one liar's word would let it shut any collection. To carry them all in the handover would make every write wait for them.

For a time new members inherited those proposals, and with them their weight. That left the moments before they had done so, and empty proposals. Now that [superseded proposals expire](../expiry.md), a member that stays keeps the weight, and a new one never learns it. The owner needs the votes of t members that lack the weight or lie.

**Cost.** None.

**Test.** `TestANewMemberKnowsWhatExpiredProposalsWeigh` in `internal/protocol/peer/cohort` is marked as expected to fail. `TestExpiryGivesAnOwnerNoMoreThanOneQuotaAtEachMember` holds the bound: one more quota for every t−f honest members that are replaced, or whose index is rebuilt. While members inherited, those had to be new at the same time.

**Meanwhile.** Only an owner with a changed program can do this, and nothing is lost by it; if a collection is far over its quota, ask its owner to prune.
