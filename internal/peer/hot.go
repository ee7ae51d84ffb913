package peer

import (
	"lanternpost.org/lanternpost/internal/peer/hot"
	"lanternpost.org/lanternpost/proof"
)

func (p *Peer) newHot() *hot.Node {
	return hot.New(hot.Config{
		Self: p.ID(), CohortSize: p.config.Genesis.CohortSize, Caller: p.caller, Directory: p.directory, Counters: p.node.Counters(), Disabled: p.config.NoCaches,
		Verifier: p.verifier, Uplink: p.uplink, Load: p.load, LoadPiece: p.store.Piece,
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
