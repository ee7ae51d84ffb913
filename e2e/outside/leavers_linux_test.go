package outside

import (
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// With the quick timers, a copy outlives its seat by quickGrace. Its holder then waits for the receipt of every member, for up to quickWait.
const quickGrace, quickWait = 30 * time.Second, 3 * quickGrace

// leave has some peers leave amid outages, and deletes each one's folder as soon as the command says that it may.
//
// The outages go on until all have left, or patience is over. By then every grace must have ended. But a later term may
// begin the wait for receipts again, and each restart brings a term. So that wait is counted from the end of the outages.
func (s *storm) leave(peers []*node, outagesUntil func(over func() bool)) {
	var leaving sync.WaitGroup
	defer leaving.Wait()
	var gone atomic.Int32
	began := now()
	for _, peer := range peers {
		s.tell("leave", peer)
		leaving.Go(func() {
			defer gone.Add(1)
			r := execute(patience+quickWait, []string{"LANTERNPOST_HOME=" + peer.Dir}, nil, "lanternpost", "leave")
			s.t.Logf("leave returns after %.0f s", (now() - began).Seconds())
			if r.code != done {
				s.t.Errorf("%s: %v", peer.Dir, r)
			} else if err := os.RemoveAll(peer.Dir); err != nil {
				s.t.Error(err)
			}
		})
	}
	seatsAreDue := sync.OnceFunc(func() { leaving.Go(func() { s.wantUnseated(peers) }) })
	outagesUntil(func() bool {
		if now() > began+patience-quickGrace {
			seatsAreDue()
		}
		return int(gone.Load()) == len(peers) || now() > began+patience
	})
	seatsAreDue()
	leaving.Wait()
	for _, peer := range peers {
		s.awaitEnd(peer.process)
	}
}

// wantUnseated asks at once where some folders are, which are enough to lie in every cohort. None of the peers may sit there.
func (s *storm) wantUnseated(peers []*node) {
	const enough = 24
	var names []string
	for _, c := range s.load.calls() {
		if c.saved() && c.OnParent && len(names) < enough && !slices.Contains(names, c.Block) {
			names = append(names, c.Block)
		}
	}
	var asking sync.WaitGroup
	var answers atomic.Int32
	for _, name := range names {
		asking.Go(func() {
			var where struct{ Cohort []string }
			if s.asStranger("where", name, "--json").decode(&where) != nil || len(where.Cohort) == 0 {
				return
			}
			answers.Add(1)
			for _, peer := range peers {
				if slices.Contains(where.Cohort, peer.ID) {
					s.t.Errorf("%s is leaving, and still sits in the cohort of %s", peer.Dir, name)
				}
			}
		})
	}
	if asking.Wait(); answers.Load() < enough/2 {
		s.t.Errorf("only %d of %d folders were found, which does not show who has seats", answers.Load(), len(names))
	}
}
