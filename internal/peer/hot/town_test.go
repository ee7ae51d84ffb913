package hot_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/internal/lab/netem"
	"lanternpost.org/lanternpost/internal/peer/hot"
	"lanternpost.org/lanternpost/internal/protocol/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// This file measures crowds too large for one machine's processors, in made-up time:
//
//	go test ./internal/peer/hot -run Town -v -cohort 50 -peers 1000
//
// The readers and the hot nodes are the shipped ones. Each peer has one queue for
// all that it sends; no packet is lost, and nothing takes any time to compute.

var (
	cohortMbit = flag.Float64("cohort", 0, "the uplink of each member in Mbit/s; zero skips the measurement")
	times      = flag.Float64("times", 20, "the demand, as a multiple of the cohort's uplinks")
	peers      = flag.Int("peers", 65, "how many peers there are outside the cohort, each with 50 Mbit/s")
	known      = flag.Int("known", 0, "how many of them a member knows, half of these in common (default all)")
	cold       = flag.Bool("cold", false, "every reader is new, and spends a round trip on a cookie at each peer")
	unsure     = flag.Bool("unsure", false, "the peers outside the cohort have not been told their uplinks' speed")
	seed       = flag.Uint64("seed", 1, "decides when reads come and which peers are bad")
)

const (
	townBlock = 512 << 10
	townTrip  = 50 * time.Millisecond
	bound     = 284 * time.Millisecond
	// A tenth of the peers send wrong bytes throughout, and a twentieth die at deathsAt.
	writeAt, deathsAt, endAt = 5 * time.Second, 8 * time.Second, 12 * time.Second
)

type town struct {
	net     *prooftest.Network
	cohort  *prooftest.Cohort
	route   *wire.Route
	houses  map[proof.Key]*house
	first   *wire.Copy
	newest  atomic.Pointer[wire.Copy]
	began   time.Time
	calls   sync.WaitGroup
	relayed atomic.Int64 // pieces sent to caches
	served  atomic.Int64 // and to readers
}

type house struct {
	*hot.Node
	uplink     netem.Uplink
	unsent     atomic.Int64
	lies, dies bool
	read       atomic.Bool // it has sent a reader a piece
}

func newTown(random *rand.Rand) *town {
	w := &town{net: prooftest.New(5, 7), houses: make(map[proof.Key]*house)}
	time.Sleep(time.Until(w.net.Now.Std()))
	w.began, w.cohort = time.Now(), w.net.Seat(proof.Prefix{})
	addrs := []string{"/ip4/203.113.100.100/tcp/8640"}
	w.route = &wire.Route{Charter: w.cohort.Charter, Addrs: slices.Repeat([][]string{addrs}, 7)}
	w.first = w.revision(1)
	w.newest.Store(w.first)
	others := make([]proof.Contact, *peers)
	for i := range others {
		others[i] = proof.Contact{ID: proof.Key{byte(i), byte(i >> 8), byte(*seed)}, Addrs: addrs}
		h := w.build(others[i].ID, 50, nil)
		h.Load = func(proof.Ref) (*proof.Proposal, []byte, error) { return nil, nil, wire.ErrMissing }
		if *unsure {
			h.Limit, h.Unsent = func() int64 { return 0 }, func() int { return int(h.unsent.Load()) }
		}
		h.lies, h.dies = i%10 == 0, i%20 == 1
	}
	for _, member := range w.route.Contacts() {
		knows := others
		if *known > 0 {
			knows = slices.Clone(others)
			rest := knows[*known/2:]
			random.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
			knows = knows[:*known]
		}
		w.build(member.ID, *cohortMbit, knows)
	}
	return w
}

