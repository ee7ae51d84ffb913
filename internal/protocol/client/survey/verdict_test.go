package survey

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/directory"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

// answer has the first n members reply so to everything. A nil reply is silence.
func (w *world) answer(n int, reply func() wire.Message) {
	for _, p := range w.peers[:n] {
		w.lies[p.ID] = func(wire.Message) wire.Message { return reply() }
	}
}

func (w *world) killPeers(n int) { w.answer(n, func() wire.Message { return nil }) }

func (w *world) killStewards(n int) {
	for _, s := range w.Stewards[:n] {
		w.lies[s.Key()] = silence
	}
}

// lostRef is a revision that nobody has.
var lostRef = proof.Ref{Block: proof.BlockID{7}, Revision: proof.Revision{Term: 1, Seq: 1}}

func (w *world) reportLoss(reporters int, resolved bool) {
	for _, p := range w.peers[:reporters] {
		w.books[p.ID] = []findings.Finding{{Kind: findings.Loss, Ref: lostRef, Count: 1, Resolved: resolved}}
	}
}

func (w *world) showGap(gap proof.Gap) {
	w.answer(7, func() wire.Message {
		status := seated(100)
		status.Seats[0].Gap = gap
		return status
	})
}

func (w *world) signTwice() {
	for i := range 2 {
		e := proof.SignedEpoch{Epoch: proof.Epoch{Network: w.Genesis.Network, Number: 99, Time: proof.Time(i)}}
		for seat, s := range w.Stewards[:3] {
			e.Stewards.Add(seat, s.Sign(e.Hash()))
		}
		w.ledger.Equivocation = append(w.ledger.Equivocation, e)
	}
}

// holding is what a member says of itself whose hundred revisions have a fingerprint.
func holding(fingerprint proof.Hash) *wire.Status {
	status := seated(100)
	status.Seats[0].Fingerprint = fingerprint
	return status
}

func (w *world) loseProof(members int) {
	w.answer(members, func() wire.Message {
		status := seated(100)
		status.Seats[0].Lost, status.Holes = 1, slices.Repeat([]proof.Ref{lostRef}, 3)
		return status
	})
}

// cutOff has the first steward describe itself so.
func (w *world) cutOff(own wire.Ledger) {
	id := w.Stewards[0].Key()
	w.lies[id] = func(request wire.Message) wire.Message {
		if own.Status = w.ledger.Status; rpc.Is[*wire.AskLedger](request) {
			return &own
		}
		return w.truth(id, request)
	}
}

