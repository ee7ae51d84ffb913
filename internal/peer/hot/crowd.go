package hot

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// This file is a member's side.

const (
	// minHotBytes is the size below which a proof and the names of caches cost about as much as the bytes.
	minHotBytes = 12 << 10
	// memory is how long a reader counts towards the demand, and how often the caches are asked
	// how they are. With it the demand is nearly known within a second of a crowd's arrival.
	memory = 500 * time.Millisecond
	// longQueue is about the round trip that a reader loses by going to a cache.
	longQueue = 60 * time.Millisecond
	// A block is to blame for a queue if it would take busyShare of the uplink. Each
	// cache is given as much, which leaves it room for the readers who wait while it fills.
	busyShare = 0.25
	// maxWait bounds how long a vote is held, and how long a cache may take to answer. It is four of the longest round trips.
	maxWait = time.Second
	// Anybody can make up crowds with queries. So all of a member's recruiting may take recruitShare of its uplink, or of the slowest
	// line if that is unknown, after a burst of half a second of the line, or as much as fills the longest lines twice. A request has about recruitBytes on the wire.
	recruitShare, slowestLine = 1.0 / 8, 125_000
	recruitBytes              = 200
	recruitsAtOnce            = 2 * maxCaches
)

// A target is what readers ask for: the newest revision of a block, or a certain one.
type target struct {
	block    proof.BlockID
	revision proof.Revision
}

// A crowd is the readers of one target, and the caches that a member has recruited for them.
type crowd struct {
	hotAt atomic.Int64 // the Unix nanosecond at which a reader was last sent to the caches

	mu        sync.Mutex
	readers   flow.DecayingSum
	restUntil time.Time // when the member may next send one of them a piece
	ring      *ring
	told      proof.Ref // the newest revision that the caches were told of, which may be only a proposal
	toldSize  uint32
	toldAt    time.Time
	length    int     // how much of each line is in use
	speed     float64 // the bytes a second that a typical cache can send
	caches    map[proof.Key]*cache
}

// A cache is what a member knows of one. It has no lock, since an answer may come before its call has returned.
type cache struct {
	dueAt  atomic.Pointer[time.Time] // of the answer that it owes, if any
	failed atomic.Bool               // its last call did
	uplink atomic.Pointer[wire.Uplink]
}

// A health says how gladly a cache is named, best first.
type health int

const (
	sound   health = iota
	queued         // its uplink had a queue
	unheard        // it has been asked for the first time
	late           // if all are, the fault may be in the member's own line
	failed
)

func (k *cache) health(now time.Time) health {
	switch dueAt := k.dueAt.Load(); {
	case k.failed.Load():
		return failed
	case dueAt != nil && now.After(*dueAt):
		return late
	case k.uplink.Load() == nil:
		return unheard
	case hasQueue(*k.uplink.Load()):
		return queued
	}
	return sound
}

// Query answers q through member. If the block is hot, the head names caches in place of the bytes.
func (n *Node) Query(q *wire.Query, member func(wire.Message) wire.Message) wire.Message {
	if !q.TakesCaches || n.Disabled {
		return member(q)
	}
	asked := q
	if q.MaxBytes > 0 && n.Crowded(q.Block, q.Revision) {
		asked = &wire.Query{Block: q.Block, Revision: q.Revision, WithProof: q.WithProof, TakesCaches: true}
	}
	reply := member(asked)
	head, ok := reply.(*wire.Head)
	if ok && head.Held && head.Size >= minHotBytes {
		c := n.crowds.Memo(target{q.Block, q.Revision}, func() *crowd { return &crowd{caches: make(map[proof.Key]*cache)} })
		head.Caches = n.direct(c, proof.Ref{Block: q.Block, Revision: head.Revision, Hash: head.Hash}, head.Size)
	}
	if ok && asked != q && !head.Hot() { // it has just cooled
		return member(q)
	}
	return reply
}

// Crowded reports whether the readers of a block's newest revision, or of a certain one, are being sent to caches.
func (n *Node) Crowded(block proof.BlockID, revision proof.Revision) bool {
	c, _ := n.crowds.Get(target{block, revision})
	return c.isHot()
}

