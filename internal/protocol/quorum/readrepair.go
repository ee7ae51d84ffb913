package quorum

import (
	"time"

	"lanternpost.org/lanternpost/internal/protocol/quorum/tally"
	"lanternpost.org/lanternpost/internal/wire"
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
		if s := &g.read.sources[i]; s.waiting() && (!s.silent || g.read.due(s)) || s.fetch != nil || g.read.lags(s) {
			return true
		}
	}
	return false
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
	for i := range r.sources {
		if s := &r.sources[i]; s.waiting() && s.silent && r.due(s) {
			r.note(s.ID, func(k *conduct) { k.tendedAt = r.askedAt })
		}
	}
	for end := r.link.Now().Add(lateness); r.link.Err() == nil && r.link.Now().Before(end); {
		r.fetchClaims(r.link.Now())
		for i := range r.sources {
			if s := &r.sources[i]; r.lags(s) {
				r.push(s)
			}
		}
		if !g.Unfinished() && r.pushes == 0 {
			return
		}
		if a, ok := r.link.Next(r.link.Now().Add(r.patience())); ok {
			r.take(a)
		} else {
			r.blameTheSlow()
		}
	}
}

// due reports whether it is long enough since a read last went out of its way for s.
func (r *read) due(s *source) bool { return r.askedAt.Sub(s.tendedAt) > repairGap }

// lags reports whether s is a member that lacks the best proof, and is due a push.
// A strained one is most likely about to hear from the writer, and every reader would push to it.
func (r *read) lags(s *source) bool {
	return s.head != nil && s.head.Strain.Writes.Share == 0 && r.tally.Best().Revision().After(s.head.Revision) &&
		s.pushed != r.tally.Best().Revision() && r.due(s) && r.route.Charter.Seat(s.ID) >= 0
}

func (r *read) push(s *source) {
	s.pushed = r.tally.Best().Revision()
	r.pushes++
	r.note(s.ID, func(k *conduct) { k.tendedAt = r.link.Now() })
	r.link.Ask(s.Contact, &wire.Publish{Copy: wire.Copy{Proof: *r.tally.Best().Proof()}}, callTimeout)
}
