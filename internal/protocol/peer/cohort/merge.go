package cohort

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A Pull copies, from several peers at once, the proofs that they have and we lack.
type Pull interface {
	// Merge starts on a source, or starts again after an error. Only the given store may answer.
	Merge(source proof.Contact, store proof.StoreID)
	// Handle takes an answer, and reports whether it was to one of the pull's requests.
	Handle(rpc.Answer) bool
	// Relax says whether the pull may give way to live traffic. It must then be resumed.
	Relax(bool)
	// Resume goes on if it may, and otherwise returns how long to wait.
	Resume() time.Duration
	// Done without an error means that we have all that the source had when it was added.
	Done(source proof.Key) (bool, error)
}

// A source is an old member being merged. It goes through the states in order,
// and back to idle if anything fails.
//
// Pending proposals come before proofs: the other way round, one that was
// proven between the two steps would be in neither.
type source struct {
	proof.Contact
	state    state
	failures int
	retryAt  time.Time
	unaware  int // how often it had not heard of the new term

	// As of when it was last asked to close. It may restart with an empty disk
	// between any two requests, so each names the store that it is meant for.
	unreachable bool
	store       proof.StoreID
	counted     bool // it has said how many revisions it has
	revisions   uint64

	awaited  []wire.Message    // requests whose answers the state waits for
	queue    []proof.Proposal  // pending proposals whose bytes are still to fetch
	fetching []*proof.Proposal // those that have been asked for
	singly   int               // so many of the queue are to be asked for one at a time
	unserved []proof.Proposal  // those whose bytes it has refused
	next     *wire.ListPending
	window   window
	partial  *partial // the large proposal that it was last asked for; this outlasts a failure

	doubts  map[proof.BlockID][]doubt // what it has listed of revoked writers, and we lack
	doubted int                       // how many those have been
	pulled  bool                      // it has been merged but for those
}

func (s *source) heard(closed *wire.Closed) {
	s.store, s.counted, s.revisions = closed.Store, true, closed.Revisions
}

type state uint8

const (
	idle state = iota
	closing
	carrying  // pending proposals
	pulling   // proofs
	finishing // only what it has left unserved
	merged
)

var errBadPending = errors.New("pending proposals out of order or out of range")

func (h *handover) source(id proof.Key) *source {
	if i := slices.IndexFunc(h.sources, func(s *source) bool { return s.ID == id }); i >= 0 {
		return h.sources[i]
	}
	return nil
}

func (h *handover) ask(s *source, request wire.Message) {
	s.awaited = append(s.awaited, request)
	h.link.Ask(s.Contact, request, callTimeout)
}

// The stewards tell all members of a charter at about the same time. Two charters
// do not fit in a datagram, and showing them to everyone would cost a handshake
// for each pair of members, so a source first gets a moment to hear for itself.
const (
	briefTries = 2
	briefPause = 50 * time.Millisecond
)

func (h *handover) begin(s *source) {
	s.state = closing
	for _, p := range h.past {
		switch seat := slices.Index(p.sources, s); {
		case seat < 0:
		case s.unaware < briefTries:
			h.ask(s, askClosed(&p.request.Old.Charter, &h.route.Charter.Charter, seat))
		default:
			request := *p.request // a new one, so that a late answer to an old one is ignored
			h.ask(s, &request)
		}
	}
}

// advance moves the merge on by one answer.
func (h *handover) advance(a rpc.Answer) {
	if slices.ContainsFunc(h.past, func(p *pastTerm) bool { return p.lapse.take(a, h.link.Now()) }) {
		return
	}
	s := h.source(a.From.ID)
	pulled := h.pull.Handle(a)
	if !pulled && s != nil {
		if i := slices.Index(s.awaited, a.Request); i >= 0 {
			s.awaited = slices.Delete(s.awaited, i, i+1)
			if err := h.take(s, a); err != nil {
				h.fail(s)
			} else if len(s.awaited) == 0 && s.state != idle {
				h.carry(s)
			}
		}
	}
}

