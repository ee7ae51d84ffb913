package datagram

import (
	"time"

	pool "github.com/libp2p/go-buffer-pool"
)

// turnPackets is the most that one turn at the uplink is for: a usual first flight, with its parities.
const turnPackets = firstWindow + maxParities

// WholeBytes is the longest reply that is sent whole and at once, with no turn asked for.
const WholeBytes = minWindow * fragmentBytes

// FlightBytes is the longest reply that a usual first flight carries.
const FlightBytes = firstWindow * fragmentBytes

// send sends fragments, in the order asked. Any that the socket drops will be asked for again.
func (c *Call) send(want []span) {
	count, idle := fragments(len(c.reply)), len(c.queue) == 0
	parityDue := c.redundancy > 0 // once for each ask, however often that names them
	for _, w := range want {
		if w == paritySpan && parityDue && c.credit >= c.redundancy {
			c.queue, c.credit, parityDue = append(c.queue, span{w.first, c.redundancy}), c.credit-c.redundancy, false
		} else if w.count = min(w.count, count-w.first, c.credit); w.count > 0 {
			c.queue, c.credit = append(c.queue, w), c.credit-w.count
		}
	}
	if idle && len(c.queue) > 0 {
		c.pace(false)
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
			c.dropIfUnkept()
			return
		}
		if c.granted = packets; c.sent == 0 {
			c.held = true
		}
		c.pace(false)
	})
	if !c.inLine {
		c.granted = packets
	}
	return !c.inLine
}

// pace sends what may leave of the queue, and sees to the rest.
func (c *Call) pace(resumed bool) {
	for len(c.queue) > 0 && c.takeTurn() {
		allowed := c.granted
		if fragments(len(c.reply)) > minWindow {
			allowed = c.server.pacer.allow(c, c.granted, resumed)
		}
		if allowed > 0 {
			c.transmit(allowed)
		}
		if resumed = false; c.granted > 0 {
			return
		}
	}
	c.dropIfUnkept()
}

func (c *Call) dropIfUnkept() {
	if c.Unkept && c.reply != nil && len(c.queue) == 0 && fragments(len(c.reply)) > minWindow {
		c.drop(true)
	}
}

// paced is called when the pacer has room for more of the call's packets.
func (c *Call) paced() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pace(true)
}

// sendWhole sends a short reply. On a lossy line one more packet follows, if there is room: a parity, or a copy of the only fragment.
func (c *Call) sendWhole(count int, loss float64) {
	want, extra, spare := []span{{0, count}}, min(len(c.reply), fragmentBytes)+answerOverhead, c.server.host.Spare
	if loss > 0 && c.mayDraw(len(c.reply)+count*answerOverhead+extra, 1) && (spare == nil || spare(extra)) {
		if want = append(want, span{0, 1}); count > 1 {
			want[1], c.redundancy = paritySpan, 1
		}
	}
	c.credit = count + 1
	c.send(want)
}

// transmit sends up to so many packets from the queue.
func (c *Call) transmit(packets int) {
	s, sent, bytes := c.server, 0, 0
	a := answer{cookie: c.cookie(), edition: c.edition, length: len(c.reply)}
	if c.sent == 0 {
		c.began = time.Now()
	} else if c.sent < covered(c.want, fragments(len(c.reply))) {
		c.between += int(s.sentBytes.Load() - c.sentBytes)
	}
	room := min(packets, maxBatch) * packetBytes
	batch := pool.Get(room)[:0]
	defer pool.Put(batch)
	for ; len(c.queue) > 0 && sent < packets; sent++ {
		w := &c.queue[0]
		if w.first == paritySpan.first {
			if c.parities == nil {
				c.parities = paritiesOf(c.reply, c.redundancy)
			}
			a.kind, a.index, a.data = parity, w.count-1, c.parities[w.count-1]
		} else {
			a.kind, a.index, a.data = fragment, w.first, c.reply[w.first*fragmentBytes:min((w.first+1)*fragmentBytes, a.length)]
			c.sent++
			w.first++
		}
		bytes += len(a.data)
		if w.count--; w.count == 0 {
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
	c.sentBytes = s.sentBytes.Add(int64(bytes + sent*(wireBytes-fragmentBytes)))
	if c.granted -= sent; c.Moved != nil {
		c.Moved(bytes)
	}
}
