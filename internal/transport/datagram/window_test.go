package datagram

import (
	"testing"
	"time"
)

// Each round trip delivers the whole window, up to what the targets can send.
func TestTheWindowOutgrowsTheSocketOnlyByWhatIsCrossingTheWire(t *testing.T) {
	const capacity, perSecond = 2000, 30_000
	for trip, want := range map[time.Duration][2]int{time.Millisecond: {capacity, capacity + 40}, 200 * time.Millisecond: {6000, capacity + 6100}} {
		w, now := newSharedWindow(capacity), epoch
		for now.Before(epoch.Add(10 * time.Second)) {
			now = now.Add(max(trip/time.Duration(w.fragments()), time.Second/perSecond))
			w.arrived(now, trip, 0)
		}
		if got := w.fragments(); got < want[0] || got > want[1] {
			t.Errorf("at a round trip of %v the window is %d fragments, want %d to %d", trip, got, want[0], want[1])
		}
	}
}
