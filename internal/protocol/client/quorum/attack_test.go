package quorum_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

const hop = time.Millisecond

func routeTo(c *prooftest.Cohort) *wire.Route {
	return &wire.Route{Charter: c.Charter, Addrs: make([][]string, len(c.Charter.Members))}
}

// serving answers as a member of c whose newest revision is p, an empty block.
func serving(c *prooftest.Cohort, p *proof.Proof, request wire.Message) wire.Message {
	switch request.(type) {
	case *wire.Locate:
		return &wire.Located{Route: routeTo(c)}
	case *wire.Fetch:
		return &wire.Copy{Proof: *p}
	}
	head := &wire.Head{Standing: wire.Standing{Term: c.Charter.Term, Open: true}}
	if p != nil {
		head.Revision, head.Hash, head.Held, head.Copy = p.Proposal.Revision, p.Proposal.Hash(), true, &wire.Copy{Proof: *p}
	}
	return head
}

func TestALiarsHintsCannotHideTheStewards(t *testing.T) {
	net := prooftest.New(3, 4)
	cohort, liar := net.Seat(proof.Prefix{}), proof.Contact{ID: proof.Key{1}}
	client := quorum.NewClient(net.Verifier(), 8, func(proof.BlockID) []proof.Contact { return []proof.Contact{liar} })
	net.Genesis.Seeds = []proof.Contact{{ID: proof.Key{2}, Addrs: []string{"gone"}}}
	link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, _ wire.Message) (wire.Message, time.Duration) {
		switch {
		case to.ID == liar.ID:
			located := new(wire.Located)
			for _, s := range net.Genesis.Stewards {
				located.Hints = append(located.Hints, proof.Contact{ID: s.ID, Addrs: []string{"nowhere"}})
			}
			return located, hop
		case len(to.Addrs) > 0:
			return nil, rpctest.Never
		}
		return &wire.Located{Route: routeTo(cohort)}, hop
	})
	if _, err := client.Route(link, proof.BlockID{}); err != nil {
		t.Fatal(err)
	}
}

// Former members go on showing the charter that unseated them, and they answer first.
func TestFormerMembersCannotVouchForARoute(t *testing.T) {
	net := prooftest.New(3, 4)
	former, known, current := net.Seat(proof.Prefix{}), net.Seat(proof.Prefix{}), net.Seat(proof.Prefix{})
	for _, shown := range []*prooftest.Cohort{former, known} {
		client := quorum.NewClient(net.Verifier(), 8, func(proof.BlockID) []proof.Contact { return routeTo(former).Contacts() })
		link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, _ wire.Message) (wire.Message, time.Duration) {
			if former.Charter.Seat(to.ID) >= 0 {
				return &wire.Located{Route: routeTo(shown)}, hop
			}
			return &wire.Located{Route: routeTo(current)}, 2 * hop
		})
		route, err := client.Refresh(link, proof.BlockID{}, routeTo(known))
		if err != nil {
			t.Fatal(err)
		}
		if route.Charter.Term != current.Charter.Term {
			t.Errorf("shown term %d, it settles for term %d", shown.Charter.Term, route.Charter.Term)
		}
	}
}

func TestACohortWhoseCharterHasExpiredCannotKeepAClient(t *testing.T) {
	net := prooftest.New(3, 4)
	retired := net.Seat(proof.Prefix{})
	stale := retired.Commit("atlas", 1, nil)
	net.Now = retired.Charter.Expires + 1
	current := net.Seat(proof.Prefix{})
	newest := current.Commit("atlas", 1, nil)

	for _, cached := range []bool{true, false} {
		route := routeTo(retired)
		client := quorum.NewClient(net.Verifier(), 8, func(proof.BlockID) []proof.Contact {
			return []proof.Contact{route.Contact(0), route.Contact(1), route.Contact(2)}
		})
		if cached {
			client.Learn(route)
		}
		link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			if retired.Charter.Seat(to.ID) >= 0 {
				return serving(retired, stale, request), hop
			}
			return serving(current, newest, request), hop
		})
		reading, err := client.Read(link, quorum.Read{Block: newest.Proposal.Block()})
		if err != nil || reading.Ref() != newest.Proposal.Ref() {
			t.Errorf("route cached %v: read %v, fresh %v, error %v", cached, reading.Revision(), reading.Fresh, err)
		}
	}
}

