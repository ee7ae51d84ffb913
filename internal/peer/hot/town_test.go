package hot_test

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/lab/netem"
	"lanternpost.org/lanternpost/internal/peer/hot"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/protocol/peer/cohort"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// This file is a town in virtual time, which can hold crowds too large for one machine's processors:
//
//	go test ./internal/peer/hot -run Town -v -times 20 -peers 600
//
// The readers, the hot nodes and the uplinks' queues are the shipped ones. Each peer knows the speed
// of its line, no packet is lost, and nothing takes any time to compute. Every reader is new.

var (
	// The flag -times runs the simulated crowd, whose p99 was 349 ms at five times the cohort's uplinks. It is off because it is a
	// measurement, and gains nothing itself. Give it after a change to the caches. See journal/hot-blocks.md.
	times      = flag.Float64("times", 0, "the demand, as a multiple of the cohort's uplinks; zero skips the measurement")
	cohortMbit = flag.Float64("cohort", 50, "the uplink of each member in Mbit/s")
	peers      = flag.Int("peers", 600, "how many peers there are outside the cohort, each with 50 Mbit/s")
	blockKiB   = flag.Int("size", 512, "of the block, in KiB")
	rewrite    = flag.Duration("rewrite", 500*time.Millisecond, "how often the block is rewritten")
	routeless  = flag.Bool("routeless", true, "readers must first ask the way")
	seed       = flag.Uint64("seed", 1, "decides when reads come and which peers are bad")
)

const (
	townTrip = 50 * time.Millisecond
	bound    = 400 * time.Millisecond
	settled  = 2 * time.Second
)

// A plan describes a town.
type plan struct {
	cohortMbit float64
	otherMbit  float64 // zero for 50
	peers      int     // outside the cohort
	size       int
	routeless  bool
	seed       uint64
}

type town struct {
	plan
	t        *testing.T
	net      *prooftest.Network
	verifier *proof.Verifier
	cohort   *prooftest.Cohort
	route    *wire.Route
	members  []proof.Contact
	others   []proof.Contact
	houses   map[proof.Key]*house
	random   *rand.Rand
	calls    sync.WaitGroup
	over     atomic.Bool

	seq       atomic.Uint64
	revisions sync.Map // of *wire.Copy, by proof.Ref
	newest    atomic.Pointer[wire.Copy]

	fills, seeds, fromMembers atomic.Int64 // pieces sent to caches, by members to caches, and by members to readers
}

// A house is one peer.
type house struct {
	*hot.Node
	line       netem.Uplink
	lies, dead atomic.Bool
	read       atomic.Int64 // pieces that it has sent to readers
	speed      float64
	shaper     *flow.Shaper
	mu         sync.Mutex
	queue      *flow.Uplink[func(refused bool)]
	timerIsSet bool
	isAMember  bool
	seat       int
	sent       atomic.Int64                    // bytes of replies
	replayed   atomic.Pointer[wire.ProxyReply] // its first, which a liar gives to every reader
}

func inTown(t *testing.T, p plan, f func(*town)) {
	synctest.Test(t, func(t *testing.T) {
		w := &town{plan: p, t: t, net: prooftest.New(5, 7), houses: make(map[proof.Key]*house), random: rand.New(rand.NewPCG(p.seed, 0))}
		time.Sleep(time.Until(w.net.Now.Std()))
		w.cohort = w.net.Seat(proof.Prefix{})
		w.verifier = w.net.Verifier()
		addrs := []string{"/ip4/203.113.100.100/tcp/8640"}
		w.route = &wire.Route{Charter: w.cohort.Charter, Addrs: slices.Repeat([][]string{addrs}, 7)}
		w.members = w.route.Contacts()
		for seat, member := range w.members {
			h := w.build(member.ID, p.cohortMbit)
			h.isAMember, h.seat = true, seat
		}
		for i := range p.peers {
			w.others = append(w.others, proof.Contact{ID: proof.Key{byte(i), byte(i >> 8), byte(p.seed)}, Addrs: addrs})
			w.build(w.others[i].ID, cmp.Or(p.otherMbit, 50))
		}
		w.newest.Store(w.propose())
		f(w)
		w.over.Store(true)
		time.Sleep(time.Minute)
		w.calls.Wait()
		for _, h := range w.houses {
			if h.Sweep(); h.Kept() > 0 {
				t.Errorf("a peer still keeps %d things after the crowd has gone", h.Kept())
			}
			h.Close()
		}
	})
}

