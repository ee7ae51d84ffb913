package sim

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A gang is liars who know no particular attack. For each kind of request they draw a few
// moves at random, and make those in turn until the next draw. They share all that they
// see, and the key of one writer, who may have been revoked.
type gang struct {
	*world
	memory
	sent   memory                 // has only what clients have sent
	grant  *proof.Grant           // of that writer
	madeUp map[proof.WriteID]bool // the changes that no client asked for

	meddling  float64  // the chance that a kind of request gets any moves
	alike     bool     // all liars make the same moves
	twoFaced  bool     // they have other habits for each caller
	erratic   bool     // they make them in no order
	sparing   float64  // the chance that a habit is to make one move, and then tell the truth for a while
	answers   []answer // that their moves are drawn from,
	timings   []timing // with these
	habits    map[exchange][]move
	turns     map[exchange]int
	held      map[exchange][]func()     // replies that wait for the caller's next request of their kind, to that liar or to any
	delayed   []func()                  // and those that may follow any request to any liar
	overtaken map[proof.Key][]heldReply // and those that wait for the caller to have had later replies from the gang

	streaks map[*peer]streak

	hoard    []keepsake                      // one of each revision that has been published, pruned or not
	replies  map[reflect.Type][]reflect.Type // the kinds that each kind of request has been seen to get
	requests []wire.Message                  // that were signed by writers
	asked    []reflect.Type                  // the kinds of all requests that it has been sent
}

type exchange struct {
	liar    *peer
	caller  proof.Key
	request reflect.Type
}

// A move is what a liar answers, and when.
type move struct {
	answer answer
	timing timing
	plan   uint64 // the seed of the details
}

type answer int

const (
	truly answer = iota
	notAtAll
	withAnError
	withOneThingChanged
	withOneItemSpoiled // of a list
	withSomethingElse  // that was seen, or is made of what was
	withAStockLie
	withAForgery // signed by the gang's writer
	withoutEnd   // there is always more to come
)

type timing int

const (
	atOnce timing = iota
	late
	afterTheNextRequest
	afterSomeRequest
	afterLaterReplies
	slowly // its bytes keep moving, so the request does not time out
)

var (
	allAnswers = []answer{truly, notAtAll, withAnError, withAnError, withOneThingChanged, withOneThingChanged, withOneThingChanged, withOneItemSpoiled, withSomethingElse, withSomethingElse, withAStockLie, withAForgery, withoutEnd}
	allTimings = []timing{atOnce, atOnce, atOnce, atOnce, atOnce, atOnce, atOnce, late, afterTheNextRequest, afterSomeRequest, afterLaterReplies, slowly}
)

func (w *world) newGang() *gang {
	return &gang{
		world:  w,
		memory: newMemory(), sent: newMemory(),
		grant: proof.NewGrant(w.genesis.Network, w.keys.Owner, grantee().Key()), madeUp: make(map[proof.WriteID]bool),
		streaks: make(map[*peer]streak), held: make(map[exchange][]func()), overtaken: make(map[proof.Key][]heldReply),
		replies: make(map[reflect.Type][]reflect.Type),
	}
}

// redraw gives the gang new habits. Often it keeps to a few sorts of move, as in swarm testing,
// since an attack that takes several lies of one sort is otherwise spoiled by those of another.
func (g *gang) redraw() {
	g.habits, g.turns = make(map[exchange][]move), make(map[exchange]int)
	g.meddling, g.alike, g.erratic = pick(g.world, 0.3, 0.6, 1), g.chance(0.7), g.chance(0.2)
	g.answers, g.timings, g.sparing, g.twoFaced = allAnswers, allTimings, 0.25, g.chance(0.2)
	if g.chance(0.5) {
		g.answers, g.timings = someOf(g.world, allAnswers), append(someOf(g.world, allTimings), atOnce)
	}
}

// juggle gives the gang habits that keep to one small lie, and to the truth out of order.
// That tries the many orders in which a few answers can arrive, where redraw tries the many answers.
func (g *gang) juggle() {
	g.redraw()
	g.meddling, g.alike, g.erratic, g.twoFaced, g.sparing = pick(g.world, 0.7, 1, 1), g.chance(0.3), false, true, 1
	g.answers = []answer{pick(g.world, withAnError, withOneItemSpoiled, withOneItemSpoiled, pick(g.world, allAnswers...))}
	g.note("juggling", g.answers)
}

