package quorum

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/common/gather"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A read does not wait to learn what the block is before it asks for the bytes. Its first flight of
// requests asks every member for its head, one or two for a copy in case the block is small, and
// each for a share of the pieces in case it is large. When the heads show what there is to fetch, that
// fetch adopts the guesses, and so asks only for what the dead, the liars and the busy have left out.

// A cold reader has members that are likely to be beyond longTrip send their proofs with their heads. That costs
// each a packet, and saves the round trip in which a claim of something newer would be proved or disproved.
const longTrip = 75 * time.Millisecond

// A guess is a request of the first flight for a copy or a piece.
type guess struct {
	to      proof.Contact
	cache   *cache       // unless it went to a member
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
			unasked, s.unmet = append(unasked, s), wire.IsHidden(s.Contact) && !r.isWarm(s)
		}
	}
	if len(unasked) == 0 || r.link.Now().Before(r.headsAt) {
		return
	}
	var copies, pieces []*source
	if len(unasked) > r.genesis.Faults() && r.heard == 0 && r.tally.Best().IsZero() && r.headsAt.IsZero() {
		r.gauge()
		copies, pieces = r.plan(unasked)
		r.cold = len(copies) > 1
	}

	now, plain := r.link.Now(), &wire.Query{Block: r.block, Revision: r.Revision, TakesCaches: !r.NoBytes, TakesProxies: r.proxies.taken}
	if len(copies) == 1 { // its head comes with its copy, which saves a busy client a call in eight
		copies[0].query, copies[0].queryAt = r.copyQuery(), now
		if r.AnyHolder && len(pieces) == 0 {
			r.headsAt, unasked = now.Add(r.peers.HedgeAfter(flow.FlightBytes, r.peers.Reach(copies[0].Peer))), nil
		}
	}
	proving := &wire.Query{Block: r.block, Revision: r.Revision, TakesCaches: !r.NoBytes, TakesProxies: r.proxies.taken, WithProof: true}
	r.queries = append(r.queries, plain, proving)
	// Heads go first, so that they are not behind any bytes.
	for _, s := range unasked {
		if s.query == nil {
			if s.query, s.queryAt = plain, now; !r.isWarm(s) && r.peers.Trip(s.Peer) > longTrip {
				s.query = proving
			}
			r.link.Ask(s.Contact, s.query, r.timeoutFor(s))
		}
	}
	for _, s := range copies {
		if r.cold {
			r.guess(s, r.copyQuery())
		} else {
			r.guess(s, s.query)
		}
	}
	for index, s := range pieces {
		if c := r.cacheFor(index); c != nil {
			r.guessAt(c, &wire.Guess{Block: r.block, Revision: r.Revision, Index: index})
		} else if r.largest > r.atOnce {
			r.guess(s, &wire.Guess{Block: r.block, Revision: r.Revision, Index: index, Above: r.atOnce})
		}
	}
}

func (r *read) copyQuery() *wire.Query {
	q := &wire.Query{Block: r.block, Revision: r.Revision, WithProof: true}
	if !r.NoBytes {
		q.MaxBytes, q.TakesCaches, q.TakesProxies = r.atOnce, true, r.proxies.taken
	} else {
		q.MaxBytes = min(r.PeekBytes, r.atOnce)
	}
	return q
}

func (r *read) guess(s *source, request wire.Message) *guess {
	r.guesses = append(r.guesses, guess{to: s.Contact, request: request, at: r.link.Now()})
	r.link.Ask(s.Contact, request, r.timeoutFor(s))
	return &r.guesses[len(r.guesses)-1]
}

