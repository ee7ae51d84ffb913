package gateway

import (
	"context"
	"errors"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// leftByGap is the one revision that a gap has left of a block.
type leftByGap client.Block

func (b *leftByGap) Get(_ context.Context, _ string, o client.GetOptions) (*client.Block, error) {
	if o.Strict {
		return nil, errors.Join(client.ErrRefused, client.ErrGap)
	}
	return (*client.Block)(b), nil
}

func TestAStarIsJudgedByWhatIsLeftOnceAGapIsWrittenOff(t *testing.T) {
	for writtenOff, want := range map[bool]error{false: client.ErrGap, true: nil} {
		left := &leftByGap{Revision: proof.Revision{Term: 1, Seq: 1}, Gap: true, Settled: writtenOff}
		if o, err := judge(t.Context(), left, "deed", true, "*", ""); !errors.Is(err, want) || err == nil && o.IfRevision != left.Revision {
			t.Errorf("the gap is written off (%v): the condition is %v, %v", writtenOff, o.IfRevision, err)
		}
	}
}

// hiddenByGap is a block of which a gap has left nothing.
type hiddenByGap struct{}

func (hiddenByGap) Get(_ context.Context, _ string, o client.GetOptions) (*client.Block, error) {
	if o.Strict {
		return nil, errors.Join(client.ErrRefused, client.ErrGap)
	}
	return nil, errors.Join(client.ErrAbsent, client.ErrGap)
}

func TestAFailedConditionHasTheMarksOfWhatItWasJudgedBy(t *testing.T) {
	revision := proof.Revision{Term: 1, Seq: 1}
	for _, c := range []struct {
		block getter
		match string
		want  client.Caveat
	}{
		{hiddenByGap{}, "*", client.Caveat{Gap: true}},
		{&leftByGap{Revision: revision, Gap: true, Settled: true, Anchored: true}, `"1.2", "1.3"`, client.Caveat{Gap: true}},
		{&leftByGap{Revision: revision, Gap: true, Settled: true, Forked: true}, `"1.2", "1.3"`, client.Caveat{Gap: true, Forked: true, Unanchored: true}},
	} {
		if _, err := judge(t.Context(), c.block, "deed", true, c.match, ""); !errors.Is(err, client.ErrConflict) || client.CaveatOf(err) != c.want {
			t.Errorf("If-Match: %s gives %v, want a conflict with %#v", c.match, err, c.want)
		}
	}
}
