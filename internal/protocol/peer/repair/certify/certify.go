package certify

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/acks"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A revision's certificate comes from its writer, or with its proof. The Certify job is for those that lack one all the same:
// the writer has died, a liar has left it out, or an earlier release saved the revision.

const (
	// writersTime is how long a new revision's certificate is left to its writer, who sends it a round trip after the proof.
	writersTime = 2 * time.Second
	// certifyPage certificates are checked in some tens of milliseconds, after which the job rests.
	certifyPage = 128
	// maxUncertified revisions take 5 MB in each of the job's lists. Beyond that it goes through the store again.
	maxUncertified = 1 << 16
)

// A wish is a revision for the job to look at.
type wish struct {
	proof.Ref
	unchecked bool // any certificate that the store has for it may be a liar's
}

type state struct {
	mu      sync.Mutex
	fresh   []wish // that have come, or got their bytes, since the job last looked
	spilled bool   // some revision may lack a certificate, and is in no list
	retryAt time.Time

	// The rest is the job's own.
	ripening []wish // what was fresh at the last look
	ripeAt   time.Time
	due      []wish
	failed   []wish
	pause    time.Duration // between tries; it doubles while they fail

	scanned   bool      // the job has been through the store since it started, or since something was spilled
	scannedTo proof.Ref // if not

	// How things stood at the last look.
	seats  []*wire.Route
	losses uint64
}

// WantCertificate has the Certify job look at a revision soon.
func (r *Certifier) WantCertificate(ref proof.Ref) { r.wishFor(wish{Ref: ref}) }

func (r *Certifier) wishFor(w wish) {
	c := &r.state
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.fresh) == 0 {
		r.Alarms.Certify.Raise()
	}
	c.fresh = c.add(c.fresh, w)
}

// WakeCertify has what has failed tried again now, since there are other members to ask.
func (r *Certifier) WakeCertify() {
	c := &r.state
	c.mu.Lock()
	defer c.mu.Unlock()
	c.retryAt = time.Time{}
	r.Alarms.Certify.Raise()
}

// add needs c.mu.
func (c *state) add(list []wish, w wish) []wish {
	if len(list) >= maxUncertified {
		c.spilled = true
		return list
	}
	return append(list, w)
}

// notice has the job go through the store again if that has lost a certificate, or if the peer has a new seat, in which it may have had copies as strays.
func (c *state) notice(seats []*wire.Route, losses uint64) {
	isNew := func(route *wire.Route) bool {
		return !slices.ContainsFunc(c.seats, func(old *wire.Route) bool { return old.Charter.Prefix.Covers(route.Charter.Prefix) })
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	begun := c.scanned || !c.scannedTo.IsZero()
	c.spilled = c.spilled || begun && (losses != c.losses || slices.ContainsFunc(seats, isNew))
	c.seats, c.losses = seats, losses
}

// advance makes due whatever has waited long enough, and returns how long it is until something else has.
func (c *state) advance(now time.Time, longest time.Duration) (wait time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.due) == 0 && !now.Before(c.ripeAt) {
		c.due, c.ripening, c.fresh, c.ripeAt = c.ripening, c.fresh, nil, time.Time{}
		if len(c.ripening) > 0 {
			c.ripeAt = now.Add(writersTime)
		}
	}
	unfinished := len(c.failed) > 0 || c.spilled
	if len(c.due) == 0 && !unfinished {
		c.pause = 0
	} else if unfinished && c.scanned && !now.Before(c.retryAt) {
		c.due, c.failed = append(c.due, c.failed...), nil
		c.scanned, c.spilled = !c.spilled, false
		c.pause = min(max(2*c.pause, writersTime), longest)
		c.retryAt = now.Add(c.pause)
	}
	if wait = longest; len(c.ripening) > 0 {
		wait = min(wait, c.ripeAt.Sub(now))
	}
	if unfinished {
		wait = min(wait, c.retryAt.Sub(now))
	}
	return wait
}

// Certify gets certificates for one batch of the revisions in the peer's seats that lack one.
func (r *Certifier) Certify(link rpc.Link) (time.Duration, error) {
	c, start := &r.state, r.Now()
	wait, routes := r.Genesis.Timing.Reconcile.Std(), r.Seats.Routes()
	c.notice(routes, r.Store.CertificateLosses())
	if len(routes) == 0 {
		return wait, nil
	}
	if wait = c.advance(start, wait); len(c.due) == 0 && !c.scanned {
		page, err := r.Store.Scan(proof.Prefix{}, c.scannedTo, core.IndexPage)
		if err != nil {
			return wait, err
		}
		for _, e := range page {
			c.due, c.scannedTo = append(c.due, wish{Ref: e.Ref}), e.Ref
		}
		if c.scanned = len(page) < core.IndexPage; c.scanned {
			c.scannedTo = proof.Ref{}
		}
	}
	if len(c.due) == 0 {
		return wait, nil
	}
	n := min(len(c.due), certifyPage)
	page := slices.DeleteFunc(c.due[:n], func(w wish) bool { return !r.needsCertificate(w) })
	c.due = c.due[n:]
	rest := r.Pacer.Worked(start, r.Now())
	for _, route := range routes {
		var refs []proof.Ref
		for _, w := range page {
			if route.Charter.Prefix.Contains(w.Block) && !slices.Contains(refs, w.Ref) {
				refs = append(refs, w.Ref)
			}
		}
		for batch := range slices.Chunk(refs, wire.MaxProofs) {
			if err := rpc.Sleep(link, r.certifyBatch(rpc.Bound(link), route, batch)); err != nil {
				return 0, err
			}
		}
		for _, ref := range refs {
			if w := (wish{Ref: ref, unchecked: true}); r.needsCertificate(w) {
				c.mu.Lock()
				c.failed = c.add(c.failed, w)
				c.mu.Unlock()
			}
		}
	}
	return rest, nil
}

