package quorum_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A wayfarer is a reader that has met some guides, none of them in the cohort of the block that it wants.
// A member answers only at its true address, and every answer takes a round trip.
type wayfarer struct {
	*farCohort
	former        *prooftest.Cohort
	memory        quorum.Memory
	guides        []func() *wire.Located // what the nearest say; nil is silence
	liarsLag      time.Duration          // how much later than the rest
	anyHolder     bool
	stewardsAsked bool
}

func newWayfarer() *wayfarer {
	w := &wayfarer{farCohort: newFarCohort(0), liarsLag: -hop}
	w.former, w.cohort = w.cohort, w.net.Seat(proof.Prefix{})
	w.write(1, 4<<10)
	w.memory.Anyone = flow.RTT{Smoothed: farTrip, Least: farTrip}
	for i := range 20 {
		w.memory.Guides = append(w.memory.Guides, quorum.Guide{Contact: proof.Contact{ID: proof.Key{byte(i), 1}}, RTT: w.memory.Anyone})
	}
	return w
}

func routeAt(c *prooftest.Cohort, addr string) *wire.Route {
	return &wire.Route{Charter: c.Charter, Addrs: slices.Repeat(wire.MemberAddrs{{addr}}, len(c.Charter.Members))}
}

func hints(r *wire.Route) *wire.Located {
	return &wire.Located{Hints: r.Contacts(), Term: r.Charter.Term}
}

func (w *wayfarer) answer(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
	_, locating := request.(*wire.Locate)
	switch guide := to.ID == (proof.Key{to.ID[0], 1}); {
	case guide && int(to.ID[0]) < len(w.guides):
		if lie := w.guides[to.ID[0]]; lie != nil {
			return lie(), farTrip + w.liarsLag
		}
	case guide:
		return hints(routeAt(w.cohort, "here")), farTrip
	case slices.Equal(to.Addrs, []string{"invented"}) && !locating:
		return &wire.Head{Standing: wire.Standing{Term: 99, Open: true}, Revision: proof.Revision{Term: 99, Seq: 1}, Held: true}, hop
	case w.cohort.Charter.Seat(to.ID) < 0 || !slices.Equal(to.Addrs, []string{"here"}):
		w.stewardsAsked = w.stewardsAsked || w.net.Genesis.Stewards.Seat(to.ID) >= 0
	case locating:
		return &wire.Located{Route: routeAt(w.cohort, "here")}, farTrip
	default:
		return w.firstFlight(to, request)
	}
	return nil, rpctest.Never
}

// read fails unless the read is fresh, takes at most so many round trips, and leaves the right route behind.
func (w *wayfarer) read(t *testing.T, trips time.Duration) *quorum.Client {
	t.Helper()
	client, start := quorum.NewClient(w.net.Verifier(), 8, nil), w.net.Now.Std()
	client.Recall(&w.memory)
	link, block := rpctest.NewLink(start, time.Minute, w.answer), w.newest.Proof.Proposal.Block()
	w.sent = 0
	got, err := client.Read(link, quorum.Read{Block: block, AnyHolder: w.anyHolder})
	if took := link.Now().Sub(start); err != nil || !got.Fresh && !w.anyHolder || took > trips*farTrip || w.stewardsAsked {
		t.Fatalf("the read took %v, want %d round trips; fresh %v, stewards asked %v, error %v", took, trips, got.Fresh, w.stewardsAsked, err)
	}
	if size := len(w.newest.Bytes); w.sent > size+2*wire.PieceBytes {
		t.Errorf("the members sent %d bytes for a block of %d", w.sent, size)
	}
	if route := client.Known(block); !slices.EqualFunc(route.Addrs, routeAt(w.cohort, "here").Addrs, slices.Equal) {
		t.Errorf("it keeps the addresses %v", route.Addrs)
	}
	return client
}

