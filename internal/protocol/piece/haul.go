package piece

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// perSource bounds the pieces on their way from one source, whose uplink has others to serve.
	// A holder is asked for more, so that four members can send the largest block in one round trip.
	perSource = 2
	perHolder = 4
	// fewPieces is how many may be asked for, whatever the block's size, before any has come.
	fewPieces = 8
	// pieceTime is how long a source at 50 Mbit/s takes to send one. Asks to a source
	// are that far apart: the piece would come no sooner, and would wait in a queue
	// that is short, and that other readers' heads must pass.
	pieceTime = 12 * time.Millisecond
	sendTime  = perSource * pieceTime
	// Until arrivals set its pace, a haul asks for a burst of pieces and then for one
	// in each gap. Sources that sent together would overflow a narrow link.
	gap = 9 * time.Millisecond
	// maxRefusals is how often a source may be busy, or not have the piece yet.
	maxRefusals = 4
	// desperate is the number of unanswered asks for one piece after which reserves are asked too.
	desperate = 3

	callTimeout = 3 * time.Second
)

// A Role says how to treat a source.
type Role uint8

const (
	Holder  Role = iota // it has just answered us, so it needs one round trip
	Cache               // a stranger, which needs two the first time
	Reserve             // it would rather not be asked
)

// A Haul gathers the pieces of one revision. It does no I/O but through its link.
type Haul struct {
	Ref  proof.Ref
	Size uint32
	// Expecting says that more caches are about to be added, so the first few need not take all the asks.
	Expecting bool

	link    rpc.Link
	intake  *Intake
	counted int // the pieces that the intake counts as coming for this haul
	pieces  []*wire.Piece
	tried   [wire.MaxPieces]bool
	begun   bool // a piece has come
	nextAsk time.Time
	sources []*source
	asks    []ask // unanswered
}

type source struct {
	proof.Contact
	role      Role
	trip      time.Duration
	delivered bool
	refusals  int // in a row; at maxRefusals it is given up
	restUntil time.Time
}

type ask struct {
	to      *source
	request *wire.FetchPiece
	at      time.Time
	fair    time.Duration // how long the nearest source would take
	rivals  int           // how many were being asked for the same piece
}

// due returns when another source is asked too. That is later each time for the
// same piece, so that a crowd which is kept waiting does not multiply itself.
func (a ask) due(patience time.Duration) time.Time {
	return a.at.Add(max(a.fair, patience) << min(a.rivals, 4))
}

// NewHaul returns a haul with no sources yet. Size is at most proof.MaxBlockBytes.
// Unless the intake is its own, Rest must be the last that it is told to do.
func NewHaul(link rpc.Link, intake *Intake, ref proof.Ref, size uint32) *Haul {
	return &Haul{Ref: ref, Size: size, link: link, intake: intake, pieces: make([]*wire.Piece, Count(size))}
}

// Rest forgets the sources and what they were asked, and leaves the intake to
// other hauls. It keeps the pieces, so the haul can go on with new sources.
func (h *Haul) Rest() {
	h.sources, h.asks = nil, nil
	h.claim(0)
}

// claim tells the intake how many pieces are coming, and reports whether one more may.
// Every haul may have one, so none waits for another.
func (h *Haul) claim(coming int) bool {
	room := h.intake.add(coming - h.counted)
	h.counted = coming
	return room || coming == 0
}

// Add adds sources that are about a round trip of trip away. Earlier ones are preferred.
func (h *Haul) Add(role Role, trip time.Duration, contacts ...proof.Contact) {
	for _, c := range contacts {
		// The addresses count, or a liar could rule out a source by naming it first with false ones.
		if !slices.ContainsFunc(h.sources, func(s *source) bool { return s.ID == c.ID && slices.Equal(s.Addrs, c.Addrs) }) {
			h.sources = append(h.sources, &source{Contact: c, role: role, trip: trip})
		}
	}
}

// Done reports whether every piece has come.
func (h *Haul) Done() bool { return !slices.Contains(h.pieces, nil) }

// Bytes returns the content, once Done.
func (h *Haul) Bytes() []byte {
	bytes := make([]byte, 0, h.Size)
	for _, p := range h.pieces {
		bytes = append(bytes, p.Bytes...)
	}
	return bytes
}

// Pursue asks for the pieces that are not on their way, or are overdue. It returns
// when to call it again if no answer comes, or zero if the haul is done or its
// sources are used up.
func (h *Haul) Pursue() (wake time.Time) {
	if h.Done() {
		return wake
	}
	now := h.link.Now()
	patience := h.intake.Patience(now)
	overdue := func(a ask) bool { return !a.due(patience).After(now) }
	coming := func(a ask) bool { return !overdue(a) && h.pieces[a.request.Index] == nil }
	held := false // by the pace alone
	for index, have := range h.pieces {
		// If no source has sent anything, they are all waiting for a new revision,
		// and a crowd that asked twice would only slow it down.
		if !h.claim(h.count(coming)) || !h.begun && len(h.asks) >= max(len(h.pieces), fewPieces)+perSource {
			break
		}
		if have != nil || h.count(func(a ask) bool { return coming(a) && a.request.Index == index }) > 0 {
			continue
		}
		if s := h.choose(index, now, overdue); s != nil {
			held = s.paced() && !h.begun && h.nextAsk.After(now)
			if held {
				break
			}
			h.ask(s, index, now)
		}
	}
	h.claim(h.count(coming))
	if len(h.asks) > 0 {
		wake = now.Add(callTimeout)
	}
	wakeAt := func(t time.Time) {
		if t.After(now) && (wake.IsZero() || t.Before(wake)) {
			wake = t
		}
	}
	for _, a := range h.asks {
		wakeAt(a.due(patience))
	}
	for _, s := range h.sources {
		wakeAt(s.restUntil)
	}
	if held {
		wakeAt(h.nextAsk)
	}
	return wake
}

