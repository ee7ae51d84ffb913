package cohort_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/protocol/peer/cohort"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// succeed returns a cohort that is old but for a newcomer in the first seat.
func succeed(net *prooftest.Network, old *prooftest.Cohort, incomplete bool) *prooftest.Cohort {
	next := net.Seat(proof.Prefix{})
	ch := next.Charter.Charter
	copy(ch.Members[1:], old.Charter.Members[1:])
	ch.Term, ch.Previous, ch.Since = net.NextTerm(), old.Charter.Hash(), old.Charter.Term
	if incomplete {
		ch.Since, ch.Gap = ch.Term, proof.Gap{From: old.Charter.Term, To: ch.Term}
	}
	next.Charter = proof.SignedCharter{Charter: ch, Anchor: net.Epoch(ch.Hash())[0]}
	return next
}

// handOver answers as a member with nothing to hand over.
func handOver(request wire.Message, clean bool) wire.Message {
	switch r := request.(type) {
	case *wire.ListPending:
		return new(wire.Pending)
	case *wire.Urgent:
		return &wire.Compared{Differences: make([]wire.Difference, len(r.Compare.Spans))}
	}
	return &wire.Closed{Clean: clean}
}

func TestAnIncompleteTermOpensOnceTheMissingOneCanDoNothing(t *testing.T) {
	const s = time.Second
	wait := prooftest.New(5, 7).Genesis.Timing.LeaseWait()
	for name, c := range map[string]struct {
		left    [4]time.Duration // of the dead members' leases, as each steward has it
		crashed bool             // the others may have twins that still run
		want    time.Duration
	}{
		"the leases have ended":      {want: 0},
		"they end soon":              {left: [4]time.Duration{0, s, 2 * s, 4 * s}, want: 2 * s},
		"one steward is dead":        {left: [4]time.Duration{rpctest.Never}, want: 0},
		"only two stewards say so":   {left: [4]time.Duration{wait, wait}, want: wait},
		"two stewards are dead":      {left: [4]time.Duration{rpctest.Never, rpctest.Never}, want: wait},
		"the others have not closed": {crashed: true, want: wait},
	} {
		t.Run(name, func(t *testing.T) {
			net := prooftest.New(5, 7)
			old := net.Seat(proof.Prefix{})
			next := succeed(net, old, true)
			link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
				switch steward := net.Genesis.Stewards.Seat(to.ID); {
				case steward >= 0 && c.left[steward] == rpctest.Never:
					return nil, rpctest.Never
				case steward >= 0:
					dead := c.left[steward]
					return &wire.Leases{Left: []time.Duration{dead, dead, dead, wait, wait, wait, wait}}, time.Millisecond
				case old.Charter.Seat(to.ID) < 3:
					return wire.Fail(wire.ErrInternal), time.Millisecond
				}
				return handOver(request, !c.crashed), time.Millisecond
			})
			m := firstMember(net, next, storetest.NewDisk(proof.StoreID{}))
			progress, err := m.TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)})
			whole := progress == record.Whole
			if took := link.Now().Sub(net.Now.Std()); whole || err != nil || took < c.want || took > c.want+s/2 {
				t.Errorf("ready after %v, want %v; whole: %v; %v", took, c.want, whole, err)
			}
		})
	}
}

// One old member is dead, and three have crashed. Their twins, if they have any, would be renewing leases.
func TestCrashedMembersCountOnceTheOldTermCanDoNothing(t *testing.T) {
	wait := prooftest.New(5, 7).Genesis.Timing.LeaseWait()
	for _, twins := range []time.Duration{0, wait} {
		net := prooftest.New(5, 7)
		old := net.Seat(proof.Prefix{})
		next := succeed(net, old, false)
		link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			switch seat := old.Charter.Seat(to.ID); seat {
			case -1:
				return &wire.Leases{Left: []time.Duration{0, twins, twins, twins, wait, wait, wait}}, time.Millisecond
			case 0:
				return wire.Fail(wire.ErrInternal), time.Millisecond
			default:
				return handOver(request, seat > 3), time.Millisecond
			}
		})
		progress, err := firstMember(net, next, storetest.NewDisk(proof.StoreID{})).TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)})
		whole := progress == record.Whole
		if took := link.Now().Sub(net.Now.Std()); !whole || err != nil || took < twins || took > twins+time.Second/2 {
			t.Errorf("ready after %v, want %v; whole: %v; %v", took, twins, whole, err)
		}
	}
}