// Each condition is met in a network of nine peers, of which seven are seated.
var conditions = []struct {
	name   string
	cause  func(*world)
	state  State
	reason string
}{
	{"nothing is wrong", func(*world) {}, OK, ""},
	{"a spare peer is dead", func(w *world) { w.lies[w.peers[7].ID] = silence }, OK, ""},
	{"a loss has been put right", func(w *world) { w.reportLoss(7, true) }, OK, ""},
	{"writes are in flight", func(w *world) {
		revisions := uint64(90)
		w.answer(1, func() wire.Message { revisions += 5; return seated(revisions) })
	}, OK, ""},

	{"a term has opened with a gap since the stewards answered", func(w *world) { w.showGap(proof.Gap{From: 2, To: 41}) }, Damaged, "took over without"},
	{"terms have been written off since the stewards answered", func(w *world) { w.showGap(proof.Gap{To: 41}) }, Damaged, "given up on"},
	{"a member is dead", func(w *world) { w.killPeers(1) }, Degraded, "100 copies are still to be made"},
	{"a member is behind", func(w *world) { w.answer(1, func() wire.Message { return seated(99) }) }, Degraded, "1 copy is still"},
	{"nobody serves what the members want", func(w *world) { w.backlog = wire.Backlog{Copies: 3, Stuck: 3} }, Degraded, "nobody served"},
	{"three members are dead", func(w *world) { w.killPeers(3) }, Degraded, "cannot save writes"},
	{"a member has no term, so that two liars could stop writes", func(w *world) {
		w.answer(1, func() wire.Message { return &wire.Status{Seats: []wire.SeatStatus{{Revisions: 100}}} })
	}, Degraded, "waits for an open term"},
	{"three members have no term", func(w *world) {
		w.answer(3, func() wire.Message { return &wire.Status{Seats: []wire.SeatStatus{{Revisions: 100}}} })
	}, Degraded, "cannot save writes"},
	{"three disks are full", func(w *world) {
		w.answer(3, func() wire.Message { return &wire.Status{Seats: seated(100).Seats, Full: true} })
	}, Degraded, "cannot save writes"},
	{"a disk is full, so that two liars could stop writes", func(w *world) {
		w.answer(1, func() wire.Message { return &wire.Status{Seats: seated(100).Seats, Full: true} })
	}, Degraded, "whose disk is full"},
	{"a steward is dead", func(w *world) { w.killStewards(1) }, Degraded, "Only 3 of the 4 stewards"},
	{"two stewards are dead", func(w *world) { w.killStewards(2) }, Degraded, "so writes stop"},
	{"the stewards have signed one epoch twice", (*world).signTwice, Damaged, "two different epochs"},
	{"three stewards are dead", func(w *world) { w.killStewards(3); w.Genesis.Seeds = []proof.Contact{w.peers[0].Contact()} }, Degraded, "stewards are out of reach"},
	{"the ledger is stuck", func(w *world) { w.ledger.Stalled = time.Hour }, Degraded, "rotation has stopped"},
	{"members have missed a prune and as many writes", func(w *world) {
		w.answer(2, func() wire.Message { return holding(proof.Hash{1}) })
	}, Degraded, "differs from the others"},
	{"a member has lost a proof", func(w *world) { w.loseProof(1) }, Degraded, "lacks revisions"},
	{"five members have lost one proof", func(w *world) { w.loseProof(5) }, Damaged, "damaged at several members"},
	{"five members are busy", func(w *world) { w.answer(5, func() wire.Message { return wire.Fail(wire.ErrBusy) }) }, Degraded, "too busy"},
	{"a steward is cut off from the others", func(w *world) { w.cutOff(wire.Ledger{Stalled: time.Hour}) }, Degraded, "1 steward is cut off"},
	{"a steward is cut off from the peers", func(w *world) { w.cutOff(wire.Ledger{Unheard: 9}) }, Degraded, "1 steward is cut off"},
	{"an operator has three seats", func(w *world) { w.ledger.Status.Concentrated = 1 }, Degraded, "one operator"},
	{"a cohort is not listed", func(w *world) { w.ledger.Status.Cohorts = 2 }, Degraded, "not surveyed"},

	{"five members are dead, and the ledger has not noticed", func(w *world) { w.killPeers(5) }, Damaged, "no holder within reach"},
	{"a term is incomplete", func(w *world) { w.ledger.Status.Incomplete = 1 }, Damaged, "may be missing"},
	{"terms were written off", func(w *world) { w.writeOff(9) }, Damaged, "lanternpost acknowledge 9 "},
	{"bytes are lost", func(w *world) { w.reportLoss(5, false) }, Damaged, "nobody serves the bytes"},
}

func TestVerdictNamesWhatIsWrong(t *testing.T) {
	for _, c := range conditions {
		w := newWorld(9)
		c.cause(w)
		v := must(w.Status(w.link)).Verdict
		if v.State != c.state || !strings.Contains(strings.Join(v.Reasons, " "), c.reason) || (len(v.Reasons) == 0) != (v.State == OK) {
			t.Errorf("%s: %+v, want %s and %q", c.name, v, c.state, c.reason)
		}
	}
}

func TestOneLiarNeitherInventsDamageNorHidesTrouble(t *testing.T) {
	// A liar answers as it would in the best world or in the worst.
	rosy, grim := newWorld(9), newWorld(9)
	rosy.reportLoss(9, true)
	grim.reportLoss(9, false)
	grim.backlog = wire.Backlog{Copies: 1 << 40, Stuck: 1 << 40}
	grim.ledger = wire.Ledger{Stalled: time.Hour, Status: record.Status{Cohorts: 99, Incomplete: 9, Concentrated: 9}}
	grim.ledger.Status.Reports[record.WrittenOff] = 9
	for i := range grim.peers {
		grim.peers[i].Seats, rosy.peers[i].Seats = slices.Repeat([]proof.Prefix{{Len: 1}}, 3), []proof.Prefix{{}}
		grim.peers[i].Addrs = []string{"nowhere"}
	}
	member, spare, steward := rosy.peers[6].ID, rosy.peers[8].ID, rosy.Stewards[3].Key()
	for _, c := range conditions {
		for _, liar := range []proof.Key{member, spare, steward} {
			for _, story := range []*world{rosy, grim} {
				w := newWorld(9)
				c.cause(w)
				w.lies[liar] = func(request wire.Message) wire.Message { return story.truth(member, request) }
				v := must(w.Status(w.link)).Verdict
				if (v.State == Damaged) != (c.state == Damaged) || v.State == OK && c.state != OK {
					t.Errorf("%s, and %s lies (rosy: %v): %+v", c.name, liar.Short(), story == rosy, v)
				}
			}
		}
	}
}

