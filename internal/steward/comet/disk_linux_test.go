package comet

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
)

func TestAPassingIOErrorAtAllStewardsCostsNoLedger(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const unreadable = "/proc/self/mem" // a read at its start gives EIO
	must := func(errs ...error) {
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	q := settle(t)
	current := func(seat int) string { return filepath.Join(q.engines[seat].Load().Dir, "data", "state.db", "CURRENT") }
	for seat := range q.engines {
		q.stop[seat]()
		must(os.Rename(current(seat), current(seat)+"-kept"), os.Symlink(unreadable, current(seat)))
	}
	for seat := range q.engines {
		q.start(seat, Config{Dir: q.engines[seat].Load().Dir})
		for e, start := q.engines[seat].Load(), time.Now(); !e.Halted(); time.Sleep(10 * time.Millisecond) {
			if _, err := os.Stat(filepath.Join(e.Dir, "damaged")); err == nil || time.Since(start) > time.Minute {
				t.Fatalf("steward %d does not wait for its disk; it has set its data aside: %v", seat, err == nil)
			}
		}
	}
	for seat := range q.engines {
		must(os.Rename(current(seat)+"-kept", current(seat)))
	}
	if q.sync(0, 2*time.Minute) != nil {
		t.Errorf("the disks work again, and no block is agreed:%v", q)
	}
}
