# store-15: An owner can gather another quota's worth of proofs each time that a cohort's members have changed

Status: open. To hold those proofs to the quota was tried and undone.

**How it showed.** In a test: a collection weighed 1 MB at the old members, nearly all for proposals that had expired, and 2 kB at a member that took over from them.

**Cause.** The charge of [store-4](store-4.md) is only in the index of each member that voted, and a handover carries only what is pending above a block's newest revision. An owner who kept the proofs can publish them all later. They are charged from then on.

**Fix.** None yet. To hold such proofs to the quota could lose a saved revision ([store-19](store-19.md)). Otherwise a new member would have to ask for each block's charge, and believe what f+1 members say. But of the t members that it hears, only one need be an honest voter, and one liar's word would let it shut any collection. To carry the proposals themselves needs them kept for good, and does not show that they got votes.

Since [repair-20](repair-20.md), new members do inherit those proposals, and with them their weight. That narrows this bug to the time between the opening of a term and the end of that copying, and to tombstones, which are not inherited.

**Cost.** None.

**Test.** `TestANewMemberKnowsWhatExpiredProposalsWeigh` in `internal/protocol/cohort`, marked as expected to fail.

**Meanwhile.** Only an owner with a changed program can do this, and nothing is lost by it; if a collection is far over its quota, ask its owner to prune.