func (w *town) build(id proof.Key, mbit float64) *house {
	h := &house{speed: mbit * 1e6 / 8 * 0.93} // the rest goes on the packets' headers
	h.line.Cap(mbit * 0.93)
	h.shaper = flow.NewShaper(int64(h.speed))
	h.queue = flow.NewUplink[func(bool)](h.shaper)
	h.Node = hot.New(hot.Config{
		Self: id, CohortSize: 7, Caller: h.line.WrapCaller(street{w, id}), Directory: w, Verifier: w.verifier, Counters: new(flow.Counters), Uplink: h.uplink,
		Load: func(ref proof.Ref) (*proof.Proposal, []byte, error) {
			if c, ok := w.revisions.Load(ref); ok && h.isAMember {
				return &c.(*wire.Copy).Proof.Proposal, c.(*wire.Copy).Bytes, nil
			}
			return nil, nil, wire.ErrMissing
		},
	})
	w.houses[id] = h
	return h
}

func (w *town) Cohort(proof.BlockID) ([]proof.Contact, proof.Term) {
	return w.members, w.route.Charter.Term
}

func (w *town) Peers(n int, _ uint64) []proof.Contact {
	all := slices.Concat(w.members, w.others)
	return all[:min(n, len(all))]
}

func (h *house) uplink() wire.Uplink {
	h.mu.Lock()
	defer h.mu.Unlock()
	return wire.Uplink{BytesPerSecond: uint32(h.speed), Waiting: uint32(h.queue.Waiting(flow.Bulk))}
}

// awaitTurn waits in the uplink's queue, and reports whether the request may be served.
func (h *house) awaitTurn(from proof.Key, p flow.Priority, bytes int) bool {
	refused := make(chan bool, 1)
	h.mu.Lock()
	if h.queue.Pass(time.Now(), p, bytes) {
		refused <- false
	} else if loser, ok := h.queue.Push(time.Now(), func(r bool) { refused <- r }, flow.Account{ID: from}, p, bytes); ok {
		loser(true)
	}
	h.mu.Unlock()
	h.release()
	return !<-refused
}

func (h *house) release() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for work, verdict := h.queue.Pop(time.Now()); verdict != flow.Nothing; work, verdict = h.queue.Pop(time.Now()) {
		work(verdict == flow.Shed)
	}
	if wait, waiting := h.queue.Due(time.Now()); waiting && !h.timerIsSet {
		h.timerIsSet = true
		time.AfterFunc(wait, func() {
			h.mu.Lock()
			h.timerIsSet = false
			h.mu.Unlock()
			h.release()
		})
	}
}

// serve does what a peer's transport does around its handler.
func (w *town) serve(h *house, from proof.Key, request wire.Message) wire.Message {
	if g, ok := request.(*wire.Guess); ok {
		aimed := w.aim(h, g)
		if aimed == nil {
			return &wire.Failure{Reason: wire.ErrMissing}
		}
		request = aimed
	}
	if r, ok := request.(*wire.FetchPiece); ok {
		if come := make(chan struct{}); h.Await(r, func() { close(come) }) {
			<-come
		}
	}
	priority, expected := flow.ExpectedReply(request)
	if expected >= wire.PieceBytes && h.Withholds(request) {
		expected = 0
	}
	if expected > 0 && !h.awaitTurn(from, priority, expected) {
		return &wire.Failure{Reason: wire.ErrBusy}
	}
	reply := w.handle(h, from, request)
	length := len(wire.Append(nil, reply))
	if h.sent.Add(int64(length)); expected > 0 {
		h.shaper.Charge(time.Now(), priority, length-expected)
		h.release()
	} else {
		h.shaper.Spend(time.Now(), length)
	}
	return reply
}

func (w *town) aim(h *house, g *wire.Guess) *wire.FetchPiece {
	if u := h.uplink(); u.Time(u.Waiting) > 100*time.Millisecond {
		return nil
	} else if !h.isAMember {
		return h.Aim(g)
	}
	p := &w.newest.Load().Proof.Proposal
	if p.Size <= g.Above || g.Index >= piece.Count(p.Size) || h.Declines(g) {
		return nil
	}
	return &wire.FetchPiece{Ref: p.Ref(), Index: g.Index}
}

