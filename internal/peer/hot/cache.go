package hot

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/fetch"
	"lanternpost.org/lanternpost/internal/protocol/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// This file is a cache's side.

const (
	// A member may name a new piece every recruitInterval, after a burst. That is enough for half of the largest block
	// four times a second, and so few that a piece which is read once in two seconds cannot be pushed out.
	recruitInterval = time.Second / (4 * wire.MaxCaches)
	recruitBurst    = maxCached / 4
	// memberPatience is about how long a member with 5 Mbit/s takes for its part of three copies of the largest block.
	// A cache waits as long for each cache above it, before it asks a member.
	memberPatience = 700 * time.Millisecond
	// fillTimeout is as long as a reader waits for a source that sends nothing.
	fillTimeout = 4 * time.Second
	// For swampedFor after a fill has failed, the block's members are taken to be swamped.
	swampedFor = 30 * time.Second
	// maxWaiting requests may wait for pieces. That is more than 100 Mbit/s can serve in a fillTimeout, and an eighth of a peer's places for reads.
	maxWaiting = 1024
)

type pieceID struct {
	ref   proof.Ref
	index int
}

type lineID struct {
	block proof.BlockID
	index int
}

// An entry is a piece that a member has allowed the peer to fetch.
type entry struct {
	filling bool
	waiting []func()                   // the requests that came meanwhile
	piece   atomic.Pointer[wire.Piece] // nil until it has come
}

// Recruit allows a piece to be cached, if a member of its cohort asks.
func (n *Node) Recruit(from proof.Key, r *wire.Recruit) wire.Message {
	if n.Disabled {
		return wire.Fail(wire.ErrUnsupported)
	}
	id := pieceID{r.Ref, r.Index}
	if _, allowed := n.cached.Get(id); !allowed {
		if members, _ := n.Directory.Cohort(r.Ref.Block); indexOf(members, from) < 0 || indexOf(members, n.Self) >= 0 {
			return wire.Fail(fmt.Errorf("%w: only a block's cohort may have it cached, and only by others", wire.ErrForbidden))
		}
		if !n.recruiters.Take(time.Now(), from) {
			n.Counters.Count(flow.OverRate)
			return wire.Fail(wire.ErrBusy)
		}
		n.allow(id)
	}
	return &wire.Recruited{Uplink: n.Uplink()}
}

// allow fetches a piece ahead of its readers if the one before it had any. So every fetch follows a request
// for a piece, and whoever inflates a crowd with queries alone makes nobody fetch anything.
func (n *Node) allow(id pieceID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	e, line := n.cached.Memo(id, func() *entry { return new(entry) }), lineID{id.ref.Block, id.index}
	n.noteKept()
	if wanted, _ := n.wanted.Get(line); wanted {
		n.wanted.Delete(line)
		n.startFill(id, e)
	}
}

// Await reports whether r is for a piece that has yet to come. If so, it calls resume once that has come or failed to.
func (n *Node) Await(r *wire.FetchPiece, resume func()) (waits bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	id := pieceID{r.Ref, r.Index}
	e, allowed := n.cached.Get(id)
	if !allowed {
		return false
	}
	if n.wanted.Put(lineID{r.Ref.Block, r.Index}, true); e.piece.Load() != nil || n.waiting == maxWaiting {
		return false
	}
	n.Counters.Count(flow.CacheFilling)
	n.startFill(id, e)
	e.waiting, n.waiting = append(e.waiting, resume), n.waiting+1
	return true
}

// startFill does nothing if the entry is being filled or has been. The caller holds n.mu.
func (n *Node) startFill(id pieceID, e *entry) {
	if e.filling {
		return
	}
	e.filling = true
	n.usedAt.Store(new(time.Now()))
	n.fills.Go(func() {
		p := n.fill(id)
		if p == nil {
			n.failedAt.Put(id.ref.Block, time.Now())
		}
		n.mu.Lock()
		waiting := e.waiting
		n.waiting -= len(waiting)
		e.piece.Store(p)
		if e.waiting = nil; p == nil {
			n.cached.Delete(id) // until a member allows another try
		}
		n.mu.Unlock()
		for _, resume := range waiting {
			resume()
		}
	})
}

// fill returns a piece from further up its line, or else from the cohort, or else nil.
func (n *Node) fill(id pieceID) *wire.Piece {
	ctx, cancel := context.WithTimeout(n.ctx, fillTimeout)
	defer cancel()
	job := &fillJob{pieceID: id}
	f, now := fetch.New(rpc.NewLink(ctx, n.Caller), n.peers, job, id.index), time.Now()
	caches, members := n.ring(id.ref.Block).sources(n.Self, id.index)
	shunned := func(c proof.Contact) bool { return now.Before(n.peers.Get(c.ID).ShunnedUntil) }
	caches = slices.DeleteFunc(caches, shunned)
	for _, cache := range caches {
		f.Add(fetch.Source{Contact: cache, Trip: n.peers.Reach(n.peers.Get(cache.ID))})
	}
	// The members' uplinks are what is scarce. If every cache turned to them when they were slow, they would only get slower.
	failedAt, _ := n.failedAt.Get(id.ref.Block)
	patience, swamped := time.Duration(len(caches))*memberPatience, now.Sub(failedAt) < swampedFor
	if swamped && len(caches) > 0 {
		patience = fillTimeout
	}
	switch {
	case f.Run(now.Add(patience)):
	case swamped:
		n.fillInTurn(job, members)
	default:
		for _, member := range members {
			role := fetch.Preferred
			if shunned(member) {
				role = fetch.Doubtful
			}
			f.Add(fetch.Source{Contact: member, Role: role, Trip: memberPatience})
		}
		f.Run(now.Add(fillTimeout))
	}
	return job.piece
}

// fillInTurn asks the members one at a time, and hears each out. A member that is swamped sends a piece
// late, so to hedge would have all of them send it to the same cache, and to give up would waste it.
func (n *Node) fillInTurn(job *fillJob, members []proof.Contact) {
	link := rpc.NewLink(n.ctx, n.Caller)
	request, _ := job.Request(0)
	for i, began := 0, time.Now(); i < len(members) && job.piece == nil && time.Since(began) < 2*fillTimeout; i++ {
		if p, err := rpc.Call[*wire.Piece](link, members[i], request, 2*fillTimeout); err == nil && piece.Matches(p, job.ref, job.index) {
			job.piece = p
		}
	}
}

// A fillJob is a [fetch.Job] for one piece.
type fillJob struct {
	pieceID
	piece *wire.Piece
}

func (j *fillJob) Request(int) (wire.Message, int) {
	return &wire.FetchPiece{Ref: j.ref, Index: j.index, ForCache: true}, wire.PieceBytes
}

func (j *fillJob) Accept(_ int, a rpc.Answer) error {
	p, err := rpc.As[*wire.Piece](a)
	if err != nil {
		return err
	} else if !piece.Matches(p, j.ref, j.index) {
		return proof.ErrContent
	}
	j.piece = p
	return nil
}