// A large network always has more than f liars, though few cohorts do.
func TestLiarsWhoDoNotShareACohortCannotInventALoss(t *testing.T) {
	w := newWorld(20)
	for _, liar := range w.peers[5:] { // two members, and all who are not
		w.books[liar.ID] = []findings.Finding{{Kind: findings.Loss, Ref: lostRef, Count: 1}}
	}
	if s := must(w.Status(w.link)); s.State != OK || len(s.Findings) != 1 {
		t.Errorf("%+v, with %d findings", s.Verdict, len(s.Findings))
	}
}

func TestSurveyThatRunsOutOfTimeIsNeitherOKNorDamaged(t *testing.T) {
	for limit := 15 * time.Millisecond; limit < 30*time.Millisecond; limit += 10 * time.Millisecond {
		w := newWorld(7)
		link := rpctest.NewLink(w.Now.Std(), limit, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			return w.truth(to.ID, request), 10 * time.Millisecond
		})
		if s := must(w.Status(link)); s.State != Degraded || !s.CutShort {
			t.Errorf("after %v: %+v", limit, s)
		}
	}
}

// deafen has n stewards say that they hear none of the peers.
func (w *world) deafen(n int) {
	for _, s := range w.Stewards[:n] {
		w.lies[s.Key()] = func(wire.Message) wire.Message { return &wire.Ledger{Status: w.ledger.Status, Unheard: len(w.peers)} }
	}
}

// silenceAll has the ledger take every peer for silent, as it does once a quorum of stewards hear none.
func (w *world) silenceAll() { w.ledger.Status.Peers = [4]int{record.Silent: len(w.peers)} }

func TestDiagnosisNamesTheCause(t *testing.T) {
	closed := func() wire.Message { return new(wire.Head) }
	for name, c := range map[string]struct {
		cause func(*world)
		want  error
	}{
		"nothing is wrong":              {func(w *world) { w.killPeers(2) }, nil},
		"the leases have yet to end":    {func(w *world) { w.killStewards(4) }, nil},
		"two stewards are dead":         {func(w *world) { w.killStewards(2); w.answer(7, closed) }, ErrStewards},
		"all stewards are dead":         {func(w *world) { w.killStewards(4); w.answer(7, closed) }, ErrStewards},
		"the ledger is stuck":           {func(w *world) { w.ledger.Stalled = time.Hour; w.answer(3, closed) }, ErrStewards},
		"two stewards hear no peers":    {func(w *world) { w.deafen(2); w.answer(7, closed) }, ErrStewards},
		"one is dead, and one is deaf":  {func(w *world) { w.deafen(2); w.killStewards(1); w.answer(7, closed) }, ErrStewards},
		"no steward hears any peer":     {func(w *world) { w.silenceAll(); w.answer(7, closed) }, ErrStewards},
		"all the silent peers are dead": {func(w *world) { w.silenceAll(); w.killPeers(7) }, ErrCohort},
		"too many members are evicted": {func(w *world) {
			w.ledger.Status.Peers = [4]int{record.Live: 4, record.Evicted: 3}
			w.answer(3, closed)
		}, ErrCohort},
		"none is heard, and many were evicted long ago": {func(w *world) {
			w.ledger.Status.Peers = [4]int{record.Silent: 1000, record.Evicted: 50}
			w.answer(7, closed)
		}, ErrStewards},
		"one says that all are silent": {func(w *world) {
			w.lies[w.Stewards[0].Key()] = func(wire.Message) wire.Message { return new(wire.Ledger) }
			w.answer(7, closed)
		}, ErrCohort},
		"one steward hears no peers":   {func(w *world) { w.deafen(1); w.answer(3, closed) }, ErrCohort},
		"the unheard peers are dead":   {func(w *world) { w.deafen(4); w.killPeers(4) }, ErrCohort},
		"members and one steward died": {func(w *world) { w.killStewards(1); w.killPeers(3) }, ErrCohort},
		"the whole cohort is dead":     {func(w *world) { w.killPeers(7) }, ErrCohort},
		"nobody answers":               {func(w *world) { w.killStewards(4); w.killPeers(7) }, ErrOffline},
	} {
		w := newWorld(7)
		c.cause(w)
		var cohort []proof.Contact
		for _, p := range w.peers {
			cohort = append(cohort, p.Contact())
		}
		if err := w.Diagnose(w.link, proof.BlockID{}, cohort); !errors.Is(err, c.want) {
			t.Errorf("%s: %v, want %v", name, err, c.want)
		}
	}
}

