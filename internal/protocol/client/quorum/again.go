package quorum

import (
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/gather"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
)

// A read that is short of confirmations asks a member once more, with its proof, if a second head may count where the first did not.
// That is so if the member had yet to hear of the new term, and if it claims a revision that nobody has proven.

// mayCountAgain reports whether s is such a member, and has yet to give its second answer.
func (r *read) mayCountAgain(s *source) bool {
	h, ch := s.head, &r.route.Charter
	if h == nil || s.answeredAgain || !h.Vouches(h.Term) || h.Term > ch.Term || ch.Seat(s.ID) < 0 {
		return false
	}
	if h.Revision.After(r.tally.Served().Revision()) {
		return s.claim.holders <= r.genesis.Faults() && !s.claim.proven()
	}
	return h.Term < ch.Term
}

// askAgain is for a read that is not confirmed. It asks those members if they could make up the number, once the
// rest have had their grace. It returns when to look again, or zero.
func (r *read) askAgain() (wake time.Time) {
	if !r.Revision.IsZero() || r.AnyHolder || r.heard < r.genesis.Threshold || r.tally.Best().Ref() != r.tally.Served().Ref() {
		return wake
	}
	var hopes []*source
	for i := range r.sources {
		if s := &r.sources[i]; r.mayCountAgain(s) {
			hopes = append(hopes, s)
		}
	}
	if r.confirmations()+len(hopes) < r.genesis.Threshold {
		return wake
	}
	now := r.link.Now()
	for _, s := range hopes {
		until := s.queryAt.Add(r.grace())
		if s.again == nil && !until.After(now) {
			s.again, s.againAt = &wire.Query{Block: r.block, WithProof: true}, now
			r.link.Ask(s.Contact, s.again, callTimeout)
		}
		if s.again != nil {
			until = s.againAt.Add(min(r.patience(s), r.longestWait()))
		}
		if until.After(now) {
			wake = gather.Sooner(wake, until)
		}
	}
	return wake
}

// takeSecondHead passes over a head that names another revision than the first did, since the read need not chase a new write.
func (r *read) takeSecondHead(s *source, a rpc.Answer) {
	s.answeredAgain = true
	head, err := rpc.As[*wire.Head](a)
	if err != nil || head.Revision != s.head.Revision || head.Hash != s.head.Hash {
		return
	}
	first := *s.head
	first.Standing, s.head = head.Standing, &first
	r.follow(s.Contact, head.Term)
	if r.tally.AddProvingHead(s.ID, head) {
		s.bluffs = true
		r.shun(s)
	} else if head.Copy != nil && s.claim != nil && !s.claim.proven() {
		_, _ = r.takeProof(s, &head.Copy.Proof)
	}
}
