package sim

import (
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/protocol/client/reclaim"
	"lanternpost.org/lanternpost/proof"
)

// unsealed takes a plain log for a final one.
type unsealed struct{ *shelf }

func (u unsealed) Log(name string) ([]proof.Verified, proof.Gap, error) {
	return u.judge.takenAsFinal(u.plainLog(name))
}

func TestASweepWithoutItsSealIsCaught(t *testing.T) {
	slow.EvenIfShort(t)
	wantCaught(t, func(s *reclaim.Sweep) { s.Collection = unsealed{s.Collection.(*shelf)} })
}
