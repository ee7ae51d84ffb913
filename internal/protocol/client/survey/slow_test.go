package survey

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	slowtest "lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

// dashboardTime is what the dashboard and the metrics allow one survey.
const dashboardTime = 8 * time.Second

// linkFor returns a link that ends after limit. Each reply takes as long as delay says, if that is set and not zero.
func (w *world) linkFor(limit time.Duration, delay func(proof.Key, wire.Message) time.Duration) *rpctest.Link {
	link := rpctest.NewLink(w.Now.Std(), limit, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		reply, took := w.truth(to.ID, request), 10*time.Millisecond
		if lie := w.lies[to.ID]; lie != nil {
			reply = lie(request)
		}
		if reply == nil || len(to.Addrs) > 0 && to.Addrs[0] != "true" {
			return nil, rpctest.Never
		}
		if delay != nil {
			took = max(took, delay(to.ID, request))
		}
		return reply, took
	})
	link.Moving = true
	return link
}

// slow has some peers take that long over every reply, whose bytes keep moving.
func slow(took time.Duration, peers ...wire.ListedPeer) func(proof.Key, wire.Message) time.Duration {
	return func(id proof.Key, _ wire.Message) time.Duration {
		if slices.ContainsFunc(peers, func(p wire.ListedPeer) bool { return p.ID == id }) {
			return took
		}
		return 0
	}
}

// The liar needs no seat. All the others have answered or timed out after three seconds.
func TestOneSlowPeerCannotKeepTheDashboardFromSayingDamaged(t *testing.T) {
	w := newWorld(9)
	w.killPeers(5)
	if s := must(w.Glance(w.linkFor(dashboardTime, slow(time.Hour, w.peers[8])))); s.State != Damaged {
		t.Errorf("five members are dead, and the verdict is %+v", s.Verdict)
	}
}

// "A liar can add its own, and cannot remove another's." This one has no seat, and says that it is behind.
func TestOneSlowPeerCannotHideEveryFindingFromTheDashboard(t *testing.T) {
	w := newWorld(9)
	for _, p := range w.peers[1:7] {
		w.books[p.ID] = []findings.Finding{{Kind: findings.Omission, Peer: w.peers[0].ID, Count: 1}}
	}
	w.lies[w.peers[8].ID] = func(wire.Message) wire.Message { return &wire.Status{Backlog: wire.Backlog{Copies: 1}} }
	if s := must(w.Glance(w.linkFor(dashboardTime, slow(4*time.Second, w.peers[8])))); len(s.Findings) == 0 {
		t.Errorf("six members report an omission, and the survey has no findings; its verdict is %+v, and %d of %d peers did not answer", s.Verdict, s.Unanswered, s.Asked)
	}
}

// Of 1,000 peers, 64 that have no seat are slow. Every member is well.
func TestSlowPeersCannotMakeAHealthyNetworkDamaged(t *testing.T) {
	w := newWorld(1000)
	for i := range maxAsking {
		w.peers = slices.Insert(w.peers, i, listed(proof.Key{0, byte(i + 1)}, "true"))
	}
	members := w.peers[maxAsking : maxAsking+7]
	for _, p := range members {
		w.lies[p.ID] = func(wire.Message) wire.Message { return seated(100) }
	}
	if s := must(w.Status(w.linkFor(time.Hour, slow(time.Hour, w.peers[:maxAsking]...)))); s.State == Damaged {
		t.Errorf("%+v; %d of %d peers are said not to have answered, and cut short is %v", s.Verdict, s.Unanswered, s.Asked, s.CutShort)
	}
}

