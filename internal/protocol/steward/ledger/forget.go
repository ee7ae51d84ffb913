package ledger

import (
	"cmp"
	"slices"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// maxFormer is how many peers are remembered besides those that are present. A
// small network never gets there. At full size, with every newcomer a new
// identity, it is ten days' worth, which outlasts the wait for a write-off.
const maxFormer = 500_000

// A memory is what must outlast the records of peers.
type memory struct {
	maxFormer int

	banned  map[proof.Key]struct{} // evicted peers whose records are gone
	horizon proof.Term             // every forgotten enrolment was signed before this epoch
}

func newMemory() memory {
	return memory{maxFormer: maxFormer, banned: make(map[proof.Key]struct{})}
}

func (p *peer) former() bool {
	return len(p.seats) == 0 && (p.Leaving || p.Presence == record.Absent || p.Presence == record.Evicted)
}

// makeRoom forgets the peers that have been gone longest, if there are too many.
// It takes many at once, because that means a pass over all of them.
func (s *State) makeRoom() {
	m := &s.memory
	if len(s.roll) < s.census[record.Live]+s.census[record.Silent]+m.maxFormer {
		return
	}
	former := slices.DeleteFunc(slices.Clone(s.roll), func(p *peer) bool { return !p.former() })
	slices.SortStableFunc(former, func(a, b *peer) int { return cmp.Compare(a.changed, b.changed) })
	for _, p := range former[:min(len(former), m.maxFormer/16+1)] {
		if p.Presence == record.Evicted {
			m.banned[p.ID] = struct{}{}
		}
		m.horizon = max(m.horizon, p.changed+1)
		s.count(p, -1)
		s.silences.cancel(p.ID)
		s.turns.cancel(p.ID)
		delete(s.peers, p.ID)
	}
	forgotten := func(p *peer) bool { return s.peers[p.ID] == nil }
	s.roll = slices.DeleteFunc(s.roll, forgotten)
	for i := range s.byID {
		s.byID[i] = slices.DeleteFunc(s.byID[i], forgotten)
	}
}
