package repairtest

import (
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

func (p *Peer) WantProofs(n int) {
	p.Helper()
	if got := p.Store.Usage().Revisions; got != int64(n) {
		p.Errorf("has %d proofs, want %d", got, n)
	}
}

// Prune commits a revision that orders all before it pruned.
func (w *World) Prune(name string, seq uint64, holders ...*Peer) Revision {
	p := w.Cohort.Propose(name, seq, nil)
	p.KeepFrom = p.Revision
	p.Sign(w.Owner)
	order := Revision{Proof: w.Cohort.Prove(p)}
	for _, holder := range holders {
		holder.Give(order)
	}
	return order
}

// On a dawdlingLink one peer takes its time over some requests, though never so long that they time out.
type DawdlingLink struct {
	*Link
	Who   *Peer
	Delay func(wire.Message) time.Duration
}

func (l DawdlingLink) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	if to.ID == l.Who.ID {
		defer func(usual time.Duration) { l.RoundTrip = usual }(l.RoundTrip)
		l.RoundTrip += l.Delay(request)
	}
	l.Link.Ask(to, request, timeout)
}
