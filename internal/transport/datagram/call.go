package datagram

import (
	"net/netip"
	"slices"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"lanternpost.org/lanternpost/internal/flow"
)

// This file holds the steps of a client's call. They need the client's lock, and do no I/O.

type call struct {
	Request
	number   uint64
	path     *path
	deadline flow.Deadline
	started  time.Time // zero while it waits for a share of the window
	flying   int       // the fragments that the shared window counts for it
	firstAsk time.Time // of those that the reply may be an answer to
	lastAsk  time.Time
	movedAt  time.Time // when its progress was last reported
	moved    int       // bytes since then
	credit   int       // bytes that have yet to excuse any time
	seen     int       // the downlink's count of bytes when it was last excused a wait
	asked    time.Time // when the request was sent, retries aside; zero once it has been timed
	retryAt  time.Time
	retries  int  // since the last progress
	repeated bool // at the server's demand, since the last progress
	held     bool // the server has said that it must wait
	editions int  // of the reply, abandoned
	window   int  // asked for with the request
	reply    *assembly
	flight   stopwatch
}

// effects is what is left to do once the client's lock is released.
type effects struct {
	to     netip.AddrPort
	packet []byte // pooled
	done   func([]byte, error)
	reply  []byte
	err    error
}

func (c *Client) start(r Request, p *path, now time.Time) effects {
	c.next++
	call := &call{Request: r, number: c.next, path: p, movedAt: now, seen: c.downlink.bytes, deadline: flow.NewDeadline(now, r.Timeout)}
	c.calls[call.number] = call
	if r.Bulk && (len(c.waiting) > 0 || !c.window.admits()) {
		c.waiting = append(c.waiting, call)
		c.lookAgain(call, now.Add(maxRetryDelay), now)
		return effects{}
	}
	return c.begin(call, now)
}

// probe asks a target for a sign of life, unless that is under way.
func (c *Client) probe(p *path, now time.Time) effects {
	if p.probing {
		return effects{}
	}
	p.probing, p.probed = true, now
	return c.start(Request{Timeout: probeTimeout, Done: func([]byte, error) {}}, p, now)
}

func (c *Client) begin(call *call, now time.Time) effects {
	call.started = now
	return c.request(call, min(call.path.window, c.share(call)), now)
}

// reckon brings up to date what the window counts as on its way to a call. Until its reply has begun, that
// is a guess. A call that has twice brought nothing counts for nothing, or calls to the dead would keep others waiting.
func (c *Client) reckon(call *call) {
	flying := 0
	switch {
	case !call.Long || call.started.IsZero() || c.calls[call.number] != call || call.retries >= 2:
	case call.reply != nil:
		flying = call.reply.flying
	case !call.Bulk:
	case call.retries > 0 || call.held:
		flying = minWindow
	default:
		flying = min(call.window, c.window.usualReply())
	}
	c.window.flying += flying - call.flying
	call.flying = flying
}

// admit begins the waiting calls for which there is room.
func (c *Client) admit(now time.Time) (todo []effects) {
	for len(c.waiting) > 0 && c.window.admits() {
		call := c.waiting[0]
		c.waiting[0], c.waiting = nil, c.waiting[1:]
		if c.calls[call.number] == call {
			c.excuseWait(call, now)
			todo = append(todo, c.begin(call, now))
		}
	}
	return todo
}

// excuse takes note that so many bytes have come since the call's last report, of which some were its own.
func (c *Client) excuse(call *call, bytes, own int, now time.Time) {
	// Fragments come in bursts, so what one burst does not need goes toward the gap that follows it.
	bytes += call.credit
	since := flow.MovingSince(call.movedAt, now, bytes)
	call.credit = min(bytes-int(now.Sub(since).Seconds()*flow.SlowestRate), minWindow*fragmentBytes)
	call.deadline.Excuse(since, now)
	call.movedAt, call.moved, call.seen = now, 0, c.downlink.bytes
	if call.Moved != nil {
		call.Moved(since, own)
	}
}

// queuedBytes returns the bytes that have come since the call's last report, if it can have been behind them.
func (c *Client) queuedBytes(call *call) int {
	if c.downlink.queueing == 0 {
		return 0
	}
	return c.downlink.bytes - call.seen
}

// excuseWait is for a call that has been behind others, as far as those have been moving.
func (c *Client) excuseWait(call *call, now time.Time) {
	if now.Sub(call.movedAt) >= ReportEvery && c.downlink.bytes > call.seen {
		c.excuse(call, c.downlink.bytes-call.seen, call.moved, now)
	}
}

// share returns how many fragments one call may have in flight.
func (c *Client) share(call *call) int {
	return min(max(call.flying+c.window.room(), minWindow), maxWindow)
}