// The stewards say that they keep a finding, and are then too busy to list it. Its reporters have gone.
func TestAVerdictIsNotOKIfTheLedgersFindingsCouldNotBeRead(t *testing.T) {
	w := newWorld(7)
	w.filed = []record.Filed{{Finding: findings.Finding{Kind: findings.Loss, Ref: lostRef}, Confirmed: true}}
	if s := must(w.Status(w.linkFor(time.Minute, nil))); s.State != Damaged {
		t.Fatalf("with quick stewards: %+v", s.Verdict)
	}
	longList := func(_ proof.Key, request wire.Message) time.Duration {
		if _, ok := request.(*wire.ListFiled); ok {
			return 4 * time.Second
		}
		return 0
	}
	if s := must(w.Status(w.linkFor(time.Minute, longList))); s.State == OK {
		t.Errorf("the ledger keeps a loss, its list takes four seconds to arrive, and the verdict is ok, with %d findings", len(s.Findings))
	}
}

// One steward is down, and another always has one more page, which it sends just in time.
func TestOneSlowStewardCannotHoldUpStatus(t *testing.T) {
	w := newWorld(7)
	w.killStewards(1)
	liar := w.Stewards[1].Key()
	w.lies[liar] = func(request wire.Message) wire.Message {
		if _, ok := request.(*wire.ListPeers); ok {
			return &wire.Peers{Peers: make([]wire.ListedPeer, 1), More: true}
		}
		return w.truth(liar, request)
	}
	link := w.linkFor(24*time.Hour, func(id proof.Key, request wire.Message) time.Duration {
		if _, ok := request.(*wire.ListPeers); ok && id == liar {
			return askTimeout - 100*time.Millisecond
		}
		return 0
	})
	must(w.Status(link))
	if took := link.Now().Sub(w.Now.Std()); took > time.Minute {
		t.Errorf("the status of seven peers took %v", took.Round(time.Second))
	}
}

// Six members say at once that there is no such block.
func TestOneSlowMemberCannotHoldUpWhere(t *testing.T) {
	w := withoutStewards(0)
	route := must(w.Routes.Refresh(w.link, proof.BlockID{}, nil))
	for _, p := range w.peers {
		honest := w.lies[p.ID]
		w.lies[p.ID] = func(request wire.Message) wire.Message {
			if _, ok := request.(*wire.Query); ok {
				return &wire.Head{Standing: wire.Standing{Term: route.Charter.Term, Open: true}}
			}
			return honest(request)
		}
	}
	link := w.linkFor(24*time.Hour, slow(time.Hour, w.peers[0]))
	_, err := (&Finder{Surveyor: w.Surveyor}).Where(link, proof.BlockID{7}, proof.Revision{}, WhereOptions{})
	if took := link.Now().Sub(w.Now.Std()); took > time.Minute {
		t.Errorf("after %v: %v", took.Round(time.Second), err)
	}
}

// Its answers are true, and each comes just before it would be called too slow. The others need a second for all the blocks.
func TestOneMemberCannotHoldUpWhereAgainForEachBlock(t *testing.T) {
	if knownbug.Open(t, "verdict-61", "the proofs of 100 empty blocks took") {
		return
	}
	w := newWorld(7)
	block := w.showing(func(*proof.Proposal) {}, nil)
	finder, liar := &Finder{Surveyor: w.Surveyor}, listed(w.Routes.Known(block).Charter.Members[0].ID)
	const blocks = 100
	link := w.linkFor(24*time.Hour, slow(30*time.Second, liar))
	for range blocks {
		must(finder.Where(link, block, proof.Revision{}, WhereOptions{NoBytes: true}))
	}
	// Any member may be as far away as askTimeout.
	if took := link.Now().Sub(w.Now.Std()); took > time.Minute+blocks*askTimeout {
		t.Errorf("the proofs of %d empty blocks took %v", blocks, took.Round(time.Second))
	}
}

