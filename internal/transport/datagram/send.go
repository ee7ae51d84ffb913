package datagram

import (
	"time"

	pool "github.com/libp2p/go-buffer-pool"
)

// A whole flight at once would overflow the router of a narrow line, so a server paces it.
const (
	// burstTime is how much of the line's time a reply may take at once. Routers hold 50 ms and more.
	burstTime = 15 * time.Millisecond
	// The rest leaves at pacingGain times the line's rate. That keeps the line busy, so
	// the caller's report shows its true speed, while only a third of the flight has to queue.
	pacingGain = 1.5
	// turnPackets is the most that one turn at the uplink is for: a usual first flight, with its parity.
	turnPackets = firstWindow + 1
)

// WholeBytes is the longest reply that is sent whole and at once, with no turn asked for.
const WholeBytes = minWindow * fragmentBytes

// send sends fragments, in the order asked. Any that the socket drops will be asked for again.
func (c *Call) send(want []span) {
	count, idle := fragments(len(c.reply)), len(c.queue) == 0
	parityDue := hasParity(count) // once for each ask, however often that names it
	for _, w := range want {
		if w == paritySpan && parityDue && c.credit > 0 {
			c.queue, c.credit, parityDue = append(c.queue, w), c.credit-1, false
		} else if w.count = min(w.count, count-w.first, c.credit); w.count > 0 {
			c.queue, c.credit = append(c.queue, w), c.credit-w.count
		}
	}
	if idle && len(c.queue) > 0 {
		c.pace()
	}
}

// takeTurn reports whether the next packets of the queue may leave. If not, it sees that they do later, or are dropped.
func (c *Call) takeTurn() bool {
	if c.granted > 0 {
		return true
	}
	packets := 0
	for _, w := range c.queue {
		packets += w.count
	}
	if c.Turn == nil || fragments(len(c.reply)) <= minWindow {
		c.granted = packets
		return true
	}
	packets = min(packets, turnPackets)
	c.inLine = !c.Turn(packets*wireBytes, func(granted bool) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.inLine = false; !granted || len(c.queue) == 0 {
			c.queue = nil // the caller will ask again
			return
		}
		if c.granted = packets; c.sent == 0 {
			c.began, c.held = time.Now(), true
		}
		c.pace()
	})
	if !c.inLine {
		c.granted = packets
	}
	return !c.inLine
}

// pace sends a burst from the queue, and sees to the next.
func (c *Call) pace() {
	if !c.takeTurn() {
		return
	}
	burst, rate := maxWindow, 0.0
	if c.server.host.Rate != nil && fragments(len(c.reply)) > minWindow {
		rate = c.server.host.Rate(time.Now())
	}
	if rate > 0 {
		burst = max(int(rate*burstTime.Seconds())/wireBytes, 1)
	}
	burst = min(burst, c.granted)
	if c.transmit(burst); len(c.queue) == 0 {
		return
	}
	var pause time.Duration
	if rate > 0 {
		pause = time.Duration(float64(burst*wireBytes) / (pacingGain * rate) * float64(time.Second))
	}
	time.AfterFunc(pause, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if len(c.queue) > 0 {
			c.pace()
		}
	})
}

// transmit sends up to so many packets from the queue.
func (c *Call) transmit(packets int) {
	s, sent, bytes := c.server, 0, 0
	a := answer{cookie: c.cookie(), edition: c.edition, length: len(c.reply)}
	room := min(fragments(len(c.reply)), maxBatch) * packetBytes
	batch := pool.Get(room)[:0]
	defer pool.Put(batch)
	for ; len(c.queue) > 0 && sent < packets; sent++ {
		w := &c.queue[0]
		if *w == paritySpan {
			a.kind, a.index, a.data = parity, 0, make([]byte, fragmentBytes)
			addParity(a.data, c.reply)
		} else {
			a.kind, a.index, a.data = fragment, w.first, c.reply[w.first*fragmentBytes:min((w.first+1)*fragmentBytes, a.length)]
			c.sent++
		}
		bytes += len(a.data)
		if w.first, w.count = w.first+1, w.count-1; w.count == 0 {
			c.queue = c.queue[1:]
		}
		// All the packets of a batch must be full, but for the last.
		if batch = s.keys.appendAnswer(batch, c.pair, c.key.number, a); len(batch) == room || len(a.data) < fragmentBytes {
			s.socket.send(c.key.addr, batch)
			batch = batch[:0]
		}
	}
	if len(batch) > 0 {
		s.socket.send(c.key.addr, batch)
	}
	if c.granted -= sent; c.Moved != nil {
		c.Moved(bytes)
	}
}
