package cohort

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/seats"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

var (
	// ErrSuperseded reports a handover to a term that has itself been closed.
	ErrSuperseded = errors.New("a later term has begun")
	// ErrTooFew reports that not enough old members could be merged, so far.
	ErrTooFew = errors.New("too few members of an earlier term have handed over")
)

const (
	callTimeout = 3 * time.Second
	retryPause  = 250 * time.Millisecond
)

// close ends an old term here, on the evidence of a newer charter.
func (m *Member) close(r *wire.Close) (wire.Message, error) {
	old, next := &r.Old.Charter, &r.New.Charter.Charter
	seat := old.Seat(m.ID)
	if seat < 0 || next.Term <= old.Term || !old.Prefix.Overlaps(next.Prefix) {
		return nil, fmt.Errorf("%w: not the successor to a seat of mine", wire.ErrInvalid)
	}
	if err := m.Verifier.CheckCharter(&r.Old); err != nil {
		return nil, err
	}
	news, err := m.learn(&r.New, false)
	if err != nil {
		return nil, err
	}
	if news && m.Superseded != nil {
		m.Superseded()
	}
	return m.closed(askClosed(old, next, seat)), nil
}

// confirmClosed answers for a term that was closed when we learned of the new one.
func (m *Member) confirmClosed(r *wire.AskClosed) (wire.Message, error) {
	m.mu.RLock()
	known := r.New > r.Old && m.covered(r.Prefix, r.New-1)
	m.mu.RUnlock()
	if !known {
		return nil, wire.ErrMissing
	}
	return m.closed(r), nil
}

func askClosed(old, next *proof.Charter, seat int) *wire.AskClosed {
	return &wire.AskClosed{Prefix: next.Prefix, OldPrefix: old.Prefix, Old: old.Term, New: next.Term, Seat: old.Members[seat]}
}

func (m *Member) closed(r *wire.AskClosed) *wire.Closed {
	clean := r.Seat.VotingKey == m.VotingKey.Key()
	if !clean {
		note, _ := m.Store.Note(stopNote(r.Seat.VotingKey))
		clean = len(note) > 0
	}
	return &wire.Closed{
		Clean: clean, Ready: m.Store.WholeSince(r.OldPrefix, r.Old), Store: m.Store.ID(),
		Revisions: m.revisionsUnder(r.Prefix), Freezes: m.mayHaveFreezes(),
	}
}

// revisionsUnder returns how many the store has under a prefix, or zero if it cannot say.
func (m *Member) revisionsUnder(prefix proof.Prefix) uint64 {
	summary, _ := m.Store.Summary(prefix)
	return summary.Count
}

func (m *Member) listPending(r *wire.ListPending) (wire.Message, error) {
	var page *wire.Pending
	var err error
	list := func() { page, err = m.pendingPage(r) }
	if err := m.Store.Vouch(r.Store, []proof.Prefix{r.Prefix}, list); err != nil {
		return nil, err
	}
	// A late member must not take over from what is left, since writers go by what one honest member lacks.
	if m.Store.DroppedSince(r.Prefix, r.Before) {
		return nil, fmt.Errorf("%w: the proposals have been left to the members that took over in time", wire.ErrMissing)
	}
	return page, err
}

func (m *Member) pendingPage(r *wire.ListPending) (page *wire.Pending, err error) {
	page = new(wire.Pending)
	page.Proposals, err = m.Store.Pendings(r.Prefix, proof.Ref{Block: r.After, Revision: r.Last.Revision, Hash: r.Last.Hash}, r.Before, wire.MaxPending)
	page.Unvouched, page.More = make([]proof.Revision, len(page.Proposals)), len(page.Proposals) == wire.MaxPending
	for i := 0; i < len(page.Proposals) && err == nil; i++ {
		page.Unvouched[i], err = m.Store.Unvouched(page.Proposals[i].Block())
	}
	return page, err
}

func (m *Member) fetchPending(r *wire.FetchPending) (wire.Message, error) {
	blocks, total := new(wire.Blocks), 0
	for _, ref := range r.Refs {
		bytes, err := m.Bytes(ref)
		if err != nil {
			return nil, err
		}
		if total += len(bytes); total > proof.MaxBlockBytes {
			return nil, fmt.Errorf("%w: more bytes than one reply can carry", wire.ErrInvalid)
		}
		blocks.Blocks = append(blocks.Blocks, wire.Bytes{Bytes: bytes})
	}
	return blocks, nil
}