func TestAReadWithNoRouteOrAnOldOneTakesTwoRoundTripsWhileOneGuideInFiveIsHonest(t *testing.T) {
	w := newWayfarer()
	invented := hints(routeAt(w.net.Seat(proof.Prefix{}), "invented"))
	faults := map[string]func() *wire.Located{
		"dead":                                nil,
		"empty":                               func() *wire.Located { return new(wire.Located) },
		"invented peers":                      func() *wire.Located { return invented },
		"false addresses":                     func() *wire.Located { return hints(routeAt(w.cohort, "nowhere")) },
		"a true charter with false addresses": func() *wire.Located { return &wire.Located{Route: routeAt(w.cohort, "nowhere")} },
		"an old charter":                      func() *wire.Located { return &wire.Located{Route: routeAt(w.former, "gone")} },
	}
	routes := map[string][]wire.Route{
		"no route": nil, "members replaced": {*routeAt(w.former, "gone")}, "members moved": {*routeAt(w.cohort, "gone")},
	}
	for _, size := range []int{4 << 10, proof.MaxBlockBytes} {
		w.write(2, size)
		for route := range routes {
			for fault := range faults {
				for _, bad := range []int{1, 4} {
					t.Run(fmt.Sprintf("%d bytes, %s, %d guides with %s", size, route, bad, fault), func(t *testing.T) {
						w.memory.Routes, w.guides = routes[route], slices.Repeat([]func() *wire.Located{faults[fault]}, bad)
						for _, w.liarsLag = range []time.Duration{-hop, hop} {
							w.read(t, 2)
						}
					})
				}
			}
		}
	}
}

// All three answers arrive together, so the reader hears the lies before it has acted on the truth.
func TestTwoLiarsCannotOutvoteTheAddressesAtWhichMembersAnswer(t *testing.T) {
	w := newWayfarer()
	truth := func() *wire.Located { return &wire.Located{Route: routeAt(w.cohort, "here")} }
	lie := func() *wire.Located { return hints(routeAt(w.cohort, "nowhere")) }
	for _, w.guides = range [][]func() *wire.Located{{truth, lie, lie, nil, nil}, {lie, truth, lie, nil, nil}, {lie, lie, truth, nil, nil}} {
		w.anyHolder = false
		w.read(t, 2)
		w.anyHolder = true
		w.read(t, 3)
	}
}

func TestAnOldRouteCostsNoMoreThanNoneWhenTheGuidesHaveGoneToo(t *testing.T) {
	for _, guides := range []int{0, 20} {
		for _, old := range []bool{false, true} {
			w := newWayfarer()
			seed := proof.Contact{ID: proof.Key{99, 1}}
			w.net.Genesis.Seeds, w.memory.Guides, w.guides = []proof.Contact{seed}, w.memory.Guides[:guides], make([]func() *wire.Located, guides)
			if old {
				w.memory.Routes = []wire.Route{*routeAt(w.former, "gone")}
			}
			w.read(t, time.Duration(2+3*min(guides, 1)))
		}
	}
}

func TestAskingTheWayDoesNotHoldUpAReaderWhoseRouteIsGood(t *testing.T) {
	w := newWayfarer()
	w.memory.Routes, w.guides = []wire.Route{*routeAt(w.cohort, "here")}, make([]func() *wire.Located, 20)
	w.read(t, 1)
}

func TestGuidesThatHaveGoneOrLieCostOnlyTheFirstVisit(t *testing.T) {
	w := newWayfarer()
	invented := hints(routeAt(w.net.Seat(proof.Prefix{}), "invented"))
	for _, fault := range []func() *wire.Located{nil, func() *wire.Located { return invented }} {
		w.memory, w.guides = newWayfarer().memory, slices.Repeat([]func() *wire.Located{fault}, 10)
		w.memory = *w.read(t, 6).Remember()
		w.memory.Routes = nil
		w.read(t, 2)
	}
}

func TestAReadThatCannotBeConfirmedDoesNotWaitForDeadGuides(t *testing.T) {
	w := newWayfarer()
	w.guides = make([]func() *wire.Located, 4)
	client, start := quorum.NewClient(w.net.Verifier(), 8, nil), w.net.Now.Std()
	client.Recall(&w.memory)
	link := rpctest.NewLink(start, time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		reply, delay := w.answer(to, request)
		if head, ok := reply.(*wire.Head); ok {
			head.Open = false
		}
		return reply, delay
	})
	got, err := client.Read(link, quorum.Read{Block: w.newest.Proof.Proposal.Block()})
	if took := link.Now().Sub(start); err != nil || got.Fresh || took > 2*farTrip {
		t.Errorf("the read took %v, fresh %v: %v", took, got.Fresh, err)
	}
}

