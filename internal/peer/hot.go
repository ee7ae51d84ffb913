package peer

import (
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/peer/hot"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

func (p *Peer) newHot() *hot.Node {
	c := &p.config
	limit := c.Uplink
	if limit == nil {
		limit = func() int64 { return c.MaxBytesPerSecond }
	}
	return hot.New(hot.Config{
		Self: p.ID(), Caller: p.caller, Verifier: p.verifier, Disabled: c.NoCaches,
		Limit: limit, Measured: p.node.Uplink, Unsent: p.node.Unsent, Load: p.load, Route: p.member.Route, Acquaintances: p.agent.Known,
	})
}

func (p *Peer) load(ref proof.Ref) (*proof.Proposal, []byte, error) {
	found, err := p.store.Proof(ref)
	if err != nil {
		return nil, nil, err
	}
	content, err := p.repairer.Bytes(ref)
	return &found.Proposal, content, err
}

// recruited handles a request to cache, if its sender can afford to have its charter checked.
func (p *Peer) recruited(from proof.Key, r *wire.Recruit) wire.Message {
	if r.Charter == nil {
		return p.hot.Recruit(from, r)
	}
	now, claim := time.Now(), flow.Claim{Sender: from, Neighbour: p.repairer.Neighbour(from), Collection: from}
	if !p.budget.Admit(now, claim) {
		p.node.Counters().Count(flow.NoSignatureBudget)
		return overBudget
	}
	reply, outcome := p.hot.Recruit(from, r), flow.Redundant
	if f, failed := reply.(*wire.Failure); failed && f.Reason == wire.ErrInvalid {
		outcome = flow.Failed
	}
	p.budget.Settle(now, claim, outcome)
	return reply
}