func (w *town) build(id proof.Key, mbit float64, knows []proof.Contact) *house {
	h := new(house)
	h.uplink.Cap(mbit)
	h.Node = hot.New(hot.Config{
		Self: id, Caller: h.uplink.WrapCaller(&street{town: w, self: id}), Verifier: w.net.Verifier(),
		Limit: func() int64 { return int64(mbit * 1e6 / 8) }, Route: func(proof.BlockID) *wire.Route { return w.route },
		Acquaintances: func() []proof.Contact { return knows },
		Load: func(ref proof.Ref) (*proof.Proposal, []byte, error) {
			if c := w.find(ref); c != nil {
				return &c.Proof.Proposal, c.Bytes, nil
			}
			return nil, nil, wire.ErrMissing
		},
	})
	w.houses[id] = h
	return h
}

func (w *town) revision(seq uint64) *wire.Copy {
	content := slices.Repeat([]byte{byte(seq)}, townBlock)
	return &wire.Copy{Proof: *w.cohort.Commit("atlas", seq, content), Bytes: content}
}

func (w *town) find(ref proof.Ref) *wire.Copy {
	for _, c := range []*wire.Copy{w.first, w.newest.Load()} {
		if c.Proof.Proposal.Ref() == ref {
			return c
		}
	}
	return nil
}

// member stands in for the part of a peer that keeps the block.
func (w *town) member(request wire.Message) wire.Message {
	c := w.newest.Load()
	copyOf := func(maxBytes uint32) *wire.Copy {
		if maxBytes < townBlock {
			return &wire.Copy{Proof: c.Proof}
		}
		return c
	}
	q, ok := request.(*wire.Query)
	if !ok {
		f := request.(*wire.Fetch)
		c = w.find(f.Ref)
		return copyOf(f.MaxBytes)
	}
	ref := c.Proof.Proposal.Ref()
	head := &wire.Head{Standing: wire.Standing{Term: w.route.Charter.Term, Open: true}, Revision: ref.Revision, Hash: ref.Hash, Size: townBlock, Held: true}
	if q.WithProof {
		head.Copy = copyOf(q.MaxBytes)
	}
	return head
}

func (w *town) handle(h *house, from proof.Key, request wire.Message) wire.Message {
	switch r := request.(type) {
	case *wire.Query:
		return h.Query(r, w.member)
	case *wire.Fetch:
		return h.Fetch(r, w.member)
	case *wire.Recruit:
		return h.Recruit(from, r)
	case *wire.FetchPiece:
		reply := h.FetchPiece(r)
		if p, sent := reply.(*wire.Piece); sent && h.lies {
			return &wire.Piece{Proposal: p.Proposal, Hashes: p.Hashes}
		} else if sent && r.Relay {
			w.relayed.Add(1)
		} else if sent {
			w.served.Add(1)
			h.read.Store(true)
		}
		return reply
	}
	return &wire.Located{Route: w.route}
}

// A street carries the calls of one peer or reader.
type street struct {
	*town
	self    proof.Key
	cookies sync.Map
}

func (s *street) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	var once sync.Once
	timer := time.AfterFunc(timeout, func() { once.Do(func() { done(nil, rpc.ErrUnreachable) }) })
	s.calls.Go(func() {
		h := s.houses[to.ID]
		if _, has := s.cookies.Load(to.ID); !has && *cold && !isHead(request) {
			time.Sleep(townTrip)
		}
		if r, ok := request.(*wire.Recruit); ok && r.Charter != nil && *cold {
			time.Sleep(3 * townTrip) // too long for a datagram, so it waits for a connection
		}
		if h.dies && time.Since(s.began) > deathsAt {
			return
		}
		s.cookies.Store(to.ID, true)
		time.Sleep(townTrip / 2)
		reply := s.handle(h, s.self, request)
		if p, ok := reply.(*wire.Piece); ok {
			h.unsent.Add(int64(len(p.Bytes)))
			defer h.unsent.Add(-int64(len(p.Bytes)))
		}
		h.uplink.WrapHandler(rpc.HandlerFunc(func(proof.Key, wire.Message) wire.Message { return reply })).Handle(s.self, request)
		time.Sleep(townTrip / 2)
		timer.Stop()
		once.Do(func() { done(reply, nil) })
	})
}

