package comet

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// The connections break again and again while it checks the blocks that came over them. It would panic.
func TestAStewardThatFetchesBlocksOutlivesItsConnections(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	q := settle(t)
	for q.engines[0].Load().Height() < 120 {
		if err := q.sync(0, time.Minute); err != nil {
			t.Fatal(err)
		}
	}
	q.stop[3]()
	q.start(3, Config{Dir: t.TempDir()})
	e, brokenAt := q.engines[3].Load(), int64(0)
	q.lie(3, func(n *running) {
		if n.ConsensusReactor().WaitSync() && e.Height() > brokenAt {
			for _, s := range e.colleagues() {
				go n.hangUp(s.ID)
			}
			time.Sleep(200 * time.Millisecond)
			brokenAt = e.Height()
		}
	})
	if q.sync(3, time.Minute) != nil {
		t.Errorf("it has not caught up:%v", q)
	}
	if e.Height() < 120 {
		t.Errorf("it is at block %d", e.Height())
	}
}
