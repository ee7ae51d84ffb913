package datagram

import (
	"crypto/cipher"
	"hash/maphash"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/transport/site"
	"lanternpost.org/lanternpost/proof"
)

const (
	// amplification is how many times its own size an unverified ask may draw.
	amplification = 3
	// A long reply is kept until its caller is done or is silent for keepIdle, and for keepAtMost beyond
	// the time that what it has collected takes at the slowest rate. A caller who still wants it then asks again, and keeps what it has had.
	keepIdle   = 2 * time.Second
	keepAtMost = 30 * time.Second
	// Anybody can make a server derive a key, so that gets a part of one core.
	derivationsPerSecond = 5000
	derivationsAtOnce    = 500
	// An admitted node's key is derived once. A steward that restarts must meet 100,000 before it takes any for silent, which is in 10 s.
	knownDerivationsPerSecond = 12_500
	// maxLate is twice as many requests as a socket holds.
	maxLate = 8192
	// maxOverdrawn need only cover the round trip in which a caller asks again.
	maxOverdrawn = 1024
)

// A Server answers calls at one address.
type Server struct {
	keys             *Keyring
	socket           *socket
	host             Host
	cookies          *cookieSigner
	editions         maphash.Seed
	strangers, known *flow.FairBucket                // of key derivations
	late             *recent.Map[callKey, time.Time] // when requests that had waited long were taken up
	overdrawn        *recent.Map[callKey, uint32]    // the editions of replies whose callers have drawn all their credit
	passes           *passOffice
	partials         partials
	pacer            pacer
	loss             lossMeter // as callers report it
	twins            twins
	sentBytes        atomic.Int64 // of all replies, on the wire
	stopped          chan struct{}

	mu       sync.Mutex
	calls    map[callKey]*Call
	sweeping bool
}

type callKey struct {
	from   proof.Key
	addr   netip.AddrPort
	number uint64
}

// A Call is a request that awaits its reply. A handler must end it, then or
// later, with one call of Reply, Challenge or Ignore, and must bound how many it leaves open.
type Call struct {
	From    proof.Key // who made the request, though perhaps long ago
	Request []byte
	// Verified says that the request is recent and its sender's address true.
	// Without that, handle only what is cheap and harmless to repeat.
	Verified bool
	// Arrived is when the system received the request, or else when the server read it.
	Arrived time.Time
	// Moved, if the handler sets it, is told of the bytes of the reply as they are sent.
	Moved func(bytes int)
	// Unkept, if the handler sets it, has a long reply dropped once its first flight has left. A caller who needs more has it made again.
	Unkept bool
	// Turn, if the handler sets it, is asked before any part of a long reply leaves, however often that has been sent before.
	// It reports whether so many bytes may leave now. If not, it calls later once, from another goroutine, with whether they then may.
	Turn func(bytes int, later func(granted bool)) (now bool)

	server *Server
	key    callKey
	tag    uint64 // see [twins]
	pair   cipher.AEAD

	pass     []byte // nil if the call is verified
	checking sync.Once
	vouched  bool

	// mu is held while sending, so that fragments leave in the order asked.
	mu         sync.Mutex
	want       []span
	allowance  int    // bytes that may be sent, until an ask is verified; then zero
	reply      []byte // nil until there is one, and once it is dropped
	queue      []span // what has been asked for and has yet to leave
	edition    uint32
	redundancy int      // how many parities the reply has
	parities   [][]byte // nil until one is sent
	release    func(collected bool)
	credit     int // fragments that may still be sent
	sent       int
	drawn      bool // its caller drew the whole reply in the call before, and wants only what was lost
	granted    int  // packets that may leave before the next turn
	inLine     bool // it is waiting for that
	expires    time.Time
	latest     time.Time

	began time.Time // when the first flight left
	held  bool
	// The line carries other replies between the packets of the first flight, and its time is theirs too.
	between   int
	sentBytes int64 // the server's count, when this call last sent any
}

// Addr returns where the request came from, which is known to be true only if it is Verified.
func (c *Call) Addr() netip.AddrPort { return c.key.addr }

