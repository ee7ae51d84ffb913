package audit_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

func TestAuditFindsAMemberThatDoesNotServe(t *testing.T) {
	onQuery := func(lie func(*wire.Query) wire.Message) func(wire.Message) wire.Message {
		return func(request wire.Message) wire.Message {
			if m, ok := request.(*wire.Query); ok {
				return lie(m)
			}
			return nil
		}
	}
	withCopy := func(p *Peer, change func(*wire.Head)) func(wire.Message) wire.Message {
		return onQuery(func(m *wire.Query) wire.Message {
			top := Must(p.Store.Top(m.Block)).Newest
			head := &wire.Head{Revision: top.Revision, Hash: top.Hash, Copy: p.Served(top.Ref, m.MaxBytes)}
			change(head)
			return head
		})
	}
	for name, c := range map[string]struct {
		within time.Duration
		lie    func(*Peer) func(wire.Message) wire.Message
	}{
		"denies": {15 * time.Second, func(*Peer) func(wire.Message) wire.Message {
			return onQuery(func(*wire.Query) wire.Message { return new(wire.Head) })
		}},
		"claims more than it can prove": {15 * time.Second, func(p *Peer) func(wire.Message) wire.Message {
			return withCopy(p, func(h *wire.Head) { h.Revision.Seq++ })
		}},
		"corrupts": {15 * time.Second, func(p *Peer) func(wire.Message) wire.Message {
			return withCopy(p, func(h *wire.Head) { h.Copy.Bytes = make([]byte, 100) })
		}},
		"stalls reads": {2 * time.Minute, func(*Peer) func(wire.Message) wire.Message {
			return onQuery(func(*wire.Query) wire.Message { return Stall })
		}},
		"is always busy": {2 * time.Minute, func(*Peer) func(wire.Message) wire.Message {
			return func(wire.Message) wire.Message { return wire.Fail(wire.ErrBusy) }
		}},
		"is full, and so will never fetch what it expects": {15 * time.Second, func(*Peer) func(wire.Message) wire.Message {
			return func(request wire.Message) wire.Message {
				switch request.(type) {
				case *wire.Query:
					return new(wire.Head)
				case *wire.Survey:
					return &wire.Surveyed{Custody: []wire.Custody{wire.Expects}}
				case *wire.AskStatus:
					return &wire.Status{Full: true}
				}
				return nil
			}
		}},
		"drops all that it has now and then": {time.Minute, func(p *Peer) func(wire.Message) wire.Message {
			var next time.Time
			return func(wire.Message) wire.Message {
				if p.Clock.After(next) {
					next = p.Clock.Add(5 * time.Second)
					for _, e := range Must(p.Store.Scan(p.Route.Charter.Prefix, core.Before(p.Route.Charter.Prefix), 0)) {
						Must(0, p.Store.Remove(e.Ref))
					}
				}
				return nil
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w, peers := NewWorld(t)
			w.Fill("block", 20, 100, peers...)
			liar := peers[3]
			liar.Lie = c.lie(liar)
			w.Run(c.within, Audit)
			omissions := Found(findings.Omission, peers...)
			if len(omissions) == 0 || len(w.Accused) == 0 {
				t.Fatalf("%d omissions and %d accusations", len(omissions), len(w.Accused))
			}
			if slices.ContainsFunc(omissions, func(f findings.Finding) bool { return f.Peer != liar.ID }) {
				t.Errorf("an honest peer is named: %v", omissions)
			}
		})
	}
}

func TestADistantMemberIsAuditedInPieces(t *testing.T) {
	for name, spoil := range map[string]func(*wire.Piece){
		"is honest":      nil,
		"withholds one":  func(p *wire.Piece) { p.Bytes = nil },
		"corrupts one":   func(p *wire.Piece) { p.Bytes = make([]byte, len(p.Bytes)) },
		"has bad hashes": func(p *wire.Piece) { p.Hashes = nil },
	} {
		t.Run(name, func(t *testing.T) {
			w, peers := NewWorld(t)
			w.RoundTrip = 50 * time.Millisecond
			block := w.Commit("block", 1, flow.FlightBytes+100, peers...)
			member := peers[3]
			member.Lie = func(request wire.Message) wire.Message {
				m, ok := request.(*wire.FetchPiece)
				if !ok || m.Index == 0 || spoil == nil {
					return nil
				}
				last := piece.Cut(&block.Proof.Proposal, Must(member.Store.Bytes(m.Ref)))[m.Index]
				spoil(last)
				return last
			}
			w.Run(time.Minute, Audit)
			omissions := Found(findings.Omission, peers...)
			if (len(omissions) > 0) != (spoil != nil) || slices.ContainsFunc(omissions, func(f findings.Finding) bool { return f.Peer != member.ID }) {
				t.Errorf("omissions: %v", omissions)
			}
		})
	}
}

func TestNoNeighbourIsAuditedTwiceBeforeAllHaveBeen(t *testing.T) {
	w, peers := NewWorld(t)
	w.Fill("block", 20, 100, peers...)
	asked := make([]int, len(peers)-1)
	for i, p := range peers[1:] {
		p.Lie = func(wire.Message) wire.Message { asked[i]++; return nil }
	}
	for round := range 10 * len(asked) {
		Must(peers[0].Audit(peers[0].Link()))
		if slices.Min(asked) != (round+1)/len(asked) {
			t.Fatalf("after %d audits, the neighbours have had %v", round+1, asked)
		}
	}
}

func TestAuditHelpsANewMemberAndBlamesNobodyHonest(t *testing.T) {
	w, peers := NewWorld(t)
	revisions := w.Fill("block", 3, 100, peers[1:]...)
	// Only one member knows of this order, and it is not the newest revision.
	w.Commit("atlas", 1, 100, peers...)
	w.Prune("atlas", 2, peers[1])
	w.Commit("atlas", 3, 100, peers...)
	w.Run(5*time.Minute, Audit)
	w.WantHeld(peers, revisions...)
	if list := Found(findings.Omission, peers...); len(list) > 0 || len(w.Accused) > 0 {
		t.Errorf("omissions %v, and %d accusations", list, len(w.Accused))
	}
}

func TestSilenceAloneIsNoOmission(t *testing.T) {
	w, peers := NewWorld(t)
	w.Fill("block", 3, 100, peers...)
	peers[0].Dead = true
	w.Run(5*time.Minute, Audit)
	if list := Found(findings.Omission, peers...); len(list) > 0 || !slices.Contains(w.Accused, peers[0].ID) {
		t.Errorf("omissions %v, and %d accusations", list, len(w.Accused))
	}
}

func TestAMemberThatNeverFillsItsSeatIsReportedThoughItSleeps(t *testing.T) {
	w, peers := NewWorld(t)
	revisions := w.Fill("block", 20, 100, peers...)
	liar, asleep := peers[3], false
	liar.Hollow(revisions[:10]...)
	for _, p := range peers {
		p.Config.Bare = func(_ proof.Prefix, id proof.Key) bool { return asleep && id == liar.ID }
	}
	timeToFill := (w.Genesis.Timing.Handover + w.Genesis.Timing.Reconcile).Std()
	for day := range 12 {
		asleep = day%2 == 1
		w.Run(timeToFill/2, Audit)
		if list := Found(findings.Omission, peers...); day < 3 && len(list) > 0 {
			t.Fatalf("reported before it had had its time: %v", list)
		}
	}
	if list := Found(findings.Omission, peers...); len(list) == 0 || slices.ContainsFunc(list, func(f findings.Finding) bool { return f.Peer != liar.ID }) {
		t.Errorf("omissions: %v", list)
	}
}

func TestItTakesWitnessesToCatchAMemberThatKnowsItsAuditorsAndFalseOnesFrameNobody(t *testing.T) {
	for _, c := range []struct {
		twoFaced       bool
		falseWitnesses int
	}{{true, 0}, {true, 1}, {false, 4}} {
		w, outsiders := NewWorld(t)
		members := w.Rotate()
		w.Fill("block", 5, 100, members...)
		for _, p := range members {
			p.Config.Acquaintances = func() (all []proof.Contact) {
				for _, other := range w.Peers {
					all = append(all, other.Contact())
				}
				return all
			}
		}
		for i, p := range outsiders {
			p.Lie = func(request wire.Message) wire.Message {
				if i < c.falseWitnesses {
					return &wire.Testimony{Done: true, Served: c.twoFaced}
				}
				if c.twoFaced { // the witness runs the errand between two of the auditor's requests
					members[0].Lie = func(wire.Message) wire.Message { return wire.Fail(wire.ErrMissing) }
				}
				Must(p.Witness(p.Link()))
				members[0].Lie = nil
				return nil
			}
		}
		w.Run(20*time.Minute, Audit)
		list := Found(findings.Omission, w.Peers...)
		if (len(list) > 0) != c.twoFaced || slices.ContainsFunc(list, func(f findings.Finding) bool { return f.Peer != members[0].ID }) {
			t.Errorf("%+v: omissions %v", c, list)
		}
	}
}

func TestOnlyAPresentMemberCanSendAWitnessAndOnlyToAnother(t *testing.T) {
	w, former := NewWorld(t)
	members := w.Rotate()
	ref := w.Commit("atlas", 1, 100, members...).Proof.Proposal.Ref()
	for _, c := range []struct {
		from, to *Peer
		taken    bool
	}{{former[1], former[2], false}, {former[1], members[0], false}, {members[0], former[1], false}, {members[0], members[1], true}} {
		reply, calls := former[0].Handle(c.from.ID, &wire.Errand{Member: c.to.ID, Ref: ref}), w.Calls
		if Must(former[0].Witness(former[0].Link())); (w.Calls > calls) != c.taken {
			t.Errorf("the witness said %v, and made %d calls", reply, w.Calls-calls)
		}
	}
}

// The liar has thrown away every byte. It answers each read with zeros, under the
// true proof with one field changed: the number of the council that signed its epoch.
func TestAMemberThatServesJunkUnderAnUnknownCouncilIsReported(t *testing.T) {
	slow.Test(t)
	for _, size := range []int{100, proof.MaxBlockBytes} {
		t.Run(fmt.Sprint(size, " bytes"), func(t *testing.T) {
			w, peers := NewWorld(t)
			liar, honest := peers[0], peers[1:]
			liar.Give(WithoutBytes(w.Fill("block", 4, size, honest...)...)...)
			audited := 0
			junk := func(ref proof.Ref) *wire.Copy {
				audited++
				p := *Must(liar.Store.Proof(ref))
				p.Charter.Anchor.Epoch.Council = 99
				return &wire.Copy{Proof: p, Bytes: make([]byte, p.Proposal.Size)}
			}
			liar.Lie = func(request wire.Message) wire.Message {
				switch m := request.(type) {
				case *wire.Query:
					top := Must(liar.Store.Top(m.Block)).Newest
					return &wire.Head{Revision: top.Revision, Hash: top.Hash, Size: top.Size, Held: true, Copy: junk(top.Ref)}
				case *wire.Fetch:
					return junk(m.Ref)
				}
				return nil
			}
			w.Run(3*time.Minute, Audit) // the existing tests give a member that corrupts 15 s
			named := func(f findings.Finding) bool { return f.Peer == liar.ID }
			if !slices.ContainsFunc(slices.Concat(Found(findings.Omission, honest...), Found(findings.BadProof, honest...)), named) {
				t.Errorf("a member with no bytes at all has passed %d audits: no finding names it, and there are %d accusations", audited, len(w.Accused))
			}
		})
	}
}

// Each block has been written a hundred times. One member keeps only the oldest
// revisions, and tells everyone that the last of those is the newest.
func TestAMemberThatDeniesTheNewestRevisionsOfALongHistoryIsReported(t *testing.T) {
	slow.Test(t)
	for _, kept := range []uint64{10, 16} {
		t.Run(fmt.Sprint("it keeps ", kept), func(t *testing.T) {
			w, peers := NewWorld(t)
			liar, honest := peers[0], peers[1:]
			for block := range 5 {
				for seq := uint64(1); seq <= 100; seq++ {
					if r := w.Commit(fmt.Sprint("block ", block), seq, 100, honest...); seq <= kept {
						liar.Give(r)
					}
				}
			}
			liar.Lie = OnlyRefusesOffers
			w.Run(time.Hour, Audit)
			if !slices.ContainsFunc(Found(findings.Omission, honest...), func(f findings.Finding) bool { return f.Peer == liar.ID }) {
				t.Errorf("after an hour of audits, nobody reports a member that lacks %d%% of its seat, and every newest revision", 100-kept)
			}
		})
	}
}

// A tricklingLink waits for one peer as long as the transport would, if that sent a little now and then.
type tricklingLink struct {
	*Link
	who *Peer
}

func (l tricklingLink) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	if to.ID == l.who.ID {
		timeout += flow.LongestExcuse
	}
	l.Link.Ask(to, request, timeout)
}

