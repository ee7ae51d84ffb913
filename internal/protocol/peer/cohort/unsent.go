package cohort

import (
	"slices"
	"sync"

	"lanternpost.org/lanternpost/proof"
)

// A shard orders the votes and promises of some blocks.
type shard struct {
	sync.Mutex
	unsent map[proof.BlockID]*unsent

	// arriving is held for reading while a proposal is on its way into the store.
	arriving sync.RWMutex
}

// unsent is the votes on one block that are waiting for the disk.
//
// A member votes only above its earlier votes, so that a write is above all
// that was proven before it began. But a vote that has not left can be in no
// proof. Among those the order is free, and rival writers of a busy block need
// not fail for having arrived a moment out of turn.
type unsent struct {
	above proof.Revision // the highest of the block's other votes
	refs  []proof.Ref
}

func (m *Member) shard(block proof.BlockID) *shard {
	return &m.shards[block[len(block)-1]] // a cohort's blocks share their first bytes
}

func (m *Member) lock(block proof.BlockID) (unlock func()) {
	s := m.shard(block)
	s.Lock()
	return s.Unlock
}

// fits reports whether ref is above every vote that has left, and rivals none that has not.
func (s *shard) fits(ref proof.Ref) bool {
	u := s.unsent[ref.Block]
	return u != nil && ref.Revision.After(u.above) &&
		!slices.ContainsFunc(u.refs, func(o proof.Ref) bool { return o.Revision == ref.Revision && o != ref })
}

// begin notes a vote on ref. Highest is the block's highest vote before it.
func (s *shard) begin(ref proof.Ref, highest proof.Revision) {
	if s.unsent == nil {
		s.unsent = make(map[proof.BlockID]*unsent)
	}
	if s.unsent[ref.Block] == nil {
		s.unsent[ref.Block] = &unsent{above: highest}
	}
	u := s.unsent[ref.Block]
	u.refs = append(u.refs, ref)
}

// end must come before the vote on ref leaves, or if it never will.
func (s *shard) end(ref proof.Ref) {
	s.Lock()
	defer s.Unlock()
	u := s.unsent[ref.Block]
	i := slices.Index(u.refs, ref)
	u.refs = slices.Delete(u.refs, i, i+1)
	if len(u.refs) == 0 {
		delete(s.unsent, ref.Block)
	} else if ref.Revision.After(u.above) {
		u.above = ref.Revision
	}
}
