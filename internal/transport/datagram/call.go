package datagram

import (
	"context"
	"net/netip"
	"slices"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"lanternpost.org/lanternpost/internal/flow"
)

// This file holds the steps of a client's call. They need the client's lock, and do no I/O.

type call struct {
	Request
	number  uint64
	path    *path
	started time.Time // zero while it waits for room in the window
	window  int       // the fragments that the request asks for
	flying  int       // the fragments that the shared window counts for it
	reply   *assembly
	flight  stopwatch
	unwatch func() bool // stops watching Wanted; may be nil

	trip     flow.RTT  // to the target, as far as it is known
	asked    time.Time // when the request was sent, retries aside
	answered bool      // something has come since then
	since    time.Time // when it last asked for anything, or made progress
	lookAt   time.Time // when the timer is to look at it
	retries  int       // since the last progress
	repeated bool      // at the server's demand, since the last progress
	held     bool      // the server has said that it must wait
	parity   bool      // the request asked for parities
	passed   bool      // the request carried the client's pass
	repeats  int       // at the server's demand, in all
	editions int       // of the reply, abandoned

	deadline flow.Deadline
	movedAt  time.Time // when its progress was last reported
	moved    int       // bytes since then
	credit   int       // bytes that have yet to excuse any time
	seen     int       // the window's count of bytes at that time
}

// effects is what is left to do once the client's lock is released.
type effects struct {
	to     netip.AddrPort
	packet []byte // pooled
	twice  bool   // send it twice
	trial  func()
	done   func([]byte, error)
	reply  []byte
	err    error
}

func (c *Client) start(r Request, p *path, now time.Time) effects {
	c.next++
	call := &call{Request: r, number: c.next, path: p, movedAt: now, seen: c.window.bytes, deadline: flow.NewDeadline(now, r.Timeout)}
	if c.calls[call.number] = call; !r.Bulk {
		p.calls++
	}
	if r.Wanted != nil && !p.Addr.Addr().IsLoopback() { // where no reply waits for a line
		call.unwatch = context.AfterFunc(r.Wanted, func() { c.abandon(call) })
	}
	if r.Bulk && (len(c.waiting) > 0 || !c.window.admits()) && !c.window.hasPlaceFor(p) {
		c.Peers.Setbacks.Count(flow.WindowFull)
		c.waiting, call.since = append(c.waiting, call), now
		c.Peers.Backlogged.Store(true)
		c.expect(call, now)
		return effects{}
	}
	call.started = now
	return c.request(call, now)
}

// probe asks a target for a sign of life, unless that is under way. A check is always sent: see [Client.question].
func (c *Client) probe(p *path, check bool, now time.Time) effects {
	if p.probing && !check {
		return effects{}
	}
	p.probing, p.probed = true, now
	return c.start(Request{Timeout: probeTimeout, check: check, Done: func([]byte, error) {}}, p, now)
}

// reckon brings up to date what the window counts as on its way to a call. Until its reply has begun, that
// is a guess. A call that has twice brought nothing counts for nothing, or calls to the dead would keep others waiting.
func (c *Client) reckon(call *call) {
	flying := 0
	switch {
	case !call.Long || call.started.IsZero() || call.retries >= 2:
	case call.reply != nil:
		flying = call.reply.flying
	case call.Bulk && call.held:
		flying = minWindow
	case call.Page:
		flying = min(call.window, c.window.usualPage.fragments())
	case call.Bulk:
		flying = min(call.window, c.window.usual.fragments())
	}
	c.window.count(call.path, flying-call.flying)
	call.flying = flying
}

// admit begins the waiting calls for which there is room.
func (c *Client) admit(now time.Time) (todo []effects) {
	for call := c.nextWaiting(); call != nil; call = c.nextWaiting() {
		switch {
		case c.calls[call.number] != call:
		case call.abandoned():
			todo = append(todo, c.end(call, nil, context.Canceled))
		default:
			c.excuseWait(call, now)
			call.started = now
			todo = append(todo, c.request(call, now))
		}
	}
	if len(c.waiting) == 0 && c.Peers.Backlogged.Load() {
		c.Peers.Backlogged.Store(false)
	}
	return todo
}

