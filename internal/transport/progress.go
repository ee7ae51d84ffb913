package transport

import (
	"io"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/transport/datagram"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A call's timeout bounds its time without progress: see [flow.Deadline].
// This file is how a call on a stream learns of progress, and how its caller does.

// overtaking is how many later calls may have their replies sent ahead of a call's own.
// If bytes move only for calls later than that, the node has passed the call over.
const overtaking = 16

// A Watcher is told that a slow call has been waiting for the line from since until now,
// and how many of its own bytes crossed in that time. It must not block.
type Watcher = func(since time.Time, bytes int)

// Watched returns a caller like n that tells w how its calls are getting on.
func (n *Node) Watched(w Watcher) rpc.Caller { return watched{n, w} }

type watched struct {
	node    *Node
	watcher Watcher
}

func (w watched) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	w.node.resolve(to, outgoing{request, timeout, w.watcher, done})
}

// A gauge is a reader that reports the bytes read now and then. A quick transfer is never reported.
type gauge struct {
	io.Reader
	report func(bytes int)
	since  time.Time
	bytes  int
}

func (g *gauge) Read(b []byte) (int, error) {
	n, err := g.Reader.Read(b)
	g.bytes += n
	if now := time.Now(); n > 0 && now.Sub(g.since) >= datagram.ReportEvery {
		g.report(g.bytes)
		g.since, g.bytes = now, 0
	}
	return n, err
}

// gauged returns r, from which a frame's message is about to be read, with a gauge if that may take long.
func gauged(r io.Reader, h header, report func(bytes int)) io.Reader {
	if h.length <= readBufferBytes {
		return r
	}
	return &gauge{Reader: r, report: report, since: time.Now()}
}

// reporting returns a reader of a request's message that tells the caller how it is coming in.
func (s *session) reporting(r io.Reader, h header) io.Reader {
	return gauged(r, h, func(bytes int) { s.reply(h.call, &wire.Receiving{Bytes: uint32(bytes)}) })
}

// uploaded takes the node's word that it has received more of a call's request, but for no more than there is.
func (l *lane) uploaded(number uint32, bytes int) {
	l.mu.Lock()
	c := l.calls[number]
	if c == nil {
		l.mu.Unlock()
		return
	}
	bytes = min(bytes, c.unsent)
	c.unsent, l.uploading = c.unsent-bytes, max(l.uploading, time.Since(c.made))
	l.mu.Unlock()
	if bytes > 0 {
		l.stream.SetWriteDeadline(time.Now().Add(stallTimeout + time.Second))
		l.moved(number, bytes)
	}
}

// moved takes note that bytes of a call have crossed. That excuses the wait of the calls behind it too.
func (l *lane) moved(number uint32, bytes int) {
	type report struct {
		to    Watcher
		bytes int
	}
	var reports []report
	l.mu.Lock()
	now := time.Now()
	since := flow.MovingSince(l.movedAt, now, l.unreported+bytes)
	l.used, l.movedAt, l.unreported = now, now, 0
	for other, c := range l.calls {
		if int32(number-other) > overtaking {
			continue
		}
		c.deadline.Excuse(since, now)
		if c.watcher != nil && other == number {
			reports = append(reports, report{c.watcher, bytes})
		} else if c.watcher != nil {
			reports = append(reports, report{c.watcher, 0})
		}
	}
	l.mu.Unlock()
	for _, r := range reports {
		r.to(since, r.bytes)
	}
}

// answered takes a call out of the lane, and returns nil if it has timed out. Many short calls
// take as long on a slow line as one long one, so the end of a slow call is progress for the rest.
func (l *lane) answered(h header) *call {
	l.mu.Lock()
	now, c := time.Now(), l.calls[h.call]
	delete(l.calls, h.call)
	slow := c != nil && now.Sub(c.made) >= datagram.ReportEvery
	if slow {
		l.unreported += c.unsent + min(h.length, readBufferBytes)
	}
	due := slow && now.Sub(l.movedAt) >= datagram.ReportEvery
	l.mu.Unlock()
	if due {
		l.moved(h.call, 0)
	}
	return c
}