// needsCertificate reports whether a revision is worth asking about. One that lacks its bytes
// and is known to be backed is not, since its loss would be reported. It is looked at again if they come.
func (r *Certifier) needsCertificate(w wish) bool {
	e, err := r.Store.Entry(w.Ref)
	switch {
	case core.Gone(err):
		return false
	case !e.Held:
		return !r.IsBacked(w.Ref)
	case r.predatesCertificates(w.Ref) && !r.Store.HasRoomToSpare(): // its term backs it, and writes need the room more
		return false
	case w.unchecked:
		return !r.IsCertified(w.Ref)
	}
	has, _ := r.Store.HasCertificate(w.Ref)
	return !has
}

// certifyBatch asks the members about some revisions, and also the former members if bytes are lacking. It returns how long to rest.
func (r *Certifier) certifyBatch(link rpc.Link, route *wire.Route, refs []proof.Ref) time.Duration {
	m, peers := &wire.AskAcks{Refs: refs}, r.Others(route)
	if slices.ContainsFunc(refs, r.Wants) {
		peers = r.Former.After(peers, route.Charter.Prefix)
	}
	said := make(map[proof.Key][]wire.Acknowledgement)
	if own, err := r.Acknowledgements(refs, true); err == nil {
		said[r.Self] = own.List
	}
	for a := range core.Poll(link, peers, m, len(peers), core.CallTimeout) {
		if reply, err := rpc.As[*wire.Acks](a); err == nil && len(reply.List) == len(refs) {
			said[a.From.ID] = reply.List
		}
	}
	start := r.Now()
	for i, ref := range refs {
		word := func(id proof.Key) (a wire.Acknowledgement) {
			if list := said[id]; list != nil {
				a = list[i]
			}
			return a
		}
		if !r.makeCertificate(route, ref, word) && r.Wants(ref) {
			r.heedWitnesses(route, ref, word)
		}
	}
	rest := max(r.Pacer.Worked(start, r.Now()), r.Pacer.Sent(len(peers)*len(refs)*core.ItemBytes))
	for _, peer := range peers {
		var claimed []proof.Ref
		for i, a := range said[peer.ID] {
			if a.Certified && !r.IsCertified(refs[i]) {
				claimed = append(claimed, refs[i])
			}
		}
		if len(claimed) == 0 {
			continue
		}
		if reply, err := rpc.Call[*wire.Proofs](link, peer, &wire.FetchProofs{Refs: claimed}, core.CallTimeout); err == nil {
			for _, ref := range claimed {
				r.TakeCertificateOf(ref, reply.Certificates, false)
			}
		}
	}
	_ = r.Store.Sync() // former members may be about to go; if this fails, so does all else
	return rest
}

// makeCertificate stores a certificate if t members have signed under the route's charter, and reports whether it has.
func (r *Certifier) makeCertificate(route *wire.Route, ref proof.Ref, word func(proof.Key) wire.Acknowledgement) bool {
	p, err := r.Store.Proof(ref)
	if err != nil {
		return false
	}
	signed := acks.New(r.Verifier, p, &route.Charter)
	for seat, member := range route.Charter.Members {
		if a := word(member.ID); a.Signature != nil && a.Term == route.Charter.Term {
			signed.Add(seat, *a.Signature)
		}
	}
	return signed.Certificate() != nil && r.keepCertificate(signed.Certificate()) == nil
}

// heedWitnesses notes a revision as backed if more than f members of one term say that it is. That is how
// newcomers learn of a loss that came before anybody had a certificate. Liars of several terms must not add up.
func (r *Certifier) heedWitnesses(route *wire.Route, ref proof.Ref, word func(proof.Key) wire.Acknowledgement) {
	for _, term := range append([]*wire.Route{route}, r.Predecessors(route)...) {
		witnesses := 0
		for _, member := range term.Charter.Members {
			if word(member.ID).Backed {
				witnesses++
			}
		}
		if witnesses > r.Genesis.Faults() && term.Charter.Prefix.Contains(ref.Block) {
			_ = r.noteBacked(ref) // or else the job tries again
			return
		}
	}
}

// Acknowledgements says what this peer knows of some revisions. If asked to, it signs for those that it holds, as it would for their writer.
func (r *Certifier) Acknowledgements(refs []proof.Ref, sign bool) (*wire.Acks, error) {
	list, held := make([]wire.Acknowledgement, len(refs)), make([]bool, len(refs))
	for i, ref := range refs {
		e, err := r.Store.Entry(ref)
		if errors.Is(err, store.ErrNotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		held[i], list[i].Backed = r.Serves(e), e.Held || r.IsBacked(ref)
		list[i].Certified, _ = r.Store.HasCertificate(ref)
	}
	if !sign || !slices.Contains(held, true) {
		return &wire.Acks{List: list}, nil
	}
	if err := r.Store.Sync(); err != nil {
		return nil, fmt.Errorf("acknowledge: %w", err)
	}
	for i, ref := range refs {
		if !held[i] {
			continue
		}
		if standing, signature := r.Acknowledge(ref); standing.Open {
			list[i].Signature, list[i].Term = &signature, standing.Term
		}
	}
	return &wire.Acks{List: list}, nil
}

// predatesCertificates reports whether a revision is of a term that the store took over under a release that made none.
func (r *Certifier) predatesCertificates(ref proof.Ref) bool {
	through, _ := r.Store.UncertifiedThrough() // in doubt, it gets a certificate
	return ref.Revision.Term <= through && !r.wasFoundUnsaved(ref)
}
