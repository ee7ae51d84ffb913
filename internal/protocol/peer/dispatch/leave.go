package dispatch

import (
	"lanternpost.org/lanternpost/internal/protocol/client/survey"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func (p *Peer) surveyor() survey.Surveyor {
	return survey.Surveyor{Verifier: p.config.Verifier, Routes: p.finder}
}

// TakenOver reports whether no handover under a prefix can need this peer any more.
func (p *Peer) TakenOver(link rpc.Link, prefix proof.Prefix) bool {
	return p.surveyor().TakenOver(link, prefix, p.Member.ID)
}

// NetworkIsWhole reports whether a survey shows that the network has all that was saved.
func (p *Peer) NetworkIsWhole(link rpc.Link) bool {
	status, err := p.surveyor().Status(link)
	return err == nil && status.LacksNothing(p.config.Verifier.Genesis())
}
