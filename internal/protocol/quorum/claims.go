package quorum

import (
	"errors"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/fetch"
	"lanternpost.org/lanternpost/internal/protocol/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A claim is a revision that some heads name. A read fetches its copy from those who make it: the
// proof, with the bytes if one request may bring them all. Otherwise those come in pieces, at the same time.
type claim struct {
	read *read
	ref  proof.Ref
	size uint32

	holders int  // how many say that they have the bytes
	hot     bool // one of them will not send them whole
	trusted bool // not all who make the claim are shunned

	copy   *fetch.Fetch // nil until it is needed
	pieces *piece.Set   // likewise

	referrals map[referrer][]proof.Contact // the caches that have been taken in this round
}

// A referrer is one member, as it names caches for one piece.
type referrer struct {
	member proof.Key
	index  int
}

// maxReferrals is how many caches one member may name for one piece in a round: one in its head, and two in place of the piece.
const maxReferrals = 3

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
		r.claims = slices.Insert(r.claims, i, &claim{read: r, ref: ref, size: h.Size})
	}
	c := r.claims[i]
	s.claim, c.hot, c.trusted = c, c.hot || h.Hot(), c.trusted || !r.shunned(s)
	if h.Held {
		c.holders++
	}
}

// pursueClaims drives the fetches that could change the result. It returns when to look again for
// those that are worth waiting for, or zero, and when for those that are not.
func (r *read) pursueClaims() (wake, meanwhile time.Time) {
	for _, c := range r.claims {
		var forCopy, forPieces time.Time
		if c.needsPieces() {
			forPieces = c.pursuePieces()
		}
		if c.needsCopy() {
			forCopy = c.pursueCopy()
		}
		meanwhile = fetch.Sooner(meanwhile, fetch.Sooner(forCopy, forPieces))
		next := r.whileWorthwhile(c, c.copy, forCopy)
		if !forPieces.IsZero() && c.proven() { // until then the claim may be a liar's
			next = fetch.Sooner(next, r.whileWorthwhile(c, c.pieces.Fetch, forPieces))
		}
		// An honest member holds this one. To fetch an older one too would double the load on a cohort that has fallen behind.
		if wake = fetch.Sooner(wake, next); !next.IsZero() && c.holders > r.genesis.Faults() && c.ref.Revision.After(r.tally.Served().Revision()) {
			break
		}
	}
	return wake, meanwhile
}

func (c *claim) proven() bool {
	return slices.ContainsFunc(c.read.tally.Proven(), func(v proof.Verified) bool { return v.Ref() == c.ref })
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
		return c.read.date(served).Verdict() == proof.Unanchored // another member may have the stamp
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
		c.copy = fetch.New(r.link, r.peers, c, 0)
		r.adopt(c.copy, false)
	}
	for s := range r.inRotation {
		if s.claim == c {
			role := r.roleOf(s)
			if !s.head.Held {
				role = fetch.Reserve
			}
			c.copy.Add(fetch.Source{Contact: s.Contact, Role: role, Trip: r.fairTrip(s)})
		}
	}
	return c.pursue(c.copy)
}