// resume moves the pull on, and returns how long to wait before doing so again.
func (h *handover) resume() time.Duration {
	h.pull.Relax(h.canWait())
	wait := h.pull.Resume()
	wait = cmp.Or(min(wait, retryPause), retryPause)
	for _, s := range h.sources {
		if s.state == idle && s.unaware > 0 {
			wait = min(wait, briefPause)
		}
		if s.state == finishing {
			h.finish(s)
		}
		if s.state != pulling {
			continue
		}
		if done, err := h.pull.Done(s.ID); err != nil {
			h.fail(s)
		} else if done {
			h.finish(s)
		}
	}
	h.review()
	return wait
}

func (h *handover) fail(s *source) {
	*s = source{
		Contact: s.Contact, failures: s.failures + 1, unaware: s.unaware, unreachable: s.unreachable,
		counted: s.counted, revisions: s.revisions, partial: s.partial,
	}
	pause := retryPause * time.Duration(min(s.failures, 4))
	if h.again {
		pause = h.genesis.Timing.Heartbeat.Std() // a gap may last for days
	}
	s.retryAt = h.link.Now().Add(pause)
}

func (h *handover) take(s *source, a rpc.Answer) error {
	if refusesBytes(a) && len(s.unserved) < maxUnserved {
		s.passOver()
		return nil
	}
	switch request := a.Request.(type) {
	case *wire.Close:
		return h.takeClosed(s, request.Old.Prefix, request.Old.Term, a)

	case *wire.AskClosed:
		if a.Err != nil && !errors.Is(a.Err, rpc.ErrUnreachable) {
			*s = source{Contact: s.Contact, failures: s.failures, unaware: s.unaware + 1, partial: s.partial, retryAt: h.link.Now().Add(briefPause)}
			return nil
		}
		return h.takeClosed(s, request.OldPrefix, request.Old, a)

	case *wire.ListFreezes:
		page, err := rpc.As[*wire.Freezes](a)
		if err != nil {
			return err
		}
		return h.takeFreezes(s, request.After, page)

	case *wire.ListPending:
		page, err := rpc.As[*wire.Pending](a)
		if err != nil {
			return err
		}
		return h.enqueue(s, *request, page)

	case *wire.FetchPending:
		batch, err := rpc.As[*wire.Blocks](a)
		if err != nil {
			return err
		}
		return h.keepFetched(s, batch.Blocks)

	case *wire.FetchPendingPiece:
		return s.partial.take(request.Index, a)

	default:
		content, err := rpc.As[*wire.Bytes](a)
		if err != nil {
			return err
		}
		return h.keepFetched(s, []wire.Bytes{*content})
	}
}

func (h *handover) keepFetched(s *source, contents []wire.Bytes) error {
	if len(contents) != len(s.fetching) {
		return proof.ErrContent
	}
	for i, p := range s.fetching {
		if err := h.keep(p, contents[i].Bytes); err != nil {
			return err
		}
	}
	s.fetching = nil
	return nil
}

// keep makes a proposal pending here.
func (h *handover) keep(p *proof.Proposal, content []byte) error {
	if err := p.CheckContent(content); err != nil {
		return err
	}
	return h.carryOver(p, content)
}

func (h *handover) carryOver(p *proof.Proposal, content []byte) error {
	carry := h.Store.CarryPending
	if !h.vouchesFor(p) {
		carry = h.Store.CarryUnvouched
	}
	if err := carry(p, content); err != nil {
		return err
	}
	return h.syncIfHeld(p.Ref()) // its proof may have come meanwhile
}

// takeClosed goes by the prefix too, since the halves of a merge may have the same term.
func (h *handover) takeClosed(s *source, prefix proof.Prefix, term proof.Term, a rpc.Answer) error {
	closed, err := rpc.As[*wire.Closed](a)
	s.unreachable = errors.Is(err, rpc.ErrUnreachable)
	for _, p := range h.past {
		if err == nil && p.request.Old.Prefix == prefix && p.request.Old.Term == term {
			p.closed[slices.Index(p.sources, s)] = closed
			s.heard(closed)
		}
	}
	if err == nil && closed.Freezes {
		h.ask(s, &wire.ListFreezes{Store: closed.Store})
	}
	return err
}