// nextWaiting takes the next call that may begin out of the queue, or returns nil.
func (c *Client) nextWaiting() *call {
	if len(c.waiting) > 0 && c.window.admits() {
		next := c.waiting[0]
		c.waiting[0], c.waiting = nil, c.waiting[1:]
		return next
	}
	if !c.window.vacated || c.window.targets >= leastTargets {
		return nil
	}
	i := slices.IndexFunc(c.waiting, func(waiting *call) bool { return c.window.hasPlaceFor(waiting.path) })
	if i < 0 {
		c.window.vacated = false
		return nil
	}
	next := c.waiting[i]
	c.waiting = slices.Delete(c.waiting, i, i+1)
	return next
}

func (call *call) isProbe() bool { return call.Body == nil && !call.ping }

func (call *call) abandoned() bool { return call.Wanted != nil && call.Wanted.Err() != nil }

// excuse takes note that so many bytes have come since the call's last report, for it or ahead of it.
func (c *Client) excuse(call *call, bytes int, now time.Time) {
	// Fragments come in bursts, so what one burst does not need goes toward the gap that follows it.
	bytes += call.credit
	since := flow.MovingSince(call.movedAt, now, bytes)
	call.credit = min(bytes-int(now.Sub(since).Seconds()*flow.SlowestRate), minWindow*fragmentBytes)
	call.deadline.Excuse(since, now)
	if call.Moved != nil {
		call.Moved(since, call.moved)
	}
	call.movedAt, call.moved, call.seen = now, 0, c.window.bytes
}

// excuseWait is for a call that has been behind others, as far as those have been moving.
func (c *Client) excuseWait(call *call, now time.Time) {
	if now.Sub(call.movedAt) >= ReportEvery && c.window.bytes > call.seen {
		c.excuse(call, c.window.bytes-call.seen, now)
	}
}

// share returns how many fragments one call may have in flight.
func (c *Client) share(call *call) int {
	return max(min(call.flying+c.window.roomFor(call.path), maxWindow, c.socket.capacity), minWindow)
}

// request sends the request, and asks for the start of the reply or for the tail of what is on its way.
func (c *Client) request(call *call, now time.Time) effects {
	if call.retries == 0 && call.reply == nil {
		call.window, call.asked, call.answered = min(firstWindow, c.share(call)), now, false
		if call.Page { // many may have been admitted as short ones
			call.window = min(call.window, max(2*c.window.usualPage.fragments(), minWindow))
		}
		call.trip = c.Peers.RoundTrip(call.path.ID)
		// On a line that our own calls have filled, parities would cost more time than they save.
		call.parity = call.Long && call.window > minWindow && len(c.waiting) == 0
		if p := call.path; p.timed.IsZero() && len(p.untimed) < maxUntimed {
			p.untimed = append(p.untimed, call)
		}
	}
	want := []span{{0, call.window}}
	if call.reply != nil {
		want = call.reply.tail(now)
	} else if call.parity {
		want = append(want, paritySpan)
	}
	call.since = now
	c.expect(call, now)
	e := c.ask(call, want, call.Body)
	// A full line loses packets too, and there a copy would do harm.
	e.twice = call.Urgent && len(e.packet) <= packetBytes/2 && len(c.waiting) == 0 && c.window.queueing == 0 && call.retries <= 1 && c.loss.towards(e.to) > 0
	return e
}

func (c *Client) ask(call *call, want []span, body []byte) effects {
	p := call.path
	a := ask{call: call.number, cookie: p.cookie, want: want, request: body}
	stranger := call.Long && body != nil && !p.hasCookie(call.started)
	if call.passed = body != nil && !p.hasCookie(call.started) && len(c.pass) > 0 && len(body)+len(c.pass)+2 <= MaxRequestBytes; call.passed {
		a.pass = c.pass
	}
	if want == nil && body == nil {
		a.report = call.flight.report(call.asked, call.trip.Least)
	}
	// Padding raises what may come back at once. In a probe it tests the path's MTU.
	pad := stranger && !call.passed || call.isProbe()
	whole := call.retries == 0 && !stranger
	return effects{to: p.Addr, packet: c.keys.appendAsks(pool.Get(packetBytes * (1 + len(body)/MaxRequestBytes))[:0], p, a, pad, whole)}
}

