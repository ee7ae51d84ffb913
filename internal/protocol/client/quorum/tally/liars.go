package tally

import (
	"slices"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A liar can always confirm a read, and say that it keeps the revision. So to count one that has been caught as if it had
// done so lets the liars do nothing new. It is safe exactly as far as no honest member is ever caught.
//
// The evidence therefore lies within one reply, and depends on no clock, no stamp and no knowledge of the stewards.
// Silence, a refusal, a change of mind and most invalid proofs are no evidence. journal/confirming.md says why for each.

// AddProvingHead is [Tally.AddHead] for a peer's own answer to a query for its proof that takes no caches.
// It reports whether that shows the peer to be a liar.
func (t *Tally) AddProvingHead(member proof.Key, head *wire.Head) (caught bool) {
	t.AddHead(member, head)
	if caught = Convicts(t.genesis, head); caught && !slices.Contains(t.liars, member) {
		t.liars = append(t.liars, member)
	}
	return caught
}

// Convicts reports whether no honest peer could give such an answer to a query for its proof that takes no caches.
func Convicts(g *proof.Genesis, head *wire.Head) bool {
	return !head.Revision.IsZero() && (head.Copy == nil || isMadeUp(g, &head.Copy.Proof, head.Hash))
}

// isMadeUp reports whether p is whole, and names the expected proposal, but has no more true votes than liars could give.
// A store takes no such proof, and damage that leaves both hashes right would have to spoil more than f signatures.
func isMadeUp(g *proof.Genesis, p *proof.Proof, proposal proof.Hash) bool {
	if p.Proposal.Hash() != proposal || p.Charter.Hash() != p.Proposal.Charter || len(p.Votes.Signatures) != g.Threshold {
		return false
	}
	digest, left, genuine := proof.VoteDigest(proposal), p.Votes.Signatures, 0
	for seat, m := range p.Charter.Members {
		if !p.Votes.Has(seat) {
			continue
		} else if len(left) == 0 {
			return false
		}
		if m.VotingKey.Signed(digest, left[0]) {
			genuine++
		}
		left = left[1:]
	}
	return len(left) == 0 && genuine <= g.Faults()
}

// lies reports whether a member of ch has been caught, and its head vouches for the term.
// If more than f have been caught, the cohort is beyond what any count can show, and none is counted.
func (t *Tally) lies(member proof.Key, ch *proof.Charter) bool {
	if !slices.Contains(t.liars, member) {
		return false
	}
	seated := 0
	for _, liar := range t.liars {
		if ch.Seat(liar) >= 0 {
			seated++
		}
	}
	return seated <= t.genesis.Faults() && slices.ContainsFunc(t.heads, func(h memberHead) bool { return h.member == member && h.Vouches(ch.Term) })
}
