package reclaim_test

import (
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/protocol/client/reclaim"
	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

const folder, space, firstName, secondName = "folder", "chunk/", "chunk/first", "chunk/second"

// A shelf is a collection in memory, and its layout. It has one folder of one chunk, which can be kept under two names.
type shelf struct {
	*testing.T
	network *prooftest.Network
	cohort  *prooftest.Cohort
	seq     uint64
	logs    map[string][]proof.Verified
	pending []*proof.Proposal
	gap     proof.Gap
}

// buriedAndNeededAgain returns one where a write of the chunk was cut short, and has been ordered deleted. The folder has since been added whole.
func buriedAndNeededAgain(t *testing.T) (*shelf, func() *reclaim.Sweep) {
	network := prooftest.New(3, 4)
	s := &shelf{T: t, network: network, cohort: network.Seat(proof.Prefix{}), seq: 1, logs: map[string][]proof.Verified{}}
	s.pending = append(s.pending, s.cohort.Propose(firstName, s.seq, []byte("content")))
	s.Bury(firstName, proof.Change{Deleted: true, HideBelow: s.pending[0].Revision.Next()})
	s.Write(secondName, proof.Change{}, proof.Revision{})
	s.Write(folder, proof.Change{}, proof.Revision{})
	entry := &record.Collection{Owner: network.Owner.Key()}
	entry.Retention.Chosen = true
	return s, func() *reclaim.Sweep {
		rules := retention.Rules{Entry: entry, Timing: &network.Genesis.Timing, Date: 2 * network.Now}
		return &reclaim.Sweep{Collection: s, Layout: s, Rules: rules, Scope: record.Scope{Prunes: true}}
	}
}

func (s *shelf) Names(string) (names []wire.Named, confirmed bool, _ error) {
	for name, log := range s.logs {
		names = append(names, wire.Named{Name: name, Deleted: log[0].Proof().Proposal.Deleted, Past: wire.Past{Orders: true, Content: true}})
	}
	return names, true, nil
}

func (s *shelf) Write(name string, change proof.Change, _ proof.Revision) error {
	var data []byte
	if s.seq++; !change.Deleted {
		data = []byte("content")
	}
	p := s.cohort.Propose(name, s.seq, data)
	change.Size, change.Content = p.Size, p.Content
	p.Change = change
	p.Sign(s.network.Owner)
	v, err := s.network.Verifier().Verify(s.cohort.Prove(p), 0)
	if err != nil {
		s.Fatal(err)
	}
	s.logs[name] = slices.DeleteFunc(slices.Insert(s.logs[name], 0, v), func(v proof.Verified) bool { return change.KeepFrom.After(v.Revision()) })
	s.pending = slices.DeleteFunc(s.pending, func(p *proof.Proposal) bool { return p.Name == name && change.KeepFrom.After(p.Revision) })
	return nil
}

func (s *shelf) Bury(name string, change proof.Change) error {
	return s.Write(name, change, proof.Revision{})
}

func (s *shelf) Log(name string) ([]proof.Verified, proof.Gap, error) {
	return s.logs[name], s.gap, nil
}
func (s *shelf) Unfinished() []*proof.Proposal                   { return s.pending }
func (*shelf) Permit(string, proof.Change) error                 { return nil }
func (*shelf) Space(string) string                               { return space }
func (*shelf) Enrolled(string) ([]string, error)                 { return nil, nil }
func (*shelf) TrustsListing() bool                               { return false }
func (*shelf) Begun() ([]string, error)                          { return nil, nil }
func (*shelf) Holds(name string, _ proof.Revision) (bool, error) { return name == secondName, nil }

func (*shelf) Each(n int, f func(int)) {
	for i := range n {
		f(i)
	}
}

func (*shelf) Chunk(name string) (id, of string) {
	if name == folder {
		return "", ""
	}
	return firstName, space
}

func (*shelf) Walker() func(string, proof.Revision, int, func(string)) (string, error) {
	return func(_ string, _ proof.Revision, _ int, visit func(string)) (string, error) {
		visit(firstName)
		return space, nil
	}
}

func TestAnUnfinishedChunkIsErasedWithItsFolderThoughItWasNeededAgain(t *testing.T) {
	s, sweep := buriedAndNeededAgain(t)
	if r, err := sweep().Run(); err != nil || r.Next != 0 || len(r.Kept) > 0 || len(s.pending) == 0 {
		t.Errorf("while the chunk is needed, a sweep gives %+v, %v, and leaves %d unfinished writes", r, err, len(s.pending))
	}
	if orders, _, err := sweep().Orders(); err != nil || len(orders) > 0 {
		t.Errorf("nothing waits, and yet the orders are %+v, %v", orders, err)
	}
	s.Write(folder, proof.Change{Deleted: true}, proof.Revision{})
	if r, err := sweep().Run(); err != nil || r.FreedBytes == 0 || len(s.pending) > 0 {
		t.Errorf("after the delete, a sweep gives %+v, %v, and leaves %d unfinished writes", r, err, len(s.pending))
	}
}

func TestAnOrderAgainstANeededChunkIsCancelledIfAGapMayHideItsContent(t *testing.T) {
	s, sweep := buriedAndNeededAgain(t)
	s.gap.To = s.network.NextTerm()
	if _, err := sweep().Run(); err != nil || len(retention.Standing(s.logs[firstName])) > 0 {
		t.Errorf("the order still stands: %v", err)
	}
}
