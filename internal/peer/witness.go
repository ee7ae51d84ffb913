package peer

import "lanternpost.org/lanternpost/internal/wire/findings"

// keepWitness saves the epochs that this peer shows the stewards, and reports any two of one number.
func (p *Peer) keepWitness() {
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