// A Host is what a server needs of its node.
type Host struct {
	Handle   func(*Call)                  // is called for one request at a time, and must not block
	Observe  func(time.Time, flow.Flight) // is told how long replies have arrived
	Knows    func(proof.Key) bool
	Counters *flow.Counters
	// Rate, if set, returns the bytes a second to which the uplink is held, or zero.
	Rate func(time.Time) float64
	// Spare, if set, reports whether the uplink has room for so many bytes that only guard against loss, and if so charges for them.
	Spare func(bytes int) bool
	// Honours, if set, checks a pass: the word of others that a caller receives what is sent to an address.
	// It returns until when that holds, or the zero time.
	Honours func(caller proof.Key, at netip.Addr, pass []byte) time.Time
}

// Listen starts a server.
func Listen(keys *Keyring, addr netip.AddrPort, host Host) (*Server, error) {
	socket, err := openSocket(addr, false)
	if err != nil {
		return nil, err
	}
	s := &Server{
		keys: keys, socket: socket, host: host, cookies: newCookieSigner(), editions: maphash.MakeSeed(),
		strangers: flow.NewFairBucket(derivationsPerSecond, derivationsAtOnce),
		known:     flow.NewFairBucket(knownDerivationsPerSecond, derivationsAtOnce),
		passes:    newPassOffice(),
		pacer:     pacer{rate: host.Rate},
		late:      recent.New[callKey, time.Time](maxLate),
		overdrawn: recent.New[callKey, uint32](maxOverdrawn),
		partials:  partials{recent.New[callKey, *[maxParts][]byte](maxPartial)},
		stopped:   make(chan struct{}), calls: make(map[callKey]*Call),
	}
	go func() {
		defer close(s.stopped)
		socket.receive(s.receive)
	}()
	return s, nil
}

// Close stops the server. Once it has returned, Handle is not called again.
func (s *Server) Close() error {
	err := s.socket.conn.Close()
	<-s.stopped
	return err
}

// receive takes in packets from one address. After one that cannot be opened it drops the rest, so a flood costs little more than its delivery.
func (s *Server) receive(d delivery) {
	for packet := range slices.Chunk(d.packets, max(d.size, 1)) {
		from, pair, a, ok := s.open(d.from.Addr(), packet)
		if !ok {
			return
		}
		if len(a.request) == 0 || !s.twins.second(a.tag) {
			s.answer(d, from, pair, a)
		}
	}
}

func (s *Server) answer(d delivery, from proof.Key, pair cipher.AEAD, a ask) {
	addr := d.from
	now := time.Now()
	verified := s.cookies.valid(a.cookie, from, addr, now)
	allowance := 0
	if !verified {
		allowance = amplification * a.bytes
	} else {
		s.passes.acknowledge(addr.Addr())
	}

	key := callKey{from, addr, a.call}
	if a.more {
		if verified {
			s.partials.join(key, a)
		}
		return
	}
	if len(a.request) > 0 && s.overtaken(key, d.arrived, now) {
		return
	}
	s.mu.Lock()
	c, known := s.calls[key]
	if !known {
		switch {
		case a.part == 0:
			a.request = slices.Clone(a.request)
		case verified:
			a.request = s.partials.join(key, a)
		default:
			a.request = nil
		}
		if a.part > 0 && a.request == nil {
			s.late.Delete(key) // the next copy is no needless repetition
		}
		c = &Call{
			From: from, Request: a.request, Verified: verified, Arrived: now.Add(-d.age(now)),
			server: s, key: key, tag: a.tag, pair: pair, want: a.want, allowance: allowance,
		}
		if !verified {
			c.pass = slices.Clone(a.pass)
		}
		if len(a.request) > 0 {
			s.calls[key] = c
		}
	}
	s.mu.Unlock()

	switch {
	case known:
		c.resume(a, verified, now)
	case len(a.request) > 0:
		s.host.Handle(c)
	case len(a.want) > 0:
		c.signal(again)
	}
}

// overtaken reports whether a request was repeated only because we had yet to get to it the
// first time. Answering those too would double the work of a server that is already behind.
func (s *Server) overtaken(key callKey, arrived, now time.Time) bool {
	if arrived.IsZero() || now.Sub(arrived) < retrySlack/2 {
		return false
	}
	if takenUp, _ := s.late.Get(key); arrived.Before(takenUp) {
		return true
	}
	s.late.Put(key, now)
	return false
}

