package seglog

import (
	"sync"
	"sync/atomic"
)

// WriteNextFormat makes new segments of the next version, whose headers have other checksums. Old ones are still read.
var WriteNextFormat atomic.Bool

// nextMarkers has the markers of the segments of that version.
var nextMarkers sync.Map

func versionOf(marker uint64) int {
	if _, next := nextMarkers.Load(marker); next {
		return version + 1
	}
	return version
}

// isNext notes a segment if it is of the next version.
func isNext(v int, marker uint64) bool {
	if v == version+1 {
		nextMarkers.Store(marker, true)
	}
	return v == version+1
}

func newMarker(marker uint64) uint64 {
	if WriteNextFormat.Load() {
		nextMarkers.Store(marker, true)
	}
	return marker
}

func seed(at Position) uint32 {
	if versionOf(at.Marker) == version {
		return at.Offset
	}
	return ^at.Offset
}

// Outdated reports whether the last segment should give way to one of the next version.
func (l *Log) Outdated() bool { return WriteNextFormat.Load() && versionOf(l.last().marker) == version }