func TestWhereIsCutShortOnlyIfTheTimeRunsOutOnMoreThanTheLiars(t *testing.T) {
	w := newWorld(7)
	block := w.showing(func(*proof.Proposal) {}, nil)
	finder := &Finder{Surveyor: w.Surveyor}
	var late []wire.ListedPeer
	for _, m := range w.Routes.Known(block).Charter.Members {
		got := must(finder.Where(w.linkFor(10*time.Second, slow(time.Hour, late...)), block, proof.Revision{}, WhereOptions{Expected: true}))
		if got.CutShort != (len(late) > 2) {
			t.Errorf("with %d members still sending, cut short is %v", len(late), got.CutShort)
		}
		late = append(late, listed(m.ID))
	}
}

// The cohort is replaced during a search. One former member uses up each call's time, so none is left to follow the others' word.
func TestOneSlowMemberCannotKeepWhereAtAFormerCohort(t *testing.T) {
	w := newWorld(7)
	block := w.showing(func(*proof.Proposal) {}, nil)
	finder, former := &Finder{Surveyor: w.Surveyor}, w.Routes.Known(block).Charter.Members
	where := func() *Whereabouts {
		link := w.linkFor(10*time.Second, slow(time.Hour, listed(former[0].ID)))
		return must(finder.Where(link, block, proof.Revision{}, WhereOptions{Expected: true}))
	}
	where()

	next := &wire.Route{Charter: w.Seat(proof.Prefix{}).Charter, Addrs: slices.Repeat([][]string{{"true"}}, 7)}
	for _, m := range slices.Concat(former, next.Charter.Members) {
		w.lies[m.ID] = func(request wire.Message) wire.Message {
			if rpc.Is[*wire.Locate](request) {
				return &wire.Located{Route: next}
			}
			return &wire.Head{Standing: wire.Standing{Term: next.Charter.Term}}
		}
	}
	where()
	if got := where(); got.Term != next.Charter.Term {
		t.Errorf("it still asks the members of term %d, and not of %d", got.Term, next.Charter.Term)
	}
}

// As above, but another former member still says that it has the bytes, so the call goes on to ask for them with no time left.
func TestAFormerHolderCannotKeepWhereAtAFormerCohort(t *testing.T) {
	w := newWorld(7)
	block := w.showing(func(*proof.Proposal) {}, nil)
	finder, former := &Finder{Surveyor: w.Surveyor}, w.Routes.Known(block).Charter.Members
	where := func() *Whereabouts {
		link := w.linkFor(10*time.Second, slow(time.Hour, listed(former[0].ID)))
		return must(finder.Where(link, block, proof.Revision{}, WhereOptions{Expected: true, NoBytes: true}))
	}
	where()

	next := &wire.Route{Charter: w.Seat(proof.Prefix{}).Charter, Addrs: slices.Repeat([][]string{{"true"}}, 7)}
	for _, m := range slices.Concat(former[2:], next.Charter.Members) {
		w.lies[m.ID] = func(request wire.Message) wire.Message {
			if rpc.Is[*wire.Locate](request) {
				return &wire.Located{Route: next}
			}
			return &wire.Head{Standing: wire.Standing{Term: next.Charter.Term}}
		}
	}
	where()
	if got := where(); got.Term != next.Charter.Term {
		t.Errorf("it still asks the members of term %d, and not of %d", got.Term, next.Charter.Term)
	}
}

func TestASlowPeerWithoutASeatChangesNoVerdict(t *testing.T) {
	w := newWorld(9)
	for _, limit := range []time.Duration{dashboardTime, time.Minute} {
		if s := must(w.Glance(w.linkFor(limit, slow(time.Hour, w.peers[8])))); s.State != OK {
			t.Errorf("within %v: %+v", limit, s.Verdict)
		}
	}
}

func TestAGlanceHasTimeToFindAllItsPeersSilent(t *testing.T) {
	w := newWorld(GlancePeers)
	for i := range 7 {
		w.peers[i].Seats, w.peers[GlancePeers-1-i].Seats = nil, w.peers[i].Seats
	}
	w.killPeers(GlancePeers)
	if s := must(w.Glance(w.linkFor(dashboardTime, nil))); s.State != Damaged || s.CutShort {
		t.Errorf("%+v", s.Verdict)
	}
}