// due returns the time by which a call should have made progress.
func (c *Client) due(call *call) time.Time {
	switch {
	case call.ping:
		return call.deadline.At()
	case call.started.IsZero():
		return call.since.Add(maxRetryDelay)
	case call.Patient && call.reply == nil && call.path.state == up:
		return call.since.Add(max(call.Timeout/8<<min(call.retries, 1), retryDelay(call.trip, call.retries, call.Timeout)))
	case call.reply != nil && call.retries == 0:
		return c.behindQueue(call, lossDelay(call.trip, call.reply.arriving), 2*c.window.queueing)
	}
	timeout := call.Timeout
	if call.reply != nil && len(call.reply.slots) > firstWindow {
		timeout = min(timeout, keptTimeout) // or the server would drop the reply, and the next may be of another edition
	}
	return c.behindQueue(call, retryDelay(call.trip, call.retries, timeout), min(2*c.window.queueing, timeout/4))
}

// behindQueue returns when a call has waited for delay, and for the queue on our own line.
// That was measured a while ago, and has ended if nothing at all has come for the same delay.
func (c *Client) behindQueue(call *call, delay, queue time.Duration) time.Time {
	return call.since.Add(delay + min(queue, max(c.heard.Sub(call.since), 0)))
}

// expect has the timer look at a call when it is due.
func (c *Client) expect(call *call, now time.Time) {
	c.reckon(call)
	if call.lookAt = c.due(call); call.deadline.At().Before(call.lookAt) {
		call.lookAt = call.deadline.At()
	}
	if at := c.trialAt(call); at.After(now) && at.Before(call.lookAt) {
		call.lookAt = at
	}
	if at := call.path.doubt.next; at.After(now) && at.Before(call.lookAt) {
		call.lookAt = at
	}
	c.wakeAt(call.lookAt, now)
}

func (c *Client) wakeAt(t, now time.Time) {
	if c.alarm.IsZero() || t.Before(c.alarm) {
		c.alarm = t
		c.timer.Reset(max(t.Sub(now), timerSlack))
	}
}

func (c *Client) answered(packet []byte, more bool, now time.Time) effects {
	call := c.calls[be.Uint64(packet[1:])]
	if call == nil || call.started.IsZero() { // a target can guess the number of a call that has yet to be sent
		return effects{}
	}
	p := call.path
	body, authentic := open(p.pair, packet, answerClearBytes)
	a, ok := parseAnswer(body)
	if !authentic || !ok {
		return effects{}
	}
	if call.isProbe() {
		p.state, p.doubt = up, doubt{rest: now.Add(probeTimeout)}
	} else if p.state != bypassed {
		p.state = up
	}
	p.heard, p.cookie = now, a.cookie
	if call.check { // its answer is short, and so does not show that replies get through to us
		return c.end(call, nil, nil)
	}
	if c.noteHeard(now); !p.common {
		c.witness = p
	}
	if !call.answered {
		c.time(call, a.kind == wait, now)
	}
	switch {
	case call.Body == nil: // a probe
		return c.end(call, nil, nil)
	case a.kind == fragment:
		return c.gather(call, a, more, now)
	case a.kind == parity:
		return c.mend(call, a, now)
	case a.kind == wait:
		if held := flow.NewDeadline(call.started, heldTimeout); call.Bulk && held.At().After(call.deadline.At()) {
			call.deadline = held
		}
		call.repeated, call.held = false, true
		c.reckon(call)
		return effects{}
	}
	return c.repeat(call, now)
}

