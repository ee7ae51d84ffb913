package comet

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
)

const unreadable = "/proc/self/mem" // a read at its start gives EIO

func TestAPassingIOErrorAtAllStewardsCostsNoLedger(t *testing.T) {
	slow.Test(t)
	t.Parallel()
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

func TestAStewardWithAnUnreadableFileCatchesUpWhenAllStartAtOnce(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	q := settle(t)
	for _, stop := range q.stop {
		stop()
	}
	current := filepath.Join(q.engines[3].Load().Dir, "data", "state.db", "CURRENT")
	if err := errors.Join(os.Remove(current), os.Symlink(unreadable, current)); err != nil {
		t.Fatal(err)
	}
	for seat := range q.engines {
		q.start(seat, Config{Dir: q.engines[seat].Load().Dir})
	}
	q.await(3, func(*Engine) bool { return true })
	if q.sync(3, 2*time.Minute) != nil {
		t.Errorf("three stewards are whole, and no block is agreed:%v", q)
	}
}
