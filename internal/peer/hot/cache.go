package hot

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/common/gather"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// This file is a holder's side.

const (
	// A member may name a new piece every recruitInterval, after a burst. That is enough for half of the largest block
	// four times a second, and so few that a piece which is read once in two seconds cannot be pushed out.
	recruitInterval = time.Second / (2 * wire.MaxPieces)
	recruitBurst    = maxCached / 4
	// memberPatience is about how long a member with 5 Mbit/s takes for its part of three copies of the largest block.
	// A cache waits as long for each cache above it, before it asks a member.
	memberPatience = 700 * time.Millisecond
	// fillTimeout is as long as a reader waits for a source that sends nothing.
	fillTimeout = 4 * time.Second
	// For swampedFor after a fill has failed, or two members have called their lines narrow, the block's members are taken to be swamped.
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

// A duty is the peer's place in one line.
type duty struct {
	follows bool   // as in the last Recruit
	wanted  bool   // a piece has been asked for since one was last fetched ahead
	filled  bool   // the last fetch brought one
	words   []word // the last of each member, the newest revision first
}

// A word is a member's word on which revision its heads name.
type word struct {
	by           proof.Key
	ref          proof.Ref
	at           time.Time
	narrow, idle bool // as in a Recruit
}

// dutyOf is for a caller that holds n.mu.
func (n *Node) dutyOf(id pieceID) *duty {
	return n.duties.Memo(lineID{id.ref.Block, id.index}, func() *duty { return new(duty) })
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
	if members, _ := n.Directory.Cohort(r.Ref.Block); indexOf(members, from) < 0 || indexOf(members, n.Self) >= 0 {
		return wire.Fail(fmt.Errorf("%w: only a block's cohort may have it cached, and only by others", wire.ErrForbidden))
	}
	if _, allowed := n.cached.Get(pieceID{r.Ref, r.Index}); !allowed && !n.recruiters.Take(time.Now(), from) {
		n.Counters.Count(flow.OverRate)
		return wire.Fail(wire.ErrBusy)
	}
	uplink := n.Uplink()
	return &wire.Recruited{Filled: n.allow(from, r), Uplink: uplink, Loaded: n.isLoaded(uplink)}
}

// allow fetches a piece ahead of its readers if the member has been asked for bytes, or this peer for the piece
// before. So whoever inflates a crowd with queries alone makes nobody fetch anything. It returns [wire.Recruited.Filled].
func (n *Node) allow(from proof.Key, r *wire.Recruit) (filled bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	id, now := pieceID{r.Ref, r.Index}, time.Now()
	e, d := n.cached.Memo(id, func() *entry { return new(entry) }), n.dutyOf(id)
	n.usedAt.Store(&now)
	if d.follows = r.Follows; r.Current {
		d.words = slices.DeleteFunc(d.words, func(w word) bool { return w.by == from || now.Sub(w.at) > steadily })
		d.words = append(d.words, word{from, r.Ref, now, r.Narrow, r.Idle})
		if r.Narrow && slices.ContainsFunc(d.words, func(w word) bool { return w.narrow && w.by != from }) { // one liar must not slow the fills
			n.swampedAt.Put(r.Ref.Block, now)
		}
		slices.SortStableFunc(d.words, func(a, b word) int { return b.ref.Revision.Compare(a.ref.Revision) })
	}
	if !e.filling && !r.Idle && (d.wanted || r.Wanted) {
		d.wanted = false
		n.startFill(id, e)
	}
	return d.filled
}

// Aim returns the piece with which a holder answers a guess, or nil. That is of the newest revision that a member
// has called current. One liar must not keep readers waiting, so it takes two if the piece has yet to come.
func (n *Node) Aim(g *wire.Guess) *wire.FetchPiece {
	n.mu.Lock()
	defer n.mu.Unlock()
	d, ok := n.duties.Get(lineID{g.Block, g.Index})
	if !ok {
		return nil
	}
	for i, w := range d.words {
		e, ok := n.cached.Get(pieceID{w.ref, g.Index})
		if !ok || time.Since(w.at) > steadily || !g.Revision.IsZero() && g.Revision != w.ref.Revision {
			continue
		}
		switch p := e.piece.Load(); {
		case p == nil && !slices.ContainsFunc(d.words[i+1:], func(o word) bool { return o.ref == w.ref }):
		case p == nil && w.idle, p != nil && p.Proposal.Size <= g.Above:
			return nil
		default:
			return &wire.FetchPiece{Ref: w.ref, Index: g.Index}
		}
	}
	return nil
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
	if n.dutyOf(id).wanted = true; e.piece.Load() != nil || n.waiting == maxWaiting {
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
	follows := n.dutyOf(id).follows
	n.fills.Go(func() {
		p := n.fill(id, follows)
		if p == nil {
			n.swampedAt.Put(id.ref.Block, time.Now())
		}
		n.mu.Lock()
		waiting := e.waiting
		n.waiting -= len(waiting)
		e.piece.Store(p)
		n.dutyOf(id).filled = p != nil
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
func (n *Node) fill(id pieceID, follows bool) *wire.Piece {
	ctx, cancel := context.WithTimeout(n.ctx, fillTimeout)
	defer cancel()
	job := &fillJob{pieceID: id}
	f, now := gather.New(rpc.NewLink(ctx, n.Caller), n.peers, job, id.index), time.Now()
	swampedAt, _ := n.swampedAt.Get(id.ref.Block)
	swamped := now.Sub(swampedAt) < swampedFor
	caches, members := n.ring(id.ref.Block).sources(n.Self, id.index, swamped || follows)
	members = n.livingFirst(id, members)
	shunned := func(c proof.Contact) bool { return now.Before(n.peers.Get(c.ID).ShunnedUntil) }
	caches = slices.DeleteFunc(caches, shunned)
	for _, cache := range caches {
		f.Add(gather.Source{Contact: cache, Trip: n.peers.Reach(n.peers.Get(cache.ID))})
	}
	// The members' uplinks are what is scarce. If every cache turned to them when they were slow, they would only get slower.
	patience := time.Duration(len(caches)) * memberPatience
	if swamped && len(caches) > 0 {
		patience = fillTimeout
	} else if follows { // only to save the cohort a copy, which is not worth a reader's wait
		patience = min(patience, slowPiece)
	}
	switch {
	case f.Run(now.Add(patience)):
	case swamped:
		n.fillInTurn(job, members)
	default:
		for _, member := range members {
			role := gather.Preferred
			if shunned(member) {
				role = gather.Doubtful
			}
			f.Add(gather.Source{Contact: member, Role: role, Trip: memberPatience})
		}
		f.Run(now.Add(fillTimeout))
	}
	return job.piece
}

// livingFirst puts first the members that have lately spoken of a piece's line.
func (n *Node) livingFirst(id pieceID, members []proof.Contact) []proof.Contact {
	n.mu.Lock()
	defer n.mu.Unlock()
	var living, others []proof.Contact
	for _, member := range members {
		if slices.ContainsFunc(n.dutyOf(id).words, func(w word) bool { return w.by == member.ID }) {
			living = append(living, member)
		} else {
			others = append(others, member)
		}
	}
	if len(living) < len(others) { // the line is new, and the first to speak must not be asked for every piece
		return members
	}
	return append(living, others...)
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

// A fillJob is a [gather.Job] for one piece.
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
