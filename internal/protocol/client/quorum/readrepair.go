package quorum

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum/tally"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// lateness is how long after a read its stragglers are still heard.
	lateness = time.Second
	// repairGap spaces out pushes to one member, and waits for a silent one, so
	// that neither a liar nor the dead can draw one from every read.
	repairGap = 100 * time.Millisecond
)

// Unfinished reports whether Repair has anything to do.
func (g Reading) Unfinished() bool {
	for i := range g.read.sources {
		if s := &g.read.sources[i]; s.waiting() && (!s.Silent || g.read.due(s)) || g.read.lags(s) {
			return true
		}
	}
	return len(g.read.putOff) > 0 || slices.ContainsFunc(g.read.claims, func(c *claim) bool { return c.copy != nil && c.copy.Waiting() && c.needsCopy() })
}

// Repair hears out the members that the read did not wait for, and pushes the
// best proof to those who lack it. They verify it for themselves, and fetch the
// bytes from each other. It runs on the read's link, after the caller has had
// its answer.
func (g Reading) Repair() {
	r := g.read
	proven := r.tally.Proven()
	r.NoBytes = true
	r.tally = tally.New(r.genesis, r.Read) // from here on only proofs are wanted
	for _, v := range proven {
		r.tally.AddProof(v)
	}
	for _, a := range r.putOff {
		r.take(a)
	}
	r.putOff = nil
	for i := range r.sources {
		if s := &r.sources[i]; s.waiting() && s.Silent && r.due(s) {
			r.peers.Note(s.ID, func(p *flow.Peer) { p.TendedAt = r.askedAt })
		}
	}
	for end := r.link.Now().Add(lateness); r.link.Err() == nil && r.link.Now().Before(end); {
		for _, c := range r.claims {
			if !c.proven() && c.needsCopy() {
				c.pursueCopy()
			}
		}
		for i := range r.sources {
			if s := &r.sources[i]; r.lags(s) {
				r.push(s)
			}
		}
		if !g.Unfinished() && r.pushes == 0 {
			return
		}
		if a, ok := r.link.Next(r.link.Now().Add(minPatience)); ok {
			r.take(a)
		} else {
			r.blameTheSlow()
		}
	}
}

// due reports whether it is long enough since a read last went out of its way for s.
func (r *read) due(s *source) bool { return r.askedAt.Sub(s.TendedAt) > repairGap }

// lags reports whether s is a member that lacks the best proof, and is due a push.
// In an overloaded cohort it is most likely about to hear from the writer, and every reader would push to it.
func (r *read) lags(s *source) bool {
	return s.head != nil && !r.route.throttle.Holding(r.askedAt) && r.tally.Best().Revision().After(s.head.Revision) &&
		s.pushed != r.tally.Best().Revision() && r.due(s) && r.route.Charter.Seat(s.ID) >= 0
}

func (r *read) push(s *source) {
	s.pushed = r.tally.Best().Revision()
	r.pushes++
	r.peers.Note(s.ID, func(p *flow.Peer) { p.TendedAt = r.link.Now() })
	r.link.Ask(s.Contact, &wire.Publish{Copy: wire.Copy{Proof: *r.tally.Best().Proof()}}, callTimeout)
}

// backUp sees to it that the best proof is not with liars alone, if the read is to go by it without its bytes.
// The members who voted have those, and serve them once they have the proof.
func (r *read) backUp() {
	best := r.tally.Best()
	if best.IsZero() || !r.NoBytes && best.Ref() == r.tally.Served().Ref() || r.handedOn == best.Ref() || r.overloaded() {
		return
	}
	lacking := slices.DeleteFunc(r.members(), func(member proof.Contact) bool {
		s := r.source(member.ID)
		return s != nil && s.head != nil && s.head.Hash == best.Ref().Hash
	})
	if r.NoBytes && len(r.route.Addrs)-len(lacking) > r.genesis.Faults() {
		return
	}
	r.handedOn = best.Ref()
	r.handOn(best, lacking)
}

// handOn sends a proof to the members that may lack it. It waits a while for so many answers that t have it.
func (r *read) handOn(v proof.Verified, lacking []proof.Contact) {
	r.canvass(lacking, &wire.Publish{Copy: wire.Copy{Proof: *v.Proof()}}, len(lacking)-(r.genesis.CohortSize-r.genesis.Threshold), func(rpc.Answer) bool { return true })
}

// canvass sends a short request to some peers. It waits a while for all to answer, or until enough of the answers count.
func (r *read) canvass(peers []proof.Contact, request wire.Message, enough int, counts func(rpc.Answer) bool) (timedOut bool) {
	for _, peer := range peers {
		r.link.Ask(peer, request, callTimeout)
	}
	until := r.link.Now().Add(max(hearOut, 2*r.patience(new(source))))
	for left := len(peers); left > 0 && enough > 0; {
		a, ok := r.link.Next(until)
		if !ok {
			return true
		}
		if a.Request != request {
			r.take(a)
		} else if left--; counts(a) {
			enough--
		}
	}
	return false
}
