package steward

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func (s *steward) saveSuccessions() {
	if err := s.successions.Save(); err != nil {
		s.Log.Warn("the change of council is not saved", "err", err)
	}
}

// Stewards from backups that are older than a change of council are a whole council in their own eyes. They would
// turn the newer stewards away, and could not check the peers' epochs. So whoever knows of the change shows it to
// them: a peer when its heartbeat is refused, a steward when it is taken for a stranger, and anyone whom they ask.

// course judges this steward's ledger by all the successions that it knows of.
func (s *steward) course() ledger.Course {
	known := s.verifier.Successions()
	// The signed epochs give a second history away even before its blocks have been replayed.
	for i := range known {
		if e, ok := s.endorser.get(known[i].From); ok && int(e.Council) <= i {
			return ledger.Forked
		}
	}
	return ledger.Query(s.read, func(l *ledger.State) ledger.Course { return l.Course(known) })
}

// hearOfCouncil takes successions, and then the epochs that could not be checked without them.
func (s *steward) hearOfCouncil(m *wire.ShowCouncil) {
	if s.verifier.Follow(m.Successions) == nil {
		s.compare(m.Witnessed)
	}
}

// maxAsked is how many of its ledger's peers a steward asks for successions, or shows an epoch. It takes only one that is honest and still at its address.
const maxAsked = 64

// somePeers returns up to maxAsked of some of the ledger's peers, at random.
func (s *steward) somePeers(of func(*ledger.State) []proof.Key) (peers []proof.Contact) {
	s.read(func(l *ledger.State) {
		ids := of(l)
		rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		for _, id := range ids[:min(len(ids), maxAsked)] {
			peers = append(peers, l.Contact(id))
		}
	})
	return peers
}

// askForSuccessions asks the seeds and some peers, who send no heartbeats to a steward that has retired. It does not wait.
func (s *steward) askForSuccessions() {
	request := &wire.Locate{Successions: len(s.verifier.Successions())}
	watched := func(l *ledger.State) []proof.Key {
		return slices.Collect(maps.Keys(maps.Collect(l.Watched(s.identity.Key()))))
	}
	for _, to := range slices.Concat(s.Genesis.Seeds, s.somePeers(watched)) {
		s.caller.Go(to, request, 2*s.timing.Heartbeat.Std(), func(reply wire.Message, _ error) {
			if located, ok := reply.(*wire.Located); ok {
				_ = s.verifier.Follow(located.Successions) // they prove themselves, or are ignored
			}
		})
	}
}

// showCouncil shows the successions to each colleague who takes this steward for a stranger.
// It looks often enough to reach one that has just started while that still waits for witnesses.
func (s *steward) showCouncil() {
	heartbeat, probe := s.timing.Heartbeat.Std(), new(wire.Endorsements)
	for s.sleep(heartbeat / 2) {
		if s.seat() < 0 || len(s.verifier.Successions()) == 0 {
			continue
		}
		for _, other := range s.verifier.Council() {
			if other.ID == s.identity.Key() {
				continue
			}
			s.caller.Go(other.Contact, probe, heartbeat, func(reply wire.Message, err error) {
				if errors.Is(rpc.NewAnswer(other.Contact, probe, reply, err).Err, wire.ErrForbidden) {
					go s.caller.Go(other.Contact, wire.CouncilOf(s.verifier), council.Timeout, func(wire.Message, error) {})
				}
			})
		}
	}
}

// Contradicts implements comet.Machine. A snapshot that it cannot read is left for Restore to explain.
func (m machine) Contradicts(snapshot []byte) bool {
	offered, err := ledger.Restore(m.Genesis, snapshot)
	return err == nil && (offered.Course(m.verifier.Successions()) == ledger.Forked || m.endorser.contradicts(offered.EpochLog()) ||
		ledger.Query(m.read, func(l *ledger.State) bool { return l.Contradicts(offered) }))
}
