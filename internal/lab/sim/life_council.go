package sim

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/lab/history"
	"lanternpost.org/lanternpost/internal/steward/audit"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// council is the stewards' work that seeded runs do without: hearing accusations, and folding many stamps into one.
type council struct {
	hearings map[hearing]bool // under way
	folding  *fold
	folds    map[proof.Hash]*fold // by a peer's root
}

type hearing struct {
	steward int
	accused proof.Key
}

// A fold is the peers' roots that go into the ledger together.
type fold struct {
	roots []proof.Hash
	due   time.Duration
	tree  proof.Tree
}

func (m *model) openCouncil() {
	m.hearings, m.folds = make(map[hearing]bool), make(map[proof.Hash]*fold)
	for _, s := range m.stewards {
		s.rate, s.state = 1, m.ledger.state // none of them fails, so they can share one copy
	}
	m.after(time.Minute, m.replaceEvicted)
}

// hear has the steward audit an accused peer, by the shipped rule.
func (s *steward) hear(accuser proof.Key, a *wire.Accuse) error {
	item, err := s.verifier.Verify(&a.Proof, proof.At(s.clock()))
	if err != nil {
		return err
	}
	cohort, this := s.state.Cohort(item.Ref().Block), hearing{s.seat, a.Peer}
	if cohort.Seat(a.Peer) < 0 || !s.peerServer.IsHeard(a.Peer) || s.model.hearings[this] {
		return nil
	}
	c := &audit.Case{Accused: s.state.Contact(a.Peer), Item: item, Holders: []proof.Contact{s.state.Contact(accuser)}, Verifier: s.verifier}
	for _, member := range cohort.Members {
		c.Holders = append(c.Holders, s.state.Contact(member.ID))
	}
	s.model.hearings[this] = true
	s.spawn(0, func(t *task) {
		defer delete(s.model.hearings, this)
		if verdict, _ := c.Hear(t); verdict == audit.Guilty {
			s.ledger.attest(s.identity, &record.Convict{Peer: a.Peer, Block: item.Ref().Block})
		}
	})
	return nil
}

// replaceEvicted sends away whom the ledger has evicted, every minute. Newcomers of the same kind take their places.
func (m *model) replaceEvicted() {
	for _, v := range slices.Clone(m.present) {
		if known, _ := m.ledger.state.Peer(v.id); known.Presence == record.Evicted {
			m.note("evicted", v, v.lies)
			m.history.Evictions = append(m.history.Evictions, history.Eviction{At: m.now, Peer: v.name})
			v.depart(false, 0)
		}
	}
	m.after(time.Minute, m.replaceEvicted)
}

// stamp folds roots as often as a real steward does.
func (m *model) stamp(request *wire.Stamp) (*wire.Stamped, error) {
	root := request.Root
	if m.folding == nil {
		f := &fold{due: m.now + m.genesis.Timing.Stamp.Std()/3}
		m.folding = f
		m.after(f.due-m.now, func() {
			m.folding, f.tree = nil, proof.NewTree(f.roots)
			m.ledger.attest(m.stewards[0].identity, &record.Stamps{Root: f.tree.Root()})
		})
	}
	f := m.folds[root]
	if f == nil {
		f = m.folding
		m.folds[root], f.roots = f, append(f.roots, root)
	}
	if wait := f.due + m.genesis.Timing.Heartbeat.Std()/4 - m.now; wait > 0 {
		return &wire.Stamped{Wait: wait}, nil
	}
	at, recorded := m.ledger.stamps[f.tree.Root()]
	if !recorded {
		delete(m.folds, root)
		return nil, wire.ErrBusy
	}
	return m.ledger.reply(at, request, f.tree.Path(slices.Index(f.roots, root)))
}