func (w *town) handle(h *house, from proof.Key, request wire.Message) wire.Message {
	switch r := request.(type) {
	case *wire.Query:
		head := h.Query(from, r, w.member).(*wire.Head)
		head.Uplink = h.uplink()
		return head
	case *wire.ProxyQuery:
		reply := cohort.SignHead(w.cohort.VotingKeys[h.seat], r, w.member)
		h.Proxied(from, r, &reply.(*wire.SignedHead).Head)
		return reply
	case *wire.ProxyRead:
		reply := h.ProxyRead(r)
		if served, ok := reply.(*wire.ProxyReply); ok {
			h.read.Add(1)
			if h.replayed.CompareAndSwap(nil, served); h.lies.Load() {
				return h.replayed.Load()
			}
		}
		return reply
	case *wire.Fetch:
		c, _ := w.revisions.Load(r.Ref)
		return copyOf(c.(*wire.Copy), r.MaxBytes)
	case *wire.Recruit:
		return h.Recruit(from, r)
	case *wire.FetchPiece:
		reply := h.FetchPiece(r)
		if p, sent := reply.(*wire.Piece); sent {
			w.count(h, r)
			if h.lies.Load() {
				return &wire.Piece{Proposal: p.Proposal, Hashes: p.Hashes, Bytes: make([]byte, len(p.Bytes))}
			}
		}
		return reply
	case *wire.Locate:
		located := &wire.Located{Hints: w.members, Term: w.route.Charter.Term}
		if h.isAMember {
			located = &wire.Located{Route: w.route}
		}
		h.Locate(from, r, located)
		return located
	}
	return wire.Fail(wire.ErrUnsupported)
}

func (w *town) count(h *house, r *wire.FetchPiece) {
	switch {
	case r.ForCache && h.isAMember:
		w.seeds.Add(1)
		fallthrough
	case r.ForCache:
		w.fills.Add(1)
	case h.isAMember:
		w.fromMembers.Add(1)
	default:
		h.read.Add(1)
	}
}

// member stands in for the part of a peer that keeps the block.
func (w *town) member(request wire.Message) wire.Message {
	c, q := w.newest.Load(), request.(*wire.Query)
	p := &c.Proof.Proposal
	head := &wire.Head{Standing: wire.Standing{Term: w.route.Charter.Term, Open: true}, Revision: p.Revision, Hash: p.Hash(), Size: p.Size, Held: true}
	if q.WithProof {
		head.Copy = copyOf(c, q.MaxBytes)
	}
	return head
}

func copyOf(c *wire.Copy, maxBytes uint32) *wire.Copy {
	if maxBytes < c.Proof.Proposal.Size {
		return &wire.Copy{Proof: c.Proof}
	}
	return c
}

// A street carries the calls of one peer or reader.
type street struct {
	*town
	self proof.Key
}

func (s street) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	var once sync.Once
	timer := time.AfterFunc(timeout, func() { once.Do(func() { done(nil, rpc.ErrUnreachable) }) })
	s.calls.Go(func() {
		if time.Sleep(townTrip / 2); rpc.Is[*wire.Guess](request) {
			time.Sleep(time.Microsecond) // readers send their queries first, and goroutines would not keep that order
		}
		h := s.houses[to.ID]
		if h == nil || h.dead.Load() {
			return
		}
		reply := s.serve(h, s.self, request)
		h.line.WrapHandler(rpc.HandlerFunc(func(proof.Key, wire.Message) wire.Message { return reply })).Handle(s.self, request)
		time.Sleep(townTrip / 2)
		timer.Stop()
		once.Do(func() { done(reply, nil) })
	})
}

// propose gives the members the bytes of a new revision.
func (w *town) propose() *wire.Copy {
	seq := w.seq.Add(1)
	content := bytes.Repeat([]byte{byte(seq)}, w.size)
	c := &wire.Copy{Proof: *w.cohort.Commit("atlas", seq, content), Bytes: content}
	w.revisions.Store(c.Proof.Proposal.Ref(), c)
	return c
}

// write saves a new revision, and returns how long the votes were held.
func (w *town) write() (held time.Duration) {
	c := w.propose()
	for _, member := range w.members {
		if h := w.houses[member.ID]; !h.dead.Load() {
			held = max(held, h.Voted(&c.Proof.Proposal))
		}
	}
	time.Sleep(held + townTrip)
	w.newest.Store(c)
	for _, member := range w.members {
		if h := w.houses[member.ID]; !h.dead.Load() {
			h.Published(&c.Proof.Proposal)
		}
	}
	return held
}

func (w *town) keepWriting(every time.Duration) {
	w.calls.Go(func() {
		for tick := time.Tick(every); !w.over.Load(); w.write() {
			<-tick
		}
	})
}

