// Package headroom lets a daemon trade memory for CPU while it is busy.
//
// Go collects whenever the heap has doubled. A peer's live heap is a few
// megabytes, so under load that is many times a second, and each collection
// has a fixed cost. A higher GOGC would cure that, but would also keep the
// garbage resident through the hours when a volunteer's peer has nothing to do.
package headroom

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// So much garbage may gather between collections, while the process is busy and while it is not.
	busyBytes, calmBytes = 20 << 20, 4 << 20
	// A large heap gets at least this share of itself.
	leastPercent = 40
	// It is busy once two collections come within busyGap, until none comes for calmGap.
	busyGap = 4 * time.Second
	calmGap = 20 * time.Second

	// The runtime scales its least heap by the percentage too.
	leastHeapBytes = 4 << 20
)

// Keep adjusts the collector for the rest of the process's life, unless GOGC is set.
func Keep() {
	if os.Getenv("GOGC") == "" {
		g := new(governor)
		g.calm = time.AfterFunc(calmGap, g.rest)
		g.watch()
	}
}

type governor struct {
	mu   sync.Mutex
	last time.Time // of the latest collection
	busy bool
	calm *time.Timer
}

// watch has collected called after the next collection.
func (g *governor) watch() {
	type sentinel struct{ _ *int } // with a pointer, so that it shares no memory with anything live
	runtime.AddCleanup(new(sentinel), (*governor).collected, g)
}

func (g *governor) collected() {
	g.mu.Lock()
	defer g.mu.Unlock()
	defer g.watch()
	now := time.Now()
	g.busy, g.last = g.busy || now.Sub(g.last) < busyGap, now
	g.adjust()
	if g.busy {
		g.calm.Reset(calmGap)
	}
}

func (g *governor) adjust() {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(heap)
	debug.SetGCPercent(percentFor(heap[0].Value.Uint64(), heap[1].Value.Uint64(), g.busy))
}

// percentFor goes by the part of the heap that has pointers. Blocks cost nothing
// to scan, so a heap full of them is no reason to let as much garbage gather.
func percentFor(liveBytes, scannedBytes uint64, busy bool) int {
	garbage := uint64(calmBytes)
	if busy {
		garbage = max(busyBytes, min(scannedBytes, liveBytes))
	}
	return max(leastPercent, int(100*garbage/max(liveBytes, leastHeapBytes)))
}

// rest gives the headroom back to the system.
func (g *governor) rest() {
	g.mu.Lock()
	defer g.mu.Unlock()
	debug.FreeOSMemory()
	g.busy, g.last = false, time.Time{} // that collection is no sign of work
	g.adjust()
}