func TestADiagnosisSaysWhetherThereIsAnySignOfAPeer(t *testing.T) {
	for name, c := range map[string]struct {
		cause func(*world)
		none  bool
	}{
		"every peer is dead":            {func(w *world) { w.silenceAll(); w.killPeers(7) }, true},
		"so are two stewards":           {func(w *world) { w.killStewards(2); w.killPeers(7) }, true},
		"one member answers":            {func(w *world) { w.silenceAll(); w.killPeers(6) }, false},
		"the stewards hear other peers": {func(w *world) { w.killPeers(7) }, false},
	} {
		w := newWorld(7)
		c.cause(w)
		var cohort []proof.Contact
		for _, p := range w.peers {
			cohort = append(cohort, p.Contact())
		}
		if err := w.Diagnose(w.link, proof.BlockID{}, cohort); err == nil || errors.As(err, new(NoPeer)) != c.none {
			t.Errorf("%s: %#v", name, err)
		}
	}
}

// Three members are evicted and keep running. The stewards hear all of them, and the eighth peer is dead.
func TestEvictionsAreNotBlamedOnTheStewardsWhenAnotherPeerIsDead(t *testing.T) {
	w := newWorld(7)
	w.ledger.Status.Peers = [4]int{record.Live: 4, record.Silent: 1, record.Evicted: 3}
	w.answer(3, func() wire.Message { return new(wire.Head) })
	var cohort []proof.Contact
	for _, p := range w.peers {
		cohort = append(cohort, p.Contact())
	}
	if err := w.Diagnose(w.link, proof.BlockID{}, cohort); !errors.Is(err, ErrCohort) {
		t.Errorf("%v, want %v", err, ErrCohort)
	}
}

// withoutStewards seats the first seven peers by a real charter, which every peer shows, and stops all the stewards.
// The others are spare. Every peer is a seed.
func withoutStewards(spares int) *world {
	w := newWorld(7 + spares)
	route := &wire.Route{Charter: w.Seat(proof.Prefix{}).Charter}
	for i, m := range route.Charter.Members {
		w.peers[i].ID, route.Addrs = m.ID, append(route.Addrs, []string{"true"})
	}
	for i, p := range w.peers {
		w.Genesis.Seeds = append(w.Genesis.Seeds, p.Contact())
		w.lies[p.ID] = func(request wire.Message) wire.Message {
			switch request.(type) {
			case *wire.Locate:
				return &wire.Located{Route: route}
			case *wire.AskStatus:
				if i >= 7 {
					return new(wire.Status)
				}
				return seated(100)
			}
			return w.truth(p.ID, request)
		}
	}
	w.killStewards(4)
	w.link = w.linkFor(time.Minute, nil)
	return w
}

// The survey has the cohort's signed charter, and asks the seven that it names.
func TestFiveSilentMembersAreDamageWithTheStewardsDownToo(t *testing.T) {
	w := withoutStewards(0)
	w.killPeers(5)
	if s := must(w.Status(w.link)); s.State != Damaged {
		t.Errorf("%d of the %d members do not answer, and the verdict is %+v, on %d cohorts", s.Unanswered, s.Asked, s.Verdict, s.Cohorts)
	}
}

// A large network always has more than f liars, though few cohorts do.
func TestPeersWithoutASeatCannotInventDamageWhileTheStewardsAreDown(t *testing.T) {
	w := withoutStewards(3)
	for _, liar := range w.peers[7:] {
		w.lies[liar.ID] = func(request wire.Message) wire.Message {
			if _, ok := request.(*wire.AskStatus); ok {
				return seated(100)
			}
			return &wire.Findings{Findings: []findings.Finding{{Kind: findings.Loss, Ref: lostRef, Count: 1}}}
		}
	}
	if s := must(w.Status(w.link)); s.State == Damaged {
		t.Errorf("all seven members are well, and the verdict is %+v", s.Verdict)
	}
}