// time takes note of how long a request took to be answered. If it was retried, that is only a bound.
// It counts all the same, or a path slower than the retries would never be timed.
//
// A client's reads keep its table of peers up to date, so a sample goes there only for want of a recent one.
//
// A server that stalls says to wait whenever it is asked again. That times only our own retries, and does not end its silence.
func (c *Client) time(call *call, toldToWait bool, now time.Time) {
	call.answered = true
	stalls := toldToWait && (call.retries > 0 || c.Peers.Get(call.path.ID).Silent)
	if p := call.path; !stalls && now.Sub(p.timed) >= timeEvery {
		call.trip = c.Peers.Answered(p.ID, call.asked, now).RTT
		if p.timed.IsZero() { // the calls that left with this one were timed by a guess
			for _, other := range p.untimed {
				if !other.answered && c.calls[other.number] == other {
					other.trip = call.trip
					c.expect(other, now)
				}
			}
		}
		p.timed, p.untimed = now, nil
	}
	call.trip.Least = min(call.trip.Least, now.Sub(call.asked))
}

// repeat sends the request again as the server demands, but only once until
// that has had some effect: every ask in flight brings the same demand.
func (c *Client) repeat(call *call, now time.Time) effects {
	if call.repeated || call.repeats >= maxRepeats+call.progress() { // beyond that it is left to the timer
		return effects{}
	}
	if call.repeats++; call.repeats == 1 { // the round trip for a cookie is progress, but a server can demand any number
		call.deadline.Excuse(call.asked, now)
	}
	c.Peers.Setbacks.Count(flow.Challenged)
	c.passRefused = c.passRefused || call.passed
	call.repeated, call.retries = true, 0
	return c.request(call, now)
}

// progress returns how many times the length of its request a call has had of its reply.
func (call *call) progress() int {
	if r := call.reply; r != nil {
		return (len(r.slots) - r.missing) * fragmentBytes / max(len(call.Body), fragmentBytes)
	}
	return 0
}

func (c *Client) gather(call *call, a answer, more bool, now time.Time) effects {
	if call.Page && call.reply == nil {
		c.window.usualPage.note(fragments(a.length))
	}
	switch r := call.reply; {
	case a.length <= fragmentBytes:
		return c.end(call, slices.Clone(a.data), nil)
	case !call.Long && fragments(a.length) > minWindow:
		return c.end(call, nil, ErrNoPath) // or one packet would cost us a megabyte
	case r == nil:
		call.reply = newAssembly(a.edition, a.length, call.window, call.asked)
		call.held = call.held || call.retries > 0 // either way, its time says nothing of our own line
		if call.Bulk && !call.Page {
			c.window.usual.note(fragments(a.length))
		}
	case r.edition != a.edition || len(r.data) != a.length:
		call.editions++
		if call.editions > maxEditions {
			return c.end(call, nil, ErrNoPath)
		}
		call.reply = newAssembly(a.edition, a.length, 0, now)
	}
	r := call.reply
	c.window.bytes += len(a.data)
	if s := &r.slots[a.index]; !s.have {
		inFirstFlight := s.order > 0 && s.order <= r.first
		if inFirstFlight && call.retries == 0 || inFirstFlight && call.flight.fragments == 0 {
			call.flight.arrived(now, a.index)
		}
		if s.order > 0 && !s.repeated && call.retries == 0 && !(inFirstFlight && call.held) {
			c.window.measure(r.age(a.index, now) - call.trip.Least)
		}
		c.window.arrived(now, call.trip.Least, r.add(a.index, a.data, now, call.trip.Least))
		call.repeated, call.retries, call.since = false, 0, now
		if call.moved += len(a.data); now.Sub(call.movedAt) >= ReportEvery && c.window.queueing > 0 {
			c.excuseWait(call, now)
		} else if now.Sub(call.movedAt) >= ReportEvery {
			c.excuse(call, call.moved, now)
		}
	}
	return c.proceed(call, more, now)
}