// spoil has a tenth of the peers outside the cohort send wrong bytes, and another tenth fall silent after a while.
func (w *town) spoil(deathsAfter time.Duration) {
	for i, peer := range w.others {
		h := w.houses[peer.ID]
		if h.lies.Store(i%10 == 0); i%10 == 1 {
			time.AfterFunc(deathsAfter, func() { h.dead.Store(true) })
		}
	}
}

// A visit is one read. One that failed or was stale has taken an hour.
type visit struct{ at, took time.Duration }

// crowd has new readers come at random and ask for so many times the cohort's uplinks. It returns when all have finished.
func (w *town) crowd(times float64, lasts time.Duration) (visits []*visit) {
	verifier, block := w.net.Verifier(), w.newest.Load().Proof.Proposal.Block()
	rate := times * 7 * w.cohortMbit * 1e6 / 8 / float64(w.size)
	veteran := quorum.NewClient(verifier, 1, nil)
	_, _ = veteran.Learn(w.route)
	for range 20 { // to learn how far away peers are
		_, _ = veteran.Read(rpc.NewLink(w.t.Context(), street{town: w}), quorum.Read{Block: block, NoBytes: true})
	}
	memory := veteran.Remember()
	if w.routeless {
		memory.Routes, memory.Guides = nil, nil
	}
	var reads sync.WaitGroup
	for start := time.Now(); time.Since(start) < lasts; time.Sleep(time.Duration(w.random.ExpFloat64() / rate * 1e9)) {
		v, floor := &visit{at: time.Since(start)}, w.newest.Load().Proof.Proposal.Revision
		first, id := w.random.IntN(max(len(w.others), 1)), proof.Key{byte(len(visits)), byte(len(visits) >> 8), 31: 1}
		guides := func(proof.BlockID) []proof.Contact {
			return slices.Concat(w.others[first:], w.others[:first])[:min(len(w.others), 10)]
		}
		visits = append(visits, v)
		reads.Go(func() {
			ctx, cancel := context.WithTimeout(w.t.Context(), 10*time.Second)
			defer cancel()
			reader := quorum.NewClient(verifier, 1, guides)
			reader.Recall(memory)
			reader.TakeProxies(id)
			got, err := reader.Read(rpc.NewLink(ctx, street{w, id}), quorum.Read{Block: block})
			if v.took = time.Since(start) - v.at; err != nil || !got.Fresh && w.size <= wire.MaxProxiedBytes || floor.After(got.Revision()) {
				v.took = time.Hour
			}
		})
	}
	reads.Wait()
	return visits
}

// caches returns how many peers outside the cohort have served readers.
func (w *town) caches() (count int) {
	for _, h := range w.houses {
		if h.read.Load() > 0 {
			count++
		}
	}
	return count
}

// latencies returns in order how long the reads took that began in some span.
func latencies(visits []*visit, from, to time.Duration) (took []time.Duration) {
	for _, v := range visits {
		if from <= v.at && v.at < to {
			took = append(took, v.took)
		}
	}
	slices.Sort(took)
	return took
}

func p99(took []time.Duration) time.Duration { return took[len(took)*99/100] }

func TestTown(t *testing.T) {
	if *times == 0 {
		t.Skip("a measurement: see -times")
	}
	const deathsAt, endAt = 4 * time.Second, 7 * time.Second
	inTown(t, plan{*cohortMbit, 0, *peers, *blockKiB << 10, *routeless, *seed}, func(w *town) {
		w.spoil(deathsAt + time.Second) // the first reader takes a second to learn the town
		w.keepWriting(*rewrite)
		visits := w.crowd(*times, endAt)
		pieces := float64(piece.Count(uint32(w.size)))
		t.Logf("%d reads, %d caches; the cohort sent %.1f copies of each revision to caches, and %.1f%% of the readers' pieces", len(visits), w.caches(),
			float64(w.seeds.Load())/pieces/float64(w.seq.Load()), 100*float64(w.fromMembers.Load())/pieces/float64(len(visits)))
		for _, span := range [][2]time.Duration{{0, time.Second}, {time.Second, settled}, {settled, deathsAt}, {deathsAt, deathsAt + time.Second}, {settled, endAt}} {
			took := latencies(visits, span[0], span[1])
			t.Logf("from %v to %v: p50 %d ms, p99 %d ms", span[0], span[1], took[len(took)/2].Milliseconds(), p99(took).Milliseconds())
		}
	})
}
