package stewardship

import (
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
)

// Ledger tells a survey how the ledger stands. It leaves Stalled to whoever runs the consensus.
func (s *Server) Ledger(m *wire.AskLedger) *wire.Ledger {
	reply := &wire.Ledger{Unheard: s.Unheard(), Equivocation: s.Verifier.Equivocation()}
	s.Read(func(l *ledger.State) {
		reply.Status, reply.Successions = l.Status(), l.Successions()
		reply.Reports, reply.More = Page(l.Reports(m.AfterReport, wire.MaxReports+1), wire.MaxReports)
		if m.WithLevels {
			reply.Levels = s.levelReport(l)
		}
	})
	return reply
}

// maxScanned bounds the work for one page of peers, most of which may have gone.
const maxScanned = 16 * wire.MaxPeers

// pageSeats ends a page early, since the seats of large peers would not all fit in a message.
const pageSeats = 64 * wire.MaxPeers

func (s *Server) listPeers(m *wire.ListPeers) *wire.Peers {
	reply, seats := &wire.Peers{More: true}, 0
	s.Read(func(l *ledger.State) {
		for after, scanned := m.After, 0; reply.More && scanned < maxScanned && len(reply.Peers) < wire.MaxPeers; {
			var peers []record.Peer
			room := min(wire.MaxPeers-len(reply.Peers), maxScanned-scanned)
			peers, reply.More = Page(l.Peers(after, room+1), room)
			for _, p := range peers {
				if seats >= pageSeats {
					reply.More = true
					return
				}
				after, scanned = p.ID, scanned+1
				if listed := s.listed(l, p); !m.SkipGone || !listed.Gone() || scanned == maxScanned {
					reply.Peers, seats = append(reply.Peers, listed), seats+len(listed.Seats)
				}
			}
		}
	})
	return reply
}

func (s *Server) listed(l *ledger.State, p record.Peer) wire.ListedPeer {
	listed := wire.ListedPeer{Peer: p, Share: l.Share(p.ID), Runs: s.liveness.lastSign(p.ID).runs, AwayFor: l.AwayFor(p.ID)}
	seats, _ := Page(l.Seats(p.ID), wire.MaxSeats)
	for _, ch := range seats {
		listed.Seats = append(listed.Seats, ch.Prefix)
	}
	// The ledger stops watching a leaver with its last seat, and so would list it as live for ever.
	if p.Leaving && p.Presence == record.Live && len(seats) == 0 && !s.IsHeard(p.ID) {
		listed.Presence = record.Absent
	}
	return listed
}