func TestAMemberThatTricklesHoldsUpNoRoundOfRepairForLong(t *testing.T) {
	for _, job := range []int{Reconcile, FetchBytes, Release, Audit} {
		w, old := NewWorld(t)
		peers := w.Rotate()
		p, slow := peers[0], peers[1]
		w.Commit("atlas", 1, 100, append(peers, old[0])...)
		p.Give(WithoutBytes(w.Commit("lost", 1, 100))...)
		if job == Release {
			p = old[0]
		}
		slow.Lie = func(wire.Message) wire.Message { return Stall }
		for range 30 {
			start := w.Clock
			wait := Must(p.Jobs()[job].Round(tricklingLink{p.Link(), slow}))
			if took := w.Clock.Sub(start); took > time.Minute {
				t.Fatalf("a round of %s took %v", p.Jobs()[job].Name, took)
			}
			w.Clock = w.Clock.Add(wait)
		}
	}
}

// The bytes are right, but no reader can use them.
func TestAMemberThatServesOnlyProofsThatCannotBeVerifiedIsReported(t *testing.T) {
	w, peers := NewWorld(t)
	w.Fill("block", 4, 100, peers...)
	liar := peers[0]
	liar.Lie = func(request wire.Message) wire.Message {
		m, ok := request.(*wire.Query)
		if !ok {
			return nil
		}
		top := Must(liar.Store.Top(m.Block)).Newest
		c := liar.Served(top.Ref, m.MaxBytes)
		c.Proof.Charter.Anchor.Epoch.Council = 99
		return &wire.Head{Revision: top.Revision, Hash: top.Hash, Copy: c}
	}
	w.Run(2*time.Minute, Audit)
	if list := Found(findings.Omission, peers...); len(list) == 0 || list[0].Peer != liar.ID {
		t.Errorf("omissions: %v", list)
	}
}

