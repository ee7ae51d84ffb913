package survey

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

// A gateway has had every route for a while, and the stewards are down. The members that it knows for the last cohort are all gone.
// They have been replaced in good order, or they have died. The walk through the cohorts does not get that far.
func TestAnOldRouteIsNotTakenForADeadCohort(t *testing.T) {
	for _, bits := range []uint8{5, 6} { // few enough peers to ask them all, and too many
		for replaced, want := range map[bool]State{true: Degraded, false: Damaged} {
			w, routes, gone := newWorld(7), make(map[proof.Prefix]*wire.Route), make(map[proof.Key]bool)
			w.Routes = quorum.NewClient(w.Surveyor.Verifier, 1024, nil)
			seat := func(prefix proof.Prefix) *wire.Route {
				routes[prefix] = &wire.Route{Charter: w.Seat(prefix).Charter, Addrs: slices.Repeat([][]string{{"true"}}, 7)}
				return routes[prefix]
			}
			for i := range uint64(1) << bits {
				route := seat(proof.Prefix{Bits: i << (64 - bits), Len: bits})
				if must(w.Routes.Learn(route)); i != 31 {
					continue
				}
				for _, m := range route.Charter.Members {
					gone[m.ID] = true
				}
				if replaced {
					seat(route.Charter.Prefix)
				}
			}
			w.Genesis.Seeds = routes[proof.Prefix{Len: bits}].Contacts()
			link := rpctest.NewLink(w.Now.Std(), dashboardTime, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
				const roundTrip = 100 * time.Millisecond
				if gone[to.ID] || w.Surveyor.Verifier.Council().Seat(to.ID) >= 0 {
					return nil, rpctest.Never
				}
				switch r := request.(type) {
				case *wire.Locate:
					return &wire.Located{Route: routes[r.Block.Prefix(bits)]}, roundTrip
				case *wire.AskStatus:
					return new(wire.Status), roundTrip
				}
				return w.truth(to.ID, request), roundTrip
			})
			if s := must(w.Glance(link)); s.State != want {
				t.Errorf("with %d cohorts, want %s: %+v", 1<<bits, want, s.Verdict)
			}
		}
	}
}

// The stewards are down, and a gateway has an old route to a cohort that its walk does not reach. All the members in that route are gone.
func TestDamageBehindAnOldRouteIsNeitherHiddenNorMadeUp(t *testing.T) {
	const bits = 6
	for name, c := range map[string]struct {
		replaced bool
		lowest   func(term proof.Term) wire.Message // what the three peers with the lowest ids say of that cohort
		want     State
	}{
		"three peers name made-up successors": {false, func(term proof.Term) wire.Message {
			return &wire.Located{Term: term + 1000, Hints: []proof.Contact{{ID: proof.Key{1}}}}
		}, Damaged},
		"three peers deny that there are successors": {true, func(proof.Term) wire.Message { return new(wire.Located) }, Degraded},
		"every peer is too busy to say":              {true, nil, Degraded},
	} {
		w, routes, gone := newWorld(7), make(map[proof.Prefix]*wire.Route), make(map[proof.Key]bool)
		w.Routes = quorum.NewClient(w.Surveyor.Verifier, 1024, nil)
		seat := func(prefix proof.Prefix) *wire.Route {
			routes[prefix] = &wire.Route{Charter: w.Seat(prefix).Charter, Addrs: slices.Repeat([][]string{{"true"}}, 7)}
			return routes[prefix]
		}
		var old *wire.Route
		for i := range uint64(1) << bits {
			route := seat(proof.Prefix{Bits: i << (64 - bits), Len: bits})
			if must(w.Routes.Learn(route)); i == 31 {
				old = route
			}
		}
		for _, m := range old.Charter.Members {
			gone[m.ID] = true
		}
		if c.replaced {
			seat(old.Charter.Prefix)
		}
		w.Genesis.Seeds = routes[proof.Prefix{Len: bits}].Contacts()
		var heard []proof.Key
		link := rpctest.NewLink(w.Now.Std(), dashboardTime, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			const roundTrip = 100 * time.Millisecond
			if gone[to.ID] || w.Surveyor.Verifier.Council().Seat(to.ID) >= 0 {
				return nil, rpctest.Never
			}
			switch r := request.(type) {
			case *wire.Locate:
				slices.SortFunc(heard, proof.Key.Compare)
				if doubted := old.Charter.Prefix.Contains(r.Block); doubted && c.lowest == nil {
					return wire.Fail(wire.ErrBusy), roundTrip
				} else if doubted && slices.Contains(heard[:3], to.ID) {
					return c.lowest(old.Charter.Term), roundTrip
				}
				return &wire.Located{Route: routes[r.Block.Prefix(bits)]}, roundTrip
			case *wire.AskStatus:
				heard = append(heard, to.ID)
				return new(wire.Status), roundTrip
			}
			return w.truth(to.ID, request), roundTrip
		})
		if s := must(w.Glance(link)); s.State != c.want {
			t.Errorf("%s: want %s: %+v", name, c.want, s.Verdict)
		}
	}
}