// Its pages are as heavy as pages can be, and come quickly. Another steward is down, so there is no quorum without it.
func TestOneStewardCannotFillASurveysMemory(t *testing.T) {
	w := newWorld(7)
	w.killStewards(1)
	heavy, pages := slices.Repeat([]wire.ListedPeer{{Seats: make([]proof.Prefix, wire.MaxSeats)}}, wire.MaxPeers), 0
	liar := w.Stewards[1].Key()
	w.lies[liar] = func(request wire.Message) wire.Message {
		if _, ok := request.(*wire.ListPeers); ok {
			pages++
			return &wire.Peers{Peers: heavy, More: true}
		}
		return w.truth(liar, request)
	}
	must(w.Status(w.linkFor(time.Hour, nil)))
	if kept := pages * wire.MaxPeers * wire.MaxSeats * 16; kept > 160<<20 {
		t.Errorf("it took %d MiB of seats from one steward", kept>>20)
	}
}

// surveyTown surveys 40,000 peers that are 100 ms away, in 65,536 cohorts of neighbours.
func surveyTown(t *testing.T, dead func(peer int) bool, stewardsDown bool) (s *Status, longestPause time.Duration) {
	const peers, bits = 40_000, 16
	w, said := newWorld(peers), make([]wire.Status, peers)
	for i := range 7 {
		w.peers[i].Seats = nil
	}
	var charters []*proof.Charter
	for cohort := range 1 << bits {
		prefix := proof.Prefix{Bits: uint64(cohort) << (64 - bits), Len: bits}
		charters = append(charters, &proof.Charter{Prefix: prefix})
		for seat := range 7 {
			i := (cohort*peers>>bits + seat) % peers
			w.peers[i].Seats, charters[cohort].Members = append(w.peers[i].Seats, prefix), append(charters[cohort].Members, w.peers[i].Member)
			said[i].Seats = append(said[i].Seats, wire.SeatStatus{Prefix: prefix, Standing: wire.Standing{Open: true}, Revisions: 100})
		}
	}
	w.ledger.Status.Cohorts = 1 << bits
	number := func(id proof.Key) int { return int(id[1])<<8 + int(id[2]) }
	published := w.publish(charters...)
	for _, p := range w.peers[:8] {
		w.Genesis.Seeds = append(w.Genesis.Seeds, p.Contact())
	}
	link := rpctest.NewLink(w.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		const roundTrip = 100 * time.Millisecond
		if stewardsDown && w.Surveyor.Verifier.Council().Seat(to.ID) >= 0 {
			return nil, rpctest.Never
		}
		switch r := request.(type) {
		case *wire.Locate:
			return new(wire.Located), roundTrip
		case *wire.FetchDirectory:
			return published(r), roundTrip
		case *wire.ListPeers:
			rest := w.peers[number(r.After)+int(r.After[0]):]
			return &wire.Peers{Peers: rest[:min(len(rest), wire.MaxPeers)], More: len(rest) > wire.MaxPeers}, roundTrip
		case *wire.AskStatus:
			if dead(number(to.ID)) {
				return nil, rpctest.Never
			}
			return new(said[number(to.ID)]), roundTrip
		}
		return w.truth(to.ID, request), roundTrip
	})
	last := link.Now()
	w.Progress = func(int, int) { longestPause, last = max(longestPause, link.Now().Sub(last)), link.Now() }
	s = must(w.Status(link))
	t.Logf("the survey took %v", link.Now().Sub(w.Now.Std()))
	return s, longestPause
}