// request sends the request, and asks for the start of the reply or for what it lacks.
func (c *Client) request(call *call, window int, now time.Time) effects {
	want := []span{{0, window}}
	if call.reply != nil {
		want = call.reply.next(c.share(call), now)
	} else if call.Long && window > minWindow {
		want = append(want, paritySpan)
	}
	if call.retries == 0 {
		// A retry asks for little, but the whole flight may yet come, and must not be asked for twice.
		call.asked, call.firstAsk, call.window = now, now, window
	}
	if call.retries == 0 && call.reply == nil {
		call.flight.asked = now
	}
	call.lastAsk = now
	c.expect(call, now)
	return c.ask(call, want, call.Body)
}

func (c *Client) ask(call *call, want []span, body []byte) effects {
	p := call.path
	// Padding raises what may come back at once. In a probe it tests the path's MTU.
	pad := call.Long && !p.hasCookie(call.started) || call.Body == nil
	a := ask{call: call.number, cookie: p.cookie, want: want, request: body}
	if want == nil && body == nil {
		a.report = call.flight.report(p.rtt.Least)
	}
	packet := c.keys.appendAsk(pool.Get(packetBytes)[:0], p.pair, a, pad)
	return effects{to: p.Addr, packet: packet}
}

// expect sets the time by which the call should have made progress.
func (c *Client) expect(call *call, now time.Time) {
	delay := call.path.retryDelay(call.retries, call.Timeout)
	if call.reply != nil && call.retries == 0 {
		// The handler has finished, so there is only the network to wait for.
		delay = min(delay, call.path.lossDelay(call.reply.arriving))
	}
	c.reckon(call)
	c.lookAgain(call, now.Add(delay), now)
}

func (c *Client) lookAgain(call *call, at, now time.Time) {
	call.retryAt = now.Add(min(at.Sub(now), call.deadline.At().Sub(now)))
	c.wakeAt(call.retryAt, now)
}

func (c *Client) wakeAt(t, now time.Time) {
	if c.alarm.IsZero() || t.Before(c.alarm) {
		c.alarm = t
		c.timer.Reset(max(t.Sub(now), timerSlack))
	}
}

func (c *Client) answered(packet []byte, more bool, now time.Time) effects {
	call := c.calls[be.Uint64(packet[1:])]
	if call == nil {
		return effects{}
	}
	p := call.path
	body, authentic := open(p.pair, packet, answerClearBytes)
	a, ok := parseAnswer(body)
	if !authentic || !ok {
		return effects{}
	}
	p.state, p.heard, p.cookie = up, now, a.cookie
	c.heard = now
	if !call.asked.IsZero() {
		p.sample(now.Sub(call.asked), call.retries > 0)
		c.downlink.arrived(call.asked)
		c.silence.heard(p.rtt.Smoothed)
		call.asked = time.Time{}
	}
	switch {
	case call.Body == nil: // a probe
		return c.end(call, nil, nil)
	case a.kind == fragment:
		return c.gather(call, a, more, now)
	case a.kind == parity:
		return c.mend(call, a)
	case a.kind == wait:
		c.wait(call, now)
		return effects{}
	}
	return c.repeat(call, now)
}

// wait takes note that the handler is running, or that its reply is queued.
func (c *Client) wait(call *call, now time.Time) {
	call.repeated, call.held = false, true
	if call.reply == nil {
		c.expect(call, now)
	}
}

// repeat sends the request again as the server demands, but only once until
// that has had some effect: every ask in flight brings the same demand.
func (c *Client) repeat(call *call, now time.Time) effects {
	if call.repeated {
		return effects{}
	}
	if call.reply != nil {
		call.reply.stall()
	}
	call.repeated, call.retries = true, 0
	return c.request(call, min(call.path.window, c.share(call)), now)
}

