package reconcile

import (
	"fmt"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

func (r *Reconciler) ServeUrgent(m *wire.Urgent) (answer wire.Message, err error) {
	var spans []proof.Prefix
	serve := func() { answer, err = r.ServeProofs(m.FetchProofs) }
	switch {
	case m.Compare != nil:
		serve = func() { answer, err = r.compare(m.Compare) }
		for _, s := range m.Compare.Spans {
			spans = append(spans, s.Prefix)
		}
	case m.FetchProofs == nil:
		return nil, wire.ErrInvalid
	}
	if lost := r.Store.Vouch(m.Store, spans, serve); lost != nil {
		return nil, fmt.Errorf("%w: %w", wire.ErrMissing, lost)
	}
	return answer, err
}

func (r *Reconciler) ServeProofs(m *wire.FetchProofs) (*wire.Proofs, error) {
	page := &wire.Proofs{Proofs: make([]proof.Proof, len(m.Refs))}
	for i, ref := range m.Refs {
		p, err := r.Store.Proof(ref)
		if core.Gone(err) {
			return nil, fmt.Errorf("%w: the proof of %v", wire.ErrMissing, ref)
		} else if err != nil {
			return nil, err
		}
		page.Proofs[i], page.Certificates = *p, r.certifier.WithCertificate(page.Certificates, ref)
	}
	return page, nil
}