func (c *claim) pursue(f *fetch.Fetch) time.Time {
	silentAt := c.read.review(c, f)
	if wake := f.Pursue(); !wake.IsZero() {
		return fetch.Sooner(wake, silentAt)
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

// Request implements [fetch.Job], for the copy.
func (c *claim) Request(int) (wire.Message, int) {
	request := &wire.Fetch{Ref: c.ref}
	if c.copyBytes() > 0 {
		request.MaxBytes = c.read.atOnce
	}
	return request, c.copyBytes()
}

// Accept implements [fetch.Job].
func (c *claim) Accept(_ int, a rpc.Answer) error {
	if guessed := rpc.Is[*wire.Query](a.Request); guessed && c.read.source(a.From.ID).sentCopy {
		return fetch.ErrSpent // the read has taken whatever it brought
	} else if guessed {
		return fetch.ErrWrongGuess
	}
	r, maxBytes := c.read, a.Request.(*wire.Fetch).MaxBytes
	served, err := rpc.As[*wire.Copy](a)
	if errors.Is(err, wire.ErrMissing) {
		return errWithheld // it has just said that it has the proof
	} else if err != nil {
		return err
	}
	s := r.source(a.From.ID)
	if err := r.takeCopy(s, s.head, served, maxBytes); err != nil {
		return err
	}
	if r.tally.Served().Ref() != c.ref || c.needsCopy() {
		return fetch.ErrSpent
	}
	return nil
}

func (c *claim) pursuePieces() (wake time.Time) {
	r := c.read
	if c.pieces == nil {
		c.pieces = piece.NewSet(r.link, r.peers, c.ref, c.size)
		c.pieces.Redirected = func(by proof.Key, to wire.Cache) {
			if s := r.source(by); s != nil { // caches that named further caches could go on for ever
				c.addCache(s, to)
			}
		}
		r.adopt(c.pieces.Fetch, true)
	}
	if c.pieces.Done() {
		if c.proven() {
			r.tally.AddBytes(c.ref, c.pieces.Bytes())
		}
		return time.Time{}
	}
	for s := range r.inRotation {
		if s.head != nil && (s.claim == c || c.proven()) { // caches keep to their pieces from one revision to the next
			for _, cache := range s.head.Caches {
				c.addCache(s, cache)
			}
		}
	}
	// If few claim what is proven, the read has crossed a write, which will have reached the others by now.
	crossed := c.proven() && c.holders+len(r.sources)-r.heard <= r.genesis.Faults()
	early := r.heard < r.genesis.Threshold && r.link.Now().Before(r.askedAt.Add(r.peers.Reach(flow.Peer{})))
	for s := range r.inRotation {
		h, role := s.head, r.roleOf(s)
		switch {
		case h == nil, s.claim != c && !c.proven():
			continue
		case early && (s.claim != c || !h.Held || h.Uplink.Time(h.Uplink.Waiting) > r.trip/2):
			continue // a better source is likely to turn up sooner than this one would deliver
		case h.Hot() && r.heard < r.genesis.Threshold && r.link.Now().Before(r.askedAt.Add(hearOut)):
			continue // the heads to come will name caches for the other pieces
		case s.claim == c && h.Held:
			if h.Hot() || r.hot > r.genesis.Faults() {
				role = fetch.Reserve
			}
		case !crossed || !h.Held || h.Hot():
			role = fetch.Reserve // it may have the bytes by now, or have them as the proposal that it voted for
		}
		c.pieces.Add(fetch.Source{
			Contact: s.Contact, Role: role, Trip: r.fairTrip(s),
			Backlog: h.Uplink.Time(h.Uplink.Waiting), PerPart: h.Uplink.Time(wire.PieceBytes),
		})
	}
	// The next round may find a newer revision, and begin again. Readers who all do that keep a full cohort full.
	c.pieces.Insists = c.proven() && c.holders > r.genesis.Faults()
	return c.pursue(c.pieces.Fetch)
}

// addCache adds a cache that a member has named. It may take longer than a member, since it may be fetching its piece.
// Caches are outside the cohort, so a member that is named as one is passed over, and is not blamed for what it would fail to do.
func (c *claim) addCache(by *source, cache wire.Cache) {
	r, from := c.read, referrer{by.ID, cache.Index}
	named := c.referrals[from]
	if r.source(cache.ID) != nil || len(named) == maxReferrals || slices.ContainsFunc(named, func(o proof.Contact) bool { return same(o, cache.Contact) }) {
		return
	}
	if c.referrals == nil {
		c.referrals = make(map[referrer][]proof.Contact)
	}
	c.referrals[from] = append(named, cache.Contact)
	peer, role := r.peers.Get(cache.ID), r.roleOf(by)
	if r.askedAt.Before(peer.ShunnedUntil) {
		role = fetch.Doubtful
	}
	c.pieces.Add(fetch.Source{Contact: cache.Contact, Role: role, Only: 1 << cache.Index, Trip: max(r.peers.Reach(peer), r.trip) * 3 / 2})
}

// fetches yields those that the read has begun.
func (r *read) fetches(yield func(*fetch.Fetch) bool) {
	for _, c := range r.claims {
		if c.copy != nil && !yield(c.copy) || c.pieces != nil && !yield(c.pieces.Fetch) {
			return
		}
	}
}

// forgetClaims starts a round. It keeps only the pieces that a later round could finish.
func (r *read) forgetClaims() {
	r.claims = slices.DeleteFunc(r.claims, func(c *claim) bool { return c.pieces == nil || !c.proven() || !r.tally.Wants(c.ref) })
	for _, c := range r.claims {
		c.pieces.Restart()
		c.copy, c.holders, c.trusted, c.referrals = nil, 0, false, nil
	}
}
