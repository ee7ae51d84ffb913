package reconcile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/fingerprint"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// claimTimeout is how long other sources leave a proof to the one that was
	// asked for it. A source that takes longer is slow: it gets more time from
	// then on, but nobody waits for it.
	claimTimeout = time.Second
	slowTimeout  = 20 * time.Second
	// longestClaim is how long an idle source waits for one whose bytes keep moving, beyond what a slow line needs for all the claims.
	longestClaim = 10 * time.Second

	maxFetches = 4    // requests for proofs under way at one source
	maxListed  = 1024 // items waiting at one source, above which it lists no more

	// spareSpans is how many spans a source may make us compare beyond two for
	// each proof that turns out to exist. No honest set is that sparse.
	spareSpans = 1024
)

// A Pull copies the proofs under one prefix that its sources have and we lack.
// Their bytes become wanted. It asks through the link of the task that made it,
// which passes it the answers.
//
// Each source is walked by itself, cutting spans wherever its fingerprints
// differ from ours, so that no source's word can hide another's proofs. They
// share only the fetching, to get each proof once.
type Pull struct {
	r         *Reconciler
	link      rpc.Link
	prefix    proof.Prefix
	handover  bool
	relaxed   bool      // it takes turns with the rest of repair, a batch at a time
	restUntil time.Time // if relaxed
	sources   []*source
	asked     map[wire.Message]*request
	claims    map[proof.Ref]*source // who was asked for a proof that has yet to come
	heldUpAt  time.Time             // since when claims have kept a source idle; zero if they do not

	unsynced bool // it has completed a copy since it last synced
}

type source struct {
	proof.Contact
	store proof.StoreID // in a handover
	slow  bool
	err   error

	spans  []proof.Prefix     // yet to compare; a stack, which keeps it short
	listed []fingerprint.Item // yet to fetch

	comparing           bool
	fetching            int
	compared, delivered uint64
	gained              bool // some proof that it delivered was news
}

// A request either compares spans or fetches items.
type request struct {
	source  *source
	spans   []proof.Prefix
	items   []fingerprint.Item
	claimed bool
	at      time.Time
}

// Pull starts a pull for a handover. Writes may be waiting, so it is not paced unless relaxed.
func (r *Reconciler) Pull(link rpc.Link, prefix proof.Prefix) *Pull {
	r.NoteSeats()
	p := r.newPull(link, prefix)
	p.handover, p.relaxed = true, false
	return p
}

func (r *Reconciler) newPull(link rpc.Link, prefix proof.Prefix) *Pull {
	return &Pull{r: r, link: link, prefix: prefix, relaxed: true,
		asked: make(map[wire.Message]*request), claims: make(map[proof.Ref]*source)}
}

// Relax makes the pull take turns with the rest of repair, a batch at a time, or go flat out again.
// It first rests, or after a mass loss every newcomer would begin at the same moment.
func (p *Pull) Relax(relaxed bool) {
	was := p.relaxed
	p.relaxed = relaxed
	switch {
	case relaxed && !was:
		p.r.takingOver.Put(p.prefix, p.r.Now())
		p.restUntil = p.link.Now().Add(p.r.Pacer.Stagger(p.r.Now()) / 100 * time.Duration(p.r.RandomBelow(100)))
	case was && !relaxed:
		p.advance()
	}
}

// Resume sends what a relaxed pull has held back, or returns how long it must still wait.
func (p *Pull) Resume() time.Duration {
	if p.endOldClaims() || p.relaxed {
		p.advance()
	}
	return p.delay()
}

// endOldClaims reports whether a source has lost its claims for taking too long. A request's
// timeout does not see to that, since it stands still for as long as a liar keeps bytes moving.
// While every source has work, it may be our own line that is slow, and to fetch proofs twice would only add to that.
func (p *Pull) endOldClaims() (ended bool) {
	now := p.r.Now()
	if len(p.claims) == 0 || !slices.ContainsFunc(p.sources, (*source).isHeldUp) {
		p.heldUpAt = time.Time{}
		return false
	}
	p.heldUpAt = cmp.Or(p.heldUpAt, now)
	limit := longestClaim + time.Duration(len(p.claims)*core.ProofBytes)*time.Second/core.SlowLine
	for _, e := range p.asked {
		if s := e.source; e.claimed && !s.slow && min(now.Sub(e.at), now.Sub(p.heldUpAt)) > limit {
			s.slow, ended = true, true
			p.unclaim(s)
		}
	}
	return ended
}

