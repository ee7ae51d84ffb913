package quorum

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/fetch"
	"lanternpost.org/lanternpost/internal/protocol/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A read does not wait to learn what the block is before it asks for the bytes. Its first flight of
// requests asks every member for its head, one or two for a copy in case the block is small, and
// each for a share of the pieces in case it is large. When the heads show what there is to fetch, that
// fetch adopts the guesses, and so asks only for what the dead, the liars and the busy have left out.

// A guess is a request of the first flight for a copy or a piece.
type guess struct {
	to      proof.Contact
	request wire.Message // a Query or a Guess
	at      time.Time
	answer  *rpc.Answer // nil until it has come
}

// open queries the sources that have yet to be asked. If they may be the cohort, and not just a few newcomers, it sends them a first flight.
func (r *read) open() {
	var buffer [proof.MaxSigners]*source
	unasked := buffer[:0]
	for s := range r.inRotation {
		if s.query == nil {
			unasked = append(unasked, s)
		}
	}
	if len(unasked) == 0 || r.link.Now().Before(r.headsAt) {
		return
	}
	var copies, pieces []*source
	if len(unasked) > r.genesis.Faults() && r.heard == 0 && r.tally.Best().IsZero() && r.headsAt.IsZero() {
		r.gauge()
		copies, pieces = r.plan(unasked)
	}

	now, plain := r.link.Now(), &wire.Query{Block: r.block, Revision: r.Revision, TakesCaches: !r.NoBytes}
	if len(copies) == 1 { // its head comes with its copy, which saves a busy client a call in eight
		copies[0].query, copies[0].queryAt = r.copyQuery(), now
		if r.AnyHolder && len(pieces) == 0 {
			r.headsAt, unasked = now.Add(r.peers.HedgeAfter(flow.FlightBytes, r.peers.Reach(copies[0].Peer))), nil
		}
	}
	r.queries = append(r.queries, plain)
	// Heads go first, so that they are not behind any bytes.
	for _, s := range unasked {
		if s.query == nil {
			s.query, s.queryAt = plain, now
			r.link.Ask(s.Contact, plain, r.timeoutFor(s))
		}
	}
	for _, s := range copies {
		if s.query == plain {
			r.guess(s, r.copyQuery())
		} else {
			r.guess(s, s.query)
		}
	}
	for index, s := range pieces {
		r.guess(s, &wire.Guess{Block: r.block, Revision: r.Revision, Index: index, Above: r.atOnce})
	}
}

func (r *read) copyQuery() *wire.Query {
	q := &wire.Query{Block: r.block, Revision: r.Revision, WithProof: true}
	if !r.NoBytes {
		q.MaxBytes, q.TakesCaches = r.atOnce, true
	} else {
		q.MaxBytes = min(r.PeekBytes, r.atOnce)
	}
	return q
}

func (r *read) guess(s *source, request wire.Message) {
	r.guesses = append(r.guesses, guess{to: s.Contact, request: request, at: r.link.Now()})
	r.link.Ask(s.Contact, request, r.timeoutFor(s))
}

// timeoutFor is short for a member that has been silent, or calls to the dead would pile up.
func (r *read) timeoutFor(s *source) time.Duration {
	if s.Silent {
		return min(max(lateness, r.patience(s), r.patience(new(source))), callTimeout)
	}
	return callTimeout
}

