package quorum

import (
	"errors"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/common/gather"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A claim is a revision that some heads name. A read fetches its copy from those who make it: the
// proof, with the bytes if one request may bring them all. Otherwise those come in pieces, at the same time.
type claim struct {
	read    *read
	ref     proof.Ref
	size    uint32
	heardAt time.Time // first

	holders int  // how many say that they have the bytes
	hot     bool // one of them names caches, and so may not send them whole

	copy   *gather.Parts // nil until it is needed
	pieces *piece.Set    // likewise
}

// addClaim takes note of what a head claims.
func (r *read) addClaim(s *source) {
	h := s.head
	if h.Revision.IsZero() {
		return
	}
	ref := proof.Ref{Block: r.block, Revision: h.Revision, Hash: h.Hash}
	i := slices.IndexFunc(r.claims, func(c *claim) bool { return c.ref == ref && c.size == h.Size })
	if i < 0 { // keep them newest first
		if i = slices.IndexFunc(r.claims, func(c *claim) bool { return h.Revision.After(c.ref.Revision) }); i < 0 {
			i = len(r.claims)
		}
		r.claims = slices.Insert(r.claims, i, &claim{read: r, ref: ref, size: h.Size, heardAt: s.headAt})
	}
	c := r.claims[i]
	s.claim, c.hot = c, c.hot || namesCaches(h)
	if h.Held {
		c.holders++
	}
}

// pursueClaims drives the fetches that could change the result. It returns when to look again for
// those that are worth waiting for, or zero, and when for those that are not.
func (r *read) pursueClaims() (wake, meanwhile time.Time) {
	for _, c := range r.claims { // first, since what is served decides how long the newer claims are waited for
		if c.needsPieces() {
			c.collectPieces()
		}
	}
	for i, c := range r.claims {
		var forCopy, forPieces time.Time
		if c.pieces != nil && c.needsPieces() {
			forPieces = c.pursuePieces()
		}
		if c.needsCopy() {
			forCopy = c.pursueCopy()
		}
		meanwhile = gather.Sooner(meanwhile, gather.Sooner(forCopy, forPieces))
		next := r.whileWorthwhile(c, c.copy, forCopy)
		if !forPieces.IsZero() && c.proven() { // until then the claim may be a liar's
			next = gather.Sooner(next, r.whileWorthwhile(c, c.pieces.Parts, forPieces))
		}
		// An honest member holds this one. To fetch an older one too would double the load on a cohort that has fallen behind.
		if wake = gather.Sooner(wake, next); !next.IsZero() && c.holders > r.genesis.Faults() && c.ref.Revision.After(r.tally.Served().Revision()) {
			for _, older := range r.claims[i+1:] {
				if older.pieces != nil {
					older.pieces.Restart()
				}
			}
			break
		}
	}
	return wake, meanwhile
}

func (c *claim) proven() bool {
	return slices.ContainsFunc(c.read.tally.Proven(), func(v proof.Verified) bool { return v.Ref() == c.ref })
}

// madeBy reports whether any source of some kind makes the claim.
func (c *claim) madeBy(kind func(*source) bool) bool {
	for s := range c.read.inRotation {
		if s.claim == c && kind(s) {
			return true
		}
	}
	return false
}

// isBluff reports whether all who make the claim have been asked for its proof, and have shown none.
func (c *claim) isBluff() bool {
	return !c.proven() && c.holders <= c.read.genesis.Faults() && !c.madeBy(func(s *source) bool { return !s.bluffs })
}

// trusted reports whether anyone makes the claim who has not let us down lately.
func (c *claim) trusted() bool { return c.madeBy(func(s *source) bool { return !c.read.shunned(s) }) }

// hasReached reports whether a member whose head names an older revision most likely has this proven one by now, since the read
// has crossed its write. That is so if few claim it, or if the member is nearer than those, and so has answered too early to know.
func (c *claim) hasReached(s *source) bool {
	r := c.read
	return s.head.Held && c.ref.Revision.After(s.head.Revision) &&
		(c.holders+len(r.sources)-r.heard <= r.genesis.Faults() || c.heardAt.Sub(s.headAt) > minPatience)
}

// inPieces reports whether the bytes are to be fetched in pieces.
func (c *claim) inPieces() bool {
	r := c.read
	return !r.NoBytes && c.holders > 0 && c.size > 0 && c.size <= proof.MaxBlockBytes && (c.hot || c.size > r.atOnce)
}

// needsCopy reports whether another copy could change the result.
func (c *claim) needsCopy() bool {
	switch served := c.read.tally.Served(); {
	case served.Revision().After(c.ref.Revision):
		return false
	case served.Ref() == c.ref:
		return c.read.lacksStamp(served)
	case served.Revision() == c.ref.Revision:
		return !c.proven() // a fork
	}
	return !c.proven() || c.holders > 0 && !c.inPieces()
}

// needsPieces reports whether the bytes are to come in pieces, and would be served in place of those at hand.
func (c *claim) needsPieces() bool {
	served := c.read.tally.Served()
	outranks := func(v proof.Verified) bool { return v.Ref() == c.ref && v.Outranks(served) }
	return c.inPieces() && c.read.tally.Wants(c.ref) &&
		(c.ref.Revision.After(served.Revision()) || slices.ContainsFunc(c.read.tally.Proven(), outranks))
}

func (c *claim) pursueCopy() (wake time.Time) {
	r := c.read
	if c.copy == nil {
		c.copy = gather.New(r.link, r.peers, c, 0)
		c.copy.Wary = r.cold
		r.adopt(c.copy, false)
	}
	for s := range r.inRotation {
		if s.claim == c || s.head != nil && c.copyBytes() > 0 && c.hasReached(s) && c.proven() {
			role := r.roleOf(s)
			if !s.head.Held {
				role = gather.Reserve
			}
			c.copy.Add(r.laneFor(s, role))
		}
	}
	return c.pursue(c.copy)
}

func (c *claim) pursue(f *gather.Parts) time.Time {
	silentAt := c.read.review(c, f)
	if wake := f.Pursue(); !wake.IsZero() {
		return gather.Sooner(wake, silentAt)
	}
	return time.Time{}
}

// copyBytes returns how many bytes are to come with the proof.
func (c *claim) copyBytes() int {
	if c.read.NoBytes || c.inPieces() || !c.read.tally.Wants(c.ref) {
		return 0
	}
	return int(min(c.size, c.read.atOnce))
}

// Request implements [gather.Job], for the copy.
func (c *claim) Request(int) (wire.Message, int) {
	request := &wire.Fetch{Ref: c.ref}
	if c.copyBytes() > 0 {
		request.MaxBytes = c.read.atOnce
	}
	return request, c.copyBytes()
}

// Accept implements [gather.Job].
func (c *claim) Accept(_ int, a rpc.Answer) error {
	s := c.read.source(a.From.ID)
	if guessed := rpc.Is[*wire.Query](a.Request); guessed && s.sentCopy && (s.claim == c || !c.ref.Revision.After(s.head.Revision)) {
		return gather.ErrSpent // the read has taken whatever it brought
	} else if guessed {
		return gather.ErrWrongGuess
	}
	r, maxBytes := c.read, a.Request.(*wire.Fetch).MaxBytes
	served, err := rpc.As[*wire.Copy](a)
	if s.claim != c && (errors.Is(err, wire.ErrMissing) || err == nil && !served.HasBytes()) {
		return gather.ErrSpent
	} else if errors.Is(err, wire.ErrMissing) {
		return errWithheld // it has just said that it has the proof
	} else if err != nil {
		return err
	}
	if err := r.takeCopy(s, s.head, served, maxBytes); err != nil {
		return err
	}
	if r.tally.Served().Ref() != c.ref || c.needsCopy() {
		return gather.ErrSpent
	}
	return nil
}

// collectPieces gives the tally the bytes, once every piece and the proof have come.
func (c *claim) collectPieces() {
	r := c.read
	if c.pieces == nil {
		c.pieces = piece.NewSet(r.link, r.peers, c.ref, c.size)
		r.adopt(c.pieces.Parts, true)
	}
	if c.pieces.Done() && c.proven() {
		r.tally.AddBytes(c.ref, c.pieces.Bytes())
	}
}

func (c *claim) pursuePieces() (wake time.Time) {
	r := c.read
	if c.pieces.Done() {
		return time.Time{}
	}
	proven := c.proven()
	for s := range r.inRotation {
		if s.head == nil || s.claim != c && !proven && c.holders <= r.genesis.Faults() {
			continue
		}
		lane := r.laneFor(s, r.roleOf(s))
		// It may have the bytes by now, or have them as the proposal that it voted for.
		lane.Unsure = !s.head.Held || s.claim != c && !c.hasReached(s)
		switch {
		case isCrowded(s.head) && r.awaitsHeads():
			continue
		case isCrowded(s.head) || r.crowded > r.genesis.Faults():
			lane.Role = gather.Reserve
		case s.head.Revision.After(c.ref.Revision) || s.head.Uplink.BytesPerSecond == 0 && lane.Unsure:
			lane.Role = gather.Reserve
		}
		c.pieces.Add(lane)
	}
	if proven || c.hot { // caches keep to their pieces from one revision to the next
		r.addCaches(c.pieces.Parts)
	}
	if c.pieces.EarlyUntil = (time.Time{}); r.heard < r.genesis.Threshold {
		c.pieces.EarlyUntil = r.sources[0].queryAt.Add(max(r.peers.Reach(flow.Peer{}), r.grace()))
	}
	// The next round may find a newer revision, and begin again. Readers who all do that keep a full cohort full.
	c.pieces.Insists = proven && c.holders > r.genesis.Faults()
	return c.pursue(c.pieces.Parts)
}

// fetches yields those that the read has begun.
func (r *read) fetches(yield func(*gather.Parts) bool) {
	for _, c := range r.claims {
		if c.copy != nil && !yield(c.copy) || c.pieces != nil && !yield(c.pieces.Parts) {
			return
		}
	}
}

// forgetClaims starts a round. It keeps only the pieces that a later round could finish.
func (r *read) forgetClaims() {
	r.claims = slices.DeleteFunc(r.claims, func(c *claim) bool { return c.pieces == nil || !c.proven() || !r.tally.Wants(c.ref) })
	for _, c := range r.claims {
		c.pieces.Restart()
		c.copy, c.holders = nil, 0
	}
}