// isHeldUp reports whether s has more to do, and no request under way.
func (s *source) isHeldUp() bool {
	return s.fetching == 0 && !s.comparing && len(s.listed)+len(s.spans) > 0
}

// putLast lets the other sources go before s. A relaxed pull gives each batch to the first that can take it.
func (p *Pull) putLast(s *source) {
	if i := slices.Index(p.sources, s); i >= 0 {
		p.sources = append(slices.Delete(p.sources, i, i+1), s)
	}
}

func (p *Pull) delay() time.Duration {
	if !p.relaxed {
		return 0
	}
	return max(p.restUntil.Sub(p.link.Now()), 0)
}

// charge makes a relaxed pull rest for an answer that arrived at start, and for the work that it has caused.
func (p *Pull) charge(e *request, a rpc.Answer, start time.Time) {
	if !p.relaxed {
		return
	}
	pacer, now, bytes := p.r.Pacer, p.r.Now(), len(e.items)*core.ProofBytes
	if m, ok := a.Reply.(*wire.Compared); ok {
		for _, d := range m.Differences {
			bytes += (len(d.Items) + len(d.Parts)) * core.ItemBytes
		}
	} else if a.Err == nil {
		pacer.Arrived(now, a.From.ID, bytes, start.Sub(e.at))
	}
	rest := max(pacer.Worked(start, now), pacer.Asked(e.at, bytes)-now.Sub(e.at), p.delay())
	p.restUntil = p.link.Now().Add(rest)
}

// Add starts on a source, or starts on it afresh.
func (p *Pull) Add(contact proof.Contact) { p.add(&source{Contact: contact}) }

// Merge is Add for a handover, which must hear all of it from one store.
func (p *Pull) Merge(contact proof.Contact, id proof.StoreID) {
	if contact.ID != p.r.Self {
		p.r.Former.Remember(core.Seat{Prefix: p.prefix, Member: contact})
	}
	p.add(&source{Contact: contact, store: id})
}

func (p *Pull) add(s *source) {
	p.r.Custody.Vouch()
	s.spans = []proof.Prefix{p.prefix}
	if i := p.index(s.ID); i >= 0 {
		p.fail(p.sources[i], errors.New("superseded"))
		s.slow, p.sources[i] = p.sources[i].slow, s
	} else {
		p.sources = append(p.sources, s)
	}
	p.advance()
}

// Done reports whether the pull from a source has ended. If it ended with no
// error, the store has every proof that the source held when it was added,
// unless the source lied. They are durable after the store's next Sync.
func (p *Pull) Done(id proof.Key) (done bool, err error) {
	i := p.index(id)
	if i < 0 {
		return false, nil
	}
	s := p.sources[i]
	return s.err != nil || len(s.spans) == 0 && len(s.listed) == 0 && !s.comparing && s.fetching == 0, s.err
}

// Handle takes an answer, and reports whether it was for this pull.
func (p *Pull) Handle(a rpc.Answer) bool {
	e, ok := p.asked[a.Request]
	if !ok {
		return false
	}
	delete(p.asked, a.Request)
	start := p.r.Now()
	switch s := e.source; {
	case s.err != nil:
	case e.spans != nil:
		s.comparing = false
		p.fail(s, p.takeDifferences(e, a))
	default:
		s.fetching--
		p.fail(s, p.takeProofs(e, a))
		if p.relaxed && start.Sub(e.at) > claimTimeout {
			p.putLast(s)
		}
	}
	p.charge(e, a, start)
	p.sync()
	p.advance()
	return true
}

func (p *Pull) index(id proof.Key) int {
	return slices.IndexFunc(p.sources, func(s *source) bool { return s.ID == id })
}

// fail ends s, unless err is nil.
func (p *Pull) fail(s *source, err error) {
	if err != nil && s.err == nil {
		s.err = fmt.Errorf("pull %v from %s: %w", p.prefix, s.ID.Short(), err)
		s.spans, s.listed = nil, nil
		p.unclaim(s)
	}
}

