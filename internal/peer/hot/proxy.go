package hot

import (
	"context"
	"fmt"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// This file is a proxy's side: it gathers a block's readers, and reads once for all who have come since it last began to.

const (
	// A proxy has at most maxRounds reads of one block under way, which covers the longest round trip. While the members are slower, it gathers more readers for each.
	maxRounds = 16
	// Its first read asks every member for the charter. The next waits about a round trip, so as not to do the same.
	firstRest = 3 * quorum.ProxyGap
	// roundTimeout is when the readers have given up on it.
	roundTimeout = 1500 * time.Millisecond
	// maxStops is how many blocks a peer is a proxy for at once. Each can take a third of a usual line.
	maxStops = 4
)

// A stop is where the readers of one block wait for the proxy's next read.
type stop struct {
	nonces  []proof.Hash
	replies []chan<- wire.Message
	rounds  int  // under way
	resting bool // one has begun within the last [quorum.ProxyGap]
}

// ProxyRead answers a reader, if the peer is one of the block's proxies. It blocks until a read that began after the call has ended.
func (n *Node) ProxyRead(r *wire.ProxyRead) wire.Message {
	if n.Disabled {
		return wire.Fail(wire.ErrUnsupported)
	}
	if place, told := n.placeOf(n.Self, r.Block); !told {
		return wire.Fail(wire.ErrBusy)
	} else if place < 0 { // or every peer could be turned on one cohort
		return wire.Fail(fmt.Errorf("%w: this peer is no proxy for the block", wire.ErrForbidden))
	}
	n.usedAt.Store(new(time.Now()))
	reply := make(chan wire.Message, 1)
	if !n.board(r, reply) {
		n.Counters.Count(flow.OverRate)
		return wire.Fail(wire.ErrBusy)
	}
	return <-reply
}

// board adds a reader to those who wait, if there is room.
func (n *Node) board(r *wire.ProxyRead, reply chan<- wire.Message) bool {
	n.stopsMu.Lock()
	defer n.stopsMu.Unlock()
	s := n.stops[r.Block]
	if s == nil && len(n.stops) == maxStops || n.boarded == maxWaiting {
		return false
	} else if s == nil {
		s = new(stop)
		n.stops[r.Block] = s
	}
	s.nonces, s.replies, n.boarded = append(s.nonces, r.Nonce), append(s.replies, reply), n.boarded+1
	n.depart(r.Block, s)
	return true
}

// depart begins a read for the readers at a stop, if that is due. The caller holds n.stopsMu.
func (n *Node) depart(block proof.BlockID, s *stop) {
	if s.resting || s.rounds == maxRounds {
		return
	}
	if len(s.nonces) == 0 {
		if s.rounds == 0 {
			delete(n.stops, block)
		}
		return
	}
	nonces, replies := s.nonces, s.replies
	s.nonces, s.replies, s.rounds, s.resting = nil, nil, s.rounds+1, true
	then := func(change func()) {
		n.stopsMu.Lock()
		defer n.stopsMu.Unlock()
		change()
		n.depart(block, s)
	}
	rest := quorum.ProxyGap
	if !n.proxy().HasRoute(block) {
		rest = firstRest
	}
	time.AfterFunc(rest, func() { then(func() { s.resting = false }) })
	n.fills.Go(func() {
		ctx, cancel := context.WithTimeout(n.ctx, roundTimeout)
		defer cancel()
		n.proxy().Read(rpc.NewLink(ctx, n.Caller), block, nonces, func(reader int, reply wire.Message) {
			if reader == 0 {
				then(func() { s.rounds, n.boarded = s.rounds-1, n.boarded-len(nonces) })
			}
			replies[reader] <- reply
		})
	})
}
