package quorum_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/client/upload"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/protocol/peer/cohort"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A liveCohort is seven real members, with real stores and an open term, on a network in made-up time.
type liveCohort struct {
	*prooftest.Cohort
	net       *prooftest.Network
	members   []*cohort.Member
	stages    []*upload.Stage
	disks     []*storetest.Disk
	repairers []*repair.Repairer

	trips  []time.Duration         // the round trip to each seat
	fronts map[proof.Key]liveFront // what answers in place of a member, or for a node that is none

	now    time.Time
	events []liveEvent
	writes int
}

// A liveFront may answer at once, later or never. Honest returns what the real member would say.
type liveFront func(request wire.Message, honest func() wire.Message, respond func(wire.Message))

type liveEvent struct {
	at  time.Time
	run func()
}

// liveNowhere is an address at which nobody answers.
var liveNowhere = []string{"nowhere"}

// liveClosed is one at which a call fails at once, as it does at a closed port.
var liveClosed = []string{"closed"}

func newLiveCohort(t testing.TB) *liveCohort {
	net := prooftest.New(5, 7)
	c := &liveCohort{Cohort: net.Seat(proof.Prefix{}), net: net, now: net.Now.Std().Add(time.Second), fronts: make(map[proof.Key]liveFront)}
	for seat := range c.Charter.Members {
		c.disks = append(c.disks, storetest.NewDisk(proof.StoreID{}))
		m := cohort.NewMember(cohort.Config{
			ID: c.id(seat), VotingKey: c.VotingKeys[seat], Store: c.disks[seat].Open(), Verifier: net.Verifier(),
			Uptime:   func() time.Duration { return c.now.Sub(net.Now.Std()) },
			MayWrite: func(*proof.Bid, *proof.Change) error { return nil },
		})
		r := repair.New(repair.Config{Self: m.ID, Store: m.Store, Verifier: m.Verifier, Seats: m, Now: func() time.Time { return c.now }})
		c.repairers = append(c.repairers, r)
		m.Accept, m.Bytes = r.Accept, r.Bytes
		m.Pull = func(link rpc.Link, prefix proof.Prefix) cohort.Pull { return r.Pull(link, prefix) }
		stage := upload.NewStage(upload.StageConfig{
			Self: m.ID, Network: net.Genesis.Network, Now: func() time.Time { return c.now }, Route: m.Route,
			Complete: func(p *proof.Proof, bytes []byte) { _, _ = r.Accept(p, bytes) },
		})
		m.Stage = stage
		if _, err := m.TakeOver(rpctest.NewLink(c.now, time.Minute, nil), c.route(), nil); err != nil {
			t.Fatal(err)
		}
		m.Lease(c.Charter.Prefix, c.Charter.Term, 1000*time.Hour)
		c.members, c.stages, c.trips = append(c.members, m), append(c.stages, stage), append(c.trips, 10*time.Millisecond)
	}
	return c
}

func (c *liveCohort) id(seat int) proof.Key { return c.Charter.Members[seat].ID }

func (c *liveCohort) route() *wire.Route {
	r := &wire.Route{Charter: c.Charter}
	for seat := range c.Charter.Members {
		r.Addrs = append(r.Addrs, []string{fmt.Sprint("seat ", seat)})
	}
	return r
}

func (c *liveCohort) standing() wire.Standing { return wire.Standing{Term: c.Charter.Term, Open: true} }

func (c *liveCohort) block(name string) proof.BlockID {
	return proof.NewBlockID(c.net.Owner.Key(), name)
}

// client returns a new client that knows the route.
func (c *liveCohort) client() *quorum.Client {
	client := quorum.NewClient(c.net.Verifier(), 8, nil)
	_, _ = client.Learn(c.route())
	return client
}

// write returns the owner's write of data.
func (c *liveCohort) write(name string, data []byte) quorum.Write {
	c.writes++
	id := sha256.Sum256(fmt.Append(nil, c.writes))
	return quorum.Write{
		Collection: c.net.Owner.Key(), Name: name, Writer: c.net.Owner, Bytes: data,
		Change: proof.Change{ID: proof.WriteID(id[:]), Size: uint32(len(data)), Content: proof.ContentRoot(data)},
	}
}

// save writes data, and lets every member hear of it.
func (c *liveCohort) save(t testing.TB, name string, data []byte) proof.Verified {
	t.Helper()
	saved, err := c.client().Write(c.link(), c.write(name, data))
	if err != nil {
		t.Fatal(err)
	}
	c.sleep(time.Second)
	return saved
}

// holders counts the members that have a revision's proof.
func (c *liveCohort) holders(ref proof.Ref) (n int) {
	for _, m := range c.members {
		if _, err := m.Store.Entry(ref); err == nil {
			n++
		}
	}
	return n
}

