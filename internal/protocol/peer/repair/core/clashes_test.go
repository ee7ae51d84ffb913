package core_test

import (
	"cmp"
	"errors"
	"testing"

	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func TestACopyThatReturnsFromALostTermIsReportedIfALaterWriteHidesIt(t *testing.T) {
	const voter, newcomer = 0, 6
	for name, c := range map[string]struct {
		seat                  int
		ifAbsent, sameBytes   bool
		nothingLost, reported bool
	}{
		"on condition that there was none":           {seat: newcomer, ifAbsent: true, reported: true},
		"at a member that voted for the later write": {seat: voter, reported: true},
		"at a member that may only be catching up":   {seat: newcomer},
		"with the same bytes":                        {seat: voter, ifAbsent: true, sameBytes: true},
		"in a cohort that has lost nothing":          {seat: voter, nothingLost: true},
	} {
		w, _ := NewWorld(t)
		original := w.Cohort.Commit("deed", 1, []byte("original"))
		p, ch := w.Rotate()[c.seat], &w.Cohort.Charter
		if !c.nothingLost {
			ch.Gap = proof.Gap{To: ch.Term}
		}
		ch.Members[c.seat].Store, w.Epochs = p.Store.ID(), w.Epochs[:len(w.Epochs)-1]
		ch.Anchor = w.Epoch(ch.Hash())[0]
		w.Route.Charter = *ch

		later := w.Cohort.Propose("deed", 1, []byte("usurper"))
		if c.sameBytes {
			later = w.Cohort.Propose("deed", 1, []byte("original"))
		}
		later.Conditional = c.ifAbsent
		later.Sign(w.Owner)
		for _, pr := range []*proof.Proof{w.Cohort.Prove(later), original} {
			if _, err := p.Accept(pr, nil); err != nil {
				t.Fatal(err)
			}
		}
		got := Found(findings.Clash, p)
		if (len(got) == 1) != c.reported || c.reported && (got[0].Ref != later.Ref() || got[0].Label.Name != "deed") {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestMembersFileTheSameClashInWhateverOrderAHistoryComesBack(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2}, {2, 1, 0}, {1, 0, 2}} {
		w, _ := NewWorld(t)
		history := []Revision{w.Commit("deed", 1, 10), w.Commit("deed", 2, 10), w.Commit("deed", 3, 10)}
		p, ch := w.Rotate()[0], &w.Cohort.Charter
		ch.Gap, ch.Members[0].Store, w.Epochs = proof.Gap{To: ch.Term}, p.Store.ID(), w.Epochs[:len(w.Epochs)-1]
		ch.Anchor = w.Epoch(ch.Hash())[0]
		w.Route.Charter = *ch
		later := w.Commit("deed", 1, 20)
		Must(p.Accept(later.Proof, nil))

		var filed []findings.Finding
		p.Config.File = func(_ rpc.Link, batch []findings.Finding) (bool, error) {
			filed = append(filed, record.NewFindings(batch).List...)
			return true, nil
		}
		for _, i := range order {
			Must(p.Accept(history[i].Proof, nil))
			Must(p.File(nil))
		}
		w.Advance(w.Clock.Add(Must(p.File(nil))))
		Must(p.File(nil))
		if len(filed) != 1 || filed[0].Ref != later.Ref() || filed[0].Subject().Returned() != history[2].Ref().Revision {
			t.Errorf("in the order %v, it filed %+v", order, filed)
		}
	}
}

// The owner has put the lost block back as it last was, so the later revision hides nothing that was not superseded already.
func TestAHistoryThatEndsInWhatWasPutBackIsNoClashInAnyOrder(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2}, {2, 1, 0}, {0, 2, 1}} {
		w, _ := NewWorld(t)
		history := []Revision{w.Commit("deed", 1, 10), w.Commit("deed", 2, 20), w.Commit("deed", 3, 30)}
		p, ch := w.Rotate()[0], &w.Cohort.Charter
		ch.Gap, ch.Members[0].Store, w.Epochs = proof.Gap{To: ch.Term}, p.Store.ID(), w.Epochs[:len(w.Epochs)-1]
		ch.Anchor = w.Epoch(ch.Hash())[0]
		w.Route.Charter = *ch
		Must(p.Accept(w.Cohort.Commit("deed", 1, history[2].Bytes), nil))
		for _, i := range order {
			Must(p.Accept(history[i].Proof, nil))
		}
		if open := p.Config.Findings.Open(findings.Clash); len(open) > 0 {
			t.Errorf("in the order %v: %s", order, open[0].Detail)
		}
	}
}

func TestFindingsAreSentUntilTheStewardsSayThatTheyHaveThem(t *testing.T) {
	_, peers := NewWorld(t)
	p, ledger, calls := peers[0], make(map[findings.Finding]bool), 0
	p.Config.File = func(_ rpc.Link, batch []findings.Finding) (known bool, err error) {
		switch calls++; calls % 3 {
		case 0:
			return false, errors.New("no room")
		case 1:
			return false, nil // a steward takes them, and drops them
		}
		known = true
		for _, f := range record.NewFindings(batch).List {
			known, ledger[f] = known && ledger[f], true
		}
		return known, nil
	}
	loss := func(seq uint64) findings.Finding {
		return findings.Finding{Kind: findings.Loss, Ref: proof.Ref{Revision: proof.Revision{Term: 1, Seq: seq}}}
	}
	settle := func(want int) {
		t.Helper()
		for range 300 {
			p.File(nil)
		}
		before := calls
		if p.File(nil); calls != before || len(ledger) != want {
			t.Fatalf("the ledger has %d findings, want %d; still sending: %v", len(ledger), want, calls != before)
		}
	}
	p.Report(findings.Finding{Kind: findings.Corruption, Ref: loss(1).Ref})
	for seq := range uint64(100) {
		p.Report(loss(seq + 1))
	}
	settle(100)
	p.Book.Resolve(loss(1))
	settle(101)
}

