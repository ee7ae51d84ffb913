package reclaim_test

import (
	"errors"
	"testing"

	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/proof"
)

func TestACancelBringsBackNothingThatABegunErasureWouldTake(t *testing.T) {
	unsure := errors.New("too few members have answered")
	for name, c := range map[string]struct {
		begun  bool
		asking error
	}{"none has begun": {}, "one has": {begun: true}, "that is not known": {asking: unsure}} {
		s, sweep := buriedAndNeededAgain(t)
		oldest := s.logs[folder][0].Revision()
		s.Write(folder, proof.Change{}, proof.Revision{})
		kept := s.logs[folder][0].Revision()
		s.Write(folder, proof.Change{HideBelow: kept}, kept)
		w := sweep()
		w.Only, w.Writer = folder, s.network.Owner.Key()
		w.BegunErasure = func(string, proof.Revision) (reach proof.Revision, _ error) {
			if c.begun {
				reach = kept
			}
			return reach, c.asking
		}
		n, err := w.Cancel(nil)
		log := s.logs[folder]
		back := log[len(log)-1].Revision() == oldest && len(retention.Standing(log)) == 0
		if want := !c.begun && c.asking == nil; back != want || (n == 1) != want || !errors.Is(err, c.asking) {
			t.Errorf("%s: %d orders are cancelled, and the oldest revision is back: %v; %v", name, n, back, err)
		}
	}
}
