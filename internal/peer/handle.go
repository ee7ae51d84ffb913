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

// propose holds back the vote on a hot block until its caches have the bytes.
func (p *Peer) propose(from proof.Key, r *wire.Propose) wire.Message {
	reply := p.budgeted(from, r, &r.Proposal.Bid)
	if rpc.Is[*wire.Vote](reply) {
		p.hot.Voted(r)
	}
	return reply
}

// holdVote delays the vote on a block that writers race for, so that lower proposals which are on their way can still get one.
func (p *Peer) holdVote(r *wire.Propose) {
	if r.Reserved != nil {
		return
	}
	if hold := p.contention.Hold(time.Now(), r.Proposal.Block()); hold > 0 {
		p.node.Counters().Count(flow.VoteHeld)
		time.Sleep(hold)
	}
}

// handle puts the caches and the limits on load in front of the protocol.
func (p *Peer) handle(from proof.Key, request wire.Message) (reply wire.Message) {
	member := func(m wire.Message) wire.Message { return p.protocol.Handle(from, m) }
	switch r := request.(type) {
	case *wire.Propose:
		reply = p.propose(from, r)
	case *wire.Publish:
		reply = p.budgeted(from, r, &r.Proof.Proposal.Bid)
	case *wire.Query:
		reply = p.hot.Query(r, member)
	case *wire.Fetch:
		reply = p.hot.Fetch(r, member)
	case *wire.FetchPiece:
		reply = p.hot.FetchPiece(r)
	case *wire.Recruit:
		reply = p.recruited(from, r)
	case *wire.Reserve:
		reply = p.budgeted(from, r, &r.Reservation.Bid)
	case *wire.Close:
		reply = p.budgeted(from, r, nil)
	default:
		reply = p.protocol.Handle(from, request)
	}
	p.metrics.count(request, reply)
	return reply
}

var overBudget = &wire.Failure{Reason: wire.ErrBusy, Detail: "too many signatures to check"}

// budgeted handles a request that makes us check signatures of the sender's
// choosing, if the sender can afford that. Bid is what the request is about.
func (p *Peer) budgeted(from proof.Key, request wire.Message, bid *proof.Bid) wire.Message {
	claim := flow.Claim{Sender: from, Neighbour: p.repairer.Neighbour(from), Collection: from}
	if bid != nil {
		claim.Collection = bid.Collection // a Close has none, and goes on its sender's account
	}
	_, claim.Proof = request.(*wire.Publish)
	now := time.Now()
	if !p.budget.Admit(now, claim) {
		p.node.Counters().Count(flow.NoSignatureBudget)
		return overBudget
	}
	news := bid != nil && p.isNews(request, bid)
	reply := p.protocol.Handle(from, request)
	p.budget.Settle(now, claim, p.outcome(from, request, bid, reply, news))
	return reply
}

// outcome says what checking a request was worth, and takes note of races and forgeries.
func (p *Peer) outcome(from proof.Key, request wire.Message, bid *proof.Bid, reply wire.Message, news bool) flow.Outcome {
	switch r := reply.(type) {
	case *wire.Vote, *wire.Ack:
		if news {
			return flow.Useful
		}
	case *wire.Outbid:
		// A proposal that its own proof has overtaken was in no race.
		if _, proposed := request.(*wire.Propose); proposed && r.Proposal != nil && r.Proposal.Revision != bid.Revision {
			p.contention.Outbid(time.Now(), bid.Block())
		}
	case *wire.Closed:
		// Only a peer that the stewards have seated gets this far, and writes are waiting for it.
		if request.(*wire.Close).New.Charter.Seat(from) >= 0 {
			return flow.Useful
		}
	case *wire.Failure:
		if errors.Is(r, wire.ErrInvalid) {
			p.blame(from, bid, r)
			return flow.Failed
		}
	}
	return flow.Redundant
}

// isNews reports whether a request is for a revision beyond any that we have had one for.
func (p *Peer) isNews(request wire.Message, bid *proof.Bid) bool {
	top, err := p.store.Top(bid.Block())
	_, proven := request.(*wire.Publish)
	return err == nil && bid.Revision.After(top.Newest.Revision) && (proven || bid.Revision.After(top.Pending.Revision))
}

// blame reports a write that the member found invalid. Its reply keeps only the
// text of the verifier's error, so the error is made again here.
func (p *Peer) blame(from proof.Key, bid *proof.Bid, refusal *wire.Failure) {
	if bid != nil {
		detail := strings.TrimPrefix(refusal.Detail, proof.ErrInvalid.Error()+": ")
		p.repairer.Blame(from, proof.Ref{Block: bid.Block(), Revision: bid.Revision}, fmt.Errorf("%w: %s", proof.ErrInvalid, detail))
	}
}
