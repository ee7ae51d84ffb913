package transport

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	pool "github.com/libp2p/go-buffer-pool"
	ma "github.com/multiformats/go-multiaddr"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/transport/p2p"
	"lanternpost.org/lanternpost/internal/transport/site"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	readBufferBytes = 4 << 10
	// graceBytes of short replies may wait on a stream without a charge, so
	// that a node with no room left can still say so.
	graceBytes = 16 << 10
	// A request's buffer starts with at most firstBodyBytes, and grows by bodyGrowth each time that it is full.
	// So to announce a long request holds next to nothing, and the copying costs a third of its length.
	firstBodyBytes = 17 << 10
	bodyGrowth     = 4
)

var (
	starting      = &wire.Failure{Reason: wire.ErrBusy, Detail: "not serving yet"}
	noMemory      = &wire.Failure{Reason: wire.ErrBusy, Detail: "no memory to spare for this call"}
	errNotReading = errors.New("the caller does not read its replies")
)

// A session answers the requests that arrive on one stream.
type session struct {
	node     *Node
	from     proof.Key
	addr     ma.Multiaddr
	account  flow.Account
	class    wire.Class
	stream   p2p.Stream
	memory   *flow.Pool
	outbox   outbox
	receipts receipts

	credit    *flow.Credit
	held      atomic.Int64  // the bytes of its requests that are being handled, and of replies that have yet to leave
	freed     chan struct{} // rung when that has gone down
	suspected atomic.Bool   // its address has been held to account

	place   flow.Hold // among the node's streams
	replies flow.Hold // the memory of the outbox

	silenceMu sync.Mutex
	silence   time.Duration // that the present read is allowed
	deadline  time.Time     // for reading

	mu      sync.Mutex
	queued  int // bytes in the outbox
	charged int // how many of them the pool has granted
}

// accept serves a stream that another node has opened.
func (n *Node) accept(from proof.Key, addr ma.Multiaddr, class wire.Class, st p2p.Stream) {
	account := site.AccountOf(from, n.knows(from), p2p.CallerIP(addr))
	s := &session{
		node: n, from: from, addr: addr, account: account, class: class, memory: n.memory[class],
		credit: n.credit[class], freed: make(chan struct{}, 1), place: flow.Hold{Account: account}, replies: flow.Hold{Account: account},
	}
	s.stream = watchedStream{st, s}
	s.outbox.written, s.outbox.sent = s.unqueue, &n.out[class]
	s.outbox.overdue = func() { n.workers.do(s.flush) }
	if !n.streams.Take(time.Now(), &s.place, 1) {
		n.counters.Count(flow.NoStream)
		st.Close()
		return
	}
	n.streams.Await(time.Now(), &s.place, func() { s.evict(flow.EvictedStream) })
	started := n.workers.do(func() {
		defer n.streams.Release(&s.place)
		err := s.run()
		if errors.Is(err, codec.ErrOversized) {
			s.settle(0, flow.Forged)
		}
		st.Close()
		n.log.Debug("stream ended", "from", from.Short(), "class", class, "err", err)
	})
	if !started {
		st.Close()
	}
}

// evict ends the session, because a pool needs what it holds for a better use.
func (s *session) evict(cause flow.Cause) {
	s.node.counters.Count(cause)
	go s.stream.Close()
}

func (s *session) evictTransfer() { s.evict(flow.EvictedTransfer) }

// A watchedStream tells the pools how a session's bytes are moving.
type watchedStream struct {
	p2p.Stream
	s *session
}

func (w watchedStream) Read(b []byte) (int, error) {
	n, err := w.Stream.Read(b)
	w.s.received(n)
	w.s.node.streams.Moved(time.Now(), &w.s.place, n)
	return n, err
}

func (w watchedStream) Write(b []byte) (int, error) {
	n, err := w.Stream.Write(b)
	now, s := time.Now(), w.s
	s.node.streams.Moved(now, &s.place, n)
	s.memory.Moved(now, &s.replies, n)
	if err != nil {
		s.memory.Abandon(now, &s.replies)
	} else if n > readBufferBytes {
		s.putOffAbandoning(now)
	}
	return n, err
}

// allowSilence lets the next read wait for about d.
func (s *session) allowSilence(now time.Time, d time.Duration) {
	s.silenceMu.Lock()
	defer s.silenceMu.Unlock()
	s.silence = d
	s.moveDeadline(now)
}

