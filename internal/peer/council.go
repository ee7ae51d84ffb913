package peer

import (
	"errors"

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

func (p *Peer) keepWitness() {
	if err := p.saveWitness(); err != nil {
		p.config.Log.Debug("the changes of council or the witnessed epochs are not saved", "err", err)
	}
}

// saveWitness saves the successions and epochs that this peer shows the stewards, and reports any two of one number.
func (p *Peer) saveWitness() error {
	defer p.store.Beside()()
	p.witnessing.Lock()
	defer p.witnessing.Unlock()
	councilErr := p.councils.Save()
	changed, err := p.witness.Save()
	if pair := p.verifier.Equivocation(); pair != nil && changed {
		if f := findings.TwoEpochs(pair); p.findings.Report(p.config.Now(), f) {
			p.config.Log.Error(f.Detail)
		}
	}
	return errors.Join(councilErr, err)
}
