package stewardship

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// seatedAt returns a steward of a network at a level, the seven peers that fill its cohorts, and its clock.
func seatedAt(t *testing.T, level record.Level) (s *Server, peers []proof.Key, now *time.Time) {
	keys := prooftest.New(5, 7)
	g := keys.Genesis
	g.Rules = int(level)
	if err := g.Seal(); err != nil {
		t.Fatal(err)
	}
	var txs []*record.Tx
	token := record.Invite(g.Network, keys.Inviter, prooftest.Secret("token"), record.Offer{For: record.ForPeers, Uses: 7})
	for i := range 7 {
		peer := prooftest.Secret("peer %d", i)
		peers = append(peers, peer.Key())
		txs = append(txs, record.Sign(g.Network, peer, &record.Enrol{Admission: token.Admit(peer.Key()), VotingKey: peer.Key()}))
	}
	l := ledger.New(g)
	for at := g.Created; l.Status().Cohorts == 0; at += 1000 {
		l.Begin(at)
		for _, tx := range txs {
			if checked, err := tx.Check(g); err == nil {
				_ = l.Apply(checked) // a fourth share is refused
			}
		}
		l.End()
		txs = nil
		for _, steward := range keys.Stewards {
			txs = append(txs, l.Duties(steward)...)
		}
	}
	now = new(time.Now())
	return New(Config{
		ID: keys.Stewards[0].Key(), Verifier: proof.NewVerifier(g, 8), Marks: LoadMarks(nil), Read: func(f func(*ledger.State)) { f(l) },
		CaughtUp: func() bool { return true }, Spent: func() *wire.Spent { return new(wire.Spent) },
		Now: func() time.Time { return *now }, LastBlock: func() time.Time { return *now },
	}), peers, now
}

func (s *Server) beatAs(t *testing.T, peer proof.Key, supports record.Level) *wire.Lease {
	reply, err := s.Answer(peer, &wire.Heartbeat{VotingKey: peer, Runs: wire.Program{Supports: supports, Release: "some release"}})
	if err != nil {
		t.Fatal(err)
	}
	return reply.(*wire.Lease)
}

func TestAPeerThatIsTooOldIsToldTheLevelAndIsNotHeard(t *testing.T) {
	s, peers, _ := seatedAt(t, record.Level5)
	if lease := s.beatAs(t, peers[0], record.Level4); lease.Level != record.Level5 || len(lease.Seats) > 0 || s.IsHeard(peers[0]) {
		t.Errorf("an old peer gets %+v, and is heard: %v", lease, s.IsHeard(peers[0]))
	}
	if lease := s.beatAs(t, peers[0], record.Level5); len(lease.Seats) == 0 || !s.IsHeard(peers[0]) {
		t.Errorf("once upgraded it gets %+v", lease)
	}
}

func TestACohortIsShortUnlessTMembersSayNowThatTheySupportTheNextLevel(t *testing.T) {
	s, peers, now := seatedAt(t, record.Level4)
	for _, c := range []struct {
		what     string
		supports []record.Level // of the peers that are heard
		behind   int            // zero if no cohort is short
	}{
		{"nobody has been heard", nil, 7},
		{"four are upgraded", []record.Level{5, 5, 5, 5, 4, 4, 4}, 3},
		{"five are", []record.Level{5, 5, 5, 5, 5, 4, 4}, 0},
		{"one of them is turned back", []record.Level{4, 5, 5, 5, 5, 4, 4}, 3},
		{"five are, and the others are silent", []record.Level{5, 5, 5, 5, 5}, 0},
		{"one of them has fallen silent", []record.Level{5, 5, 5, 5}, 3},
	} {
		*now = now.Add(time.Minute)
		for i, level := range c.supports {
			s.beatAs(t, peers[i], level)
		}
		report := s.Ledger(&wire.AskLedger{WithLevels: true}).Levels
		if report.Short > 0 != (c.behind > 0) || len(report.Example.Behind) != c.behind {
			t.Errorf("when %s, the report is %+v", c.what, report)
		}
	}
}