func TestAReaderWithOnlyTheGenesisTakesTwoRoundTripsThoughMostSeedsHaveGone(t *testing.T) {
	w := newWayfarer()
	for _, guide := range w.memory.Guides[:5] {
		w.net.Genesis.Seeds = append(w.net.Genesis.Seeds, guide.Contact)
	}
	w.memory, w.guides = quorum.Memory{}, make([]func() *wire.Located, 4)
	w.read(t, 2)
}

func TestAClientKeepsAtMost100KB(t *testing.T) {
	net := prooftest.New(5, 7)
	client := quorum.NewClient(net.Verifier(), 1024, nil)
	for i := range 128 {
		_, _ = client.Learn(routeAt(net.Seat(proof.BlockID{byte(i)}.Prefix(8)), "/ip4/203.0.113.200/tcp/4001"))
	}
	file, kept := codec.Encode(client.Remember()), new(quorum.Memory)
	if err := codec.Decode(file, kept); err != nil || len(file) > 100_000 || len(kept.Guides) < 50 || len(kept.Routes) < 50 {
		t.Errorf("it keeps %d guides and %d routes in %d bytes: %v", len(kept.Guides), len(kept.Routes), len(file), err)
	}
}

// Identities are free, so one lying guide can name a whole cohort of its own, nearer than the true one.
func TestPeersThatAGuideHasInventedCountForNothing(t *testing.T) {
	for name, say := range map[string]func(*wayfarer, wire.Message) wire.Message{
		"they claim a newer revision, and never send it": func(_ *wayfarer, request wire.Message) wire.Message {
			if rpc.Is[*wire.Query](request) {
				return &wire.Head{Revision: proof.Revision{Term: 99, Seq: 1}, Size: 1, Held: true}
			}
			return nil
		},
		"they are busy": func(*wayfarer, wire.Message) wire.Message { return wire.Fail(wire.ErrBusy) },
		"they serve an old revision": func(w *wayfarer, _ wire.Message) wire.Message {
			old := w.cohort.Commit("atlas", 1, nil)
			return &wire.Head{Revision: old.Proposal.Revision, Hash: old.Proposal.Hash(), Held: true, Copy: &wire.Copy{Proof: *old}}
		},
	} {
		for _, lag := range []time.Duration{0, 3 * farTrip} { // of the true members' heads
			w := newWayfarer()
			w.write(2, 4<<10)
			invented := hints(routeAt(w.net.Seat(proof.Prefix{}), "invented"))
			w.guides = []func() *wire.Located{func() *wire.Located { return invented }}
			client, start := quorum.NewClient(w.net.Verifier(), 8, nil), w.net.Now.Std()
			client.Recall(&w.memory)
			link := rpctest.NewLink(start, time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
				if !slices.Equal(to.Addrs, []string{"invented"}) {
					reply, delay := w.answer(to, request)
					if rpc.Is[*wire.Query](request) {
						delay += lag
					}
					return reply, delay
				} else if reply := say(w, request); reply != nil {
					return reply, hop
				}
				return nil, rpctest.Never
			})
			got, err := client.Read(link, quorum.Read{Block: w.newest.Proof.Proposal.Block()})
			if took := link.Now().Sub(start); err != nil || !got.Fresh || took > lag+5*farTrip {
				t.Errorf("%s, and members lag by %v: the read took %v; fresh %v, error %v", name, lag, took, got.Fresh, err)
			}
		}
	}
}