func TestALiarHoldsUpOnlyTheFirstReadOfAnAbsentBlock(t *testing.T) {
	net := prooftest.New(3, 4)
	cohort, client := net.Seat(proof.Prefix{}), quorum.NewClient(net.Verifier(), 8, nil)
	client.Learn(routeTo(cohort))
	link := rpctest.NewLink(net.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if cohort.Charter.Seat(to.ID) > 0 {
			return serving(cohort, nil, request), hop
		}
		if _, ok := request.(*wire.Query); ok {
			return &wire.Head{Revision: proof.Revision{Term: 1, Seq: 1}, Held: true}, hop
		}
		return nil, rpctest.Never
	})
	var took []time.Duration
	for i := range 200 {
		start := link.Now()
		if _, err := client.Read(link, quorum.Read{Block: proof.BlockID{byte(i)}}); !errors.Is(err, quorum.ErrAbsent) {
			t.Fatal(err)
		}
		took = append(took, link.Now().Sub(start))
	}
	if slowest := slices.Max(took[1:]); slowest > time.Second/2 {
		t.Errorf("a later read took %v", slowest)
	}
}

// The liars claim a revision. Asked for its proof, they answer so slowly that no request times out, or take turns to say at length that they are busy.
func TestLiarsWhoTrickleHoldUpAReadOfAnAbsentBlockForOneTimeoutAtMost(t *testing.T) {
	const trip = 200 * time.Millisecond
	for _, delay := range []time.Duration{3 * time.Second, 4900 * time.Millisecond, 10 * time.Minute} {
		net := prooftest.New(5, 7)
		cohort, client := net.Seat(proof.Prefix{}), quorum.NewClient(net.Verifier(), 8, nil)
		client.Learn(routeTo(cohort))
		link := rpctest.NewLink(net.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			if cohort.Charter.Seat(to.ID) > 1 {
				return serving(cohort, nil, request), trip
			}
			if _, ok := request.(*wire.Query); ok {
				return &wire.Head{Revision: proof.Revision{Term: 1, Seq: 1}, Held: true}, trip
			}
			return &wire.Failure{Reason: wire.ErrBusy}, delay
		})
		link.Moving = true
		for i := range 3 {
			start := link.Now()
			_, err := client.Read(link, quorum.Read{Block: proof.BlockID{byte(i)}})
			if took := link.Now().Sub(start); !errors.Is(err, quorum.ErrAbsent) || took > 6*time.Second {
				t.Errorf("with answers that take %v, read %d took %v: %v", delay, i, took, err)
			}
		}
	}
}

// Each of the liar's heads comes just before the reader would have gone on without it, and so makes its round trip seem longer.
func TestALiarCannotTeachAReaderToWaitForItsHeadEverLonger(t *testing.T) {
	net := prooftest.New(3, 4)
	cohort, client := net.Seat(proof.Prefix{}), quorum.NewClient(net.Verifier(), 8, nil)
	client.Learn(routeTo(cohort))
	delay := 400 * time.Millisecond
	link := rpctest.NewLink(net.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if cohort.Charter.Seat(to.ID) > 0 {
			return serving(cohort, nil, request), hop
		}
		return serving(cohort, nil, request), delay
	})
	link.Moving = true
	for i := range 12 {
		start := link.Now()
		_, err := client.Read(link, quorum.Read{Block: proof.BlockID{byte(i)}})
		if took := link.Now().Sub(start); !errors.Is(err, quorum.ErrAbsent) || took > 6*time.Second {
			t.Fatalf("read %d took %v: %v", i, took, err)
		}
		delay += delay / 2
	}
}