// TakeOver makes the member ready in a new term. It closes the terms that the
// charter takes over from, and merges the freezes, proofs and pending proposals of t
// members of each. Any t share an honest member with the t who saved a write or
// voted for a proposal, so nothing that counted is left behind.
//
// Past must hold the routes of those terms; it need not be trusted. An incomplete
// term vouches for nothing in its gap, so it opens as soon as the missing terms can
// do no more. TakeOver goes on until it has what it can reach, and reports
// whether that was everything. It may then be called again, to look for the rest.
func (m *Member) TakeOver(link rpc.Link, route *wire.Route, past []wire.Route) (record.Progress, error) {
	ch := &route.Charter.Charter
	if !m.Named(ch) {
		return record.TakingOver, errors.New("the charter does not name this process")
	}
	if err := m.Learn(route); err != nil {
		return record.TakingOver, err
	}
	h := &handover{Member: m, link: link, route: route, hash: ch.Hash(), pull: m.Pull(link, ch.Prefix), began: link.Now()}
	h.revisions = m.revisionsUnder(ch.Prefix)
	if err := h.trace(past); err != nil {
		return record.TakingOver, err
	}
	h.again, _ = h.standing()
	h.takePartials()
	defer h.leavePartials()
	h.lost = slices.DeleteFunc(m.Store.Lost(ch.Prefix), func(ref proof.Ref) bool { return ref.Revision.Term >= ch.Term })
	h.recall()
	if err := h.settleLosses(h.run()); err != nil {
		return record.TakingOver, err
	}
	if err := h.open(); err != nil {
		return record.TakingOver, err
	}
	return h.progress(), nil
}

// settleLosses deals with the damaged records that the store had lost when the handover began, and passes on how that ended.
// If t others have handed over and none had them, they never counted. If too few could, that may be because they too
// are waiting for records that nobody has. The store then takes a new id, which tells the ledger not to wait for it.
func (h *handover) settleLosses(ended error) error {
	switch {
	case ended == nil && h.isWhole():
		return h.Store.Excuse(h.lost)
	case (ended == nil || errors.Is(ended, ErrTooFew)) && h.stillLost():
		return errors.Join(ended, h.Store.Disown())
	}
	return ended
}

func (h *handover) stillLost() bool {
	return len(h.lost) > 0 && slices.ContainsFunc(h.Store.Lost(h.route.Charter.Prefix), func(ref proof.Ref) bool { return slices.Contains(h.lost, ref) })
}

