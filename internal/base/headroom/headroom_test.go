package headroom

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
)

func gcPercent() uint64 {
	sample := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// A governor watches for the rest of the process's life, so a test that is repeated must not start a second.
var theGovernor = sync.OnceValue(func() *governor {
	g := &governor{calm: time.NewTimer(time.Hour)}
	g.watch()
	return g
})

func TestHeadroomComesWithWorkAndGoesWithIt(t *testing.T) {
	g := theGovernor()
	g.rest()
	for gcPercent() <= 100 {
		runtime.GC()
	}
	g.rest()
	if got := gcPercent(); got > 100 {
		t.Errorf("GOGC is %d at rest", got)
	}
}

func TestALargeHeapGetsNoMoreThanUsual(t *testing.T) {
	if got := percentFor(3*busyBytes, 4*busyBytes, true); got != 100 {
		t.Errorf("GOGC is %d", got)
	}
	if got := percentFor(3*busyBytes, busyBytes/2, true); got != leastPercent {
		t.Errorf("GOGC is %d for a heap of blocks", got)
	}
}

// P85 allows a gateway its cache, and a chunk for each of 1,024 connections.
func TestHeadroomKeepsAGatewayOfStalledDownloadsWithinItsBound(t *testing.T) {
	if knownbug.Open(t, "archive-852", `the heap may grow to \d+ MiB`) {
		return
	}
	const cacheMiB, liveMiB = 16, 16 + 1000
	if goal := liveMiB * (100 + percentFor(liveMiB<<20, 0, false)) / 100; goal > cacheMiB+1024 {
		t.Errorf("the heap may grow to %d MiB", goal)
	}
}
