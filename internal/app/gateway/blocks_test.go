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