// The stewards are down. A cohort has been replaced since the route to it was remembered, and its new members have all died.
func TestAFullSurveySeesADeadCohortBehindAnOldRoute(t *testing.T) {
	surveyADeadCohortBehindAnOldRoute(t, 63, true)
}

func TestAFullSurveyWithNoSeedsSeesADeadFirstCohortBehindAnOldRoute(t *testing.T) {
	surveyADeadCohortBehindAnOldRoute(t, 0, false)
}

func surveyADeadCohortBehindAnOldRoute(t *testing.T, dead uint64, seeds bool) {
	const bits = 6
	w, routes, gone := newWorld(7), make(map[proof.Prefix]*wire.Route), make(map[proof.Key]bool)
	w.Routes = quorum.NewClient(w.Surveyor.Verifier, 1024, nil)
	var charters []*proof.Charter
	for i := range uint64(1) << bits {
		prefix := proof.Prefix{Bits: i << (64 - bits), Len: bits}
		routes[prefix] = &wire.Route{Charter: w.Seat(prefix).Charter, Addrs: slices.Repeat([][]string{{"true"}}, 7)}
		if must(w.Routes.Learn(routes[prefix])); i == dead {
			old := routes[prefix].Charter.Members
			routes[prefix] = &wire.Route{Charter: w.Seat(prefix).Charter, Addrs: routes[prefix].Addrs}
			for _, m := range slices.Concat(old, routes[prefix].Charter.Members) {
				gone[m.ID] = true
			}
		}
		charters = append(charters, new(routes[prefix].Charter.Charter))
	}
	published := w.publish(charters...)
	if seeds {
		w.Genesis.Seeds = routes[proof.Prefix{Len: bits}].Contacts()
	}
	link := rpctest.NewLink(w.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		const roundTrip = time.Second
		if gone[to.ID] || w.Surveyor.Verifier.Council().Seat(to.ID) >= 0 {
			return nil, rpctest.Never
		}
		switch r := request.(type) {
		case *wire.Locate:
			return &wire.Located{Route: routes[r.Block.Prefix(bits)]}, roundTrip
		case *wire.FetchDirectory:
			return published(r), roundTrip
		case *wire.AskStatus:
			return new(wire.Status), roundTrip
		}
		return w.truth(to.ID, request), roundTrip
	})
	if s := must(w.Status(link)); s.State != Damaged {
		t.Errorf("%+v", s.Verdict)
	}
}

// The stewards are down, and the first cohort has been replaced in good order since a gateway last asked. Its line is out for just the walk.
func TestAWalkThatGetsNoAnswerDoesNotPassOffAnOldRouteAsPresent(t *testing.T) {
	const bits = 3
	w, routes := newWorld(7), make(map[proof.Prefix]*wire.Route)
	w.Routes = quorum.NewClient(w.Surveyor.Verifier, 1024, nil)
	for i := range uint64(1) << bits {
		prefix := proof.Prefix{Bits: i << (64 - bits), Len: bits}
		routes[prefix] = &wire.Route{Charter: w.Seat(prefix).Charter, Addrs: slices.Repeat([][]string{{"true"}}, 7)}
		must(w.Routes.Learn(routes[prefix]))
	}
	old := routes[proof.Prefix{Len: bits}]
	routes[old.Charter.Prefix] = &wire.Route{Charter: w.Seat(old.Charter.Prefix).Charter, Addrs: old.Addrs}
	w.Genesis.Seeds = routes[proof.Prefix{Bits: 1 << 63, Len: bits}].Contacts()
	walking := true
	link := rpctest.NewLink(w.Now.Std(), dashboardTime, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		const roundTrip = 100 * time.Millisecond
		if old.Charter.Seat(to.ID) >= 0 || w.Surveyor.Verifier.Council().Seat(to.ID) >= 0 {
			return nil, rpctest.Never
		}
		if walking = walking && !rpc.Is[*wire.AskStatus](request); walking {
			return nil, rpctest.Never
		}
		switch r := request.(type) {
		case *wire.Locate:
			return &wire.Located{Route: routes[r.Block.Prefix(bits)]}, roundTrip
		case *wire.AskStatus:
			return new(wire.Status), roundTrip
		}
		return w.truth(to.ID, request), roundTrip
	})
	if s := must(w.Glance(link)); s.State != Degraded {
		t.Errorf("%+v", s.Verdict)
	}
}
