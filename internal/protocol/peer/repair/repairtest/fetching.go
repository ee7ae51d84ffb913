package repairtest

import (
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

// Drain runs p's Fetch until nothing is wanted, and returns how long that took.
func (p *Peer) Drain() time.Duration {
	p.Helper()
	start := p.Clock
	for p.Backlog().Copies > 0 {
		if p.Clock.Sub(start) > time.Hour {
			p.Fatalf("left after an hour: %+v", p.Backlog())
		}
		p.Clock = p.Clock.Add(Must(p.Fetch(p.Link())))
	}
	return p.Clock.Sub(start)
}

// OnFetch makes p answer FetchBlocks by lie.
func (p *Peer) OnFetch(lie func(*wire.FetchBlocks) wire.Message) {
	p.Lie = func(request wire.Message) wire.Message {
		if m, ok := request.(*wire.FetchBlocks); ok {
			return lie(m)
		}
		return nil
	}
}

// FetchWhileFull has a member do a round of fetching each minute, although its store fails them.
func (p *Peer) FetchWhileFull(d time.Duration) {
	for end := p.Clock.Add(d); p.Clock.Before(end); p.Clock = p.Clock.Add(time.Minute) {
		_, _ = p.Fetch(p.Link())
	}
}

// SweepFor has some peers make one sweep each at intervals, for a while. It is quicker than run.
func SweepFor(w *World, d, interval time.Duration, peers ...*Peer) {
	for end := w.Clock.Add(d); w.Clock.Before(end); w.Clock = w.Clock.Add(interval) {
		for _, p := range peers {
			for Must(p.Fetch(p.Link())) == 0 {
				if !p.Sweeping() {
					break
				}
			}
		}
	}
}

func ReportsLoss(p *Peer, r Revision) bool {
	return p.Book.Names(findings.Finding{Kind: findings.Loss, Ref: r.Ref()})
}

func (p *Peer) Sample(r Revision) *wire.Sample {
	return p.Carry(p.Handle(proof.Key{}, &wire.AskSample{Ref: r.Ref(), Leaf: 3})).(*wire.Sample)
}
