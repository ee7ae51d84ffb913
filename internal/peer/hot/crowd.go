package hot

import (
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// This file is what a member does for the readers and writers of a block that is much read.

const (
	// Each holder is given busyShare of its uplink to send, which leaves it room for the readers who wait while it fills.
	busyShare = 0.25
	// maxWait bounds how long a vote is held, and how long a holder may take to answer. It is four of the longest round trips.
	maxWait = time.Second
)

// A target is what readers ask for: the newest revision of a block, or a certain one.
type target struct {
	block    proof.BlockID
	revision proof.Revision
}

// A revision is one that holders may be told of.
type revision struct {
	proof.Ref
	size uint32
}

func (r revision) pieces() int {
	if r.size <= wire.MaxProxiedBytes {
		return 0
	}
	return piece.Count(r.size)
}

// A crowd is the readers of one target, and the holders that a member has recruited for them.
type crowd struct {
	ofNewest bool

	mu sync.Mutex
	demand
	readAt, wantedAt time.Time // when a reader last asked for a head, and for bytes
	restUntil        time.Time // when the member may next send a piece to one of a crowd

	current, proposed revision // what the member's heads name, and the newest that it has voted for

	ring     *ring
	tendedAt time.Time
	width    int                       // how many good holders each line is to have
	lengths  [wire.MaxPieces]int       // and how much of each that takes
	neededAt [wire.MaxPieces]time.Time // when a revision last had each piece
	speed    float64                   // the bytes a second that a typical holder can send
	holders  map[post]*holder
}

func (c *crowd) isWarm(now time.Time) bool {
	return c.warm && c.ring != nil && now.Sub(c.readAt) < steadily
}
func (c *crowd) isCrowded(now time.Time) bool {
	return c.crowded && c.ring != nil && now.Sub(c.readAt) < maxWait
}

// visit calls f with a target's crowd locked, if there is one.
func (n *Node) visit(t target, f func(c *crowd, now time.Time)) {
	if c, ok := n.crowds.Get(t); ok {
		c.mu.Lock()
		defer c.mu.Unlock()
		f(c, time.Now())
	}
}

// Query answers q through member. If the block is warm the head names holders, and if it is crowded they take the place of the bytes.
// If it is small and thronged, proxies take the place of the whole copy.
func (n *Node) Query(from proof.Key, q *wire.Query, member func(wire.Message) wire.Message) wire.Message {
	if !q.TakesCaches || n.Disabled { // whether a read is fresh rests on its proof being left in; see [wire.Query]
		return member(q)
	}
	if q.TakesProxies {
		if advice := n.adviseProxies(q.Block); len(advice.Proxies) > 0 {
			reply := member(&wire.Query{Block: q.Block, Revision: q.Revision, TakesCaches: true})
			if head, ok := reply.(*wire.Head); ok {
				n.countReader(from, q.Block, head.Size)
				head.Advice = advice
			}
			return reply
		}
	}
	asked := q
	if q.MaxBytes > 0 && n.Withholds(q) {
		asked = &wire.Query{Block: q.Block, Revision: q.Revision, WithProof: q.WithProof, TakesCaches: true}
	}
	reply := member(asked)
	head, ok := reply.(*wire.Head)
	if !ok || !head.Held {
		return reply
	}
	t, newest := target{q.Block, q.Revision}, revision{proof.Ref{Block: q.Block, Revision: head.Revision, Hash: head.Hash}, head.Size}
	if newest.pieces() > 0 {
		n.crowds.Memo(t, func() *crowd { return &crowd{ofNewest: q.Revision.IsZero()} })
	} else if q.Revision.IsZero() {
		n.countReader(from, q.Block, head.Size)
	}
	n.visit(t, func(c *crowd, now time.Time) {
		if q.MaxBytes == 0 { // or a reader that asks for a copy too would count twice
			c.read(now, head.Size, n.CohortSize, n.Uplink())
			c.readAt = now
		} else if q.MaxBytes >= head.Size {
			c.wantedAt = now
		}
		if n.tend(c, now, newest); c.isWarm(now) {
			head.Advice.Holders = c.name(now, c.ring.toName(newest.pieces()))
			head.Crowded = c.isCrowded(now) && len(head.Advice.Holders) > 0
		}
	})
	if len(head.Advice.Holders) > 0 {
		n.Counters.Count(flow.SentToCaches)
	} else if asked != q && head.Size <= q.MaxBytes {
		return member(q)
	}
	return head
}

// advise returns a holder for every piece that a block has lately had, if it is warm.
func (n *Node) advise(block proof.BlockID) (advice wire.Advice) {
	n.visit(target{block: block}, func(c *crowd, now time.Time) {
		if c.isWarm(now) {
			advice = wire.Advice{Size: c.current.size, Holders: c.name(now, wire.FirstPieces(wire.MaxPieces))}
		}
	})
	return advice
}

// Declines reports whether a member should leave a guess to the holders.
func (n *Node) Declines(g *wire.Guess) (declines bool) {
	n.visit(target{g.Block, g.Revision}, func(c *crowd, now time.Time) {
		c.wantedAt, declines = now, c.leavesToHolders(now, g.Index)
	})
	return declines
}

// leavesToHolders reports whether the member keeps its uplink from a crowd's readers of some piece. It does not
// if even the best of that piece's holders has as long a queue as its own, since the crowd then needs every line.
func (c *crowd) leavesToHolders(now time.Time, index int) bool {
	if !c.isCrowded(now) {
		return false
	}
	_, health := c.pick(now, index)
	return health <= unheard && health != queued
}

// Withholds reports whether the reply to a request would just now lack the bytes that it asks for, since holders have them or they are too many.
// It then need not wait its turn among long replies.
func (n *Node) Withholds(request wire.Message) (withholds bool) {
	switch r := request.(type) {
	case *wire.Query:
		if _, thronged := n.thronged(r.Block); thronged && r.TakesProxies && len(n.ring(r.Block).proxies()) > 0 {
			return true
		}
		n.visit(target{r.Block, r.Revision}, func(c *crowd, now time.Time) {
			withholds = r.TakesCaches && (c.leavesToHolders(now, 0) || c.isWarm(now) && c.current.size > r.MaxBytes)
		})
	case *wire.FetchPiece:
		return n.refuses(r, false)
	}
	return withholds
}

// refuses reports whether one of a crowd who has turned to the member is to be told that it is busy.
// A whole line may be lying, so the member serves such readers with busyShare of its uplink.
func (n *Node) refuses(r *wire.FetchPiece, sending bool) (refuses bool) {
	if r.ForCache {
		return false
	}
	n.visit(target{block: r.Ref.Block}, func(c *crowd, now time.Time) {
		if c.wantedAt = now; !c.leavesToHolders(now, r.Index) || now.Sub(c.calmAt) < maxWait { // those who came before the crowd know of no holder
			return
		}
		uplink := n.Uplink()
		if refuses = now.Before(c.restUntil) || hasQueue(uplink); sending && !refuses {
			c.restUntil = now.Add(uplink.Time(wire.PieceBytes / busyShare))
		}
	})
	return refuses
}

// Voted is told of a proposal that the member has voted for. If the block is warm, its holders start on the bytes.
//
// If it has more readers than the cohort could serve meanwhile, Voted returns about how long that will take: the cohort's
// time to send the bytes, and a round trip for each step down the lines. If the vote waits as long, one writer waits in place of the crowd.
func (n *Node) Voted(p *proof.Proposal) (hold time.Duration) {
	n.visit(target{block: p.Block()}, func(c *crowd, now time.Time) {
		if !c.isWarm(now) || !p.Revision.After(c.proposed.Revision) || !p.Revision.After(c.current.Revision) { // anybody can send a proposal again
			return
		}
		c.proposed = revision{p.Ref(), p.Size}
		n.tell(c, now, c.proposed, true)
		uplink := n.Uplink()
		if !c.isCrowded(now) || c.proposed.pieces() == 0 || c.perSecond < float64(n.CohortSize)*float64(uplink.BytesPerSecond) {
			return
		}
		hold = 2 * uplink.Time(uint32(min(c.width, fanOut))*p.Size/uint32(n.CohortSize)) // twice, since the uplinks have other work too
		for place := parent(c.width - 1); place >= 0; place = parent(place) {
			hold += n.peers.Trip(flow.Peer{})
		}
	})
	return min(hold, maxWait)
}

// Published is told of a proposal whose proof the member has taken in. The holders then answer guesses with that revision.
func (n *Node) Published(p *proof.Proposal) {
	n.visit(target{block: p.Block()}, func(c *crowd, now time.Time) { n.tend(c, now, revision{p.Ref(), p.Size}) })
}