// The answers of a peer that no charter seats are set aside, so a read must not wait for the copy that it asked of one.
// More than f liars make that last: the true revision is not fetched while theirs may still come.
func TestAReadDoesNotCountOnAFormerMemberThatGuidesStillName(t *testing.T) {
	for turn := range 8 { // so that each peer is in turn the one that is asked for a copy
		w := newWayfarer()
		former := proof.Contact{ID: proof.Key{7, 7}, Addrs: []string{"former"}}
		stale := hints(routeAt(w.cohort, "here"))
		stale.Hints[6] = former
		w.guides = slices.Repeat([]func() *wire.Located{func() *wire.Located { return stale }}, len(w.memory.Guides))
		client, start := quorum.NewClient(w.net.Verifier(), 8, nil), w.net.Now.Std().Add(time.Duration(turn)*time.Microsecond)
		client.Recall(&w.memory)
		for _, peer := range stale.Hints {
			client.Peers().Answered(peer.ID, start.Add(-farTrip), start)
		}
		link := rpctest.NewLink(start, time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			switch {
			case to.ID == former.ID:
				return new(wire.Head), farTrip
			case rpc.Is[*wire.Locate](request) || w.cohort.Charter.Seat(to.ID) > 2:
				return w.answer(to, request)
			case rpc.Is[*wire.Query](request):
				return &wire.Head{Revision: proof.Revision{Term: 99, Seq: 1}, Size: 1, Held: true}, farTrip - hop
			}
			return wire.Fail(wire.ErrMissing), farTrip
		})
		got, err := client.Read(link, quorum.Read{Block: w.newest.Proof.Proposal.Block()})
		if took := link.Now().Sub(start); err != nil || got.Revision() != w.newest.Proof.Proposal.Revision || took > 10*farTrip {
			t.Errorf("turn %d: the read took %v, and returned %v: %v", turn, took, got.Revision(), err)
		}
	}
}

// crowd gives the reader as many guides and seeds as it can have, and returns a client that remembers them.
func (w *wayfarer) crowd() *quorum.Client {
	for i := len(w.memory.Guides); i < 96; i++ {
		if guide := (proof.Contact{ID: proof.Key{byte(i), 1}}); i < 64 {
			w.memory.Guides = append(w.memory.Guides, quorum.Guide{Contact: guide, RTT: w.memory.Anyone})
		} else {
			w.net.Genesis.Seeds = append(w.net.Genesis.Seeds, guide)
		}
	}
	client := quorum.NewClient(w.net.Verifier(), 8, nil)
	client.Recall(&w.memory)
	return client
}

func TestAReaderWhoseGuidesAreAllLateAsksFewMoreAndNoSteward(t *testing.T) {
	w := newWayfarer()
	client, asked := w.crowd(), 0
	link := rpctest.NewLink(w.net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if w.cohort.Charter.Seat(to.ID) < 0 {
			asked++
		}
		reply, delay := w.answer(to, request)
		if reply != nil {
			delay += 10 * farTrip
		}
		return reply, delay
	})
	if _, err := client.Read(link, quorum.Read{Block: w.newest.Proof.Proposal.Block()}); err != nil || asked > 25 || w.stewardsAsked {
		t.Errorf("it asked %d guides; the stewards too: %v; error: %v", asked, w.stewardsAsked, err)
	}
}

func TestAReaderFindsItsLastLiveGuideWithTheStewardsDown(t *testing.T) {
	w := newWayfarer()
	client, start := w.crowd(), w.net.Now.Std()
	w.guides = make([]func() *wire.Located, 96)
	w.guides[63] = func() *wire.Located { return hints(routeAt(w.cohort, "here")) }
	link := rpctest.NewLink(start, time.Minute, w.answer)
	got, err := client.Read(link, quorum.Read{Block: w.newest.Proof.Proposal.Block()})
	if took := link.Now().Sub(start); err != nil || !got.Fresh || took > 10*time.Second || !w.stewardsAsked {
		t.Errorf("the read took %v; fresh %v, stewards asked %v, error %v", took, got.Fresh, w.stewardsAsked, err)
	}
}

func TestAReaderFindsTheOneLiveSeedHoweverManyThereAre(t *testing.T) {
	for _, seeds := range []int{200, 1000} {
		for live := 0; live < seeds; live += seeds / 20 {
			w := newWayfarer()
			for i := range seeds {
				w.net.Genesis.Seeds = append(w.net.Genesis.Seeds, proof.Contact{ID: proof.Key{byte(i), 2, byte(i >> 8)}})
			}
			w.net.Genesis.Seeds[live].ID = proof.Key{0, 1}
			start := w.net.Now.Std()
			link := rpctest.NewLink(start, time.Minute, w.answer)
			got, err := quorum.NewClient(w.net.Verifier(), 8, nil).Read(link, quorum.Read{Block: w.newest.Proof.Proposal.Block()})
			if took := link.Now().Sub(start); err != nil || !got.Fresh || took > 10*time.Second {
				t.Errorf("with seed %d of %d, the read took %v; fresh %v, error %v", live, seeds, took, got.Fresh, err)
			}
		}
	}
}
