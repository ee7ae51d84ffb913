package peer

import (
	"cmp"
	"sync/atomic"
	"time"
)

const (
	// refillTime is how long a peer's line may take to carry all that it stores. At a rotation of 5% an hour
	// a seat changes hands every 20 hours, so that leaves over two thirds of the line to readers and writers.
	refillTime = 6 * time.Hour
	// The line's speed is the mean of the last meterMemory seconds or so in which it was known, once there are meterWarmUp of them.
	meterWarmUp, meterMemory = 15, 3600
)

// capacity returns what the peer tells the ledger that it can hold, or zero for no limit. Seats go by capacity, and
// each brings its share of the reads and writes. So a peer on a slow line claims less than its disk could take.
func (p *Peer) capacity() int64 {
	disk, line := p.config.MaxDiskBytes, p.line.bytesPerSecond.Load()*int64(refillTime.Seconds())
	return min(cmp.Or(disk, line), cmp.Or(line, disk))
}

// A lineMeter remembers the speed of the peer's uplink through the times in which nothing fills it.
type lineMeter struct {
	samples        int
	mean           float64
	bytesPerSecond atomic.Int64 // zero until it is known
}

// sample is called once a second, by one goroutine, with the speed or with zero.
func (m *lineMeter) sample(bytesPerSecond float64) {
	if bytesPerSecond == 0 {
		return
	}
	m.samples = min(m.samples+1, meterMemory)
	if m.mean += (bytesPerSecond - m.mean) / float64(m.samples); m.samples >= meterWarmUp {
		m.bytesPerSecond.Store(int64(m.mean))
	}
}
