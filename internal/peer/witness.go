package peer

import (
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

// Genesis returns a genesis by which a reader follows the council as this peer does, since the peer is its first seed.
func (p *Peer) Genesis() *proof.Genesis {
	g := *p.config.Genesis
	g.Successions = p.verifier.Successions()
	g.Seeds = append([]proof.Contact{{ID: p.ID(), Addrs: p.node.Addrs()}}, g.Seeds...)
	return &g
}

// keepWitness saves the successions and epochs that this peer shows the stewards, and reports any two of one number.
func (p *Peer) keepWitness() {
	if err := p.councils.Save(); err != nil {
		p.config.Log.Debug("the change of council is not saved", "err", err)
	}
	changed, err := p.witness.Save()
	if err != nil {
		p.config.Log.Debug("the witnessed epochs are not saved", "err", err)
	}
	if pair := p.verifier.Equivocation(); pair != nil && changed {
		if f := findings.TwoEpochs(pair); p.findings.Report(p.config.Now(), f) {
			p.config.Log.Error(f.Detail)
		}
	}
}