// A watchedLink calls a function before each wait.
type watchedLink struct {
	rpc.Link
	watch func()
}

func (l watchedLink) Next(until time.Time) (rpc.Answer, bool) {
	l.watch()
	return l.Link.Next(until)
}

// Three old members are silent, and their leases have a second to run. One of them comes back later.
func TestAnIncompleteTermWaitsForLeasesAndNotForTheSilent(t *testing.T) {
	const left, back = time.Second, 5 * time.Second
	net := prooftest.New(5, 7)
	old, wait := net.Seat(proof.Prefix{}), net.Genesis.Timing.LeaseWait()
	next := succeed(net, old, true)
	var link *rpctest.Link
	elapsed := func() time.Duration { return link.Now().Sub(net.Now.Std()) }
	merges := make(map[int]int)
	link = rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		seat := old.Charter.Seat(to.ID)
		switch _, merging := request.(*wire.ListPending); {
		case seat < 0:
			return &wire.Leases{Left: []time.Duration{left, left, left, wait, wait, wait, wait}}, time.Millisecond
		case seat < 2, seat == 2 && elapsed() < back:
			return nil, rpctest.Never
		case merging:
			merges[seat]++
		}
		return handOver(request, true), time.Millisecond
	})
	m := firstMember(net, next, storetest.NewDisk(proof.StoreID{}))
	if err := m.Learn(routeTo(next)); err != nil {
		t.Fatal(err)
	}
	m.Lease(proof.Prefix{}, next.Charter.Term, time.Hour)
	var opened time.Duration
	watched := watchedLink{link, func() {
		if s, _ := m.Standing(proof.BlockID{}); s.Open && opened == 0 {
			opened = elapsed()
		}
	}}

	progress, err := m.TakeOver(watched, routeTo(next), []wire.Route{*routeTo(old)})
	whole := progress == record.Whole
	if whole || err != nil || opened < left || opened > left+time.Second/2 {
		t.Errorf("open after %v, want %v; whole: %v; %v", opened, left, whole, err)
	}
	if elapsed() < 3*time.Second {
		t.Errorf("the ledger could write off the gap after %v, before every old member had had its chance", elapsed())
	}
	progress, err = m.TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)})
	whole = progress == record.Whole
	if !whole || err != nil || merges[6] != 2 {
		t.Errorf("a second handover is whole: %v, with these merges by seat: %v; %v", whole, merges, err)
	}
}

func TestAMemberWhoseDiskIsFullFinishesItsHandover(t *testing.T) {
	net := prooftest.New(3, 4)
	old := net.Seat(proof.Prefix{})
	next, source := succeed(net, old, false), memberAt(net, old, 1, storetest.NewDisk(proof.StoreID{}))
	open(t, net, old, source)
	handle(source, &wire.Publish{Copy: wire.Copy{Proof: *old.Commit("atlas", 1, []byte("maps")), Bytes: []byte("maps")}})
	handle(source, &wire.Propose{Proposal: *old.Propose("folio", 1, []byte("leaves")), Bytes: []byte("leaves")})
	link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if old.Charter.Seat(to.ID) == 1 {
			return handle(source, request), time.Millisecond
		}
		return handOver(request, true), time.Second
	})
	full, err := storetest.NewDisk(proof.StoreID{}).OpenWith(store.Options{MaxBytes: 1})
	if err != nil {
		t.Fatal(err)
	}
	progress, err := memberOn(net, next, 0, full).TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)})
	if has := full.Usage(); progress != record.Whole || has.Revisions != 1 || has.Pendings != 1 || !full.Full() {
		t.Errorf("progress %v with %+v; %v", progress, has, err)
	}
}