// keepBusy gives no two answers the same fingerprint, as in a cohort that saves many writes a second.
// Those go to the first ten parts. So many members have also missed a write to another part.
func (w *world) keepBusy(behind int) {
	writes := byte(0)
	for i, p := range w.peers {
		w.lies[p.ID] = func(request wire.Message) wire.Message {
			switch writes++; request.(type) {
			case *wire.AskStatus:
				return holding(proof.Hash{writes})
			case *wire.AskParts:
				parts := new(wire.Parts)
				copy(parts.Prints[:], slices.Repeat([]uint64{uint64(writes)}, 10))
				parts.Prints[200] = uint64(count(i >= behind))
				return parts
			}
			return w.truth(p.ID, request)
		}
	}
}

func TestWritesInFlightNeitherAreNorHideADifferenceBetweenMembers(t *testing.T) {
	for behind, want := range []State{OK, Degraded, Degraded} {
		w := newWorld(7)
		w.keepBusy(behind)
		if s := must(w.Status(w.link)); s.State != want || s.ByCohort[0].Complete != 7-behind {
			t.Errorf("with %d members behind: %+v, %+v", behind, s.Verdict, s.ByCohort)
		}
	}
}

// The member has missed a write, and only its parts can show that.
func TestAMemberOfABusyCohortThatShowsNoPartsIsNotComplete(t *testing.T) {
	for _, refusal := range []wire.Message{wire.Fail(wire.ErrBusy), nil} {
		w := newWorld(7)
		w.keepBusy(1)
		rest := w.lies[w.peers[0].ID]
		w.lies[w.peers[0].ID] = func(request wire.Message) wire.Message {
			if rpc.Is[*wire.AskParts](request) {
				return refusal
			}
			return rest(request)
		}
		if s := must(w.Status(w.link)); s.State != Degraded || s.ByCohort[0].Complete != 6 {
			t.Errorf("it answers %v: %+v, %+v", refusal, s.Verdict, s.ByCohort)
		}
	}
}

func TestOneOfTwoStewardsCannotSendTheSurveyToWrongAddresses(t *testing.T) {
	for _, wrong := range []string{"a trap", "zero"} { // one sorts before the true address, and one after
		w := newWorld(7)
		w.killStewards(2)
		liar := w.Stewards[2].Key()
		w.lies[liar] = func(request wire.Message) wire.Message {
			reply := w.truth(liar, request)
			if page, ok := reply.(*wire.Peers); ok {
				for i := range page.Peers {
					page.Peers[i].Addrs = []string{wrong}
				}
			}
			return reply
		}
		if s := must(w.Status(w.link)); s.State == Damaged || s.Unanswered > 0 {
			t.Errorf("%+v, and %d peers did not answer", s.Verdict, s.Unanswered)
		}
	}
}

// backlogs has the first member give one answer, and from then on have every proof, and these backlogs in turn.
func (w *world) backlogs(first *wire.Status, copies ...uint64) {
	looks := 0
	w.lies[w.peers[0].ID] = func(request wire.Message) wire.Message {
		if !rpc.Is[*wire.AskStatus](request) {
			return w.truth(w.peers[0].ID, request)
		} else if looks++; looks == 1 {
			return new(wire.Status{Seats: slices.Clone(first.Seats)})
		}
		return &wire.Status{Seats: seated(100).Seats, Backlog: wire.Backlog{Copies: copies[min(looks-2, len(copies)-1)]}}
	}
}

// A member wants no bytes for a proof that it lacks. The proof comes between two looks.
func TestAProofThatComesWithoutItsBytesDoesNotMakeAMemberWhole(t *testing.T) {
	for name, first := range map[string]*wire.Status{"it lacks a proof": seated(99), "it has as many, but others": holding(proof.Hash{1})} {
		for want, copies := range map[State][]uint64{Degraded: {1}, OK: {1, 0}} {
			w := newWorld(7)
			w.backlogs(first, copies...)
			if s := must(w.Status(w.link)); s.State != want {
				t.Errorf("%s, and then its backlogs are %v: %+v", name, copies, s.Verdict)
			}
		}
	}
}