// handle answers as a peer does.
func (c *liveCohort) handle(seat int, from proof.Key, request wire.Message) wire.Message {
	m, stage := c.members[seat], c.stages[seat]
	orFailure := func(reply wire.Message, err error) wire.Message {
		if err != nil {
			return wire.Fail(err)
		}
		return reply
	}
	switch r := request.(type) {
	case *wire.Locate:
		return &wire.Located{Route: c.route()}
	case *wire.FetchOrders, *wire.Certify:
		return c.repairers[seat].Handle(from, r)
	case *wire.Guess:
		if aimed := m.Aim(r); aimed != nil {
			return c.handle(seat, from, aimed)
		}
		return wire.Fail(wire.ErrMissing)
	case *wire.FetchPiece:
		p, err := m.Store.Proposal(r.Ref)
		bytes, _ := m.Bytes(r.Ref)
		if err != nil || r.Index >= piece.Count(uint32(len(bytes))) {
			return wire.Fail(wire.ErrMissing)
		}
		return piece.Cut(p, bytes)[r.Index]
	case *wire.Draft:
		reply := m.Handle(from, &wire.MayWrite{Bid: r.Bid, Change: &r.Change})
		permit, ok := reply.(*wire.Permit)
		if !ok {
			return reply
		}
		staged, err := stage.Open(from, r)
		if err == nil {
			staged.Standing = permit.Standing
		}
		return orFailure(staged, err)
	case *wire.Deliver:
		if reply := c.handle(seat, from, &r.Draft); !rpc.Is[*wire.Staged](reply) {
			return reply
		}
		return orFailure(stage.Deliver(r))
	case *wire.Supply:
		return orFailure(stage.Supply(r))
	case *wire.FetchStaged:
		return orFailure(stage.Piece(from, r))
	case *wire.Gather:
		return orFailure(stage.Gather(rpctest.NewLink(c.now, time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			return c.handle(c.Charter.Seat(to.ID), m.ID, request), 0
		}), from, r))
	}
	return m.Handle(from, request)
}

func (c *liveCohort) after(d time.Duration, run func()) {
	at := c.now.Add(d)
	i := slices.IndexFunc(c.events, func(e liveEvent) bool { return e.at.After(at) })
	if i < 0 {
		i = len(c.events)
	}
	c.events = slices.Insert(c.events, i, liveEvent{at, run})
}

// step runs the next event, and reports false if there is none until then.
func (c *liveCohort) step(until time.Time) bool {
	if len(c.events) == 0 || c.events[0].at.After(until) {
		if until.After(c.now) {
			c.now = until
		}
		return false
	}
	e := c.events[0]
	c.events, c.now = c.events[1:], e.at
	e.run()
	return true
}

func (c *liveCohort) sleep(d time.Duration) {
	for until := c.now.Add(d); c.step(until); {
	}
}

// link returns the link of one call, which has the ten seconds that a client gives it.
func (c *liveCohort) link() *liveLink { return &liveLink{c: c, end: c.now.Add(10 * time.Second)} }

type liveLink struct {
	c       *liveCohort
	end     time.Time
	waiting int
	inbox   []rpc.Answer
}

func (l *liveLink) Waiting() int   { return l.waiting }
func (l *liveLink) Now() time.Time { return l.c.now }

func (l *liveLink) Err() error {
	if !l.c.now.Before(l.end) {
		return context.DeadlineExceeded
	}
	return nil
}

// overTheWire returns m as it arrives.
func overTheWire(m wire.Message) wire.Message {
	m, err := wire.Decode(wire.Append(nil, m))
	if err != nil {
		panic(err)
	}
	return m
}

// Ask gives each request exactly one answer, as the transport does.
func (l *liveLink) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	c, answered := l.c, false
	answer := func(reply wire.Message, err error) {
		if !answered {
			answered, l.inbox = true, append(l.inbox, rpc.NewAnswer(to, request, reply, err))
		}
	}
	if l.waiting++; slices.Equal(to.Addrs, liveClosed) {
		c.after(time.Millisecond, func() { answer(nil, rpc.ErrUnreachable) })
		return
	}
	c.after(timeout, func() { answer(nil, rpc.ErrUnreachable) })
	seat, front, way := c.Charter.Seat(to.ID), c.fronts[to.ID], 5*time.Millisecond
	if seat >= 0 {
		way = c.trips[seat] / 2
	}
	if seat < 0 && front == nil || slices.Equal(to.Addrs, liveNowhere) {
		return
	}
	arrived := overTheWire(request)
	honest := func() wire.Message { return c.handle(seat, proof.Key{'c'}, arrived) }
	respond := func(reply wire.Message) {
		reply = overTheWire(reply)
		c.after(way, func() { answer(reply, nil) })
	}
	c.after(way, func() {
		if front != nil {
			front(arrived, honest, respond)
		} else {
			respond(honest())
		}
	})
}

func (l *liveLink) Next(until time.Time) (rpc.Answer, bool) {
	if until.After(l.end) {
		until = l.end
	}
	for len(l.inbox) == 0 && l.c.step(until) {
	}
	if len(l.inbox) == 0 || l.Err() != nil {
		return rpc.Answer{}, false
	}
	a := l.inbox[0]
	l.inbox, l.waiting = l.inbox[1:], l.waiting-1
	return a, true
}