func (h *handover) enqueue(s *source, request wire.ListPending, page *wire.Pending) error {
	for i := range page.Proposals {
		p := &page.Proposals[i]
		if !request.Pass(p.Ref()) || !request.Prefix.Contains(request.After) || p.Revision.Term >= request.Before {
			return errBadPending
		}
		// Anyone can sign for a collection of their own making. If it is our registry
		// that is behind, the source gets another turn.
		refusal := h.MayWrite(&p.Bid, nil)
		if errors.Is(refusal, wire.ErrUnregistered) {
			return refusal
		}
		if err := h.Verifier.CheckProposal(p); err != nil {
			return err
		}
		if !errors.Is(refusal, wire.ErrForbidden) {
			s.queue = append(s.queue, *p)
		} else if !h.isAccountedFor(p) {
			s.doubt(page, i)
		}
	}
	if page.More && len(page.Proposals) > 0 {
		s.next = &request
	}
	if s.doubted > manyDoubts {
		s.retryAt = h.link.Now().Add(doubtsPause)
	}
	return nil
}

// carry asks s for the next thing that we need from it.
func (h *handover) carry(s *source) {
	if s.state == closing {
		ch := &h.route.Charter
		s.state, s.next = carrying, &wire.ListPending{Prefix: ch.Prefix, Before: ch.Term, Store: s.store}
	}
	s.window.adapt(h.link.Now())
	switch refs, err := h.nextBatch(s); {
	case err != nil:
		h.fail(s)
	case len(refs) == 1:
		h.askBytes(s, &wire.FetchBytes{Ref: refs[0]})
	case len(refs) > 1:
		h.askBytes(s, &wire.FetchPending{Refs: refs})
	case len(s.queue) > 0:
		h.askPieces(s, &s.queue[0])
	case s.next != nil && h.link.Now().Before(s.retryAt):
	case s.next != nil:
		h.ask(s, s.next)
		s.next = nil
	case s.pulled:
		h.finish(s)
	default:
		s.state = pulling
		h.pull.Merge(s.Contact, s.store)
	}
}

// nextBatch takes from the queue as many proposals as the source's window has room for, which may be none.
// A writer can leave thousands of small ones, and they must not cost a round trip each.
func (h *handover) nextBatch(s *source) (refs []proof.Ref, err error) {
	for total := 0; len(s.queue) > 0 && len(refs) < wire.MaxBlocks && err == nil; s.queue = s.queue[1:] {
		switch p := &s.queue[0]; {
		case h.overtaken(p) && !h.lacksErasure(p):
		case p.Size == 0:
			err = h.keep(p, nil)
		case s.partial.completes(p):
			err, s.partial = h.keep(p, slices.Concat(s.partial.pieces...)), nil
		case s.singly > 0 && len(refs) == 1:
			s.singly--
			return refs, nil
		case total+int(p.Size) > s.window.bytes():
			return refs, nil
		default:
			refs, s.fetching, total = append(refs, p.Ref()), append(s.fetching, p), total+int(p.Size)
		}
	}
	return refs, err
}

// overtaken reports whether we already have p with its bytes, or a proof as high. A higher proposal will not do, since p's proof may yet be shown, and be the newest.
func (h *handover) overtaken(p *proof.Proposal) bool {
	top, err := h.Store.Top(p.Block())
	if err == nil && !p.Revision.After(top.Newest.Revision) {
		return true
	}
	held, _ := h.Store.Holds(p.Ref())
	return held
}

// lacksErasure reports whether p may yet erase, and is not here. It is then carried over even if it has been superseded, for [wire.AskErasure].
func (h *handover) lacksErasure(p *proof.Proposal) bool {
	if begun, err := h.Store.MayYetErase(p); !begun && err == nil {
		return false
	}
	_, err := h.Store.Proposal(p.Ref())
	return err != nil
}
