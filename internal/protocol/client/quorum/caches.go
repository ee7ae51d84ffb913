package quorum

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/gather"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Guides and members name caches for a block that is much read. To a read those are only more
// lanes for pieces. Nothing that they say reaches the tally, except bytes that match a proof.

const (
	// maxNamed bounds the caches that one node can name in a round.
	maxNamed = 3 * wire.MaxHolders
	// cacheGuesses is the most that one cache is asked for in a first flight, which is a member's share of the largest block.
	cacheGuesses = 3
)

// A cache is a peer outside the cohort that is said to have some pieces. Its head shows only that it is alive, and how busy its line is.
type cache struct {
	source
	pieces  wire.PieceSet
	guesses int
}

// A tip is one node's advice.
type tip struct {
	by proof.Key
	wire.Advice
}

// recentAdvice is what the members advised in the client's last read of a block.
type recentAdvice struct {
	at   time.Time
	tips []tip
}

// namesCaches reports whether a member would rather have its readers go to caches.
func namesCaches(head *wire.Head) bool { return len(head.Advice.Holders) > 0 }

// isCrowded reports whether a member has no room for the readers whom its caches let down.
func isCrowded(head *wire.Head) bool { return (head.Crowded || head.Overloaded) && namesCaches(head) }

// takeTip adds the caches that a node has named.
func (r *read) takeTip(t tip) {
	r.largest = max(r.largest, t.Size)
	for _, named := range t.Holders {
		if r.named == nil {
			r.named = make(map[proof.Key]int)
		}
		if r.named[t.by]++; r.named[t.by] > maxNamed || named.Pieces == 0 {
			continue
		}
		i := slices.IndexFunc(r.caches, func(c *cache) bool { return same(c.Contact, named.Contact) })
		if i < 0 {
			i, r.caches = len(r.caches), append(r.caches, &cache{source: source{Contact: named.Contact, Peer: r.peers.Get(named.ID)}})
		}
		r.caches[i].pieces |= named.Pieces
	}
}

// takeTips takes what the guides have advised since the last call.
func (r *read) takeTips() {
	if r.search != nil {
		for _, t := range r.search.tips {
			r.takeTip(t)
		}
		r.search.tips = nil
	}
}

// recallAdvice lets a client that asks no guide begin where its last read of the block ended.
func (r *read) recallAdvice() {
	if last, ok := r.advice.Get(r.block); ok && r.link.Now().Sub(last.at) < warmFor {
		for _, t := range last.tips {
			r.takeTip(t)
		}
	}
}

// keepAdvice keeps for recallAdvice what the members have advised, if more of them name caches than can be lying.
func (r *read) keepAdvice() {
	if len(r.caches) == 0 {
		return
	}
	var tips []tip
	for s := range r.inRotation {
		if s.head != nil && namesCaches(s.head) && !r.shunned(s) {
			tips = append(tips, tip{s.ID, s.head.Advice})
		}
	}
	if len(tips) > r.genesis.Faults() {
		r.advice.Put(r.block, recentAdvice{r.askedAt, tips})
	} else {
		r.advice.Delete(r.block)
	}
}

// cacheFor returns the cache at which to guess at a piece, or nil if there is none.
func (r *read) cacheFor(index int) (best *cache) {
	for i, start := 0, r.rotation(); i < len(r.caches); i++ {
		c := r.caches[(start+i)%len(r.caches)]
		sound := !c.Silent && !r.shunned(&c.source) && r.source(c.ID) == nil
		if sound && c.pieces.Has(index) && c.guesses < cacheGuesses && (best == nil || c.guesses < best.guesses) {
			best = c
		}
	}
	return best
}

// guessAt sends a cache a guess. It asks for its head too, which waits in no queue, and so shows within a round trip whether the cache is there.
func (r *read) guessAt(c *cache, request *wire.Guess) {
	if c.guesses++; c.query == nil {
		c.query, c.queryAt = &wire.Query{Block: r.block}, r.link.Now()
		r.link.Ask(c.Contact, c.query, lateness)
	}
	r.guess(&c.source, request).cache = c
}

// takeCachesHead takes an answer if it is to that question, and reports whether it was.
func (r *read) takeCachesHead(a rpc.Answer) bool {
	i := slices.IndexFunc(r.caches, func(c *cache) bool { return c.query == a.Request })
	if i < 0 {
		return false
	}
	c := r.caches[i]
	if c.head, c.err = rpc.As[*wire.Head](a); c.err == nil {
		c.Peer = r.peers.Answered(c.ID, c.queryAt, r.link.Now())
	}
	return true
}

// awaitsHeads reports whether heads are soon to come that may name more caches.
func (r *read) awaitsHeads() bool {
	return r.heard < r.genesis.Threshold && r.link.Now().Before(r.askedAt.Add(hearOut))
}

// addCaches gives each cache a lane. A member that is named as one is passed over, and so is not blamed for what it would fail to do.
func (r *read) addCaches(pieces *gather.Parts) {
	// Unless more members name caches than can be lying, the block may have none, and all those named may be a liar's own.
	naming := 0
	for s := range r.inRotation {
		if r.named[s.ID] > 0 {
			naming++
		}
	}
	hearsay := naming <= r.genesis.Faults()
	if hearsay && r.awaitsHeads() {
		return
	}
	for _, c := range r.caches {
		if r.route.Charter.Seat(c.ID) >= 0 {
			continue
		}
		lane := gather.Source{Contact: c.Contact, Only: c.pieces, Trip: r.fairTrip(&c.source)}
		if hearsay {
			lane.Role = gather.Reserve
		} else if r.shunned(&c.source) {
			lane.Role = gather.Doubtful
		}
		if c.head != nil {
			lane.Uplink = c.head.Uplink
		} else {
			lane.Trip += lane.Trip / 2 // for a queue of which it has said nothing
		}
		pieces.Add(lane)
	}
}
