package piece

import (
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
)

// Windows, in pieces.
const (
	minWindow = 4
	// firstWindow takes the largest block in one burst. A narrow link soon closes it.
	firstWindow = wire.MaxPieces + minWindow
)

// An Intake is what the hauls of one reader know of the link that they share.
// Without it, each would take the queue that the others cause for a fault of its
// sources, and ask more sources for the same bytes.
//
// It is safe for concurrent use.
type Intake struct {
	mu     sync.Mutex
	window float64 // how many pieces may be on their way
	coming int     // how many are
	times  [5]time.Duration
	timed  int
	lastAt time.Time // when the last of them came
}

// NewIntake returns an Intake that has seen nothing yet.
func NewIntake() *Intake { return &Intake{window: firstWindow} }

// Time notes when a piece, or a reply of about that size, was asked for and when it came.
func (in *Intake) Time(asked, now time.Time) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.patience(now) == 0 {
		in.timed = 0
	}
	in.times[in.timed%len(in.times)] = now.Sub(asked)
	in.timed, in.lastAt = in.timed+1, now
}

// Patience returns how long a piece may take before it is an exception, going by
// the median, which a slow source does not move. It is zero if nothing has come
// for that long, since a queue on our own link would be delivering.
func (in *Intake) Patience(now time.Time) time.Duration {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.patience(now)
}

func (in *Intake) patience(now time.Time) time.Duration {
	times, n := in.times, min(in.timed, len(in.times))
	slices.Sort(times[:n])
	if patience := times[n/2] * 3 / 2; now.Sub(in.lastAt) < patience {
		return patience
	}
	return 0
}

// adapt steers the window to where a third of the pieces are late. A few slow
// sources then do not close it, and a queue that all pieces share does.
func (in *Intake) adapt(late bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if late {
		in.window = max(in.window-1, minWindow)
	} else if 2*float64(in.coming) >= in.window {
		in.window += 0.5
	}
}

// burst returns how many pieces may come at the same moment: only a few
// once the link has shown itself narrow.
func (in *Intake) burst() int {
	in.mu.Lock()
	defer in.mu.Unlock()
	return max(int(in.window)-minWindow, minWindow)
}

// add changes the count of pieces on their way, and reports whether there is room for another.
func (in *Intake) add(pieces int) (room bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.coming += pieces
	return in.coming < int(in.window)
}
