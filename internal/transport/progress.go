package transport

import (
	"context"
	"io"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/transport/datagram"
	"lanternpost.org/lanternpost/internal/transport/p2p"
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
// Once ctx is done, those that are for a block's bytes may end with [context.Canceled].
func (n *Node) Watched(ctx context.Context, w Watcher) rpc.Caller {
	return &watched{node: n, ctx: ctx, watcher: w}
}

type watched struct {
	node    *Node
	ctx     context.Context
	watcher Watcher
	pieces  sync.Map // from each unanswered request for a piece to its context.CancelFunc
}

func (w *watched) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	o := outgoing{request, timeout, w.watcher, w.ctx, done}
	if rpc.Is[*wire.FetchPiece](request) {
		wanted, cancel := context.WithCancel(w.ctx)
		w.pieces.Store(request, cancel)
		o.wanted, o.done = wanted, func(reply wire.Message, err error) {
			w.Withdraw(request)
			done(reply, err)
		}
	}
	w.node.resolve(to, o)
}

// Withdraw implements [rpc.Withdrawer], for requests for pieces.
func (w *watched) Withdraw(request wire.Message) {
	if cancel, ok := w.pieces.LoadAndDelete(request); ok {
		cancel.(context.CancelFunc)()
	}
}

// A receipts sends a session's wire.Receiving. While the stream is young that is as often as it
// has grown by an eighth, so that the caller's window opens quickly, and later ten times a second.
type receipts struct {
	mu              sync.Mutex
	total, reported int64
	due             bool
}

// received takes note of bytes read from the session's stream.
func (s *session) received(bytes int) {
	r := &s.receipts
	r.mu.Lock()
	r.total += int64(bytes)
	owed := r.total - r.reported
	now := owed >= max(flow.ReceiptBytes, r.total/8)
	if !now && !r.due && owed >= flow.ReceiptBytes {
		r.due = true
		time.AfterFunc(datagram.ReportEvery, s.sendReceipt)
	}
	r.mu.Unlock()
	if now {
		s.sendReceipt()
	}
}

func (s *session) sendReceipt() {
	r := &s.receipts
	r.mu.Lock()
	total, owed := r.total, r.total > r.reported
	r.reported, r.due = total, false
	r.mu.Unlock()
	if owed {
		s.reply(0, &wire.Receiving{Total: total})
	}
}

// A windowedStream is a pipeline's stream, whose Write keeps to the pipeline's window.
type windowedStream struct {
	p2p.Stream
	pipeline *pipeline
}

func (w windowedStream) Write(b []byte) (written int, err error) {
	for l := w.pipeline; written < len(b) && err == nil; {
		l.mu.Lock()
		n, ended := l.window.Take(time.Now(), len(b)-written), l.err
		l.mu.Unlock()
		switch {
		case ended != nil:
			return written, ended
		case n > 0:
			n, err = w.Stream.Write(b[written : written+n])
			written += n
		default:
			select {
			case <-l.opened:
			case <-time.After(stallTimeout):
				err = errTimeout
			}
		}
	}
	return written, err
}

// wakeWriter is for when the pipeline's window has opened, or the pipeline has ended.
func (l *pipeline) wakeWriter() {
	select {
	case l.opened <- struct{}{}:
	default:
	}
}

// uploaded takes note of how much of the stream the node has had. That is progress for the calls that it had not had whole.
func (l *pipeline) uploaded(total int64) {
	l.mu.Lock()
	now := time.Now()
	from, to := l.window.Acknowledge(now, total)
	l.wakeWriter()
	if to == from {
		l.mu.Unlock()
		return
	}
	l.stream.SetWriteDeadline(now.Add(stallTimeout + time.Second))
	l.excuseAndUnlock(now, int(to-from), func(_ uint32, c *call) (int, bool) {
		l.slow = l.slow || c.end > from && now.Sub(c.made) >= loneTimeout
		return int(max(min(c.end, to)-max(c.start, from), 0)), c.end > from
	})
}

// downloaded takes note of bytes of a call's reply, and of the replies before it. That is progress for the calls behind it too.
func (l *pipeline) downloaded(number uint32, own int) {
	l.mu.Lock()
	bytes := own + l.unreported
	l.unreported = 0
	l.excuseAndUnlock(time.Now(), bytes, func(other uint32, _ *call) (int, bool) {
		if other == number {
			return own, true
		}
		return 0, int32(number-other) <= overtaking
	})
}

// excuseAndUnlock excuses the time that so many bytes account for to the calls that were waiting for them.
func (l *pipeline) excuseAndUnlock(now time.Time, bytes int, waited func(number uint32, c *call) (own int, ok bool)) {
	var reports []func()
	for number, c := range l.calls {
		if own, ok := waited(number, c); ok && now.Sub(c.made) >= datagram.ReportEvery {
			since := flow.MovingSince(c.movedAt, now, bytes)
			c.deadline.Excuse(since, now)
			c.movedAt, l.used = now, now
			if c.watcher != nil {
				reports = append(reports, func() { c.watcher(since, own) })
			}
		}
	}
	l.movedAt, l.silentSince = now, time.Time{}
	l.mu.Unlock()
	for _, report := range reports {
		report()
	}
}

// answered takes a call out of the pipeline, and returns nil if it has timed out. Many short replies
// take as long on a slow line as one long one, so the end of a slow call is progress for the rest.
func (l *pipeline) answered(h header) *call {
	l.mu.Lock()
	now, c := time.Now(), l.calls[h.call]
	delete(l.calls, h.call)
	l.silentSince = time.Time{}
	slow := c != nil && now.Sub(c.made) >= datagram.ReportEvery
	if slow {
		l.unreported += min(h.length, wire.PieceBytes)
	}
	due := slow && now.Sub(l.movedAt) >= datagram.ReportEvery
	l.mu.Unlock()
	if due {
		l.downloaded(h.call, 0)
	}
	return c
}

// A gauge reads a reply, and tells its pipeline now and then how far it has got. A quick one is never reported.
type gauge struct {
	io.Reader
	pipeline *pipeline
	call     uint32
	since    time.Time
	bytes    int
}

func (g *gauge) Read(b []byte) (int, error) {
	n, err := g.Reader.Read(b)
	g.bytes += n
	if now := time.Now(); n > 0 && now.Sub(g.since) >= datagram.ReportEvery {
		g.pipeline.downloaded(g.call, g.bytes)
		g.since, g.bytes = now, 0
	}
	return n, err
}

// gauged returns r, from which a reply is about to be read, with a gauge if that may take long.
func (l *pipeline) gauged(r io.Reader, h header) io.Reader {
	if h.length <= readBufferBytes {
		return r
	}
	return &gauge{Reader: r, pipeline: l, call: h.call, since: time.Now()}
}