// open makes the member ready, with all that it has merged so far on disk.
func (h *handover) open() error {
	if err := h.Store.Sync(); err != nil {
		return err
	}
	// The notes are for a move and for the next handover, which without them only cannot be sure. So a full disk need not hold up the term.
	if ch := &h.route.Charter; h.Store.NoteReady(ch.Prefix, ch.Term) == nil {
		if h.isWhole() {
			_ = h.Store.NoteWhole(ch.Prefix, ch.Term)
		}
		if err := h.Store.Sync(); err != nil {
			return err
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	t := h.find(h.hash)
	if t == nil || t.closed {
		return ErrSuperseded
	}
	t.ready, t.past = true, nil
	for _, p := range h.past {
		t.past = append(t.past, p.route)
	}
	return nil
}

type handover struct {
	*Member
	link    rpc.Link
	route   *wire.Route
	hash    proof.Hash
	pull    Pull
	past    []*pastTerm
	sources []*source

	reviewAt time.Time           // when the sources' doubtful proposals are next looked at
	genuine  map[proof.Hash]bool // for each of those that is to be carried over, whether an honest member has vouched for it

	began     time.Time
	revisions uint64      // that the store had then
	lost      []proof.Ref // what it had lost then, of earlier terms
	again     bool        // the member was ready before
	lacked    bool        // the cohort has been seen to have fewer than t able members
	truncated bool        // past does not reach the start of the gap
}

// A pastTerm is one that the new term takes over from.
type pastTerm struct {
	route     *wire.Route
	request   *wire.Close
	inGap     bool
	leasesEnd time.Time      // by then nobody holds a lease on it
	sources   []*source      // by seat
	closed    []*wire.Closed // by seat; nil until the member has said so
	lapse     lapse
	hash      proof.Hash // of its charter
	recalled  seats.Set  // the members that earlier handovers have merged into this store
	noted     seats.Set  // those that the store knows of, with this one's
	mergedAt  time.Time  // when t members had first been merged
}

// trace follows the chain of charters back as far as the new one demands.
func (h *handover) trace(past []wire.Route) error {
	ch := &h.route.Charter.Charter
	oldest := ch.Since
	if ch.Incomplete() {
		oldest = ch.Gap.From
	}
	for next, wasReady := ch, false; next.Term > oldest; {
		before := predecessors(next, past)
		// A ready term has taken over from all since its gap opened, so the ledger does not keep those.
		if opening := openingOf(next, past); before == nil && wasReady && opening != nil {
			if err := h.Verifier.CheckCharter(opening); err != nil {
				return err
			}
			next, wasReady = &opening.Charter, false
			continue
		}
		if before == nil && next.Term <= ch.Since {
			h.truncated = true // the ledger keeps only so much of a gap
			return nil
		}
		if before == nil {
			return fmt.Errorf("the charter before term %d of %v is missing", next.Term, next.Prefix)
		}
		for i := range before {
			if err := h.Verifier.CheckCharter(&before[i].Charter); err != nil {
				return err
			}
			next, wasReady = &before[i].Charter.Charter, before[i].Charter.Term == next.Since
			if inGap := ch.Incomplete() && next.Term < ch.Gap.To; inGap || next.Term >= ch.Since {
				h.addTerm(&before[i], next.Hash(), inGap)
			}
		}
		if len(before) > 1 {
			break // only terms that were ready and complete are merged, so they have all that came before
		}
	}
	return nil
}

// openingOf finds the earlier charter that opened the gap of ch. An epoch has only one for a prefix.
func openingOf(ch *proof.Charter, past []wire.Route) *proof.SignedCharter {
	for i := range past {
		if earlier := &past[i].Charter; ch.Incomplete() && earlier.Term == ch.Gap.To && earlier.Term < ch.Term && earlier.Prefix == ch.Prefix {
			return earlier
		}
	}
	return nil
}

// predecessors finds the route that ch supersedes, or the two if it merges them. It returns nil if past lacks them.
func predecessors(ch *proof.Charter, past []wire.Route) []wire.Route {
	var last proof.Hash
	for i := range past {
		hash := past[i].Charter.Hash()
		switch {
		case ch.Previous == hash:
			return past[i : i+1]
		case i > 0 && (ch.Previous == proof.Merged(last, hash) || ch.Previous == proof.Merged(hash, last)):
			return past[i-1 : i+1]
		}
		last = hash
	}
	return nil
}

func (h *handover) addTerm(old *wire.Route, hash proof.Hash, inGap bool) {
	// A quorum of stewards signed the successor before we saw it, and an honest
	// one among any quorum has refused to renew the old term ever since.
	since, ok := h.superseded.Get(hash)
	if !ok {
		since = h.link.Now()
		h.superseded.Put(hash, since)
	}
	p := &pastTerm{
		route:     old,
		hash:      hash,
		request:   &wire.Close{Old: old.Charter, New: *h.route},
		inGap:     inGap,
		leasesEnd: since.Add(h.genesis.Timing.LeaseWait()),
		closed:    make([]*wire.Closed, len(old.Charter.Members)),
	}
	for seat, member := range old.Charter.Members {
		s := h.source(member.ID)
		if s == nil {
			s = &source{Contact: old.Contact(seat)}
			h.sources = append(h.sources, s)
		}
		if member.ID == h.ID {
			s.state, p.closed[seat] = merged, h.closed(askClosed(&old.Charter.Charter, &h.route.Charter.Charter, seat))
			s.heard(p.closed[seat])
		}
		p.sources = append(p.sources, s)
	}
	h.past = append(h.past, p)
}

// run merges old members until the new term may open, and there is no more to wait for.
// It gives up after a while, so that the caller can come back with fresher addresses.
func (h *handover) run() error {
	defer h.remember()
	giveUp := h.began.Add(2 * h.genesis.Timing.LeaseWait())
	for wait := h.resume(); !h.done(); wait = h.resume() {
		switch ready, closed := h.standing(); {
		case closed:
			return ErrSuperseded
		case !ready && h.mayOpen():
			if err := h.open(); err != nil {
				return err
			}
		}
		if h.link.Now().After(giveUp) && h.triedAll() && !h.deliberating() {
			return ErrTooFew
		}
		h.remember()
		h.askStewards()
		for _, s := range h.sources {
			switch due := !h.link.Now().Before(s.retryAt); {
			case due && s.state == idle:
				h.begin(s)
			case due && s.state == carrying && len(s.awaited) == 0:
				h.carry(s)
			}
		}
		if a, ok := h.link.Next(h.link.Now().Add(wait)); ok {
			h.advance(a)
		} else if err := h.link.Err(); err != nil {
			return err
		}
	}
	return nil
}

// done reports whether the ledger may be told that the member is ready, after which it could write off a gap.
// A second handover goes on asking the missing, which costs far less than to merge all the others anew for each look.
func (h *handover) done() bool {
	return (h.again || h.mayOpen()) && (h.isWhole() || !h.deliberating() && (h.allMerged() || h.triedAll() && !h.again || h.outOfTime()))
}

// progress returns what to tell the ledger of a handover that is done.
func (h *handover) progress() record.Progress {
	switch {
	case h.isWhole():
		return record.Whole
	case h.allMerged() && !h.truncated:
		return record.Exhausted
	}
	return record.Searching
}

func (h *handover) allMerged() bool {
	return !slices.ContainsFunc(h.sources, func(s *source) bool { return s.state != merged })
}

func (h *handover) isWhole() bool {
	if slices.ContainsFunc(h.past, h.hasFilledGap) && h.mayOpen() {
		return true
	}
	return !h.truncated && !slices.ContainsFunc(h.past, func(p *pastTerm) bool { return !h.handedOver(p) })
}

func (h *handover) mayOpen() bool {
	if h.truncated && h.link.Now().Before(h.began.Add(h.genesis.Timing.LeaseWait())) {
		return false // a term that we were not shown may still be leased
	}
	for _, p := range h.past {
		// A missing term must at least be unable to save any more writes.
		excused := p.inGap && h.powerless(p)
		if !excused && !h.handedOver(p) {
			return false
		}
	}
	return true
}

// handedOver reports whether t members of p have closed it and been merged, for every block.
func (h *handover) handedOver(p *pastTerm) bool {
	vouchers := h.vouchers(p)
	return vouchers.Len() >= h.genesis.Threshold && h.settled(p, vouchers)
}

// vouchers returns the members of p that have closed it and been merged, and that count.
//
// A member that crashed cannot know whether its disk is current, or whether a
// twin of itself still runs. It counts only as a last resort: when there is
// nobody else to hear from, or too few leases left for a twin to be part of a quorum.
// So does one that was merged in an earlier handover, since it may have crashed.
func (h *handover) vouchers(p *pastTerm) seats.Set {
	var heard, clean, crashed seats.Set
	for seat, closed := range p.closed {
		if closed == nil || p.sources[seat].state != merged {
			continue
		}
		heard.Add(seat)
		switch {
		case p.sources[seat].store != p.request.Old.Members[seat].Store: // a new disk knows nothing of p
		case p.sources[seat].ID == h.ID && h.stillLost(): // others refuse to be merged in that state
		case closed.Clean:
			clean.Add(seat)
		default:
			crashed.Add(seat)
		}
	}
	if heard.Len() == len(p.closed) || h.waitedOut(p) {
		return clean | crashed | p.recalled
	}
	return clean
}

// waitedOut reports whether p can do no more, and every old member has had its chance.
func (h *handover) waitedOut(p *pastTerm) bool {
	return h.powerless(p) && (h.triedAll() || h.outOfTime())
}

// outOfTime puts an end to that chance, or a liar could stay half merged for ever.
func (h *handover) outOfTime() bool {
	return h.link.Now().Sub(h.began) > h.genesis.Timing.LeaseWait()+callTimeout
}

func (h *handover) triedAll() bool {
	return !slices.ContainsFunc(h.sources, func(s *source) bool { return s.state < finishing && s.failures == 0 })
}

// standing returns how it is with the new term at this member.
func (h *handover) standing() (ready, closed bool) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	t := h.find(h.hash)
	return t != nil && t.ready, t == nil || t.closed
}