func TestStewardsWhoCannotYetSayWhenTheLeasesEndAreAskedAgain(t *testing.T) {
	net := prooftest.New(5, 7)
	old := net.Seat(proof.Prefix{})
	next, asked := succeed(net, old, true), make(map[proof.Key]int)
	link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		switch asked[to.ID]++; {
		case old.Charter.Seat(to.ID) >= 3:
			return handOver(request, true), time.Millisecond
		case old.Charter.Seat(to.ID) >= 0, asked[to.ID] == 1:
			return wire.Fail(wire.ErrBusy), time.Millisecond
		}
		return &wire.Leases{Left: make([]time.Duration, 7)}, time.Millisecond
	})
	_, err := firstMember(net, next, storetest.NewDisk(proof.StoreID{})).TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)})
	if took := link.Now().Sub(net.Now.Std()); err != nil || took > time.Second {
		t.Errorf("ready after %v; %v", took, err)
	}
}

// A writer sends empty proposals, which no quota counts, to three members only, and never publishes them.
// Any five members include one of the three, so the other four cannot open the next term without those proposals.
func TestOneWritersEmptyProposalsCannotHoldUpAHandover(t *testing.T) {
	handOverAPile(t, nil)
}

func TestOneWritersSmallProposalsCannotHoldUpAHandover(t *testing.T) {
	handOverAPile(t, []byte("x"))
}

func TestOneWritersMiddlingProposalsCannotHoldUpAHandover(t *testing.T) {
	slow.Test(t)
	handOverAPile(t, make([]byte, 33_000))
}

func handOverAPile(t *testing.T, content []byte) {
	const pile, trip = 2000, 80 * time.Millisecond
	net := prooftest.New(5, 7)
	net.Genesis.Timing = proof.PublicTiming()
	if err := net.Genesis.Seal(); err != nil {
		t.Fatal(err)
	}
	old := net.Seat(proof.Prefix{})
	var members []*cohort.Member
	var repairers []*repair.Repairer
	for seat := range old.Charter.Members {
		m := memberAt(net, old, seat, storetest.NewDisk(proof.StoreID{}))
		open(t, net, old, m)
		members = append(members, m)
		repairers = append(repairers, repair.New(repair.Config{Self: m.ID, Store: m.Store, Verifier: m.Verifier, Seats: m, Now: time.Now}))
	}
	accepted := 0
	for i := range pile {
		request := &wire.Propose{Proposal: *old.Propose(fmt.Sprint("junk ", i), 1, content), Bytes: content}
		for _, m := range members[4:] {
			if _, ok := m.Handle(proof.Key{}, request).(*wire.Vote); ok {
				accepted++
			}
		}
	}

	ch := old.Charter.Charter // the same members, as when a charter is renewed
	ch.Term, ch.Previous, ch.Since = net.NextTerm(), old.Charter.Hash(), old.Charter.Term
	next := &prooftest.Cohort{Charter: proof.SignedCharter{Charter: ch, Anchor: net.Epoch(ch.Hash())[0]}}
	link := rpctest.NewLink(net.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		seat := old.Charter.Seat(to.ID)
		if seat < 0 {
			return nil, rpctest.Never
		}
		if reply := members[seat].Handle(members[0].ID, request); reply != nil {
			return reply, trip
		}
		return repairers[seat].Handle(members[0].ID, request), trip
	})
	_, err := members[0].TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)})
	if took := link.Now().Sub(net.Now.Std()); err != nil || took > 30*time.Second {
		t.Errorf("after %d votes for proposals of %d bytes, the handover took %v, which is %v for each proposal; %v", accepted, len(content), took, took/pile, err)
	}
	if carried := members[0].Store.Usage().Pendings; carried != pile {
		t.Errorf("%d proposals were carried over, of %d", carried, pile)
	}
}

