package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A conviction counts for the length of an Outage, so that the stewards' rare
// mistakes do not add up to a quorum over the years.
type conviction struct {
	steward proof.Key
	at      proof.Time
}

func (s *State) convict(seat int, b *record.Convict) (change, error) {
	p := s.peers[b.Peer]
	switch {
	case p == nil:
		return nil, fmt.Errorf("%w: %s is not a peer", ErrEvidence, b.Peer.Short())
	case p.Presence == record.Evicted:
		return nil, ErrStale
	}
	return func() {
		council := s.Council()
		p.convictions = slices.DeleteFunc(p.convictions, func(c conviction) bool {
			by := council.Seat(c.steward)
			return by < 0 || by == seat || c.at.Add(s.timing.Outage) <= s.clock.now
		})
		p.convictions = append(p.convictions, conviction{council[seat].ID, s.clock.now})
		if len(p.convictions) >= council.Quorum() {
			s.evict(p, record.Report{Event: record.EvictedByAudit, Block: b.Block, Detail: b.Detail})
		}
	}, nil
}

func (s *State) fork(sender proof.Key, b *record.Fork) (change, error) {
	if s.Council().Seat(sender) < 0 {
		if _, err := s.admitted(sender); err != nil {
			return nil, err
		}
	}
	one, err1 := s.verify(&b.A)
	other, err2 := s.verify(&b.B)
	if err := errors.Join(err1, err2); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrEvidence, err)
	}
	signers := proof.DoubleSigners(one, other)
	if len(signers) == 0 {
		return nil, fmt.Errorf("%w: the proofs are not a fork", ErrEvidence)
	}
	var guilty []*peer
	for _, id := range signers {
		if p, err := s.admitted(id); err == nil && one.Revision().Term > p.absolved {
			guilty = append(guilty, p)
		}
	}
	if len(guilty) == 0 {
		return nil, ErrStale
	}
	return func() {
		for _, p := range guilty {
			s.evict(p, record.Report{
				Event: record.EvictedForFork, Block: one.Ref().Block, Prefix: b.A.Charter.Prefix, Term: b.A.Charter.Term,
				Detail: fmt.Sprintf("voted for two proposals at revision %v", one.Revision()),
			})
		}
	}, nil
}

// verify insists on a charter that retired stewards cannot have forged, since
// they could name in it any peer, with a voting key of their own.
func (s *State) verify(p *proof.Proof) (proof.Verified, error) {
	if err := s.verifier.CheckCharter(&p.Charter); err != nil {
		return proof.Verified{}, err
	}
	return s.verifier.Verify(p, s.Date())
}

func (s *State) evict(p *peer, why record.Report) {
	s.update(p, func() { p.Presence, p.convictions = record.Evicted, nil })
	why.Peer = p.ID
	s.report(why)
}

// evictByMotion is for what no audit can prove, such as a peer that always pleads that it is busy.
func (s *State) evictByMotion(id proof.Key) (change, error) {
	switch p := s.peers[id]; {
	case p == nil:
		return nil, fmt.Errorf("%w: %s is not a peer", ErrEvidence, id.Short())
	case p.Presence == record.Evicted:
		return nil, fmt.Errorf("%w: %s is evicted already", ErrStale, id.Short())
	default:
		return func() { s.evict(p, record.Report{Event: record.EvictedByMotion}) }, nil
	}
}

// pardon undoes an eviction. The peer may have gone long ago, so it counts as absent
// until the stewards hear it. One that the ledger has forgotten needs a new invitation too.
func (s *State) pardon(id proof.Key) (change, error) {
	if known, _ := s.Peer(id); known.Presence != record.Evicted {
		return nil, fmt.Errorf("%w: %s is not an evicted peer", ErrStale, id.Short())
	}
	return func() {
		delete(s.memory.banned, id)
		if p := s.peers[id]; p != nil {
			s.update(p, func() { p.Presence, p.silentTo, p.absolved = record.Absent, 1<<len(s.Council())-1, s.history.epochs })
		}
		s.report(record.Report{Event: record.Pardoned, Peer: id})
	}, nil
}

// maxReports is how many reports are kept of each event, so that a flood of one
// cannot push out another.
const maxReports = 1024

type reports struct {
	kept   [record.Events][]record.Report
	counts [record.Events]uint64

	acknowledged proof.Term // the epoch up to which the stewards have acknowledged losses
	accepted     uint64     // how many write-offs there had been by then
}

func (s *State) report(r record.Report) {
	s.reports.counts[r.Event]++
	for _, n := range s.reports.counts {
		r.Number += n
	}
	r.Time = s.Date()
	kept := append(s.reports.kept[r.Event], r)
	s.reports.kept[r.Event] = kept[max(len(kept)-maxReports, 0):]
	s.outcome.Reports = append(s.outcome.Reports, r)
}

// Reports returns, oldest first, up to limit of the kept reports numbered above after.
func (s *State) Reports(after uint64, limit int) []record.Report {
	all := slices.Concat(s.reports.kept[:]...)
	all = slices.DeleteFunc(all, func(r record.Report) bool { return r.Number <= after })
	slices.SortFunc(all, func(a, b record.Report) int { return cmp.Compare(a.Number, b.Number) })
	return all[:min(limit, len(all))]
}
