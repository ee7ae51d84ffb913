package peer

import (
	"lanternpost.org/lanternpost/internal/peer/hot"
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
	proposal, err := p.store.Proposal(ref) // which may be pending here, though the reader has its proof
	if err != nil {
		return nil, nil, err
	}
	content, err := p.repairer.Bytes(ref)
	return proposal, content, err
}
