package reclaim_test

import (
	"errors"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/client/reclaim"
	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// retaining is a shelf whose members vote for no more erasures.
type retaining struct{ *shelf }

func (r retaining) Write(name string, change proof.Change, from proof.Revision) error {
	if !change.KeepFrom.IsZero() {
		return wire.ErrRetained
	}
	return r.shelf.Write(name, change, from)
}

// cancelBeside cancels a prune that is void, or no longer due, though an erasure has begun for it. It returns that erasure.
func cancelBeside(t *testing.T, void bool) (s *shelf, erasure proof.Change, n int, err error) {
	s, sweep := buriedAndNeededAgain(t)
	s.Write(folder, proof.Change{}, proof.Revision{})
	prune := proof.Change{HideBelow: s.logs[folder][0].Revision()}
	if void {
		copy(prune.ID[:], retention.DisownedMark)
	}
	s.Write(folder, prune, prune.HideBelow)
	w := sweep()
	w.Collection, w.Only, w.Writer = retaining{s}, folder, s.network.Owner.Key()
	w.BegunErasure = func(string, proof.Revision) (proof.Revision, error) { return prune.HideBelow, nil }
	n, err = w.Cancel(nil)
	return s, proof.Change{KeepFrom: prune.HideBelow}, n, err
}

func TestACancelDoesNotSucceedBesideAnErasureThatItCannotFinish(t *testing.T) {
	for _, void := range []bool{false, true} {
		if s, _, n, err := cancelBeside(t, void); n != 1 || !errors.Is(err, quorum.ErrUnknown) || len(retention.Standing(s.logs[folder])) > 0 {
			t.Errorf("void %v: %d orders are cancelled: %v", void, n, err)
		}
	}
}

func TestNoErasureOutlastsACancelThatCannotFinishIt(t *testing.T) {
	if knownbug.Open(t, "writes-7602", "was back, and has been erased") {
		return
	}
	s, erasure, _, _ := cancelBeside(t, true)
	oldest := s.logs[folder][len(s.logs[folder])-1].Revision()
	back := erasure.KeepFrom.After(oldest) && len(retention.Standing(s.logs[folder])) == 0
	s.Write(folder, erasure, erasure.KeepFrom) // its proof comes
	if back && !slices.ContainsFunc(s.logs[folder], func(v proof.Verified) bool { return v.Revision() == oldest }) {
		t.Errorf("revision %v was back, and has been erased", oldest)
	}
}

func TestOnlyUnfinishedDeletesAndPrunesCountAsOrders(t *testing.T) {
	s, sweep := buriedAndNeededAgain(t)
	some := s.logs[folder][0].Revision()
	for i, c := range []struct {
		name   string
		change proof.Change
		want   int
	}{
		{folder, proof.Change{Deleted: true}, 1},
		{folder, proof.Change{HideBelow: some}, 1},
		{folder, proof.Change{}, 0},
		{folder, proof.Change{KeepFrom: some}, 0},
		{firstName, proof.Change{Deleted: true}, 0},
	} {
		p := s.cohort.Propose(c.name, 100, nil)
		p.Change = c.change
		if got := sweep().OrdersAmong([]*proof.Proposal{p}); len(got) != c.want || slices.ContainsFunc(got, func(w reclaim.Waiting) bool { return w.Writer != p.Writer() }) {
			t.Errorf("case %d: %+v", i, got)
		}
	}
}