func TestTheVerdictIsTrueOfFortyThousandPeers(t *testing.T) {
	slowtest.Test(t)
	for name, c := range map[string]struct {
		dead       func(peer int) bool
		unanswered int
		state      State
	}{
		"all are well":                  {func(int) bool { return false }, 0, OK},
		"200 have died, far apart":      {func(i int) bool { return i%200 == 0 }, 200, Degraded},
		"the last 200 have died as one": {func(i int) bool { return i >= 39_800 }, 200, Damaged},
	} {
		s, pause := surveyTown(t, c.dead, false)
		if s.State != c.state || s.CutShort || s.Asked != 40_000 || s.Unanswered != c.unanswered || pause > askTimeout {
			t.Errorf("%s: %+v, %+v, with no word of progress for %v", name, s.Verdict, s.Coverage, pause)
		}
	}
}

func TestTwoHundredDeadAmongFortyThousandAreDamageWithTheStewardsDown(t *testing.T) {
	slowtest.Test(t)
	for want, dead := range map[State]func(int) bool{Degraded: func(i int) bool { return i%200 == 0 }, Damaged: func(i int) bool { return i >= 39_800 }} {
		s, pause := surveyTown(t, dead, true)
		if s.State != want || s.Cohorts != 1<<16 || s.Asked != 40_000 || s.Unanswered != 200 || pause > askTimeout {
			t.Errorf("%+v, %+v, with no word of progress for %v", s.Verdict, s.Coverage, pause)
		}
	}
}

func TestAListOfFindingsThatNeverComesIsNotTakenForEmpty(t *testing.T) {
	w := newWorld(7)
	w.filed = []record.Filed{{Finding: findings.Finding{Kind: findings.Loss, Ref: proof.Ref{Block: proof.BlockID{7}}}, Confirmed: true}}
	link := w.linkFor(time.Hour, func(_ proof.Key, request wire.Message) time.Duration {
		if _, ok := request.(*wire.ListFiled); ok {
			return rpctest.Never
		}
		return 0
	})
	if s, found := must(w.Status(link)), must(w.Findings(link)); s.State != Degraded || !found.Unread {
		t.Errorf("%+v, and the findings cover %+v", s.Verdict, found.Coverage)
	}
}

// Six answers fill a slow line for a minute, and nothing of the seventh gets through meanwhile.
func TestWhereAsksAgainForACopyThatTheOthersCrowdedOut(t *testing.T) {
	w := withoutStewards(0)
	must(w.Routes.Refresh(w.link, proof.BlockID{}, nil))
	asked := 0
	link := w.linkFor(time.Hour, func(id proof.Key, request wire.Message) time.Duration {
		if _, ok := request.(*wire.Query); !ok {
			return 0
		} else if id != w.peers[0].ID {
			return time.Minute
		} else if asked++; asked == 1 {
			return rpctest.Never
		}
		return 0
	})
	for _, m := range must((&Finder{Surveyor: w.Surveyor}).Where(link, proof.BlockID{7}, proof.Revision{}, WhereOptions{Expected: true})).Missing {
		if m.Reason == "does not answer" {
			t.Errorf("%+v", m)
		}
	}
}

// pausing has every member hold the largest block. It returns a link on which nothing of a member's copy comes for as long as pause says.
func (w *world) pausing(pause func(seat int) time.Duration) (proof.BlockID, *rpctest.Link) {
	data := make([]byte, proof.MaxBlockBytes)
	block := w.showing(func(p *proof.Proposal) { p.Size, p.Content = proof.MaxBlockBytes, proof.ContentRoot(data) }, data)
	return block, rpctest.NewLink(w.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		query, ok := request.(*wire.Query)
		if !ok {
			return nil, rpctest.Never
		}
		head := w.lies[to.ID](request).(*wire.Head)
		if query.MaxBytes >= proof.MaxBlockBytes {
			return head, pause(w.Routes.Known(block).Charter.Seat(to.ID))
		}
		head.Copy.Bytes = nil
		return head, 10 * time.Millisecond
	})
}