func TestAuditsReachEveryRevisionAndTheNewestMostOften(t *testing.T) {
	w, peers := NewWorld(t)
	p, history := peers[0], make([]Revision, 100)
	for i := range history {
		history[i] = w.Commit("atlas", uint64(i+1), 10, p)
	}
	arriving := w.Commit("atlas", 101, 10)
	Must(p.Accept(arriving.Proof, arriving.Bytes))
	drawn := make(map[proof.Ref]int)
	for range 4000 {
		e, _, err := p.RandomEntry(proof.Prefix{})
		drawn[Must(e, err).Ref]++
	}
	if newest := drawn[history[99].Ref()]; len(drawn) != len(history) || newest < 1500 || drawn[arriving.Ref()] > 0 {
		t.Errorf("%d revisions were drawn, the newest %d times, and one that may still be on its way to others %d times", len(drawn), newest, drawn[arriving.Ref()])
	}
}

func TestAMemberThatNeverFillsItsSeatIsReportedThoughItsAuditorsRestart(t *testing.T) {
	w, peers := NewWorld(t)
	w.Genesis.Timing.Handover *= 10
	w.Fill("block", 20, 100, peers...)
	liar := peers[3]
	liar.Hollow()
	timeToFill := (w.Genesis.Timing.Handover + w.Genesis.Timing.Reconcile).Std()
	for day := range 6 {
		w.Run(timeToFill/3, Audit)
		if list := Found(findings.Omission, peers...); day < 2 && len(list) > 0 {
			t.Fatalf("reported before it had had its time: %v", list)
		}
		for _, p := range peers {
			p.Restart()
		}
	}
	if list := Found(findings.Omission, peers...); len(list) == 0 || slices.ContainsFunc(list, func(f findings.Finding) bool { return f.Peer != liar.ID }) {
		t.Errorf("omissions: %v", list)
	}
}

