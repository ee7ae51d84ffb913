package datagram

import (
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
)

const (
	// burstTime is how much of the line's time may be taken at once. Routers hold 50 ms and more.
	burstTime = 8 * time.Millisecond
	// The rest leaves at pacingGain times the line's rate. That keeps the line busy, so
	// the caller's report shows its true speed, while only a fifth of the flight has to queue.
	pacingGain = 1.3
)

// A pacer spaces out the packets of all of a server's long replies, since a whole flight at once would overflow the
// router of a narrow line. It sends one flight after another, because flights that took turns would all end as late
// as the last. Only those of a few packets go first: they end a reply of which the rest has arrived.
type pacer struct {
	rate func(time.Time) float64 // see [Host.Rate]; may be nil

	mu      sync.Mutex // is taken after a call's
	bucket  flow.Bucket
	waiting []*Call
	urgent  int  // how many at the front of those have only a few packets
	running bool // or about to
}

// allow returns how many of a call's packets may leave now. If that is not all, it will call [Call.paced] later.
// A call that it has just resumed keeps its place.
func (p *pacer) allow(c *Call, packets int, resumed bool) int {
	if p.rate == nil {
		return packets
	}
	now := time.Now()
	rate := p.rate(now) / wireBytes
	if rate == 0 {
		return packets
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.bucket.Rate, p.bucket.Burst = pacingGain*rate, max(rate*burstTime.Seconds(), 2)
	allowed := 0
	if resumed || !p.running {
		allowed = max(min(packets, int(p.bucket.Level(now))), 0)
		p.bucket.Charge(now, float64(allowed))
	}
	switch {
	case allowed == packets:
		return allowed
	case resumed:
		p.waiting = slices.Insert(p.waiting, p.urgent, c)
	case packets <= minWindow:
		p.waiting = slices.Insert(p.waiting, p.urgent, c)
		p.urgent++
	default:
		p.waiting = append(p.waiting, c)
	}
	if !p.running {
		p.running = true
		time.AfterFunc(p.pause(now), p.run)
	}
	return allowed
}

// pause returns how long it is until enough may leave to be worth a system call.
func (p *pacer) pause(now time.Time) time.Duration {
	return p.bucket.Wait(now, max(p.bucket.Burst/2, 1))
}

func (p *pacer) run() {
	for c := p.next(); c != nil; c = p.next() {
		c.paced()
	}
}

// next returns the call that may send now, or nil after seeing to the next run.
func (p *pacer) next() *Call {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running = len(p.waiting) > 0; !p.running {
		return nil
	}
	if pause := p.pause(time.Now()); pause > 0 {
		time.AfterFunc(pause, p.run)
		return nil
	}
	c := p.waiting[0]
	p.waiting, p.urgent = slices.Delete(p.waiting, 0, 1), max(p.urgent-1, 0)
	return c
}
