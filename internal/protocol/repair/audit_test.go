package repair

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/piece"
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
	withCopy := func(p *peer, change func(*wire.Head)) func(wire.Message) wire.Message {
		return onQuery(func(m *wire.Query) wire.Message {
			top := must(p.store.Top(m.Block)).Newest
			head := &wire.Head{Revision: top.Revision, Hash: top.Hash, Copy: p.served(top.Ref, m.MaxBytes)}
			change(head)
			return head
		})
	}
	for name, c := range map[string]struct {
		within time.Duration
		lie    func(*peer) func(wire.Message) wire.Message
	}{
		"denies": {15 * time.Second, func(*peer) func(wire.Message) wire.Message {
			return onQuery(func(*wire.Query) wire.Message { return new(wire.Head) })
		}},
		"claims more than it can prove": {15 * time.Second, func(p *peer) func(wire.Message) wire.Message {
			return withCopy(p, func(h *wire.Head) { h.Revision.Seq++ })
		}},
		"corrupts": {15 * time.Second, func(p *peer) func(wire.Message) wire.Message {
			return withCopy(p, func(h *wire.Head) { h.Copy.Bytes = make([]byte, 100) })
		}},
		"stalls reads": {2 * time.Minute, func(*peer) func(wire.Message) wire.Message {
			return onQuery(func(*wire.Query) wire.Message { return stall })
		}},
		"is always busy": {2 * time.Minute, func(*peer) func(wire.Message) wire.Message {
			return func(wire.Message) wire.Message { return wire.Fail(wire.ErrBusy) }
		}},
		"is full, and so will never fetch what it expects": {15 * time.Second, func(*peer) func(wire.Message) wire.Message {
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
		"drops all that it has now and then": {time.Minute, func(p *peer) func(wire.Message) wire.Message {
			var next time.Time
			return func(wire.Message) wire.Message {
				if p.now.After(next) {
					next = p.now.Add(5 * time.Second)
					for _, e := range must(p.store.Scan(p.route.Charter.Prefix, before(p.route.Charter.Prefix), 0)) {
						must(0, p.store.Remove(e.Ref))
					}
				}
				return nil
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w, peers := newWorld(t)
			w.fill("block", 20, 100, peers...)
			liar := peers[3]
			liar.lie = c.lie(liar)
			w.run(c.within, audit)
			omissions := found(findings.Omission, peers...)
			if len(omissions) == 0 || len(w.accused) == 0 {
				t.Fatalf("%d omissions and %d accusations", len(omissions), len(w.accused))
			}
			if slices.ContainsFunc(omissions, func(f findings.Finding) bool { return f.Peer != liar.id }) {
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
			w, peers := newWorld(t)
			w.roundTrip = 50 * time.Millisecond
			block := w.commit("block", 1, flow.FlightBytes+100, peers...)
			member := peers[3]
			member.lie = func(request wire.Message) wire.Message {
				m, ok := request.(*wire.FetchPiece)
				if !ok || m.Index == 0 || spoil == nil {
					return nil
				}
				last := piece.Cut(&block.proof.Proposal, must(member.store.Bytes(m.Ref)))[m.Index]
				spoil(last)
				return last
			}
			w.run(time.Minute, audit)
			omissions := found(findings.Omission, peers...)
			if (len(omissions) > 0) != (spoil != nil) || slices.ContainsFunc(omissions, func(f findings.Finding) bool { return f.Peer != member.id }) {
				t.Errorf("omissions: %v", omissions)
			}
		})
	}
}

func TestNoNeighbourIsAuditedTwiceBeforeAllHaveBeen(t *testing.T) {
	w, peers := newWorld(t)
	w.fill("block", 20, 100, peers...)
	asked := make([]int, len(peers)-1)
	for i, p := range peers[1:] {
		p.lie = func(wire.Message) wire.Message { asked[i]++; return nil }
	}
	for round := range 10 * len(asked) {
		must(peers[0].Audit(peers[0].link()))
		if slices.Min(asked) != (round+1)/len(asked) {
			t.Fatalf("after %d audits, the neighbours have had %v", round+1, asked)
		}
	}
}

func TestAuditHelpsANewMemberAndBlamesNobodyHonest(t *testing.T) {
	w, peers := newWorld(t)
	revisions := w.fill("block", 3, 100, peers[1:]...)
	// Only one member knows of this order, and it is not the newest revision.
	w.commit("atlas", 1, 100, peers...)
	w.prune("atlas", 2, peers[1])
	w.commit("atlas", 3, 100, peers...)
	w.run(5*time.Minute, audit)
	w.wantHeld(peers, revisions...)
	if list := found(findings.Omission, peers...); len(list) > 0 || len(w.accused) > 0 {
		t.Errorf("omissions %v, and %d accusations", list, len(w.accused))
	}
}

func TestSilenceAloneIsNoOmission(t *testing.T) {
	w, peers := newWorld(t)
	w.fill("block", 3, 100, peers...)
	peers[0].dead = true
	w.run(5*time.Minute, audit)
	if list := found(findings.Omission, peers...); len(list) > 0 || !slices.Contains(w.accused, peers[0].id) {
		t.Errorf("omissions %v, and %d accusations", list, len(w.accused))
	}
}

// hollow makes p say that the bytes of all but some revisions are still on their way.
func (p *peer) hollow(kept ...revision) {
	p.lie = func(request wire.Message) wire.Message {
		switch m := request.(type) {
		case *wire.Survey:
			return &wire.Surveyed{Custody: []wire.Custody{wire.Expects}}
		case *wire.Query:
			if top := must(p.store.Top(m.Block)).Newest; !slices.ContainsFunc(kept, func(r revision) bool { return r.ref() == top.Ref }) {
				return &wire.Head{Revision: top.Revision, Hash: top.Hash, Copy: p.served(top.Ref, 0)}
			}
		case *wire.Fetch:
			return wire.Fail(wire.ErrMissing)
		}
		return nil
	}
}

func TestAMemberThatNeverFillsItsSeatIsReportedThoughItSleeps(t *testing.T) {
	w, peers := newWorld(t)
	revisions := w.fill("block", 20, 100, peers...)
	liar, asleep := peers[3], false
	liar.hollow(revisions[:10]...)
	for _, p := range peers {
		p.cfg.Bare = func(_ proof.Prefix, id proof.Key) bool { return asleep && id == liar.id }
	}
	timeToFill := (w.Genesis.Timing.Handover + w.Genesis.Timing.Reconcile).Std()
	for day := range 12 {
		asleep = day%2 == 1
		w.run(timeToFill/2, audit)
		if list := found(findings.Omission, peers...); day < 3 && len(list) > 0 {
			t.Fatalf("reported before it had had its time: %v", list)
		}
	}
	if list := found(findings.Omission, peers...); len(list) == 0 || slices.ContainsFunc(list, func(f findings.Finding) bool { return f.Peer != liar.id }) {
		t.Errorf("omissions: %v", list)
	}
}

func TestItTakesWitnessesToCatchAMemberThatKnowsItsAuditorsAndFalseOnesFrameNobody(t *testing.T) {
	for _, c := range []struct {
		twoFaced       bool
		falseWitnesses int
	}{{true, 0}, {true, 1}, {false, 4}} {
		w, outsiders := newWorld(t)
		members := w.rotate()
		w.fill("block", 5, 100, members...)
		for _, p := range members {
			p.cfg.Acquaintances = func() (all []proof.Contact) {
				for _, other := range w.peers {
					all = append(all, other.contact())
				}
				return all
			}
		}
		for i, p := range outsiders {
			p.lie = func(request wire.Message) wire.Message {
				if i < c.falseWitnesses {
					return &wire.Testimony{Done: true, Served: c.twoFaced}
				}
				if c.twoFaced { // the witness runs the errand between two of the auditor's requests
					members[0].lie = func(wire.Message) wire.Message { return wire.Fail(wire.ErrMissing) }
				}
				must(p.Witness(p.link()))
				members[0].lie = nil
				return nil
			}
		}
		w.run(20*time.Minute, audit)
		list := found(findings.Omission, w.peers...)
		if (len(list) > 0) != c.twoFaced || slices.ContainsFunc(list, func(f findings.Finding) bool { return f.Peer != members[0].id }) {
			t.Errorf("%+v: omissions %v", c, list)
		}
	}
}

func TestOnlyAPresentMemberCanSendAWitnessAndOnlyToAnother(t *testing.T) {
	w, former := newWorld(t)
	members := w.rotate()
	ref := w.commit("atlas", 1, 100, members...).proof.Proposal.Ref()
	for _, c := range []struct {
		from, to *peer
		taken    bool
	}{{former[1], former[2], false}, {former[1], members[0], false}, {members[0], former[1], false}, {members[0], members[1], true}} {
		reply, calls := former[0].Handle(c.from.id, &wire.Errand{Member: c.to.id, Ref: ref}), w.calls
		if must(former[0].Witness(former[0].link())); (w.calls > calls) != c.taken {
			t.Errorf("the witness said %v, and made %d calls", reply, w.calls-calls)
		}
	}
}

// The liar has thrown away every byte. It answers each read with zeros, under the
// true proof with one field changed: the number of the council that signed its epoch.
func TestAMemberThatServesJunkUnderAnUnknownCouncilIsReported(t *testing.T) {
	slow.Test(t)
	for _, size := range []int{100, proof.MaxBlockBytes} {
		t.Run(fmt.Sprint(size, " bytes"), func(t *testing.T) {
			w, peers := newWorld(t)
			liar, honest := peers[0], peers[1:]
			liar.give(withoutBytes(w.fill("block", 4, size, honest...)...)...)
			audited := 0
			junk := func(ref proof.Ref) *wire.Copy {
				audited++
				p := *must(liar.store.Proof(ref))
				p.Charter.Anchor.Epoch.Council = 99
				return &wire.Copy{Proof: p, Bytes: make([]byte, p.Proposal.Size)}
			}
			liar.lie = func(request wire.Message) wire.Message {
				switch m := request.(type) {
				case *wire.Query:
					top := must(liar.store.Top(m.Block)).Newest
					return &wire.Head{Revision: top.Revision, Hash: top.Hash, Size: top.Size, Held: true, Copy: junk(top.Ref)}
				case *wire.Fetch:
					return junk(m.Ref)
				}
				return nil
			}
			w.run(3*time.Minute, audit) // the existing tests give a member that corrupts 15 s
			named := func(f findings.Finding) bool { return f.Peer == liar.id }
			if !slices.ContainsFunc(slices.Concat(found(findings.Omission, honest...), found(findings.BadProof, honest...)), named) {
				t.Errorf("a member with no bytes at all has passed %d audits: no finding names it, and there are %d accusations", audited, len(w.accused))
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
			w, peers := newWorld(t)
			liar, honest := peers[0], peers[1:]
			for block := range 5 {
				for seq := uint64(1); seq <= 100; seq++ {
					if r := w.commit(fmt.Sprint("block ", block), seq, 100, honest...); seq <= kept {
						liar.give(r)
					}
				}
			}
			liar.lie = onlyRefusesOffers
			w.run(time.Hour, audit)
			if !slices.ContainsFunc(found(findings.Omission, honest...), func(f findings.Finding) bool { return f.Peer == liar.id }) {
				t.Errorf("after an hour of audits, nobody reports a member that lacks %d%% of its seat, and every newest revision", 100-kept)
			}
		})
	}
}

// A tricklingLink waits for one peer as long as the transport would, if that sent a little now and then.
type tricklingLink struct {
	*link
	who *peer
}

func (l tricklingLink) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	if to.ID == l.who.id {
		timeout += flow.LongestExcuse
	}
	l.link.Ask(to, request, timeout)
}

func TestAMemberThatTricklesHoldsUpNoRoundOfRepairForLong(t *testing.T) {
	for _, job := range []int{reconcile, fetchBytes, release, audit} {
		w, old := newWorld(t)
		peers := w.rotate()
		p, slow := peers[0], peers[1]
		w.commit("atlas", 1, 100, append(peers, old[0])...)
		p.give(withoutBytes(w.commit("lost", 1, 100))...)
		if job == release {
			p = old[0]
		}
		slow.lie = func(wire.Message) wire.Message { return stall }
		for range 30 {
			start := w.now
			wait := must(p.Jobs()[job].Round(tricklingLink{p.link(), slow}))
			if took := w.now.Sub(start); took > time.Minute {
				t.Fatalf("a round of %s took %v", p.Jobs()[job].Name, took)
			}
			w.now = w.now.Add(wait)
		}
	}
}

// The bytes are right, but no reader can use them.
func TestAMemberThatServesOnlyProofsThatCannotBeVerifiedIsReported(t *testing.T) {
	w, peers := newWorld(t)
	w.fill("block", 4, 100, peers...)
	liar := peers[0]
	liar.lie = func(request wire.Message) wire.Message {
		m, ok := request.(*wire.Query)
		if !ok {
			return nil
		}
		top := must(liar.store.Top(m.Block)).Newest
		c := liar.served(top.Ref, m.MaxBytes)
		c.Proof.Charter.Anchor.Epoch.Council = 99
		return &wire.Head{Revision: top.Revision, Hash: top.Hash, Copy: c}
	}
	w.run(2*time.Minute, audit)
	if list := found(findings.Omission, peers...); len(list) == 0 || list[0].Peer != liar.id {
		t.Errorf("omissions: %v", list)
	}
}

func TestAuditsReachEveryRevisionAndTheNewestMostOften(t *testing.T) {
	w, peers := newWorld(t)
	p, history := peers[0], make([]revision, 100)
	for i := range history {
		history[i] = w.commit("atlas", uint64(i+1), 10, p)
	}
	arriving := w.commit("atlas", 101, 10)
	must(p.Accept(arriving.proof, arriving.bytes))
	drawn := make(map[proof.Ref]int)
	for range 4000 {
		e, _, err := p.randomEntry(proof.Prefix{})
		drawn[must(e, err).Ref]++
	}
	if newest := drawn[history[99].ref()]; len(drawn) != len(history) || newest < 1500 || drawn[arriving.ref()] > 0 {
		t.Errorf("%d revisions were drawn, the newest %d times, and one that may still be on its way to others %d times", len(drawn), newest, drawn[arriving.ref()])
	}
}

func TestAMemberThatNeverFillsItsSeatIsReportedThoughItsAuditorsRestart(t *testing.T) {
	w, peers := newWorld(t)
	w.Genesis.Timing.Handover *= 10
	w.fill("block", 20, 100, peers...)
	liar := peers[3]
	liar.hollow()
	timeToFill := (w.Genesis.Timing.Handover + w.Genesis.Timing.Reconcile).Std()
	for day := range 6 {
		w.run(timeToFill/3, audit)
		if list := found(findings.Omission, peers...); day < 2 && len(list) > 0 {
			t.Fatalf("reported before it had had its time: %v", list)
		}
		for _, p := range peers {
			p.restart()
		}
	}
	if list := found(findings.Omission, peers...); len(list) == 0 || slices.ContainsFunc(list, func(f findings.Finding) bool { return f.Peer != liar.id }) {
		t.Errorf("omissions: %v", list)
	}
}

// With the public timers and few neighbours, a member serves every block but one, for which it is always busy, or stalls. An honest one is busy for every third read.
func TestAMemberThatStallsForOnlyOneBlockIsReported(t *testing.T) {
	for _, answer := range []wire.Message{stall, wire.Fail(wire.ErrBusy)} {
		w, peers := newWorld(t)
		w.Genesis.Timing.Audit, w.Genesis.Timing.Silence = proof.PublicTiming().Audit, proof.PublicTiming().Silence
		censored, liar, reads := w.fill("block", 20, 100, peers...)[0], peers[3], 0
		liar.lie = func(request wire.Message) wire.Message {
			if m, ok := request.(*wire.Query); ok && m.Block == censored.ref().Block {
				return answer
			}
			return nil
		}
		peers[4].lie = func(request wire.Message) wire.Message {
			if reads++; reads%3 == 0 {
				return wire.Fail(wire.ErrBusy)
			}
			return nil
		}
		for range 2000 {
			w.now = w.now.Add(must(peers[0].Audit(peers[0].link())))
		}
		if list := found(findings.Omission, peers...); len(list) != 1 || list[0].Peer != liar.id {
			t.Errorf("omissions: %v", list)
		}
	}
}

func TestAnOmissionStaysOpenUntilTheMemberServesAgain(t *testing.T) {
	w, peers := newWorld(t)
	w.fill("block", 20, 100, peers...)
	peers[0].lie = func(request wire.Message) wire.Message {
		if _, ok := request.(*wire.Query); ok {
			return new(wire.Head)
		}
		return nil
	}
	for _, resolved := range []bool{false, true} {
		w.run(2*time.Minute, audit)
		if list := found(findings.Omission, peers...); len(list) != 6 || slices.ContainsFunc(list, func(f findings.Finding) bool { return f.Resolved != resolved }) {
			t.Errorf("want six omissions with Resolved %v: %+v", resolved, list)
		}
		peers[0].lie = nil
		peers[1].restart()
	}
}

// After a restart of all, only the stewards can tell of new addresses. A neighbour may have connected already, but an audit dials anew.
func TestAnAuditorWithoutAnOpenTermDoesNotBlameAMemberThatItCannotDial(t *testing.T) {
	for _, closed := range []bool{false, true} {
		w, peers := newWorld(t)
		w.fill("block", 3, 100, peers...)
		for _, p := range peers {
			p.closed = closed
		}
		peers[0].lie = func(request wire.Message) wire.Message {
			if _, ok := request.(*wire.Query); ok {
				return stall
			}
			return nil
		}
		w.run(5*time.Minute, audit)
		if list := found(findings.Omission, peers...); (len(list) == 0) != closed || !slices.Contains(w.accused, peers[0].id) {
			t.Errorf("the term is closed: %v; omissions %v, and %d accusations", closed, list, len(w.accused))
		}
	}
}

// Two newcomers are filling their seats. Neither has had the time that its cohort's bytes take at SlowestFill.
func TestANewcomerGivesAnotherTheTimeToFillItsSeats(t *testing.T) {
	const large = 60
	w, peers := newWorld(t)
	newcomers, veterans := peers[:2], peers[2:]
	w.fill("small", 200, 100, peers...)
	newcomers[1].hollow()
	w.fill("large", large, proof.MaxBlockBytes, veterans...)
	timeToFill := (w.Genesis.Timing.Handover + w.Genesis.Timing.Reconcile).Std() + large*proof.MaxBlockBytes*time.Second/SlowestFill
	w.run(timeToFill-10*time.Second, audit)
	if list := found(findings.Omission, veterans...); len(list) > 0 {
		t.Fatalf("omissions from members that hold everything: %v", list)
	}
	if list := found(findings.Omission, newcomers...); len(list) > 0 {
		t.Errorf("a newcomer has reported the other too soon: %v", list)
	}
}

// Besides the suspect, f members or all of them say that they hold a vast amount.
func TestLiarsCannotWinEachOtherEndlessTimeToFillTheirSeats(t *testing.T) {
	for liars, limit := range map[int]time.Duration{3: time.Hour, 6: 15 * time.Hour} {
		w, peers := newWorld(t)
		w.Genesis.Timing.Audit = proof.PublicTiming().Audit
		w.fill("block", 20, 100, peers...)
		peers[1].hollow()
		for _, liar := range peers[1 : 1+liars] {
			lie := liar.lie
			liar.lie = func(request wire.Message) wire.Message {
				if _, ok := request.(*wire.AskStatus); ok {
					return &wire.Status{Bytes: 1 << 60}
				} else if lie != nil {
					return lie(request)
				}
				return nil
			}
		}
		for end := w.now.Add(limit); w.now.Before(end); {
			w.now = w.now.Add(must(peers[0].Audit(peers[0].link())))
		}
		if list := found(findings.Omission, peers[0]); len(list) != 1 || list[0].Peer != peers[1].id {
			t.Errorf("omissions with %d liars: %v", liars, list)
		}
	}
}