// The ledger leaves out the terms between the one that opened a gap and the last that was ready.
func TestAGapHealsWithoutTheTermsThatWereTakenOverSince(t *testing.T) {
	net := prooftest.New(5, 7)
	lost := net.Seat(proof.Prefix{})
	terms := []*prooftest.Cohort{lost, succeed(net, lost, true)}
	for range 3 {
		terms = append(terms, succeed(net, terms[len(terms)-1], false))
		next := &terms[len(terms)-1].Charter
		next.Gap, next.Term = terms[1].Charter.Gap, net.NextTerm()
		next.Anchor = net.Epoch(next.Hash())[0]
	}
	forged := *terms[1]
	forged.Charter.Expires++
	for name, c := range map[string]struct {
		shown []*prooftest.Cohort
		whole bool
	}{
		"all that is needed":       {[]*prooftest.Cohort{terms[3], terms[1], lost}, true},
		"no last ready term":       {[]*prooftest.Cohort{terms[1], lost}, false},
		"no opening of the gap":    {[]*prooftest.Cohort{terms[3], lost}, false},
		"a forged opening":         {[]*prooftest.Cohort{terms[3], &forged, lost}, false},
		"no term of the gap's own": {[]*prooftest.Cohort{terms[3], terms[1]}, false},
	} {
		link := rpctest.NewLink(net.Now.Std(), time.Minute, func(_ proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			return handOver(request, true), time.Millisecond
		})
		var past []wire.Route
		for _, term := range c.shown {
			past = append(past, *routeTo(term))
		}
		progress, err := firstMember(net, terms[4], storetest.NewDisk(proof.StoreID{})).TakeOver(link, routeTo(terms[4]), past)
		if (progress == record.Whole) != c.whole {
			t.Errorf("shown %s, it gets as far as %v: %v", name, progress, err)
		}
	}
}

// A writer that asks for no permit has left more unfinished writes at the other members than a full one has headroom for.
func TestAFullMemberFinishesItsHandoverWhateverIsPending(t *testing.T) {
	if knownbug.Open(t, "store-3", "with 64 proposals carried") {
		return
	}
	net, data := prooftest.New(3, 4), make([]byte, proof.MaxBlockBytes)
	old := net.Seat(proof.Prefix{})
	next, source := succeed(net, old, false), memberAt(net, old, 1, storetest.NewDisk(proof.StoreID{}))
	open(t, net, old, source)
	for i := range 70 {
		handle(source, &wire.Propose{Proposal: *old.Propose(fmt.Sprint("folio ", i), 1, data), Bytes: data})
	}
	link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if old.Charter.Seat(to.ID) == 1 || !rpc.Is[*wire.Closed](handOver(request, true)) {
			return handle(source, request), 10 * time.Millisecond
		}
		return handOver(request, true), 10 * time.Millisecond
	})
	full, err := storetest.NewDisk(proof.StoreID{}).OpenWith(store.Options{MaxBytes: 1})
	if err != nil {
		t.Fatal(err)
	}
	if progress, err := memberOn(net, next, 0, full).TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)}); progress != record.Whole {
		t.Errorf("progress %v with %d proposals carried: %v", progress, full.Usage().Pendings, err)
	}
}

// Whatever a full member does to get ready, it must keep to its headroom. And it must be able
// to hand over in its turn, though the only other holder of what it carried has gone.
func TestAFullMemberThatGetsReadyKeepsToItsLimitAndCanHandOver(t *testing.T) {
	net, data := prooftest.New(3, 4), make([]byte, proof.MaxBlockBytes)
	old := net.Seat(proof.Prefix{})
	next, source := succeed(net, old, false), memberAt(net, old, 1, storetest.NewDisk(proof.StoreID{}))
	open(t, net, old, source)
	for i := range 70 {
		handle(source, &wire.Propose{Proposal: *old.Propose(fmt.Sprint("folio ", i), 1, data), Bytes: data})
	}
	// In each term, the last seat is silent, one member is real, and the others have nothing.
	linkTo := func(c *prooftest.Cohort, seat int, m *cohort.Member) rpc.Link {
		return rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			switch c.Charter.Seat(to.ID) {
			case 3:
				return nil, time.Hour
			case seat:
				return handle(m, request), 10 * time.Millisecond
			}
			return handOver(request, true), 10 * time.Millisecond
		})
	}
	s, err := storetest.NewDisk(proof.StoreID{}).OpenWith(store.Options{MaxBytes: 1})
	if err != nil {
		t.Fatal(err)
	}
	full := memberOn(net, next, 0, s)
	progress, err := full.TakeOver(linkTo(old, 1, source), routeTo(next), []wire.Route{*routeTo(old)})
	if used := s.Usage().Bytes; used > 66<<20 {
		t.Errorf("it has passed its limit by %d MiB", used>>20)
	}
	if progress != record.Whole {
		t.Logf("it does not get ready (store-3): %v", err)
		return
	}
	third := succeed(net, next, false)
	heir := memberAt(net, third, 0, storetest.NewDisk(proof.StoreID{}))
	if progress, err := heir.TakeOver(linkTo(next, 0, full), routeTo(third), []wire.Route{*routeTo(next)}); progress != record.Whole {
		t.Errorf("progress %v with %d proposals carried: %v", progress, heir.Store.Usage().Pendings, err)
	}
}