// plan returns whom to ask for a copy, and whom for each piece.
func (r *read) plan(members []*source) (copies, pieces []*source) {
	if r.Have != nil {
		return nil, nil
	}
	now, sound := r.link.Now(), make([]*source, 0, len(members))
	for _, s := range members {
		if !s.Silent && r.roleOf(s) == fetch.Preferred {
			sound = append(sound, s)
		}
	}
	if len(sound) == 0 {
		return nil, nil
	}
	// Those that have just answered are alive. In a large network there is often none, or only the one that showed the way.
	rank := func(s *source) (rank int) {
		if s.Smoothed > r.slowTrip {
			return 2
		} else if now.Sub(s.HeardAt) > warmFor {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(sound, func(a, b *source) int { return cmp.Compare(rank(a), rank(b)) })
	// In a storm one stranger in five is dead or lying, so a second copy is a hedge that is worth making in advance.
	copies = sound[:1]
	if len(sound) > 1 && rank(sound[1]) > 0 && !r.AnyHolder && r.peers.Spare(now) && r.peers.Spend(now, flow.Hedged, wire.PieceBytes) == 0 {
		copies = sound[:2]
	}
	if !r.NoBytes && r.largest > r.atOnce && r.rounds == 0 && !r.route.throttle.Holding(now) && !r.peers.Backlogged.Load() {
		for index := range piece.Count(r.largest) {
			pieces = append(pieces, sound[index%len(sound)])
		}
	}
	return copies, pieces
}

// adopt has a new fetch count on the guesses that may bring its parts, and gives it those answers that have come.
func (r *read) adopt(f *fetch.Fetch, ofPieces bool) {
	for _, g := range r.guesses {
		part, isPiece := 0, false
		if guessed, ok := g.request.(*wire.Guess); ok {
			part, isPiece = guessed.Index, true
		}
		if isPiece == ofPieces {
			f.Adopt(fetch.Source{Contact: g.to, Trip: r.fairTrip(r.source(g.to.ID))}, part, g.request, g.at)
			if g.answer != nil {
				f.Take(*g.answer)
			}
		}
	}
}

// review has a claim's fetch write off the guesses at members that do not hold that revision, or seem
// to be dead. It returns when the next of the members that have yet to answer will seem so, or zero.
func (r *read) review(c *claim, f *fetch.Fetch) (wake time.Time) {
	now := r.link.Now()
	for _, g := range r.guesses {
		s := r.source(g.to.ID)
		switch silentAt := r.silentAt(s, g.at); {
		case g.answer != nil, s.claim == c && s.head.Held:
		case slices.ContainsFunc(r.parked, func(a rpc.Answer) bool { return a.Request == g.request && a.From.ID == g.to.ID }):
			f.WriteOff(g.request) // no charter seats that peer, so its answer may never be taken
		case s.head == nil && g.request == s.query: // it may be sending a long copy, so to ask another is a hedge
		case s.head == nil && s.err == nil && !s.Silent && now.Sub(s.HeardAt) < warmFor: // its head is more likely lost than it is dead
		case s.head == nil && s.err == nil && now.Before(silentAt):
			wake = fetch.Sooner(wake, silentAt)
		default:
			f.WriteOff(g.request)
		}
	}
	return wake
}

// silentAt returns when a member that was asked at some time seems to be dead, if it has yet to answer.
// The more the others' heads were spread out, by distance or by queues, the longer that takes.
func (r *read) silentAt(s *source, asked time.Time) time.Time {
	return asked.Add(max(r.peers.Reach(s.Peer), r.grace(), r.trip+min(2*(r.trip-r.quickest), r.trip)))
}

// takeGuess takes an answer if it is to a guess, and reports whether it was.
func (r *read) takeGuess(a rpc.Answer) bool {
	i := slices.IndexFunc(r.guesses, func(g guess) bool { return g.request == a.Request })
	if i < 0 {
		return false
	}
	if query, ok := a.Request.(*wire.Query); ok {
		r.takeFirstCopy(r.source(a.From.ID), query, a, r.guesses[i].at)
	}
	r.guesses[i].answer = new(a)
	for f := range r.fetches {
		f.Take(a)
	}
	return true
}

// takeFirstCopy takes the answer to a query for a copy, whose head counts if it is the member's first.
func (r *read) takeFirstCopy(s *source, query *wire.Query, a rpc.Answer, asked time.Time) {
	if !r.headsAt.IsZero() {
		r.headsAt = r.link.Now()
	}
	head, err := rpc.As[*wire.Head](a)
	if s.head == nil && (err == nil || query == s.query) {
		r.takeHead(s, a)
	}
	if err != nil || head.Copy == nil {
		return
	}
	// A revision that was written while this query waited is of no use without its bytes, and the read need not chase it.
	if head.Revision.After(s.head.Revision) && !head.Copy.HasBytes() {
		return
	}
	s.sentCopy = true
	if r.takeCopy(s, head, head.Copy, query.MaxBytes) != nil {
		r.shun(s)
	} else {
		r.peers.Delivered(len(head.Copy.Bytes), r.fairTrip(s), r.link.Now().Sub(asked))
	}
}

// sizeMemory is enough reads that a size which one in five has is seldom forgotten.
const sizeMemory = 24

// recentSizes remembers the largest block that a client has lately read. It makes no guesses at pieces
// beyond that, so a client that reads only small blocks soon makes none. It is safe for concurrent use.
type recentSizes struct {
	mu           sync.Mutex
	begun, reads int    // the second counts those that have ended
	young, older uint32 // the largest in this run of sizeMemory reads, and in the one before
}

func (s *recentSizes) note(size int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.young = max(s.young, uint32(size))
	if s.reads++; s.reads%sizeMemory == 0 {
		s.young, s.older = 0, s.young
	}
}

// begin returns the largest size that a new read should guess at.
func (s *recentSizes) begin() uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	// Too few to go by. But only one read at a time guesses blindly, or a new client would treble the load of a slow cohort.
	if s.begun++; s.reads < sizeMemory/3 && s.begun <= s.reads+1 {
		return proof.MaxBlockBytes
	}
	return max(s.young, s.older)
}