// open authenticates and parses an ask.
func (s *Server) open(ip netip.Addr, packet []byte) (from proof.Key, pair cipher.AEAD, a ask, ok bool) {
	if len(packet) < askClearBytes+askFixedBytes+tagBytes || len(packet) > packetBytes || packet[0] != askByte {
		return from, nil, a, false
	}
	from = proof.Key(packet[1:])
	pair, met := s.keys.pairs.Get(from)
	if !met {
		ration, account := s.rationOf(from, ip)
		if !ration.Take(time.Now(), account) {
			s.host.Counters.Count(flow.NoKeyDerivation)
			return from, nil, a, false
		}
		// Anybody can name a known node, but that must not use up its ration.
		if pair, _ = s.keys.derive(from); pair != nil && account.Known {
			s.keys.pairs.Keep(from, pair)
		}
	}
	var body []byte
	if pair != nil {
		body, ok = open(pair, packet, askClearBytes)
	}
	if !ok {
		s.host.Counters.Count(flow.Junk)
		s.strangers.Penalize(time.Now(), site.Account(ip))
		return from, nil, a, false
	}
	if !met {
		s.keys.pairs.Put(from, pair) // only now, so that noise evicts nobody
	}
	a, ok = parseAsk(body)
	a.bytes, a.tag = len(packet), be.Uint64(packet[len(packet)-8:])
	return from, pair, a, ok
}

// rationOf returns where the derivation of a sender's key is charged.
func (s *Server) rationOf(from proof.Key, ip netip.Addr) (*flow.FairBucket, flow.Account) {
	if s.host.Knows(from) {
		return s.known, flow.Account{ID: from, Known: true}
	}
	return s.strangers, site.Account(ip)
}

// Disown forgets the key of a caller who has sent junk, and makes new ones scarce for it:
// most of what it sends next is dropped unopened. It does not end the call.
func (c *Call) Disown() {
	s := c.server
	s.keys.pairs.Delete(c.From)
	// Otherwise a copy of the junk would pass for an honest repetition, never reach the handler, and leave the key in place.
	s.forget(c)
	s.late.Delete(c.key)
	s.twins.forget(c.tag)
	s.host.Counters.Count(flow.Junk)
	ration, account := s.rationOf(c.From, c.key.addr.Addr())
	ration.Penalize(time.Now(), account)
}

// Ignore ends a call without a word.
func (c *Call) Ignore() { c.server.forget(c) }

// Challenge ends an unverified call by having the caller make it again, verified.
func (c *Call) Challenge() {
	c.server.forget(c)
	c.signal(again)
}

// Hold tells the caller that its reply has to wait for the uplink. It does not end the call.
func (c *Call) Hold() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held = true; (c.Verified || c.Vouched()) && c.began.IsZero() {
		c.signal(wait)
	}
}

// Reply sends from one to MaxReplyBytes bytes, and calls release when it has no more use for them.
// A reply has not been collected if it was evicted, or kept for a caller who never drew as many fragments as it has.
func (c *Call) Reply(reply []byte, release func(collected bool)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	count, loss := fragments(len(reply)), c.server.loss.towards(c.key.addr)
	if count > minWindow && hasParity(count) {
		c.redundancy = max(paritiesFor(count, loss), 1)
	}
	if !c.mayDraw(len(reply)+count*answerOverhead, c.firstFlight(count)) {
		release(true)
		c.Challenge()
		return
	}
	c.edition = uint32(maphash.Bytes(c.server.editions, reply))
	if count <= minWindow {
		c.server.forget(c) // first, or a repeated ask could find it and be left waiting
		c.reply, c.release = reply, release
		c.sendWhole(count, loss)
		c.drop(true)
		return
	}
	// A long reply is kept for further asks.
	now := time.Now()
	c.reply, c.release, c.began = reply, release, now
	c.credit, c.expires, c.latest = 3*count+firstWindow, now.Add(keepIdle), now.Add(keepAtMost)
	if edition, ok := c.server.overdrawn.Get(c.key); ok && edition == c.edition {
		c.server.overdrawn.Delete(c.key)
		c.drawn = true
	}
	c.server.sweepLater()
	if c.send(c.want); len(c.want) == 0 { // the caller has given up
		c.drop(true)
	} else if c.Unkept {
		c.credit = 0
		c.dropIfUnkept()
	}
}

// mayDraw reports whether the caller may be sent so many bytes in all, or else so many more packets on the strength of its pass.
func (c *Call) mayDraw(bytes, packets int) bool {
	return c.allowance == 0 || bytes <= c.allowance || c.Vouched() && c.server.passes.lend(c.key.addr.Addr(), packets)
}