// With the public timers and few neighbours, a member serves every block but one, for which it is always busy, or stalls. An honest one is busy for every third read.
func TestAMemberThatStallsForOnlyOneBlockIsReported(t *testing.T) {
	for _, answer := range []wire.Message{Stall, wire.Fail(wire.ErrBusy)} {
		w, peers := NewWorld(t)
		w.Genesis.Timing.Audit, w.Genesis.Timing.Silence = proof.PublicTiming().Audit, proof.PublicTiming().Silence
		censored, liar, reads := w.Fill("block", 20, 100, peers...)[0], peers[3], 0
		liar.Lie = func(request wire.Message) wire.Message {
			if m, ok := request.(*wire.Query); ok && m.Block == censored.Ref().Block {
				return answer
			}
			return nil
		}
		peers[4].Lie = func(request wire.Message) wire.Message {
			if reads++; reads%3 == 0 {
				return wire.Fail(wire.ErrBusy)
			}
			return nil
		}
		for range 2000 {
			w.Clock = w.Clock.Add(Must(peers[0].Audit(peers[0].Link())))
		}
		if list := Found(findings.Omission, peers...); len(list) != 1 || list[0].Peer != liar.ID {
			t.Errorf("omissions: %v", list)
		}
	}
}

func TestAnOmissionStaysOpenUntilTheMemberServesAgain(t *testing.T) {
	w, peers := NewWorld(t)
	w.Fill("block", 20, 100, peers...)
	peers[0].Lie = func(request wire.Message) wire.Message {
		if _, ok := request.(*wire.Query); ok {
			return new(wire.Head)
		}
		return nil
	}
	for _, resolved := range []bool{false, true} {
		w.Run(2*time.Minute, Audit)
		if list := Found(findings.Omission, peers...); len(list) != 6 || slices.ContainsFunc(list, func(f findings.Finding) bool { return f.Resolved != resolved }) {
			t.Errorf("want six omissions with Resolved %v: %+v", resolved, list)
		}
		peers[0].Lie = nil
		peers[1].Restart()
	}
}