// The liar claims a newer term, and when asked for it shows the present one with false addresses.
func TestALiarCannotSpoilTheAddressesOfItsFellowMembers(t *testing.T) {
	net := prooftest.New(3, 4)
	cohort, client := net.Seat(proof.Prefix{}), quorum.NewClient(net.Verifier(), 8, nil)
	stale, newest := cohort.Commit("atlas", 1, nil), cohort.Commit("atlas", 2, nil)
	client.Learn(routeTo(cohort))
	link := rpctest.NewLink(net.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		switch {
		case len(to.Addrs) > 0:
			return nil, rpctest.Never
		case cohort.Charter.Seat(to.ID) != 0:
			return serving(cohort, newest, request), 3 * hop
		}
		reply := serving(cohort, stale, request)
		switch reply := reply.(type) {
		case *wire.Head:
			reply.Term++
		case *wire.Located:
			reply.Route.Addrs = [][]string{nil, {"nowhere"}, {"nowhere"}, {"nowhere"}}
		}
		return reply, hop
	})
	for i := range 3 {
		if reading, err := client.Read(link, quorum.Read{Block: newest.Proposal.Block()}); err != nil || !reading.Fresh {
			t.Fatalf("read %d: revision %v, fresh %v, error %v", i, reading.Revision(), reading.Fresh, err)
		}
	}
}

func TestAMissingRevisionIsNotCalledAMissingBlock(t *testing.T) {
	net := prooftest.New(3, 4)
	cohort := net.Seat(proof.Prefix{})
	link := rpctest.NewLink(net.Now.Std(), time.Minute, func(_ proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		return serving(cohort, nil, request), hop
	})
	_, err := quorum.NewClient(net.Verifier(), 8, nil).Read(link, quorum.Read{Revision: proof.Revision{Term: 1, Seq: 7}})
	if !errors.Is(err, quorum.ErrAbsent) || err.Error() != "no such revision" {
		t.Errorf("the error is %q", err)
	}
}

func TestLiarsAloneCannotVouchThatARevisionIsKept(t *testing.T) {
	net := prooftest.New(5, 7)
	cohort := net.Seat(proof.Prefix{})
	p := cohort.Commit("atlas", 1, nil)
	for holders, want := range map[int]bool{2: false, 3: true} {
		link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			if cohort.Charter.Seat(to.ID) < holders {
				return serving(cohort, p, request), hop
			}
			return serving(cohort, nil, request), hop
		})
		reading, err := quorum.NewClient(net.Verifier(), 8, nil).Read(link, quorum.Read{Block: p.Proposal.Block(), NoBytes: true})
		if err != nil || reading.Kept != want {
			t.Errorf("%d holders: kept %v, error %v", holders, reading.Kept, err)
		}
	}
}

// The cohort is in a handover, so a strict read takes several rounds. The liar gives a head only in the first.
func TestALiarsCopyFromAnEarlierRoundCannotCrashTheReader(t *testing.T) {
	net := prooftest.New(3, 4)
	cohort := net.Seat(proof.Prefix{})
	p := cohort.Commit("atlas", 1, nil)
	for delay := 50 * time.Millisecond; delay < 3*time.Second; delay += 50 * time.Millisecond {
		fetched := false
		link := rpctest.NewLink(net.Now.Std(), 4*time.Second, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			reply := serving(cohort, p, request)
			head, isHead := reply.(*wire.Head)
			switch liar := cohort.Charter.Seat(to.ID) == 0; {
			case liar && fetched:
				return nil, rpctest.Never
			case liar && isHead:
				return &wire.Head{Revision: proof.Revision{Term: cohort.Charter.Term, Seq: 2}, Size: 1, Held: true}, hop
			case liar:
				fetched = true
				return &wire.Copy{Proof: *p}, delay
			case isHead:
				head.Open = false
			}
			return reply, hop
		})
		client := quorum.NewClient(net.Verifier(), 8, nil)
		_, _ = client.Learn(routeTo(cohort))
		_, err := client.Read(link, quorum.Read{Block: p.Proposal.Block(), Strict: true})
		if !fetched || !errors.Is(err, quorum.ErrRefused) {
			t.Errorf("after %v: the liar was asked for bytes: %v; error %v", delay, fetched, err)
		}
	}
}