// firstFlight returns how many packets leave at once for a reply of count fragments.
func (c *Call) firstFlight(count int) int {
	if count <= minWindow {
		return count
	}
	return covered(c.want, count) + c.redundancy
}

// lastOf returns the last few of the fragments that are wanted of a reply of count.
func lastOf(want []span, count int) (tail []span) {
	left := tailFragments
	for _, w := range slices.Backward(want) {
		if n := min(covered([]span{w}, count), left); n > 0 {
			tail, left = append(tail, span{min(w.first+w.count, count) - n, n}), left-n
		}
	}
	slices.Reverse(tail)
	return tail
}

// covered returns how many of a reply's count fragments are wanted.
func covered(want []span, count int) (n int) {
	for _, w := range want {
		n += max(min(w.count, count-w.first), 0)
	}
	return n
}

// resume answers a further ask in a call.
func (c *Call) resume(a ask, verified bool, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.reply == nil && len(a.want) == 0 && len(a.request) == 0:
		c.want = nil // this needs no cookie, since only the caller can have sealed it, and it never resumes a call that it has ended
	case !verified && len(a.want) == 0 && len(a.request) == 0:
		c.drop(c.collected() || len(c.queue) > 0)
	case c.reply == nil:
		if verified {
			c.allowance = 0
		}
		c.signal(wait)
	case !verified && c.sent == 0 && len(c.queue) > 0:
		c.signal(wait)
	case !verified:
		c.signal(again)
	case len(a.want) == 0 && len(a.request) == 0:
		c.takeReport(a.report, now)
		c.drop(c.collected() || len(c.queue) > 0) // to decline what has yet to leave spares the line
	default:
		earned := time.Duration(min(c.sent, fragments(len(c.reply)))) * fragmentBytes * time.Second / flow.SlowestRate
		c.expires = now.Add(min(keepIdle, c.latest.Add(earned).Sub(now)))
		if len(a.request) > 0 && len(c.queue) > 0 {
			if c.inLine || c.sent == 0 {
				c.signal(wait)
			}
			return
		} else if len(a.request) > 0 { // the caller has heard nothing for a while, and the rest may only be queued on its line
			a.want = lastOf(a.want, fragments(len(c.reply)))
		}
		c.send(a.want)
		if c.credit == 0 && len(c.queue) == 0 {
			if c.sent >= 2*fragments(len(c.reply)) { // which pays for two calls
				c.server.overdrawn.Put(c.key, c.edition)
			}
			c.drop(c.collected())
		}
	}
}

func (c *Call) cookie() cookie { return c.server.cookies.issue(c.From, c.key.addr, time.Now()) }

// signal sends an answer that is shorter than any ask.
func (c *Call) signal(kind answerKind) {
	packet := pool.Get(answerOverhead)[:0]
	defer pool.Put(packet)
	c.server.socket.send(c.key.addr, c.server.keys.appendAnswer(packet, c.pair, c.key.number, answer{kind: kind, cookie: c.cookie()}))
}

// Evict drops a long reply that is being kept. Its caller can ask again.
func (c *Call) Evict() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.reply != nil {
		c.drop(false)
	}
}

// collected reports whether the caller has drawn as many fragments as the reply has. How the call then ends says
// nothing against it: a line may lose so much that the credit runs out, or lose the word that the caller is done.
func (c *Call) collected() bool { return c.drawn || c.sent >= fragments(len(c.reply)) }

func (c *Call) drop(collected bool) {
	c.server.forget(c)
	c.release(collected)
	c.reply, c.release, c.queue, c.parities = nil, nil, nil, nil
}

func (s *Server) forget(c *Call) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.calls[c.key] == c {
		delete(s.calls, c.key)
	}
}

func (s *Server) sweepLater() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.sweeping {
		s.sweeping = true
		time.AfterFunc(keepIdle/4, s.sweep)
	}
}

// sweep drops the replies whose callers have fallen silent.
func (s *Server) sweep() {
	s.mu.Lock()
	s.sweeping = false
	calls := slices.Collect(maps.Values(s.calls))
	s.mu.Unlock()

	now := time.Now()
	for _, c := range calls {
		c.mu.Lock()
		if c.reply != nil && now.After(c.expires) {
			c.drop(c.collected())
		} else if c.reply != nil {
			s.sweepLater()
		}
		c.mu.Unlock()
	}
}