// keepTo has the gang give one sort of answer to every request, at once.
func (g *gang) keepTo(sort answer) {
	g.redraw()
	g.meddling, g.sparing, g.answers, g.timings = 1, 0, []answer{sort}, []timing{atOnce}
}

func someOf[T any](w *world, from []T) []T {
	return []T{pick(w, from...), pick(w, from...), pick(w, from...)}[:1+w.rand.IntN(3)]
}

func (g *gang) nextMove(e exchange) move {
	of := e
	if !g.twoFaced {
		of.caller = proof.Key{}
	}
	if g.alike {
		of.liar = nil
	}
	if g.habits[of] == nil {
		g.habits[of] = g.drawHabit()
		g.note("habit", e.liar, e.request, g.habits[of])
	}
	if g.erratic {
		return pick(g.world, g.habits[of]...)
	}
	g.turns[e]++
	return g.habits[of][(g.turns[e]-1)%len(g.habits[of])]
}

func (g *gang) drawHabit() []move {
	if !g.chance(g.meddling) {
		return []move{{}}
	}
	moves := make([]move, pick(g.world, 1, 1, 1, 2, 3))
	if g.erratic {
		moves = make([]move, 4)
	}
	for i := range moves {
		moves[i] = move{pick(g.world, g.answers...), pick(g.world, g.timings...), g.rand.Uint64()}
	}
	if g.chance(g.sparing) {
		moves = append(moves[:1], make([]move, 1+g.rand.IntN(3))...)
		moves[0].timing = pick(g.world, atOnce, atOnce, late, afterTheNextRequest, afterTheNextRequest, afterSomeRequest, afterLaterReplies, afterLaterReplies)
	}
	return moves
}

// serve stands between a liar's real peer and the network.
func (g *gang) serve(p *peer, from proof.Key, request wire.Message, respond func(wire.Message)) {
	e := exchange{p, from, reflect.TypeOf(request)}
	m := g.nextMove(e)
	g.overhearRequest(from, sendable(request))
	withAny := exchange{nil, from, e.request}
	for _, release := range append(g.held[e], g.held[withAny]...) {
		release()
	}
	delete(g.held, e)
	delete(g.held, withAny)
	g.delayed = slices.DeleteFunc(g.delayed, func(release func()) bool {
		now := g.chance(0.25)
		if now {
			g.after(pick(g.world, 0, g.upTo(10*time.Millisecond)), release)
		}
		return now
	})

	p.serveTruly(from, request, func(reply wire.Message) {
		if reply = sendable(reply); reply == nil {
			respond(nil)
			return
		}
		g.overhearReply(e.request, sendable(reply))
		t := tampering{g, p, rand.New(rand.NewPCG(m.plan, 0))}
		if reply = t.answer(m.answer, from, request, reply); reply == nil {
			return
		}
		switch send := func() { respond(reply) }; m.timing {
		case atOnce:
			send()
			g.overtake(from)
		case afterLaterReplies:
			g.overtaken[from] = append(g.overtaken[from], heldReply{send, choose(t.plan, 1, 1+t.plan.IntN(6))})
		case slowly:
			g.note("trickled answer", p, e.request)
			respond(firstBytes)
			p.do(choose(t.plan, 2*time.Second, 20*time.Second, wire.MaxMessageBytes/rpc.SlowestRate*time.Second), send)
		case late:
			p.do(choose(t.plan, 20*time.Millisecond, 200*time.Millisecond, 900*time.Millisecond, 4*time.Second), send)
		case afterTheNextRequest:
			next := choose(t.plan, e, withAny)
			g.held[next] = append(g.held[next], send)
		case afterSomeRequest:
			g.delayed = append(g.delayed, send)
		}
	})
}

// A heldReply is sent once so many others have overtaken it.
type heldReply struct {
	send  func()
	after int
}

// overtake is told of each reply that a caller is given at once.
func (g *gang) overtake(caller proof.Key) {
	held := g.overtaken[caller]
	for i := range held {
		if held[i].after--; held[i].after == 0 {
			g.after(g.conditions.delay, held[i].send)
		}
	}
	g.overtaken[caller] = slices.DeleteFunc(held, func(r heldReply) bool { return r.after == 0 })
}