// putOffAbandoning begins the wait for the next request again, since a caller that is taking a long reply has not vanished.
func (s *session) putOffAbandoning(now time.Time) {
	s.silenceMu.Lock()
	defer s.silenceMu.Unlock()
	if s.silence == abandonTimeout {
		s.moveDeadline(now)
	}
}

// Moving a deadline is dear, so moveDeadline moves it a second at a time.
func (s *session) moveDeadline(now time.Time) {
	if left := s.deadline.Sub(now); left < s.silence || left > s.silence+time.Second {
		s.deadline = now.Add(s.silence + time.Second)
		s.stream.SetReadDeadline(s.deadline)
	}
}

func (s *session) run() error {
	r := bufio.NewReaderSize(s.stream, readBufferBytes)
	for first := true; ; first = false {
		// Callers close idle streams; this deadline is for those that vanish.
		s.allowSilence(time.Now(), abandonTimeout)
		h, err := readHeader(r)
		if first && errors.Is(err, errVersion) { // later, a worker might be writing too
			s.node.noteVersion(s.from, err)
			s.tellVersion(r)
		}
		if err != nil {
			return err
		}
		s.node.in[s.class].Add(uint64(headerBytes + h.length))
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
	weight := callBytes(s.class) + h.length
	unseen := max(h.length-firstBodyBytes, 0) // which costs nothing to announce, and so is charged only once it has come
	borrowed, err := s.awaitCredit(weight - unseen)
	if err != nil {
		return err
	}
	waited, err := s.waitForBandwidth()
	if err != nil {
		return err
	}
	j := &job{from: s.from, account: s.account, class: s.class, length: h.length, memory: flow.Hold{Account: s.account}}
	body, err := s.readBody(r, h, &j.memory)
	if err != nil && err != noMemory {
		return err
	}
	if borrowed && unseen > 0 {
		s.credit.Overran(time.Now(), s.account, s.from, unseen)
	}
	if err != nil || waited {
		s.memory.Release(&j.memory)
		refusal := uplinkFull
		if !waited {
			s.node.counters.Count(flow.NoMemory)
			refusal = noMemory
		}
		s.settle(weight, flow.Wasted)
		s.reply(h.call, refusal)
		s.node.uplink.settle(j, len(refusal.Detail))
		return nil
	}
	j.request, j.err = wire.Decode(body)
	if heartbeat, ok := j.request.(*wire.Heartbeat); ok {
		heartbeat.Addr = p2p.CallerIP(s.addr)
	}
	j.arrived = time.Now()
	j.trusted = (s.class == wire.Write || rpc.Is[*wire.Offer](j.request)) && s.credit.Window(s.from) > 0
	room := j.room()
	j.finish = func(reply wire.Message) int {
		s.settle(max(weight, room), j.outcome(reply))
		sent, attend := s.post(h.call, reply, isUnhurried(j.request))
		if j.expected == 0 {
			s.node.uplink.shaper.Replied(time.Now(), s.account, sent)
		}
		if attend {
			j.after = s.flush
		}
		s.freeBody(body)
		s.hold(-room)
		return sent
	}
	s.hold(room)
	s.node.uplink.submit(j)
	return nil
}

// readBody reads a request, taking memory only as the bytes come. However slowly that is, only
// silence or an eviction ends it. If it returns noMemory, it has read and dropped the request.
func (s *session) readBody(r *bufio.Reader, h header, memory *flow.Hold) (body []byte, err error) {
	if h.length <= r.Buffered() { // the usual case, in which nothing waits for the caller
		if !s.memory.Take(time.Now(), memory, callBytes(s.class)+h.length) {
			r.Discard(h.length)
			return nil, noMemory
		}
		body = s.newBody(h.length)
		_, err = io.ReadFull(r, body)
		return body, err
	}
	arriving := arrivingBody{r, s, memory}
	for extra := callBytes(s.class); len(body) < h.length; extra = 0 {
		had := len(body)
		size := h.length
		for size > max(bodyGrowth*had, firstBodyBytes) { // so that the last step is a whole one
			size = (size + bodyGrowth - 1) / bodyGrowth
		}
		if !s.memory.Take(time.Now(), memory, extra+size-had) {
			s.memory.Release(memory)
			s.freeBody(body)
			_, err = io.CopyN(io.Discard, arriving, int64(h.length-had))
			return nil, cmp.Or[error](err, noMemory)
		}
		s.memory.Await(time.Now(), memory, s.evictTransfer)
		grown := s.newBody(size)
		copy(grown, body)
		s.freeBody(body)
		body = grown
		if _, err = io.ReadFull(arriving, body[had:]); err != nil {
			s.memory.Abandon(time.Now(), memory)
			s.freeBody(body)
			return nil, err
		}
	}
	if !s.memory.Await(time.Now(), memory, nil) {
		return nil, net.ErrClosed
	}
	return body, nil
}

// newBody reuses the buffers of writes, whose bytes no handler keeps.
func (s *session) newBody(size int) []byte {
	if s.class == wire.Write {
		return pool.Get(size)
	}
	return make([]byte, size)
}

func (s *session) freeBody(body []byte) {
	if s.class == wire.Write {
		pool.Put(body)
	}
}

// An arrivingBody reads a request that may be slow to come.
type arrivingBody struct {
	r      io.Reader
	s      *session
	memory *flow.Hold
}

func (a arrivingBody) Read(b []byte) (int, error) {
	a.s.allowSilence(time.Now(), stallTimeout)
	n, err := a.r.Read(b)
	a.s.memory.Moved(time.Now(), a.memory, n)
	return n, err
}

// handle answers a request that arrived in class, or failed to decode with err. See [flow.Item] for warned.
func (n *Node) handle(from proof.Key, class wire.Class, request wire.Message, err error, warned bool) wire.Message {
	handler := n.handler.Load()
	switch {
	case err != nil:
		return wire.Fail(fmt.Errorf("%w: %w", wire.ErrInvalid, err))
	case wire.ClassOf(request) != class:
		return wire.Fail(fmt.Errorf("%w: %T sent as %v traffic", wire.ErrInvalid, request, class))
	case handler == nil:
		return starting
	}
	switch r := request.(type) {
	case *wire.Batch:
		return n.handleBatch(from, r, warned)
	case *wire.Forward:
		return n.passOn(from, r)
	case *wire.Forwarded:
		return n.answerForwarded(from, r)
	}
	if rpc.Is[*wire.Query](request) {
		began := time.Since(n.started)
		defer n.timeQuery(began)
	}
	return flow.WithWarning(orUnsupported((*handler).Handle(from, request), request), warned)
}

func orUnsupported(reply, request wire.Message) wire.Message {
	if reply == nil {
		return wire.Fail(fmt.Errorf("%w: %T", wire.ErrUnsupported, request))
	}
	return reply
}

func (s *session) reply(call uint32, m wire.Message) {
	if _, attend := s.post(call, m, false); attend {
		s.node.workers.do(s.flush)
	}
}

// post queues m, or a refusal if there is no room for it. If attend is set, the caller must see that flush is called.
func (s *session) post(call uint32, m wire.Message, unhurried bool) (length int, attend bool) {
	frame, err := newFrame(m)
	wire.Recycle(m)
	switch {
	case err != nil:
		return s.post(call, &wire.Failure{Reason: wire.ErrInternal, Detail: err.Error()}, false)
	case s.queue(len(frame)):
		return len(frame), s.outbox.push(outFrame{frame: frame, unhurried: unhurried}, call)
	case m != noMemory:
		pool.Put(frame)
		s.node.counters.Count(flow.NoMemory)
		return s.post(call, noMemory, false)
	default:
		s.node.log.Debug("dropping a stream", "from", s.from.Short(), "err", errNotReading)
		go s.stream.Close()
		return 0, false
	}
}

func (s *session) flush() { s.outbox.flush(s.stream) }

// queue finds room for a reply.
func (s *session) queue(bytes int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queued+bytes-s.charged > graceBytes || bytes > readBufferBytes {
		now := time.Now()
		if !s.memory.Take(now, &s.replies, bytes) {
			return false
		}
		s.memory.Await(now, &s.replies, s.evictTransfer)
		s.charged += bytes
	}
	s.queued += bytes
	s.hold(bytes)
	return true
}

func (s *session) unqueue(bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queued -= bytes
	s.hold(-bytes)
	if over := s.charged - s.queued; over > 0 {
		s.charged -= over
		s.memory.Give(&s.replies, over)
	}
}
