package floors

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
)

// A read raises its block's floor before it answers. The lock is never given up, so the length of the wait decides nothing.
func TestAPausedProcessDoesNotKeepOthersFromRaisingFloors(t *testing.T) {
	if knownbug.Open(t, "reads-7409", "another process keeps the floors locked") {
		return
	}
	path := newPath(t)
	paused := open(t, path)
	f, err := OpenWithin(path, 20*time.Millisecond)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if err := paused.log.lock(); err != nil {
		t.Fatal(err)
	}
	raise(t, f, 0, 1)
	paused.log.unlock()
	expect(t, paused, 0, rev(1))
}