// After a restart of all, only the stewards can tell of new addresses. A neighbour may have connected already, but an audit dials anew.
func TestAnAuditorWithoutAnOpenTermDoesNotBlameAMemberThatItCannotDial(t *testing.T) {
	for _, closed := range []bool{false, true} {
		w, peers := NewWorld(t)
		w.Fill("block", 3, 100, peers...)
		for _, p := range peers {
			p.Closed = closed
		}
		peers[0].Lie = func(request wire.Message) wire.Message {
			if _, ok := request.(*wire.Query); ok {
				return Stall
			}
			return nil
		}
		w.Run(5*time.Minute, Audit)
		if list := Found(findings.Omission, peers...); (len(list) == 0) != closed || !slices.Contains(w.Accused, peers[0].ID) {
			t.Errorf("the term is closed: %v; omissions %v, and %d accusations", closed, list, len(w.Accused))
		}
	}
}

// It connects to its neighbours at once, and they learn its new address a few heartbeats later. Until then their audits dial the old one.
func TestAMemberThatComesBackAtANewAddressIsNotBlamedForItsAbsence(t *testing.T) {
	for away := 20 * time.Second; away < 2*time.Minute; away += 7 * time.Second {
		w, peers := NewWorld(t)
		w.Fill("block", 3, 100, peers...)
		peers[0].Dead = true
		w.Run(away, Audit)
		peers[0].Dead, peers[0].Lie = false, func(request wire.Message) wire.Message {
			if _, ok := request.(*wire.Query); ok {
				return Stall
			}
			return nil
		}
		w.Run(proof.LocalTiming().Lease.Std(), Audit)
		peers[0].Lie = nil
		w.Run(time.Minute, Audit)
		if list := Found(findings.Omission, peers...); len(list) > 0 {
			t.Errorf("after %v away: %v", away, list)
		}
	}
}

// Two newcomers are filling their seats. Neither has had the time that its cohort's bytes take at SlowestFill.
func TestANewcomerGivesAnotherTheTimeToFillItsSeats(t *testing.T) {
	const large = 60
	w, peers := NewWorld(t)
	newcomers, veterans := peers[:2], peers[2:]
	w.Fill("small", 200, 100, peers...)
	newcomers[1].Hollow()
	w.Fill("large", large, proof.MaxBlockBytes, veterans...)
	timeToFill := (w.Genesis.Timing.Handover + w.Genesis.Timing.Reconcile).Std() + large*proof.MaxBlockBytes*time.Second/core.SlowestFill
	w.Run(timeToFill-10*time.Second, Audit)
	if list := Found(findings.Omission, veterans...); len(list) > 0 {
		t.Fatalf("omissions from members that hold everything: %v", list)
	}
	if list := Found(findings.Omission, newcomers...); len(list) > 0 {
		t.Errorf("a newcomer has reported the other too soon: %v", list)
	}
}

// Besides the suspect, f members or all of them say that they hold a vast amount.
func TestLiarsCannotWinEachOtherEndlessTimeToFillTheirSeats(t *testing.T) {
	for liars, limit := range map[int]time.Duration{3: time.Hour, 6: 15 * time.Hour} {
		w, peers := NewWorld(t)
		w.Genesis.Timing.Audit = proof.PublicTiming().Audit
		w.Fill("block", 20, 100, peers...)
		peers[1].Hollow()
		for _, liar := range peers[1 : 1+liars] {
			lie := liar.Lie
			liar.Lie = func(request wire.Message) wire.Message {
				if _, ok := request.(*wire.AskStatus); ok {
					return &wire.Status{Bytes: 1 << 60}
				} else if lie != nil {
					return lie(request)
				}
				return nil
			}
		}
		for end := w.Clock.Add(limit); w.Clock.Before(end); {
			w.Clock = w.Clock.Add(Must(peers[0].Audit(peers[0].Link())))
		}
		if list := Found(findings.Omission, peers[0]); len(list) != 1 || list[0].Peer != peers[1].ID {
			t.Errorf("omissions with %d liars: %v", liars, list)
		}
	}
}