func isHead(request wire.Message) bool {
	switch r := request.(type) {
	case *wire.Query:
		return !r.WithProof
	case *wire.Locate:
		return true
	}
	return false
}

// write returns how long the fifth vote on a new revision was held.
func (w *town) write() time.Duration {
	c, start, votes := w.revision(2), time.Now(), make(chan struct{}, 7)
	for _, member := range w.route.Contacts() {
		w.calls.Go(func() {
			w.houses[member.ID].Voted(&wire.Propose{Proposal: c.Proof.Proposal, Bytes: c.Bytes})
			votes <- struct{}{}
		})
	}
	for range 5 {
		<-votes
	}
	held := time.Since(start)
	time.Sleep(townTrip)
	w.newest.Store(c)
	return held
}

// A visit is one read.
type visit struct{ at, took time.Duration }

// crowd makes reads at random, at a rate, until endAt.
func (w *town) crowd(t *testing.T, random *rand.Rand, rate float64) (visits []*visit) {
	verifier, block := w.net.Verifier(), w.newest.Load().Proof.Proposal.Block()
	hints := func(proof.BlockID) []proof.Contact { return w.route.Contacts() }
	readers := make([]*quorum.Client, int(rate/10)+1) // each makes ten reads a second
	for i := range readers {
		readers[i] = quorum.NewClient(verifier, 1, hints)
		_, _ = readers[i].Learn(w.route)
	}
	if _, err := readers[0].Route(rpc.NewLink(t.Context(), &street{town: w}), block); err != nil {
		t.Fatal(err)
	}
	for start := time.Now(); time.Since(w.began) < endAt; time.Sleep(time.Duration(random.ExpFloat64() / rate * 1e9)) {
		v, reader, floor := &visit{at: time.Since(start)}, readers[random.IntN(len(readers))], w.newest.Load().Proof.Proposal.Revision
		if *cold {
			reader = quorum.NewClient(verifier, 1, hints)
			reader.Recall(readers[0].Remember())
		}
		visits = append(visits, v)
		w.calls.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			got, err := reader.Read(rpc.NewLink(ctx, &street{town: w}), quorum.Read{Block: block})
			v.took = time.Since(start) - v.at
			if err != nil || floor.After(got.Revision()) {
				v.took = time.Hour
			}
		})
	}
	return visits
}

func TestTown(t *testing.T) {
	if *cohortMbit == 0 {
		t.Skip("a measurement: see -cohort")
	}
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(*seed, 0))
		w, rate := newTown(random), *times*7**cohortMbit*1e6/8/townBlock
		var held time.Duration
		w.calls.Go(func() {
			time.Sleep(writeAt)
			held = w.write()
		})
		visits := w.crowd(t, random, rate)
		time.Sleep(time.Minute)
		w.calls.Wait()
		caches := 0
		for _, h := range w.houses {
			if h.Close(); h.read.Load() {
				caches++
			}
		}
		t.Logf("%.0f reads a second from %d peers; a vote was held %v; %d copies went to caches, and %.2f to each reader",
			rate, caches, held.Round(time.Millisecond), w.relayed.Load()/8, float64(w.served.Load())/8/float64(len(visits)))
		edges := []time.Duration{0, 250e6, 500e6, 750e6, 1e9, 1500e6, 2e9, 3e9, writeAt, deathsAt, endAt}
		for i, from := range edges[:len(edges)-1] {
			t.Log(summary(visits, from, edges[i+1]))
		}
	})
}

func summary(visits []*visit, from, to time.Duration) string {
	var took []time.Duration
	for _, v := range visits {
		if from <= v.at && v.at < to {
			took = append(took, v.took)
		}
	}
	slices.Sort(took)
	within, _ := slices.BinarySearch(took, bound)
	return fmt.Sprintf("from %5.2f s: p50 %4d ms, p99 %4d ms, %d of %d over the bound",
		from.Seconds(), took[len(took)/2].Milliseconds(), took[len(took)*99/100].Milliseconds(), len(took)-within, len(took))
}