// seatedRoll has every peer seated, and at its true address.
type seatedRoll struct{}

func (seatedRoll) Contact(id proof.Key) proof.Contact {
	return proof.Contact{ID: id, Addrs: []string{"true"}}
}
func (seatedRoll) Seated(proof.Key) bool { return true }

// publish has the stewards sign a directory of some cohorts, and returns what answers requests for it.
func (w *world) publish(charters ...*proof.Charter) func(*wire.FetchDirectory) wire.Message {
	for _, ch := range charters {
		ch.Term = w.NextTerm()
	}
	editor := directory.NewEditor(new(directory.Table))
	editor.Publish(charters, seatedRoll{})
	anchor := w.Epoch(new(editor.Table().Edition()).Hash())[0]
	return func(m *wire.FetchDirectory) wire.Message {
		return must(editor.Table().Answer(m, func() (proof.Anchor, error) { return anchor, nil }))
	}
}

// Only a cohort's members have its charter. One seed offers an old directory, in which the dead had no seats, or had them all.
func TestAWhollyDeadCohortIsDamageWithTheStewardsDown(t *testing.T) {
	for _, want := range []State{Damaged, Degraded} {
		w := newWorld(14)
		cohortOf := func(peers []wire.ListedPeer) *proof.Charter {
			ch := new(proof.Charter)
			for _, p := range peers {
				ch.Members = append(ch.Members, p.Member)
			}
			return ch
		}
		before, now := w.peers[7:], w.peers[:7]
		if want == Degraded {
			before, now = now, before
		}
		old, newest := w.publish(cohortOf(before)), w.publish(cohortOf(now))
		w.killStewards(4)
		w.killPeers(7)
		for i, p := range w.peers[7:] {
			w.Genesis.Seeds = append(w.Genesis.Seeds, p.Contact())
			w.lies[p.ID] = func(request wire.Message) wire.Message {
				switch r, ok := request.(*wire.FetchDirectory); {
				case ok && i == 0:
					return old(r)
				case ok:
					return newest(r)
				}
				return seated(100)
			}
		}
		if s := must(w.Status(w.linkFor(time.Hour, nil))); s.State != want || s.Cohorts != 1 {
			t.Errorf("%+v on %d cohorts, want %s", s.Verdict, s.Cohorts, want)
		}
	}
}

func TestAnAcknowledgementCoversALostProof(t *testing.T) {
	w := newWorld(7)
	w.loseProof(7)
	loss := findings.Finding{Kind: findings.Loss, Ref: lostRef}
	w.filed = []record.Filed{{Finding: loss, Confirmed: true, Acknowledged: true}}
	if s := must(w.Status(w.link)); s.State != Degraded {
		t.Errorf("%+v", s.Verdict)
	}
}

func TestOnlyANetworkThatCanMissNoLastCopyLacksNothing(t *testing.T) {
	writtenOff := func(w *world) {
		w.reports = []record.Report{{Number: 1, Term: 9, Event: record.WrittenOff, Gap: proof.Gap{From: 3, To: 9}}}
		w.ledger.Status.Acknowledged = 10
	}
	for name, c := range map[string]struct {
		cause func(*world)
		want  bool
	}{
		"nothing is wrong":                  {func(*world) {}, true},
		"two members and a steward are off": {func(w *world) { w.killPeers(2); w.killStewards(1) }, true},
		"a member is filling its seat":      {func(w *world) { w.answer(1, func() wire.Message { return seated(5) }) }, true},
		"three members are off":             {func(w *world) { w.killPeers(3) }, false},
		"the members want bytes":            {func(w *world) { w.backlog.Copies = 1 }, false},
		"the term has not opened":           {func(w *world) { w.answer(7, func() wire.Message { return new(wire.Status) }) }, false},
		"three have lost a proof":           {func(w *world) { w.loseProof(3) }, false},
		"a term is incomplete":              {func(w *world) { w.ledger.Status.Incomplete = 1 }, false},
		"a cohort is not listed":            {func(w *world) { w.ledger.Status.Cohorts = 2 }, false},
		"a write-off has been acknowledged": {writtenOff, false},
	} {
		w := newWorld(9)
		c.cause(w)
		if s := must(w.Status(w.link)); s.LacksNothing(w.Genesis) != c.want {
			t.Errorf("%s: want %v of %+v", name, c.want, s.Verdict)
		}
	}
}