func (h *Haul) count(f func(ask) bool) (n int) {
	for _, a := range h.asks {
		if f(a) {
			n++
		}
	}
	return n
}

func (h *Haul) asksFor(index int) int {
	return h.count(func(a ask) bool { return a.request.Index == index })
}

// choose returns the source to ask for a piece, or nil. One that has delivered
// is surely honest and alive, so a piece is seldom let down twice. That is worth
// waiting for: while a cache may yet deliver, a second try is not risked on another.
func (h *Haul) choose(index int, now time.Time, overdue func(ask) bool) (best *source) {
	hopeful := slices.ContainsFunc(h.sources, func(s *source) bool { return s.role != Reserve && s.refusals < maxRefusals })
	again := h.tried[index] && slices.ContainsFunc(h.asks, func(a ask) bool { return !overdue(a) })
	least := 0
	for _, s := range h.sources {
		switch load := h.count(func(a ask) bool { return a.to == s }); {
		case s.refusals >= maxRefusals || s.restUntil.After(now):
		case s.role == Reserve && hopeful && h.asksFor(index) < desperate:
		case load >= perHolder || load >= perSource && s.role != Holder:
		case s.role == Holder && !s.delivered && load > 0 && h.asksFor(index) > 0: // it is no quicker than the one that is late
		case s.role == Cache && !s.delivered && (again || h.Expecting && load > 0):
		case h.count(func(a ask) bool { return a.to == s && (a.request.Index == index || overdue(a)) }) > 0:
		case best == nil || s.rank() > best.rank() || s.rank() == best.rank() && load < least:
			best, least = s, load
		}
	}
	return best
}

// fairTime returns how long a piece may take from s, if that is trip away.
func (s *source) fairTime(trip time.Duration) time.Duration {
	if s.role == Cache && !s.delivered {
		return trip*5/2 + sendTime
	}
	return trip*3/2 + sendTime
}

// nearest returns the round trip to the nearest source.
func (h *Haul) nearest() time.Duration {
	return slices.MinFunc(h.sources, func(a, b *source) int { return cmp.Compare(a.trip, b.trip) }).trip
}

// paced reports whether asks to s are spaced out. No heads have to pass a cache's
// pieces, and its reader has lost a round trip to the detour already.
func (s *source) paced() bool { return s.role != Cache }

func (s *source) refuse(now time.Time) {
	s.refusals++
	s.restUntil = now.Add(sendTime << min(s.refusals, maxRefusals))
}

func (s *source) rank() int {
	switch {
	case s.role == Reserve:
		return 0
	case s.delivered:
		return 2
	}
	return 1
}

func (h *Haul) ask(s *source, index int, now time.Time) {
	request := &wire.FetchPiece{Ref: h.Ref, Index: index}
	rivals := h.asksFor(index)
	h.tried[index] = true
	if h.begun {
		rivals = max(rivals-1, 0) // the sources are not all waiting, so this was bad luck
	}
	h.asks = append(h.asks, ask{s, request, now, s.fairTime(h.nearest()), rivals})
	if s.paced() {
		s.restUntil = now.Add(max(pieceTime, s.trip/5)) // on a long path that costs little, and spares a slow uplink
		h.nextAsk = now.Add(max(h.nextAsk.Sub(now), time.Duration(1-h.intake.burst())*gap) + gap)
	}
	h.link.Ask(s.Contact, request, callTimeout)
}

// Take reports whether a answers one of the haul's asks, and takes it if so.
func (h *Haul) Take(a rpc.Answer) bool {
	at := slices.IndexFunc(h.asks, func(k ask) bool { return k.request == a.Request })
	if at < 0 {
		return false
	}
	k := h.asks[at]
	s, index := k.to, k.request.Index
	h.asks = slices.Delete(h.asks, at, at+1)
	detour, _ := a.Reply.(*wire.Detour)
	switch p, err := rpc.As[*wire.Piece](a); {
	case detour != nil && s.role != Cache:
		s.role = Reserve
		s.refuse(h.link.Now())
		h.Add(Cache, s.trip, detour.Caches...)
	case h.pieces[index] != nil:
	case err == nil && p.Proposal.Size == h.Size && Matches(p, h.Ref, index):
		now := h.link.Now()
		h.intake.Time(k.at, now)
		// A cache that is late has most likely been waiting for the piece itself.
		if late := now.Sub(k.at) > s.fairTime(s.trip); !late || s.role == Holder {
			h.intake.adapt(late)
		}
		h.pieces[index], s.delivered, s.refusals, h.begun = p, true, 0, true
	case errors.Is(err, wire.ErrBusy) || errors.Is(err, wire.ErrMissing):
		s.refuse(h.link.Now())
	default:
		s.refusals = maxRefusals
	}
	return true
}
