package hot

import (
	"time"

	"lanternpost.org/lanternpost/internal/protocol/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

const (
	// How long a queue a piece may join. A reader has other sources to try, but a
	// cache has a crowd behind it.
	readerPatience = 60 * time.Millisecond
	relayPatience  = time.Second
	// When readers queue at one member they queue at all, and a refusal only costs them a round trip.
	memberPatience = 400 * time.Millisecond

	// With no declared limit, a crowd's reader is refused only if pileBytes are undelivered too.
	pileBytes = 8 * wire.PieceBytes

	// Up to maxWaiters requests wait, for maxWait, for pieces that are coming.
	maxWaiters = 256
	maxWait    = time.Second
	// recruitLag is how far a reader may be ahead of the member that sent it.
	recruitLag = 80 * time.Millisecond
)

var (
	busy    = &wire.Failure{Reason: wire.ErrBusy}
	missing = &wire.Failure{Reason: wire.ErrMissing}
)

// FetchPiece serves a piece that the peer holds or caches. It may block.
func (n *Node) FetchPiece(r *wire.FetchPiece) wire.Message {
	e := n.borrowed.find(r.Ref, time.Now(), true)
	if e == nil && n.borrowed.hasEarlier(r.Ref) {
		e = n.awaitRecruit(r.Ref)
	}
	if e != nil {
		return n.serve(e, r, readerPatience)
	}
	e = n.cut.find(r.Ref, time.Now(), true)
	if e == nil {
		e = n.cutOwn(r)
		if e == nil {
			return missing
		}
	}
	if n.crowd(r.Ref.Block) == nil {
		n.warm(r.Ref, e.size, min(int(e.size), wire.PieceBytes)) // even if it is refused
	}
	if c := n.crowd(r.Ref.Block); c != nil {
		if !r.Relay && !n.canSpare(c) {
			return c.detour()
		}
		return n.serve(e, r, readerPatience)
	}
	reply := n.serve(e, r, memberPatience)
	if c := n.crowd(r.Ref.Block); c != nil && !r.Relay {
		return c.detour() // it has lost its place in the queue to the caches
	}
	return reply
}

// canSpare reports whether a crowded member has room for a piece to a reader. The
// rest of its uplink is for heads, proofs and recruiting, and all of it for seeding.
func (n *Node) canSpare(c *crowd) bool {
	now := time.Now()
	if c.seeding(now) {
		return false
	}
	rate, declared := n.rate()
	_, ok := n.spare.admit(now, wire.PieceBytes, hotShare*rate, 0)
	return ok || !declared
}

// cutOwn returns the pieces of a revision in the peer's store, or nil.
func (n *Node) cutOwn(r *wire.FetchPiece) *entry {
	proposal, content, err := n.Load(r.Ref)
	if err != nil {
		return nil
	}
	return n.keepPieces(proposal, content)
}

// keepPieces cuts up a revision, and keeps the pieces for a while, in place of the least recently read.
func (n *Node) keepPieces(proposal *proof.Proposal, content []byte) *entry {
	e, isNew := n.cut.claim(proposal.Ref(), proposal.Size, time.Now())
	if isNew {
		for i, p := range piece.Cut(proposal, content) {
			e.settle(i, p)
		}
	}
	return e
}

func (n *Node) serve(e *entry, r *wire.FetchPiece, patience time.Duration) wire.Message {
	if r.Index >= len(e.slots) {
		return missing
	}
	s := &e.slots[r.Index]
	switch {
	case !n.await(e.slots[r.Index : r.Index+1]):
		return busy
	case s.piece == nil:
		return missing
	case r.Relay:
		patience = relayPatience
	}
	rate, declared := n.rate()
	switch wait, ok := n.uplink.admit(time.Now(), len(s.piece.Bytes), rate, patience); {
	case !ok && (declared || patience == readerPatience && n.Unsent() > pileBytes):
		return busy
	case !declared: // the transport has made it wait already, if it knows the speed
	case n.uplink.sleep(wait): // here, and not in the router, where heads would queue behind it
	case r.Relay: // a crowd has been noticed, and the readers that were ahead have left
		return n.serve(e, r, patience)
	default:
		return busy
	}
	return s.piece
}

// awaitRecruit gives the news of a revision a moment to catch up with its first
// readers, who set out from the cohort at the same time. It may return nil.
func (n *Node) awaitRecruit(ref proof.Ref) (e *entry) {
	defer n.waiters.Add(-1)
	if n.waiters.Add(1) > maxWaiters {
		return nil
	}
	for until := time.Now().Add(recruitLag); e == nil && time.Now().Before(until); {
		time.Sleep(recruitLag / 16)
		e = n.borrowed.find(ref, time.Now(), true)
	}
	return e
}

// await reports whether the slots were settled in time.
func (n *Node) await(slots []slot) bool {
	for len(slots) > 0 && slots[0].isSettled() {
		slots = slots[1:]
	}
	if len(slots) == 0 {
		return true
	}
	defer n.waiters.Add(-1)
	if n.waiters.Add(1) > maxWaiters {
		return false
	}
	timeout := time.After(maxWait)
	for i := range slots {
		select {
		case <-slots[i].settled:
		case <-timeout:
			return false
		}
	}
	return true
}