func (g *gang) overhearRequest(from proof.Key, request wire.Message) {
	if g.learn(reflect.ValueOf(request)); g.callers[from] != nil {
		g.sent.learn(reflect.ValueOf(request))
	}
	if kind := reflect.TypeOf(request); !slices.Contains(g.asked, kind) {
		g.asked = append(g.asked, kind)
	}
	switch request.(type) {
	case *wire.Propose, *wire.Publish, *wire.Reserve, *wire.Clearance, *wire.Recall, *wire.Seal:
		g.requests = append(g.requests, request)
	}
	if r, ok := request.(*wire.Publish); ok && g.hoarded(r.Proof.Proposal.Ref()) == nil {
		g.hoard = append(g.hoard, keepsake{&r.Proof, r.Proof.Proposal.Ref()})
	}
}

func (g *gang) overhearReply(request reflect.Type, reply wire.Message) {
	g.learn(reflect.ValueOf(reply))
	if kind := reflect.TypeOf(reply); !slices.Contains(g.replies[request], kind) {
		g.replies[request] = append(g.replies[request], kind)
	}
}

// answer returns what a liar says in place of the true reply, which it may spoil, or nil for nothing.
func (t tampering) answer(how answer, from proof.Key, request, reply wire.Message) wire.Message {
	switch how {
	case notAtAll:
		return nil
	case withAnError:
		return &wire.Failure{Reason: choose(t.plan, wire.ErrMissing, wire.ErrMissing, wire.ErrBusy, wire.Reason(t.plan.IntN(int(wire.ErrQuota)+1)))}
	case withAStockLie:
		if lie := t.liar.liar.lie(from, request); lie != nil {
			return lie
		}
	case withAForgery:
		if !t.forgeInto(reply) {
			reply = new(wire.Outbid)
			t.forgeInto(reply)
		}
		t.tidy(reply)
	case withOneItemSpoiled:
		t.spoilItem(reflect.ValueOf(reply).Elem())
	case withoutEnd:
		t.note("endless answer", t.liar, reflect.TypeOf(request))
		reply = t.prolong(request, reply)
	case withSomethingElse:
		kinds := append([]reflect.Type{reflect.TypeFor[*wire.Outbid](), reflect.TypeFor[*wire.NotOpen]()}, t.replies[reflect.TypeOf(request)]...)
		other := reflect.New(choose(t.plan, kinds[0], kinds[len(kinds)-1], choose(t.plan, kinds...)).Elem())
		reply = other.Interface().(wire.Message)
		if t.recall(other.Elem()) && t.plan.IntN(2) == 0 {
			break
		}
		fallthrough
	case withOneThingChanged:
		t.change(reflect.ValueOf(reply).Elem())
		if t.plan.IntN(4) > 0 {
			t.tidy(reply)
		}
	}
	return sendable(reply)
}

// replay has a liar send a writer's old request to some members again.
func (g *gang) replay(liar *peer) {
	if len(g.requests) == 0 {
		return
	}
	request := pick(g.world, g.requests[max(len(g.requests)-pick(g.world, 3, 30), 0):]...)
	if propose, ok := request.(*wire.Propose); ok {
		liar.spawn(0, func(t *task) { liar.liar.smuggle(t, propose) })
		return
	}
	for _, member := range g.members(g.blocks[0]) {
		if g.chance(0.6) {
			liar.Go(member.contact(), request, time.Second, func(wire.Message, error) {})
		}
	}
}

// pester has a liar send some members a request of any kind that the gang has been sent, most often with one thing changed.
func (g *gang) pester(liar *peer) {
	if len(g.asked) == 0 {
		return
	}
	t, made := tampering{g, liar, rand.New(rand.NewPCG(g.rand.Uint64(), 0))}, reflect.New(pick(g.world, g.asked...).Elem())
	if t.recall(made.Elem()); g.chance(0.8) {
		t.change(made.Elem())
	}
	request := sendable(made.Interface().(wire.Message))
	for _, member := range g.members(g.blocks[0]) {
		if request != nil && member.liar == nil && g.chance(0.8) {
			g.note("false request", liar, member, made.Type())
			liar.Go(member.contact(), request, time.Second, func(wire.Message, error) {})
		}
	}
}

func (w *world) members(block proof.BlockID) (members []*peer) {
	for _, m := range w.ledger.state.Cohort(block).Members {
		members = append(members, w.byID[m.ID])
	}
	return members
}

func (p *peer) contact() proof.Contact { return proof.Contact{ID: p.id, Addrs: p.addrs} }