func (c *Client) gather(call *call, a answer, more bool, now time.Time) effects {
	switch r := call.reply; {
	case a.length <= fragmentBytes:
		return c.end(call, slices.Clone(a.data), nil)
	case !call.Long && fragments(a.length) > minWindow:
		return c.end(call, nil, ErrNoPath) // or one packet would cost us a megabyte
	case r == nil:
		call.reply = newAssembly(a.edition, a.length, call.window, call.firstAsk)
		if call.Bulk {
			c.window.noteReply(fragments(a.length))
		}
		call.reply.retried = call.retries > 0
	case r.edition != a.edition || len(r.data) != a.length:
		call.editions++
		if call.editions > maxEditions {
			return c.end(call, nil, ErrNoPath)
		}
		call.reply = newAssembly(a.edition, a.length, 0, now)
	}
	r := call.reply
	c.downlink.bytes += len(a.data)
	if r.add(a.index, a.data) {
		if a.index < call.window && !r.slots[a.index].repeated && call.editions == 0 {
			call.flight.arrived(now)
		}
		call.repeated, call.retries = false, 0
		// Unless it was asked for once, and the server did not keep it waiting, its time says nothing of our own line.
		if asked, once := r.askedAt(a.index); once && (!call.held || a.index >= call.window) {
			c.downlink.arrived(asked)
			c.downlink.measure(now.Sub(asked) - call.path.rtt.Least)
		}
		c.window.count(r.losses, c.bloated())
		c.window.crossed(now, call.path.rtt.Least)
		r.losses = 0
		if call.moved += len(a.data); now.Sub(call.movedAt) >= ReportEvery {
			c.excuse(call, max(call.moved, c.queuedBytes(call)), call.moved, now)
		}
		c.expect(call, now)
	}
	r.mend()
	if r.missing == 0 {
		return c.end(call, r.data, nil)
	}
	if more || r.short() {
		return effects{}
	}
	if want := r.next(c.share(call), now); want != nil {
		call.lastAsk = now
		c.expect(call, now)
		return c.ask(call, want, nil)
	}
	return effects{}
}

// mend takes the parity of a reply that has begun to come.
func (c *Client) mend(call *call, a answer) effects {
	r := call.reply
	if r == nil || r.edition != a.edition || len(r.data) != a.length {
		return effects{}
	}
	r.parity = slices.Clone(a.data)
	r.mend()
	if r.missing > 0 {
		return effects{}
	}
	return c.end(call, r.data, nil)
}

func (c *Client) overdue(call *call, now time.Time) effects {
	p := call.path
	queued := c.mayBeQueued(call, now)
	// On a line that drops much, our other calls can starve one whose target is known to be sending.
	sending := call.reply != nil || !call.held && p.heard.After(call.started)
	starved := call.Bulk && sending && call.retries > 0 && call.retries < maxStarved
	if call.started.IsZero() || starved || queued && now.Sub(call.firstAsk) > maxRetryDelay/2 {
		c.excuseWait(call, now)
	}
	switch {
	case !now.Before(call.deadline.At()):
		if c.blamesPath(call, now) {
			p.giveUp(now)
		}
		return c.end(call, nil, ErrTimeout)
	case call.started.IsZero():
		c.lookAgain(call, now.Add(maxRetryDelay), now)
		return effects{}
	case queued && call.Body != nil:
		// A probe goes through the same queue, and its answer shows whether this one is still there.
		c.lookAgain(call, now.Add(max(retrySlack/2, min(now.Sub(call.lastAsk)/4, maxRetryDelay))), now)
		return c.probe(p, now)
	case !queued && p.state != up && c.silence.blocks(call.started, now):
		// A path that has worked gets the whole timeout: a busy steward would
		// be no better off if all its callers turned to dialling it.
		p.giveUp(now)
		return c.end(call, nil, ErrNoPath)
	}
	call.retries++
	if call.reply != nil {
		call.reply.stall()
		c.reckon(call)
	}
	return c.request(call, minWindow, now)
}

// blamesPath reports whether a call that has timed out is a reason to turn to streams.
func (c *Client) blamesPath(call *call, now time.Time) bool {
	switch p := call.path; {
	case call.retries == 0, call.Body == nil:
		return false
	case call.Timeout < 2*c.silence.usual:
		return false // nobody answers that quickly just now
	case call.reply != nil || call.repeated:
		return true // answers of one packet prove little if the reply itself does not come
	case p.workedLately(now) && c.heard.After(call.started):
		// Datagrams reach others, so the target is likely dead or swamped.
		// A steward would be no better off if all its callers turned to dialling it.
		return false
	default:
		return p.heard.Before(call.started)
	}
}

func (c *Client) end(call *call, reply []byte, err error) (e effects) {
	delete(c.calls, call.number)
	call.path.probing = call.path.probing && call.Body != nil
	if len(c.calls) == 0 { // or an idle peer would wake a second time for each heartbeat
		c.alarm = time.Time{}
		c.timer.Stop()
	}
	c.reckon(call)
	if r := call.reply; r != nil && !r.short() {
		// A line that loses a packet now and then has no less room for that, so only heavy loss is remembered.
		window := int(r.window)
		if askedTwice := int(r.asked) - len(r.slots); r.missing == 0 && askedTwice*lossTolerance <= 2*len(r.slots) {
			window = max(window, call.path.window*3/2)
		}
		call.path.window = min(window, firstWindow)
		e = c.ask(call, nil, nil) // lets the server drop the reply
	}
	e.done, e.reply, e.err = call.Done, reply, err
	return e
}
