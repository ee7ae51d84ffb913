package transport

import (
	"bufio"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	pool "github.com/libp2p/go-buffer-pool"
	ma "github.com/multiformats/go-multiaddr"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/transport/p2p"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

const (
	readBufferBytes = 4 << 10
	// graceBytes of short replies may wait on a stream beyond the budget, so
	// that a node with no room left can still say so.
	graceBytes = 64 << 10
)

var (
	busy          = &wire.Failure{Reason: wire.ErrBusy, Detail: "too many calls at once"}
	starting      = &wire.Failure{Reason: wire.ErrBusy, Detail: "not serving yet"}
	errNotReading = errors.New("the caller does not read its replies")
)

// A session answers the requests that arrive on one stream.
type session struct {
	node    *Node
	from    proof.Key
	addr    ma.Multiaddr
	account proof.Key // in the budget
	class   wire.Class
	stream  p2p.Stream
	budget  *budget
	outbox  outbox
	docket  *docket
	window  *window
	working atomic.Int32 // workers that have yet to post their replies

	mu      sync.Mutex
	queued  int // bytes in the outbox
	charged int // how many of them the budget has granted
}

// accept serves a stream that another node has opened.
func (n *Node) accept(from proof.Key, addr ma.Multiaddr, class wire.Class, st p2p.Stream) {
	s := &session{node: n, from: from, addr: addr, account: p2p.AccountOf(from, p2p.IP(addr)), class: class, stream: st, budget: n.budgets[class]}
	s.docket, s.window = n.dockets[class], newWindow(class)
	s.outbox.written, s.outbox.sent = s.unqueue, &n.out[class]
	started := n.crew.do(func() {
		err := s.run()
		if errors.Is(err, codec.ErrOversized) {
			s.fine(junkFine, junkFine)
		}
		st.Close()
		n.log.Debug("stream ended", "from", from.Short(), "class", class, "err", err)
	})
	if !started {
		st.Close()
	}
}

func (s *session) run() error {
	r := bufio.NewReaderSize(s.stream, readBufferBytes)
	var extended time.Time
	for first := true; ; first = false {
		s.window.await()
		if err := s.payFine(); err != nil {
			return err
		}
		// Callers close idle streams; this deadline is for those that vanish.
		if time.Since(extended) > time.Second {
			extended = time.Now()
			s.stream.SetReadDeadline(extended.Add(abandonTimeout))
		}
		h, err := readHeader(r)
		if first && errors.Is(err, errVersion) { // later, a worker might be writing too
			s.node.noteVersion(s.from, err)
			s.tellVersion(r)
		}
		if err != nil {
			return err
		}
		s.node.in[s.class].Add(uint64(headerBytes + h.length))
		if h.length > r.Buffered() {
			extended = time.Time{}
			s.stream.SetReadDeadline(time.Now().Add(stallTimeout))
		}
		if err := s.receive(r, h); err != nil {
			return err
		}
	}
}

// tellVersion lets the caller hang up first, since closing would discard what it has not read.
func (s *session) tellVersion(r *bufio.Reader) {
	deadline := time.Now().Add(stallTimeout)
	s.stream.SetWriteDeadline(deadline)
	s.stream.SetReadDeadline(deadline)
	s.stream.Write([]byte{wire.Version})
	r.Discard(headerBytes + wire.MaxMessageBytes)
}

// receive admits or refuses one request. It never waits for the caller to read.
func (s *session) receive(r *bufio.Reader, h header) error {
	waited, err := s.payToll()
	if err != nil {
		return err
	}
	cost := load{calls: 1, bytes: h.length}
	if waited || !s.budget.take(s.account, cost) {
		s.judge(h.length, busy)
		s.reply(h.call, busy)
		_, err := r.Discard(h.length)
		return err
	}
	j := job{header: h}
	if j.body, err = readBody(r, h, s.class == wire.Write); err != nil {
		s.budget.give(s.account, cost)
		return err
	}
	j.request, err = wire.Decode(j.body)
	s.window.take(j.weight())
	if err != nil || s.node.answersInline(j.request) {
		if s.answer(j, err) {
			s.node.crew.do(s.flush)
		}
		return nil
	}
	s.working.Add(1)
	s.node.crew.do(func() {
		attend := s.answer(j, nil)
		// With no other reply to send them with, a worker need not wake anyone to write its own.
		if last := s.working.Add(-1) == 0; attend && last {
			s.flush()
		} else if attend {
			s.node.crew.do(s.flush)
		}
	})
	return nil
}

// A job is a request that has been admitted.
type job struct {
	header
	body    []byte
	request wire.Message
}

// answer handles a job, which failed to decode if err is set. If it returns true, the caller must see that flush is called.
func (s *session) answer(j job, err error) (attend bool) {
	if s.class == wire.Write { // whose bytes no handler keeps
		defer pool.Put(j.body)
	}
	defer s.window.give(j.weight())
	reply := s.node.handle(s.from, s.class, j.request, err)
	s.budget.give(s.account, load{calls: 1, bytes: j.length})
	s.judge(j.length, reply)
	return s.post(j.call, reply)
}

// handle answers a request that arrived in class, or failed to decode with err.
func (n *Node) handle(from proof.Key, class wire.Class, request wire.Message, err error) wire.Message {
	handler := n.handler.Load()
	switch {
	case err != nil:
		return wire.Fail(fmt.Errorf("%w: %w", wire.ErrInvalid, err))
	case wire.ClassOf(request) != class:
		return wire.Fail(fmt.Errorf("%w: %T sent as %v traffic", wire.ErrInvalid, request, class))
	case handler == nil:
		return starting
	}
	if bundle, ok := request.(*wire.Bundle); ok {
		return n.handleBundle(from, bundle)
	}
	if s := n.shortcutFor(request); s != nil {
		began := time.Since(n.started)
		defer n.timeQuery(s, began)
	}
	return orUnsupported((*handler).Handle(from, request), request)
}

func orUnsupported(reply, request wire.Message) wire.Message {
	if reply == nil {
		return wire.Fail(fmt.Errorf("%w: %T", wire.ErrUnsupported, request))
	}
	return reply
}

func (s *session) reply(call uint32, m wire.Message) {
	if s.post(call, m) {
		s.node.crew.do(s.flush)
	}
}

// post queues m, or a refusal if there is no room for it. If it returns true, the caller must see that flush is called.
func (s *session) post(call uint32, m wire.Message) (attend bool) {
	frame, err := newFrame(m)
	wire.Recycle(m)
	switch {
	case err != nil:
		return s.post(call, &wire.Failure{Reason: wire.ErrInternal, Detail: err.Error()})
	case s.queue(len(frame)):
		return s.outbox.push(parcel{frame: frame}, call)
	case m != busy:
		pool.Put(frame)
		return s.post(call, busy)
	default:
		s.node.log.Debug("dropping a stream", "from", s.from.Short(), "err", errNotReading)
		s.stream.Close()
		return false
	}
}

func (s *session) flush() { s.outbox.flush(s.stream) }

// queue finds room for a reply.
func (s *session) queue(bytes int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queued+bytes-s.charged > graceBytes || bytes > readBufferBytes {
		if !s.budget.take(s.account, load{bytes: bytes}) {
			return false
		}
		s.charged += bytes
	}
	s.queued += bytes
	s.window.take(load{bytes: bytes})
	return true
}

func (s *session) unqueue(bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queued -= bytes
	s.window.give(load{bytes: bytes})
	if over := s.charged - s.queued; over > 0 {
		s.charged -= over
		s.budget.give(s.account, load{bytes: over})
	}
}
