package flow

import (
	"math"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
)

// Each unit of a throttle's pressure halves the share of calls that it sends.
const (
	// Pressure rises by pressureGain a second while all calls are signalled. In the simulator, two
	// thirds of that lets queues grow until calls time out, and more leaves servers idle at first.
	pressureGain = 1.5
	// The rate of calls is averaged over sentMemory. Any longer, and a new client would take its first signals for more than they are.
	sentMemory = 1500 * time.Millisecond
	// In about ten seconds the most pressure that there can be fades to what is ignored. With less memory the load swings.
	pressureMemory = 4 * time.Second
	// A caller that seldom calls hears few signals, so each may count for this much.
	mostPerSignal = 2
	// So much pressure is ignored, or a passing backlog would hold calls back.
	freePressure = 0.5
	// A caller that writes ignores so much more for its reads. That is two seconds of signals, in which its writes stop and the backlog drains.
	writesFirst = 3
	// One call in 64 is always sent, to find out whether the overload has ended.
	mostPressure = freePressure + 6
)

// A Throttle holds back a share of a caller's reads and writes to servers that have signalled an overload, by a
// warning or a refusal. To refuse a short request costs a server nearly as much as to answer it, so an overload ends
// only if callers send less. Writes give way to reads. The zero value holds nothing back, and is safe for concurrent use.
type Throttle struct {
	mu      sync.Mutex
	wroteAt time.Time // or last wanted to
	calls   [wire.Write + 1]struct {
		pressure, sent DecayingSum
		turn           float64 // the shares of the calls that were held back since one was sent
	}
}

// Signal takes note of a read or a write that met an overload.
func (t *Throttle) Signal(now time.Time, class wire.Class) {
	t.mu.Lock()
	defer t.mu.Unlock()
	step := min(pressureGain*sentMemory.Seconds()/t.calls[class].sent.Value(now, sentMemory), mostPerSignal)
	raise := func(pressure *DecayingSum, by float64) {
		*pressure = pressure.Plus(now, pressureMemory, by, mostPressure)
	}
	if raise(&t.calls[class].pressure, step); class == wire.Read {
		raise(&t.calls[wire.Write].pressure, step*mostPressure)
	}
}

// Admits reports whether to send a read or a write.
func (t *Throttle) Admits(now time.Time, class wire.Class) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if class == wire.Write {
		t.wroteAt = now
	}
	c := &t.calls[class]
	if c.turn += t.share(now, class); c.turn < 1 {
		return false
	}
	c.turn, c.sent = c.turn-1, c.sent.Plus(now, sentMemory, 1, math.Inf(1))
	return true
}

// Holding reports whether any calls are being held back.
func (t *Throttle) Holding(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.share(now, wire.Write) < 1
}

func (t *Throttle) share(now time.Time, class wire.Class) float64 {
	pressure := t.calls[class].pressure.Value(now, pressureMemory)
	if class == wire.Read && now.Sub(t.wroteAt) < pressureMemory {
		pressure -= writesFirst
	}
	return math.Exp2(-max(pressure-freePressure, 0))
}