func TestACopyThatAVoterGetsForASecondTimeIsNoClash(t *testing.T) {
	for _, how := range []string{"released", "damaged"} {
		w, _ := NewWorld(t)
		original := w.Commit("deed", 1, 10)
		seatWithGap := func(p *Peer, gap proof.Gap) {
			ch := &w.Cohort.Charter
			ch.Gap, ch.Members[0].Store, w.Epochs = gap, p.Store.ID(), w.Epochs[:len(w.Epochs)-1]
			ch.Anchor = w.Epoch(ch.Hash())[0]
			w.Route.Charter = *ch
		}
		p := w.Rotate()[0]
		gap := proof.Gap{To: w.Cohort.Charter.Term}
		seatWithGap(p, gap)
		later := w.Commit("deed", 1, 10)
		if how == "damaged" {
			p.NoteLost(original.Ref())
		} else {
			p.Give(original, later)
			w.Rotate()
			w.Run(2*w.Genesis.Timing.Release.Std(), Release)
			p.WantProofs(0)
			p.Restart()
			seatWithGap(w.Rotate(p)[0], gap)
		}
		Must(p.Accept(later.Proof, nil))
		Must(p.Accept(original.Proof, nil))
		if got := Found(findings.Clash, p); len(got) > 0 {
			t.Errorf("%s: %s", how, got[0].Detail)
		}
	}
}

func TestAClashIsReportedAfterAllWhoVotedForTheLaterWriteHaveLeft(t *testing.T) {
	for _, beforeWriteOff := range []bool{false, true} {
		w, _ := NewWorld(t)
		original := w.Cohort.Commit("deed", 1, []byte("original"))
		seatWith := func(gap proof.Gap) *Peer {
			p, ch := w.Rotate()[0], &w.Cohort.Charter
			ch.Members[0].Store = p.Store.ID()
			ch.Gap, w.Epochs = proof.Gap{From: gap.From, To: cmp.Or(gap.To, ch.Term)}, w.Epochs[:len(w.Epochs)-1]
			ch.Anchor = w.Epoch(ch.Hash())[0]
			w.Route.Charter = *ch
			return p
		}
		var gap proof.Gap
		if beforeWriteOff {
			gap.From = original.Charter.Term
		}
		seatWith(gap)
		later := w.Cohort.Commit("deed", 1, []byte("usurper"))

		p := seatWith(proof.Gap{To: later.Charter.Term})
		Must(p.Accept(later, nil))
		if err := p.Store.NoteReady(proof.Prefix{}, w.Cohort.Charter.Term); err != nil {
			t.Fatal(err)
		}
		Must(p.Accept(original, nil))
		if got := Found(findings.Clash, p); len(got) != 1 || got[0].Ref != later.Proposal.Ref() {
			t.Errorf("written before the write-off: %v; found %+v", beforeWriteOff, got)
		}
	}
}

// The revision came back to the other members, and they then saved a later one. This member was cut off, and gets the later one first.
func TestAMemberThatCatchesUpWithinOneTermReportsNoClash(t *testing.T) {
	w, _ := NewWorld(t)
	original := w.Cohort.Commit("deed", 1, []byte("original"))
	p, ch := w.Rotate()[6], &w.Cohort.Charter
	ch.Members[6].Store = p.Store.ID()
	ch.Gap, w.Epochs = proof.Gap{To: ch.Term}, w.Epochs[:len(w.Epochs)-1]
	ch.Anchor = w.Epoch(ch.Hash())[0]
	w.Route.Charter = *ch
	Must(0, p.Store.NoteReady(proof.Prefix{}, ch.Term))
	Must(p.Accept(w.Cohort.Commit("deed", 1, []byte("amended")), nil))
	Must(p.Accept(original, nil))
	if got := Found(findings.Clash, p); len(got) > 0 {
		t.Error(got[0].Detail)
	}
}

func TestAClashIsReportedByAMemberThatHasNoLease(t *testing.T) {
	for _, forgetful := range []bool{false, true} {
		w, _ := NewWorld(t)
		original, peers := w.Commit("deed", 1, 10), w.Rotate()
		p, gap := peers[6], proof.Gap{To: w.Route.Charter.Term}
		writeOff := func() {
			ch := &w.Cohort.Charter
			ch.Gap, ch.Members[6].Store, w.Epochs = gap, p.Store.ID(), w.Epochs[:len(w.Epochs)-1]
			ch.Anchor = w.Epoch(ch.Hash())[0]
			w.Route.Charter = *ch
		}
		writeOff()
		w.Commit("deed", 1, 20, p)
		w.Rotate(peers...)
		writeOff()
		Must(0, p.Store.NoteReady(proof.Prefix{}, w.Route.Charter.Term))
		if p.Closed = true; forgetful {
			Must(0, p.Store.Disown())
		}
		Must(p.Accept(original.Proof, original.Bytes))
		if got := Found(findings.Clash, p); (len(got) == 0) != forgetful {
			t.Errorf("its store has lost records: %v; it reports %+v", forgetful, got)
		}
	}
}