// Seven TCP connections share a slow line, so each has pauses that are longer than a member has to answer.
func TestWhereWaitsOutThePausesOfCopiesThatShareASlowLine(t *testing.T) {
	w := newWorld(7)
	block, link := w.pausing(func(seat int) time.Duration { return askTimeout * time.Duration(2+seat) })
	if got := must((&Finder{Surveyor: w.Surveyor}).Where(link, block, proof.Revision{}, WhereOptions{Expected: true})); len(got.Holders) != 7 || got.Unconfirmed {
		t.Errorf("%d holders; %+v", len(got.Holders), got.Missing)
	}
}

func TestAMemberThatShowsOnlyItsProofIsNoHolder(t *testing.T) {
	w := newWorld(7)
	block, link := w.pausing(func(seat int) time.Duration { return time.Second + time.Duration(count(seat < 2))*rpctest.Never })
	got := must((&Finder{Surveyor: w.Surveyor}).Where(link, block, proof.Revision{}, WhereOptions{}))
	if took := link.Now().Sub(w.Now.Std()); len(got.Holders) != 5 || got.CutShort || took > copyTime+time.Second {
		t.Errorf("after %v, %d holders; %+v", took, len(got.Holders), got.Missing)
	}
}

// The asker has a floor, so it knows that there is a revision to look for.
func TestWhereThatGivesUpOnTheMembersDoesNotSayThatNobodyHolds(t *testing.T) {
	w := newWorld(7)
	block, stalled := w.pausing(func(int) time.Duration { return rpctest.Never })
	trickling := func(proof.Key, wire.Message) time.Duration { return time.Hour }
	for name, link := range map[string]rpc.Link{
		"the call's time ends": w.linkFor(10*time.Second, trickling),
		"all are too slow":     w.linkFor(24*time.Hour, trickling),
		"no copy comes":        stalled,
	} {
		floor := proof.Revision{Term: w.Routes.Known(block).Charter.Term, Seq: 1}
		if got, err := (&Finder{Surveyor: w.Surveyor}).Where(link, block, floor, WhereOptions{}); !errors.Is(err, quorum.ErrRefused) {
			t.Errorf("%s: %v, %+v", name, err, got)
		}
	}
}

func TestTheDashboardSeesAWhollyDeadCohortWithTheStewardsDown(t *testing.T) {
	w, cohort := newWorld(14), new(proof.Charter)
	for _, p := range w.peers[:7] {
		cohort.Members = append(cohort.Members, p.Member)
	}
	published := w.publish(cohort)
	w.killStewards(4)
	w.killPeers(7)
	for _, p := range w.peers[7:] {
		w.Genesis.Seeds = append(w.Genesis.Seeds, p.Contact())
		w.lies[p.ID] = func(request wire.Message) wire.Message {
			if r, ok := request.(*wire.FetchDirectory); ok {
				return published(r)
			}
			return new(wire.Status)
		}
	}
	if s := must(w.Glance(w.linkFor(dashboardTime, nil))); s.State != Damaged {
		t.Errorf("%+v", s.Verdict)
	}
}

func TestALeaverDoesNotWaitForMembersThatStallToSayThatATermIsOpen(t *testing.T) {
	for stalling, want := range map[int]bool{2: true, 3: false} {
		w := withoutStewards(0)
		for i, p := range w.peers {
			honest := w.lies[p.ID]
			w.lies[p.ID] = func(request wire.Message) wire.Message {
				if !rpc.Is[*wire.Query](request) {
					return honest(request)
				} else if i < stalling {
					return nil
				}
				return &wire.Head{Standing: wire.Standing{Term: w.Routes.Known(proof.BlockID{}).Charter.Term, Open: true}}
			}
		}
		got := w.TakenOver(w.link, proof.Prefix{}, proof.Key{9})
		if took := w.link.Now().Sub(w.Now.Std()); got != want || got && took > time.Second {
			t.Errorf("with %d that stall it is %v, after %v", stalling, got, took)
		}
	}
}