func (c *crowd) isHot() bool { return c != nil && time.Since(time.Unix(0, c.hotAt.Load())) < memory }

// NamesCaches reports whether the reply to a request would just now name caches in place of bytes.
func (n *Node) NamesCaches(request wire.Message) bool {
	switch r := request.(type) {
	case *wire.Query:
		return r.TakesCaches && n.Crowded(r.Block, r.Revision)
	case *wire.FetchPiece:
		return n.redirect(r, false) != nil
	}
	return false
}

// redirect returns another cache for a reader who has turned to the member, or nil if the member is to send the piece itself.
// A whole line may be lying, so it does that with busyShare of its uplink, and whenever no cache has answered it.
func (n *Node) redirect(r *wire.FetchPiece, sending bool) *wire.Cache {
	c, _ := n.crowds.Get(target{block: r.Ref.Block})
	if r.ForCache || !c.isHot() {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	now, uplink := time.Now(), n.Uplink()
	if contact, health := c.pick(now, r.Index); health < unheard && (now.Before(c.restUntil) || hasQueue(uplink)) {
		return &wire.Cache{Contact: contact, Index: r.Index}
	}
	if sending {
		c.restUntil = now.Add(uplink.Time(wire.PieceBytes / busyShare))
	}
	return nil
}

// Voted is told of a proposal that the member has voted for. If the block is hot, its caches start on the bytes, and Voted
// returns about how long they will take: the cohort's time to send them, and a round trip for each step down the lines.
// If the vote waits as long, then one writer waits in place of the crowd.
func (n *Node) Voted(p *proof.Proposal) (hold time.Duration) {
	c, _ := n.crowds.Get(target{block: p.Block()})
	if !c.isHot() || p.Size < minHotBytes {
		return 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !p.Revision.After(c.told.Revision) { // anybody can send a proposal again
		return 0
	}
	c.told, c.toldSize, c.toldAt = p.Ref(), p.Size, time.Now()
	for place := range c.length {
		n.recruit(c, c.told, c.toldSize, place)
	}
	hold = 2 * n.Uplink().Time(fanOut*p.Size/uint32(n.CohortSize)) // since the write itself is using the uplinks too
	for place := parent(c.length - 1); place >= 0; place = parent(place) {
		hold += n.peers.Trip(flow.Peer{})
	}
	return min(hold, maxWait)
}

// direct counts a reader who has been told of a revision, and returns caches for it if the block is hot.
func (n *Node) direct(c *crowd, ref proof.Ref, size uint32) (named []wire.Cache) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, uplink := time.Now(), n.Uplink()
	c.readers = c.readers.Plus(now, memory, 1, math.Inf(1))
	readers := c.readers.Value(now, memory)
	demand := readers * float64(size) / memory.Seconds()
	// Fewer readers than there are caches for the cohort to fill would be cheaper to serve.
	if readers < fanOut || !needsCaches(demand/float64(n.CohortSize), uplink, c.isHot()) {
		return nil
	}
	r := n.ring(ref.Block)
	if len(r.caches) < n.CohortSize {
		return nil
	}
	if c.ring != r || ref.Revision.After(c.told.Revision) || now.Sub(c.toldAt) > memory {
		c.ring, c.told, c.toldSize, c.toldAt, c.length = r, ref, size, now, 0
	}
	if c.length == 0 || c.needs(demand, size) > c.length {
		for c.speed = c.typicalSpeed(uplink); c.length < c.needs(demand, size); c.length++ {
			if n.recruit(c, ref, size, c.length); c.told != ref {
				n.recruit(c, c.told, c.toldSize, c.length)
			}
		}
	}
	// A reader can afford only so many hedges. So a member names half of a large block's caches, and a third of those that may be dead.
	for index := range piece.Count(size) {
		contact, health := c.pick(now, index)
		turn := indexOf(r.members, n.Self) + index
		if health < unheard && (turn%2 == 0 || piece.Count(size) <= wire.MaxCaches) || health != failed && health >= unheard && turn%3 == 0 {
			named = append(named, wire.Cache{Contact: contact, Index: index})
		}
	}
	if named = named[:min(len(named), wire.MaxCaches)]; len(named) > 0 {
		c.hotAt.Store(now.UnixNano())
		n.Counters.Count(flow.SentToCaches)
	}
	return named
}

// needsCaches reports whether a block that would take so many bytes a second of an uplink is hot. It is if that is more
// than the line has been seen to carry, or if it is a good part and there is a queue, or would be but for the caches.
func needsCaches(demand float64, u wire.Uplink, wasHot bool) bool {
	speed := float64(u.BytesPerSecond)
	return demand > speed || demand > busyShare*speed && (wasHot || hasQueue(u))
}

func hasQueue(u wire.Uplink) bool { return u.Time(u.Waiting) > longQueue }

// needs returns how long the lines must be for a block of some size, to send so many bytes a second between them.
func (c *crowd) needs(demand float64, size uint32) int {
	lines := piece.Count(size)
	return min(max(int(math.Ceil(demand/float64(lines)/(busyShare*c.speed))), fanOut), len(c.ring.caches), maxCaches/lines)
}

// typicalSpeed returns the median of what the caches know of their uplinks and the member of its own, which a few liars
// cannot move far. One that knows nothing is taken for a usual home. The member's line may be the reason why the block is hot,
// so until some caches have answered, they are taken to have at least a quarter of that.
func (c *crowd) typicalSpeed(own wire.Uplink) float64 {
	speeds := []uint32{cmp.Or(own.BytesPerSecond, flow.UsualUplink)}
	for _, k := range c.caches {
		if u := k.uplink.Load(); u != nil {
			speeds = append(speeds, cmp.Or(u.BytesPerSecond, flow.UsualUplink))
		}
	}
	if slices.Sort(speeds); len(speeds) < fanOut {
		return max(float64(speeds[0]), flow.UsualUplink/4)
	}
	return float64(speeds[len(speeds)/2])
}

// pick draws one of the soundest caches from a piece's line.
func (c *crowd) pick(now time.Time, index int) (best proof.Contact, soundest health) {
	first, soundest := rand.IntN(c.length), failed
	for i := 0; i < c.length && soundest != sound; i++ {
		candidate := c.ring.at(index, (first+i)%c.length)
		if k := c.caches[candidate.ID]; k != nil && k.health(now) < soundest {
			best, soundest = candidate, k.health(now)
		}
	}
	return best, soundest
}

// mayRecruit reports whether there is room for one more request to a cache. Half of the burst is kept for
// caches that have answered for the same crowd, so that new crowds cannot end the service of one that stands.
func (n *Node) mayRecruit(now time.Time, serving bool) bool {
	speed := max(n.Uplink().BytesPerSecond, slowestLine)
	n.recruitsMu.Lock()
	defer n.recruitsMu.Unlock()
	n.recruits.Rate, n.recruits.Burst = recruitShare*float64(speed)/recruitBytes, min(float64(speed/2/recruitBytes), recruitsAtOnce)
	if !serving && n.recruits.Level(now) < n.recruits.Burst/2 || !n.recruits.Take(now, 1) {
		n.Counters.Count(flow.OverRate)
		return false
	}
	return true
}

// recruit tells the caches at one place in each line to cache a revision. The caller holds c.mu.
func (n *Node) recruit(c *crowd, ref proof.Ref, size uint32, place int) {
	for index := range piece.Count(size) {
		to, asked := c.ring.at(index, place), time.Now()
		k := c.caches[to.ID]
		if !n.mayRecruit(asked, k != nil && k.uplink.Load() != nil) {
			continue
		}
		if k == nil {
			k = new(cache)
			c.caches[to.ID] = k
		}
		k.dueAt.CompareAndSwap(nil, new(asked.Add(n.peers.Patience(n.peers.Get(to.ID)))))
		n.Caller.Go(to, &wire.Recruit{Ref: ref, Index: index}, maxWait, func(reply wire.Message, _ error) {
			recruited, ok := reply.(*wire.Recruited)
			if k.failed.Store(!ok); ok {
				n.peers.Answered(to.ID, asked, time.Now())
				k.uplink.Store(&recruited.Uplink)
				k.dueAt.Store(nil)
			}
		})
	}
}