func (p *Pull) unclaim(s *source) {
	for ref, claimant := range p.claims {
		if claimant == s {
			delete(p.claims, ref)
		}
	}
}

// advance sends whatever requests can go now. A source that fails here frees
// its claims, so those before it get another look.
func (p *Pull) advance() {
	for i := 0; i < len(p.sources) && p.delay() == 0; i++ {
		if s := p.sources[i]; s.err == nil {
			if err := errors.Join(p.askProofs(s), p.askDifferences(s)); err != nil {
				p.fail(s, err)
				i = -1
			}
		}
	}
}

func (p *Pull) askDifferences(s *source) error {
	// What a relaxed pull has fetched meanwhile, it need not have listed by every source.
	if s.comparing || len(s.spans) == 0 || len(s.listed) > maxListed || p.relaxed && len(p.claims) > 0 {
		return nil
	}
	all, err := p.r.Store.Summary(p.prefix)
	if err != nil {
		return err
	}
	if s.compared > spareSpans+2*(all.Count+s.delivered+uint64(len(s.listed))) {
		return fmt.Errorf("%w: its fingerprints lead to nothing", wire.ErrInvalid)
	}
	rest := max(len(s.spans)-wire.MaxSpans, 0)
	e, m := &request{source: s, spans: slices.Clone(s.spans[rest:])}, new(wire.Compare)
	for _, span := range e.spans {
		summary, err := p.r.Store.Summary(span)
		if err != nil {
			return err
		}
		m.Spans = append(m.Spans, wire.Span{Prefix: span, Summary: summary})
	}
	s.spans, s.comparing = s.spans[:rest], true
	s.compared += uint64(len(e.spans))
	p.ask(e, m, &wire.Urgent{Compare: m}, 2*core.CallTimeout)
	return nil
}

// mayFetch allows a relaxed pull one batch at a time, not counting those of slow sources.
func (p *Pull) mayFetch(s *source) bool {
	if p.relaxed {
		return s.fetching == 0 && len(p.claims) == 0
	}
	return s.fetching < maxFetches
}

func (p *Pull) askProofs(s *source) error {
	batch := core.PacedBatch
	if !p.relaxed {
		batch = wire.MaxProofs
	}
	var waiting []fingerprint.Item // on other sources
	for p.mayFetch(s) && len(s.listed) > 0 {
		e, m := &request{source: s}, new(wire.FetchProofs)
		for ; len(s.listed) > 0 && len(e.items) < batch; s.listed = s.listed[1:] {
			item := s.listed[0]
			if p.claims[item.Ref] != nil {
				waiting = append(waiting, item)
			} else if lacks, err := p.lacks(item); err != nil {
				return err
			} else if lacks {
				e.items, m.Refs = append(e.items, item), append(m.Refs, item.Ref)
			}
		}
		if len(e.items) == 0 {
			break
		}
		timeout := slowTimeout
		if p.handover && !s.slow {
			timeout, e.claimed = claimTimeout, true
			for _, ref := range m.Refs {
				p.claims[ref] = s
			}
		}
		s.fetching++
		p.ask(e, m, &wire.Urgent{FetchProofs: m}, timeout)
	}
	s.listed = append(s.listed, waiting...)
	return nil
}

func (p *Pull) ask(e *request, m wire.Message, urgent *wire.Urgent, timeout time.Duration) {
	if p.handover {
		m, urgent.Store = urgent, e.source.store
	}
	p.asked[m], e.at = e, p.r.Now()
	p.link.Ask(e.source.Contact, m, timeout)
}

// lacks reports whether a source's item is worth fetching: for its proof, or for
// its stamp. In a handover, one that we have pruned is fetched and thrown away, since only
// its proof shows that the source is not leading us on. A round of reconciling ends by itself.
func (p *Pull) lacks(item fingerprint.Item) (bool, error) {
	e, err := p.r.Store.Entry(item.Ref)
	if errors.Is(err, store.ErrNotFound) {
		pruned, err := p.r.Store.Pruned(item.Ref)
		return p.handover || !pruned, err
	}
	return e.Unanchored && !item.Unanchored, err
}