// mend takes a parity of a reply that has begun to come. Parity 0 is the last of its flight.
func (c *Client) mend(call *call, a answer, now time.Time) effects {
	r := call.reply
	if r == nil || r.edition != a.edition || len(r.data) != a.length {
		return effects{}
	}
	if r.addParity(a.index, a.data); a.index == 0 {
		r.giveUp(r.first)
	}
	return c.proceed(call, false, now)
}

// proceed ends a call whose reply is whole, or asks for more of it unless more is at hand.
func (c *Client) proceed(call *call, more bool, now time.Time) (e effects) {
	r := call.reply
	r.mend()
	switch {
	case r.missing == 0:
		return c.end(call, r.data, nil)
	case more:
		return e
	case call.abandoned():
		return c.end(call, nil, context.Canceled)
	case !r.short() && !(call.parity && r.awaitsParity()):
		losses := len(r.lost)
		if want := r.next(c.share(call), now); want != nil {
			// To lose one of a few stragglers again would cost another round trip, and a second copy costs next to nothing.
			// That is not so on a full line, where every reply loses some.
			e, call.since = c.ask(call, want, nil), now
			e.twice = losses > 0 && len(c.waiting) == 0 && covered(want, len(r.slots)) <= tailFragments
		}
	}
	c.expect(call, now)
	return e
}

// look is what the timer does with a call. It asks again for what is overdue, or gives up.
func (c *Client) look(call *call, now time.Time) effects {
	p := call.path
	// On a narrow line our other calls can hold up, or starve, one whose target is known to be sending.
	sending := call.reply != nil || !call.held && p.heard.After(call.started)
	if call.started.IsZero() || !call.ping && call.retries < maxStarved && (call.Bulk && sending && call.retries > 0 || c.window.queueing > 0) {
		c.excuseWait(call, now)
	}
	switch {
	case call.abandoned():
		return c.end(call, nil, context.Canceled)
	case !now.Before(call.deadline.At()):
		if c.blamesPath(call) {
			p.giveUp(now)
		}
		return c.end(call, nil, ErrTimeout)
	case call.started.IsZero():
		call.since = now
		fallthrough
	case now.Before(c.due(call)): // the queue on our line has grown, or is still delivering
		c.expect(call, now)
		return effects{}
	case p.state != up && c.seemsBlocked(call, now):
		p.giveUp(now)
		return c.end(call, nil, ErrNoPath)
	}
	c.Peers.Setbacks.Count(flow.Retransmitted)
	call.retries++
	call.repeated = call.repeated && len(call.Body) <= MaxRequestBytes // or parts that were lost twice would never be sent again
	return c.request(call, now)
}

// blamesPath reports whether a call that has timed out is a reason to turn to streams.
// The silence of a target that has answered before is not: it may be dead or swamped, and only a trial can tell.
func (c *Client) blamesPath(call *call) bool {
	switch {
	case call.retries == 0, call.Body == nil:
		return false
	case call.Timeout < 2*c.Peers.Anyone.Lately():
		return false // nobody answers that quickly just now
	case call.reply != nil || call.repeated:
		return true // answers of one packet prove little if the reply itself does not come
	default:
		return call.path.heard.IsZero()
	}
}

func (c *Client) end(call *call, reply []byte, err error) (e effects) {
	if delete(c.calls, call.number); !call.Bulk {
		call.path.calls--
	}
	call.path.probing = call.path.probing && !call.isProbe()
	if len(c.calls) == 0 { // or an idle peer would wake a second time for each heartbeat
		c.alarm = time.Time{}
		c.timer.Stop()
		c.window.usualPage = firstGuess() // the next list may be of any length
	}
	if call.unwatch != nil {
		call.unwatch()
	}
	if call.flight.fragments > 0 {
		c.loss.note(call.flight.report(call.asked, 0))
	}
	c.window.count(call.path, -call.flying)
	if r := call.reply; r != nil && !r.short() || r == nil && reply == nil && (call.held || call.abandoned() && !call.started.IsZero()) {
		e = c.ask(call, nil, nil) // lets the server drop the reply, or not send it
	}
	e.done, e.reply, e.err = call.Done, reply, err
	return e
}
