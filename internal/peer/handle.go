package peer

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// propose holds back the vote on a hot block while its first caches fetch the bytes.
func (p *Peer) propose(from proof.Key, r *wire.Propose) wire.Message {
	reply := p.checked(from, r, &r.Proposal.Bid)
	if rpc.Is[*wire.Vote](reply) {
		if hold := p.hot.Voted(&r.Proposal); hold > 0 {
			p.node.Counters().Count(flow.CachesFirst)
			p.node.Aside(func() { time.Sleep(hold) })
		}
	}
	return reply
}

// bytesWithin is how long a proposal waits for bytes that it has overtaken. The largest block crosses 5 Mbit/s in that time.
const bytesWithin = 2 * time.Second

// awaitBytes spares a writer the round trip in which it would learn that its bytes have arrived.
func (p *Peer) awaitBytes(r *wire.Propose) {
	if arrived := p.protocol.Stage.Arrival(&r.Proposal); arrived != nil && len(r.Bytes) == 0 {
		p.node.Aside(func() {
			select {
			case <-arrived:
			case <-time.After(bytesWithin):
			case <-p.running.Done():
			}
		})
	}
}

// holdVote delays the vote on a block that writers race for, so that lower proposals which are on their way can still get one.
func (p *Peer) holdVote(r *wire.Propose) {
	if r.Reserved != nil {
		return
	}
	if hold := p.contention.Hold(time.Now(), r.Proposal.Block()); hold > 0 {
		p.node.Counters().Count(flow.VoteHeld)
		p.node.Aside(func() { time.Sleep(hold) })
	}
}

// handle puts the caches and the limits on load in front of the protocol.
func (p *Peer) handle(from proof.Key, request wire.Message) (reply wire.Message) {
	member := func(m wire.Message) wire.Message { return p.protocol.Handle(from, m) }
	switch r := request.(type) {
	case *wire.Propose:
		p.awaitBytes(r)
		reply = p.propose(from, r)
	case *wire.Publish:
		reply = p.checked(from, r, &r.Proof.Proposal.Bid)
		if rpc.Is[*wire.Ack](reply) {
			p.hot.Published(&r.Proof.Proposal)
		}
	case *wire.Locate:
		reply = member(r)
		if located, ok := reply.(*wire.Located); ok {
			p.hot.Locate(from, r, located)
		}
	case *wire.Query:
		reply = p.hot.Query(from, r, member)
		if head, ok := reply.(*wire.Head); ok {
			head.Uplink = p.uplink()
		}
	case *wire.ProxyQuery:
		reply = member(r)
		if signed, ok := reply.(*wire.SignedHead); ok {
			p.hot.Proxied(from, r, &signed.Head)
		}
	case *wire.ProxyRead:
		reply = p.hot.ProxyRead(r)
	case *wire.FetchPiece:
		reply = p.hot.FetchPiece(r)
		if shared, ok := reply.(*wire.Piece); ok {
			piece := *shared
			piece.Uplink, reply = p.uplink(), &piece
		}
	case *wire.Draft:
		reply = member(r)
		if f, failed := reply.(*wire.Failure); failed && f.Reason == wire.ErrBusy {
			p.node.Counters().Count(flow.StageFull)
		}
	case *wire.Gather:
		reply = p.protocol.Gather(rpc.NewLink(p.running, p.caller), from, r)
	case *wire.Recruit:
		reply = p.hot.Recruit(from, r)
	case *wire.Reserve:
		reply = p.checked(from, r, &r.Reservation.Bid)
	case *wire.Clearance:
		reply = p.checked(from, r, &r.Reservation.Bid)
	default:
		reply = p.protocol.Handle(from, request)
	}
	p.metrics.count(request, reply)
	return reply
}

// checked handles a write that is about a bid, and takes note of races and forgeries.
func (p *Peer) checked(from proof.Key, request wire.Message, bid *proof.Bid) wire.Message {
	reply := p.protocol.Handle(from, request)
	switch r := reply.(type) {
	case *wire.Outbid:
		// A proposal that its own proof has overtaken was in no race.
		if rpc.Is[*wire.Propose](request) && r.Proposal != nil && r.Proposal.Revision != bid.Revision {
			p.contention.Outbid(time.Now(), bid.Block())
		}
	case *wire.Failure:
		if errors.Is(r, wire.ErrInvalid) { // the reply keeps only the text of the verifier's error, so the error is made again
			detail := strings.TrimPrefix(r.Detail, proof.ErrInvalid.Error()+": ")
			p.repairer.Blame(from, proof.Ref{Block: bid.Block(), Revision: bid.Revision}, fmt.Errorf("%w: %s", proof.ErrInvalid, detail))
		}
	}
	return reply
}

// redundant reports whether a write could be a replay. One for a newer revision than the store has seen cannot be.
func (p *Peer) redundant(request wire.Message) bool {
	switch r := request.(type) {
	case *wire.Propose:
		top, _ := p.store.Top(r.Proposal.Block())
		return !r.Proposal.Revision.After(top.Newest.Revision) || !r.Proposal.Revision.After(top.Pending.Revision)
	case *wire.Publish:
		top, _ := p.store.Top(r.Proof.Proposal.Block())
		return !r.Proof.Proposal.Revision.After(top.Newest.Revision)
	case *wire.Certify:
		return true // it earns no credit, which its write has done
	}
	return p.protocol.Stage.Has(request) || rpc.Is[*wire.Reserve](request) || rpc.Is[*wire.Clearance](request) // which leave no trace in the store
}