// target returns whom a guess went to.
func (r *read) target(g guess) *source {
	if g.cache != nil {
		return &g.cache.source
	}
	return r.source(g.to.ID)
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
	if r.Have != nil && !r.ofProxy { // a proxy is sent the copy only if that has changed
		return nil, nil
	}
	now, sound := r.link.Now(), make([]*source, 0, len(members))
	for _, s := range members {
		if !s.Silent && r.roleOf(s) == gather.Preferred {
			sound = append(sound, s)
		}
	}
	if len(sound) == 0 {
		return nil, nil
	}
	// Bytes from behind NAT must wait for a connection, which takes longer than the others need to send them all.
	unmet := func(s *source) bool { return s.unmet }
	if slices.ContainsFunc(sound, func(s *source) bool { return !unmet(s) }) {
		sound = slices.DeleteFunc(sound, unmet)
	}
	// Those that have just answered are alive. In a large network there is often none, or only the one that showed the way.
	rank := func(s *source) (rank int) {
		if s.Smoothed > r.slowTrip {
			return 2
		} else if !r.isWarm(s) {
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
	if !r.NoBytes && (r.largest > r.atOnce || len(r.caches) > 0) && r.rounds == 0 && !r.route.throttle.Holding(now) && !r.peers.Backlogged.Load() {
		for index := range piece.Count(r.largest) {
			pieces = append(pieces, sound[index%len(sound)])
		}
	}
	return copies, pieces
}

// adopt has a new fetch count on the guesses that may bring its parts, and gives it those answers that have come.
func (r *read) adopt(f *gather.Parts, ofPieces bool) {
	for _, g := range r.guesses {
		part, isPiece := 0, false
		if guessed, ok := g.request.(*wire.Guess); ok {
			part, isPiece = guessed.Index, true
		}
		if isPiece == ofPieces {
			lane := gather.Source{Contact: g.to, Trip: r.fairTrip(r.target(g))}
			if g.cache != nil {
				lane.Only = g.cache.pieces
			}
			f.Adopt(lane, part, g.request, g.at)
			if g.answer != nil {
				f.Take(*g.answer)
			}
		}
	}
}

// review has a claim's fetch doubt the guesses at members that do not hold that revision, or seem
// to be dead. It returns when the next of the members that have yet to answer will seem so, or zero.
func (r *read) review(c *claim, f *gather.Parts) (wake time.Time) {
	now := r.link.Now()
	for _, g := range r.guesses {
		s, doubted := r.target(g), false
		switch silentAt := r.silentAt(s, g); {
		case g.answer != nil:
			continue
		case slices.ContainsFunc(r.parked, func(a rpc.Answer) bool { return a.Request == g.request && a.From.ID == g.to.ID }):
			doubted = true // no charter seats that peer, so its answer may never be taken
		case s.claim == c && s.head.Held, g.cache != nil && s.head != nil:
		case s.head == nil && g.request == s.query: // it may be sending a long copy, so to ask another is a hedge
		case s.head == nil && s.err == nil && !s.Silent && r.isWarm(s): // its head is more likely lost than it is dead
		case s.head == nil && s.err == nil && now.Before(silentAt):
			wake = gather.Sooner(wake, silentAt)
		default:
			doubted = true
		}
		f.Doubt(g.request, doubted)
	}
	return wake
}

// silentAt returns when a member that has yet to answer seems to be dead, by how long its fellows have taken.
// The more their heads were spread out, by distance or by queues, the longer that takes.
func (r *read) silentAt(s *source, g guess) time.Time {
	soon, reach := r.trip+r.trip/16, r.peers.Reach(s.Peer)
	switch {
	case r.heard > r.genesis.Faults() && rpc.Is[*wire.Query](g.request): // to be wrong costs only one small copy
		return g.at.Add(soon)
	case r.heard > 0 && rpc.Is[*wire.Query](g.request) && r.peers.Trip(s.Peer) > longTrip:
		return g.at.Add(max(soon, r.peers.Trip(s.Peer)))
	case r.heard >= r.genesis.Threshold:
		return g.at.Add(max(reach, soon+(r.trip-r.quickest)/2))
	}
	return g.at.Add(max(reach, r.trip*3/2)) // or more are dead than should be
}

// isWarm reports whether a peer has just been heard from.
func (r *read) isWarm(s *source) bool { return r.link.Now().Sub(s.HeardAt) < warmFor }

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