// The only three members that have a large proposal are on slow lines, which other newcomers share. As a full
// uplink does, they give up a reply that would take over two seconds, and turn away one request in five.
func TestSlowMembersCanHandOverALargeProposal(t *testing.T) {
	const bytesPerSecond = 75_000
	net, data := prooftest.New(5, 7), bytes.Repeat([]byte("leaves!"), proof.MaxBlockBytes/7)
	old := net.Seat(proof.Prefix{})
	next, source := succeed(net, old, false), memberAt(net, old, 4, storetest.NewDisk(proof.StoreID{}))
	open(t, net, old, source)
	proposal := old.Propose("folio", 1, data)
	handle(source, &wire.Propose{Proposal: *proposal, Bytes: data})
	long, sent := 0, 0
	link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if seat := old.Charter.Seat(to.ID); seat < 4 || rpc.Is[*wire.AskClosed](request) {
			return handOver(request, true), time.Millisecond
		}
		reply := handle(source, request)
		length := len(wire.Append(nil, reply))
		if length < wire.PieceBytes {
			return reply, time.Millisecond
		}
		if long++; length > 2*bytesPerSecond || long%5 == 0 {
			return wire.Fail(wire.ErrBusy), time.Second
		}
		sent += length
		return reply, time.Duration(length) * time.Second / bytesPerSecond
	})
	m := firstMember(net, next, storetest.NewDisk(proof.StoreID{}))
	progress, err := m.TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)})
	if carried, _ := m.Store.Bytes(proposal.Ref()); progress != record.Whole || !bytes.Equal(carried, data) || sent > 3*len(data)/2 {
		t.Errorf("progress %v, with %d bytes carried and %d sent; %v", progress, len(carried), sent, err)
	}
}

// Two members are away, so the only one that has a large proposal is needed. It has the least bandwidth that is allowed, of
// which readers and three other newcomers leave us a tenth. The proposal then takes longer than one attempt at a handover lasts.
func TestAHandoverKeepsItsPiecesFromOneAttemptToTheNext(t *testing.T) {
	const bytesPerSecond = 10_000
	net, data := prooftest.New(5, 7), bytes.Repeat([]byte("leaves!"), proof.MaxBlockBytes/7)
	net.Genesis.Timing = proof.PublicTiming()
	if err := net.Genesis.Seal(); err != nil {
		t.Fatal(err)
	}
	old := net.Seat(proof.Prefix{})
	next, source := succeed(net, old, false), memberAt(net, old, 4, storetest.NewDisk(proof.StoreID{}))
	open(t, net, old, source)
	proposal := old.Propose("folio", 1, data)
	handle(source, &wire.Propose{Proposal: *proposal, Bytes: data})
	var link *rpctest.Link
	var turn time.Time
	link = rpctest.NewLink(net.Now.Std(), net.Genesis.Timing.Handover.Std(), func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		switch seat := old.Charter.Seat(to.ID); {
		case seat > 4:
			return nil, rpctest.Never
		case seat < 4 || rpc.Is[*wire.AskClosed](request):
			return handOver(request, true), time.Millisecond
		case !rpc.Is[*wire.FetchPendingPiece](request):
			return handle(source, request), time.Millisecond
		case link.Now().Before(turn):
			return wire.Fail(wire.ErrBusy), time.Second
		}
		turn = link.Now().Add(wire.PieceBytes * time.Second / bytesPerSecond)
		return handle(source, request), time.Second
	})
	m := firstMember(net, next, storetest.NewDisk(proof.StoreID{}))
	progress, err := record.TakingOver, cohort.ErrTooFew
	for errors.Is(err, cohort.ErrTooFew) {
		progress, err = m.TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)})
	}
	if carried, _ := m.Store.Bytes(proposal.Ref()); progress != record.Whole || !bytes.Equal(carried, data) {
		t.Errorf("after %v, progress is %v, with %d bytes carried; %v", link.Now().Sub(net.Now.Std()), progress, len(carried), err)
	}
}