func (p *Pull) takeDifferences(e *request, a rpc.Answer) error {
	m, err := rpc.As[*wire.Compared](a)
	if err != nil {
		return err
	}
	if len(m.Differences) != len(e.spans) {
		return fmt.Errorf("%w: %d answers for %d spans", wire.ErrInvalid, len(m.Differences), len(e.spans))
	}
	for i, d := range m.Differences {
		if err := errors.Join(p.takeItems(e.source, e.spans[i], d.Items), p.takeParts(e.source, e.spans[i], d.Parts)); err != nil {
			return err
		}
	}
	return nil
}

func (p *Pull) takeItems(s *source, span proof.Prefix, items []fingerprint.Item) error {
	seen := make(map[proof.Ref]bool, len(items))
	for _, item := range items {
		if seen[item.Ref] || !fingerprint.Contains(span, item.Ref) {
			return fmt.Errorf("%w: an item is listed twice, or outside its span", wire.ErrInvalid)
		}
		seen[item.Ref] = true
	}
	// Sources that list the same items each start somewhere else in them.
	start := 0
	if len(items) > wire.MaxProofs {
		start = p.r.RandomBelow(len(items))
	}
	s.listed = append(append(s.listed, items[start:]...), items[:start]...)
	return nil
}

func (p *Pull) takeParts(s *source, span proof.Prefix, theirs []fingerprint.Summary) error {
	if len(theirs) == 0 {
		return nil
	}
	if len(theirs) != len(fingerprint.Children(span)) {
		return fmt.Errorf("%w: %v does not have %d parts", wire.ErrInvalid, span, len(theirs))
	}
	first := len(s.spans)
	for i, part := range fingerprint.Children(span) {
		ours, err := p.r.Store.Summary(part)
		if err != nil {
			return err
		}
		if theirs[i].Count > 0 && theirs[i] != ours {
			s.spans = append(s.spans, part)
		}
	}
	// Or each round might spend itself on the same differences, which no pull can mend.
	if added := s.spans[first:]; !p.handover {
		core.Shuffle(p.r.Core, added)
	}
	return nil
}

func (p *Pull) takeProofs(e *request, a rpc.Answer) error {
	s := e.source
	for _, item := range e.items {
		if p.claims[item.Ref] == s {
			delete(p.claims, item.Ref)
		}
	}
	m, err := rpc.As[*wire.Proofs](a)
	if errors.Is(err, rpc.ErrUnreachable) && e.claimed {
		s.slow, s.listed = true, append(s.listed, e.items...)
		p.unclaim(s)
		return nil
	} else if err != nil {
		return err
	}
	if len(m.Proofs) != len(e.items) {
		return fmt.Errorf("%w: %d proofs for %d items", wire.ErrInvalid, len(m.Proofs), len(e.items))
	}
	for i, item := range e.items {
		if err := p.takeProof(s, item.Ref, &m.Proofs[i]); err != nil {
			return err
		}
		p.r.certifier.TakeCertificateOf(item.Ref, m.Certificates, p.handover)
		s.delivered++
		// Such a proof can be sent again and again, so nobody waits for a source that sends one.
		if useless, err := p.lacks(item); err != nil {
			return err
		} else if useless {
			s.slow = true
			p.unclaim(s)
		} else {
			s.gained = true
		}
	}
	if p.handover && p.relaxed {
		p.r.takingOver.Put(p.prefix, p.r.Now())
	}
	return nil
}

func (p *Pull) takeProof(s *source, ref proof.Ref, given *proof.Proof) error {
	if given.Proposal.Ref() != ref {
		return fmt.Errorf("%w: not the proof of %v", wire.ErrInvalid, ref)
	}
	added, err := p.r.Take(given, nil, p.handover)
	p.unsynced = p.unsynced || added.GainedBytes // which were here with the proposal
	if errors.Is(err, store.ErrPruned) {
		return nil
	}
	p.r.Blame(s.ID, ref, err)
	return err
}

// sync makes the copies that the pull has completed durable.
func (p *Pull) sync() {
	if !p.unsynced {
		return
	}
	p.unsynced = false
	err := p.r.Store.Sync()
	for _, s := range p.sources {
		p.fail(s, err)
	}
}