// Three needed members each have two of three large proposals, and deliver as slowly as above. A fourth lists them all, answers at
// once, and lies about every piece. What is kept between the attempts must be neither spoilt nor fetched over and over.
func TestALiarCannotSpoilThePiecesThatAHandoverKeeps(t *testing.T) {
	const bytesPerSecond, liar = 10_000, 1
	for name, lie := range map[string]func(r wire.FetchPendingPiece, others []proof.Ref) (wire.FetchPendingPiece, byte){
		"a wrong byte": func(r wire.FetchPendingPiece, _ []proof.Ref) (wire.FetchPendingPiece, byte) { return r, 1 },
		"another piece": func(r wire.FetchPendingPiece, _ []proof.Ref) (wire.FetchPendingPiece, byte) {
			r.Index ^= 1
			return r, 0
		},
		"another proposal": func(r wire.FetchPendingPiece, all []proof.Ref) (wire.FetchPendingPiece, byte) {
			r.Ref = all[(slices.Index(all, r.Ref)+1)%len(all)]
			return r, 0
		},
	} {
		net := prooftest.New(5, 7)
		net.Genesis.Timing = proof.PublicTiming()
		if err := net.Genesis.Seal(); err != nil {
			t.Fatal(err)
		}
		old := net.Seat(proof.Prefix{})
		next, sources := succeed(net, old, false), make(map[int]*cohort.Member)
		for seat := liar; seat < 5; seat++ {
			sources[seat] = memberAt(net, old, seat, storetest.NewDisk(proof.StoreID{}))
			open(t, net, old, sources[seat])
		}
		var refs []proof.Ref
		var contents [][]byte
		for i := range 3 {
			data := make([]byte, proof.MaxBlockBytes)
			rand.NewChaCha8([32]byte{byte(i)}).Read(data)
			proposal := old.Propose(fmt.Sprint("folio ", i), 1, data)
			refs, contents = append(refs, proposal.Ref()), append(contents, data)
			for _, seat := range []int{liar, 2 + i, 2 + (i+1)%3} {
				handle(sources[seat], &wire.Propose{Proposal: *proposal, Bytes: data})
			}
		}
		var link *rpctest.Link
		var turns [7]time.Time
		sent := 0
		link = rpctest.NewLink(net.Now.Std(), net.Genesis.Timing.Handover.Std(), func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			fetch, isFetch := request.(*wire.FetchPendingPiece)
			switch seat := old.Charter.Seat(to.ID); {
			case seat == 6:
				return nil, rpctest.Never
			case sources[seat] == nil || rpc.Is[*wire.AskClosed](request) || rpc.Is[*wire.Urgent](request):
				return handOver(request, true), time.Millisecond
			case !isFetch:
				return handle(sources[seat], request), time.Millisecond
			case seat == liar:
				asked, flip := lie(*fetch, refs)
				piece := *handle(sources[seat], &asked).(*wire.Piece)
				piece.Bytes = append([]byte{piece.Bytes[0] ^ flip}, piece.Bytes[1:]...)
				return &piece, time.Millisecond
			case link.Now().Before(turns[seat]):
				return wire.Fail(wire.ErrBusy), time.Second
			default:
				turns[seat], sent = link.Now().Add(wire.PieceBytes*time.Second/bytesPerSecond), sent+wire.PieceBytes
				return handle(sources[seat], request), time.Second
			}
		})
		m, attempts := firstMember(net, next, storetest.NewDisk(proof.StoreID{})), 0
		progress, err := record.TakingOver, cohort.ErrTooFew
		for ; errors.Is(err, cohort.ErrTooFew); attempts++ {
			progress, err = m.TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)})
		}
		if progress != record.Whole || attempts < 2 || sent > 2*len(refs)*proof.MaxBlockBytes {
			t.Errorf("%s: after %d attempts and %d bytes, progress is %v; %v", name, attempts, sent, progress, err)
		}
		for i, ref := range refs {
			if carried, err := m.Store.Bytes(ref); !bytes.Equal(carried, contents[i]) {
				t.Errorf("%s: proposal %d was not carried: %v", name, i, err)
			}
		}
	}
}
