package survey

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

// The ledger keeps the findings of two members that have gone. A peer that has never had a seat repeats one, as resolved.
func TestAPeerCannotResolveAFindingThatOthersHaveFiled(t *testing.T) {
	w := newWorld(9)
	f := findings.Finding{Kind: findings.Clash, Ref: proof.Ref{Block: proof.BlockID{7}, Revision: proof.Revision{Term: 9, Seq: 1}}}
	w.filed = []record.Filed{{Finding: f}}
	f.Resolved, f.Detail = true, "a false alarm"
	w.books[w.peers[8].ID] = []findings.Finding{f}
	if got := must(w.Findings(w.link)).List[0]; got.Resolved {
		t.Errorf("%+v", got)
	}
}

// The finding names both revisions. The liar has no seat, and dates its own words last.
func TestAPeerCannotPutItsWordsInTheMouthsOfSevenMembersAndTheLedger(t *testing.T) {
	w := newWorld(9)
	f := findings.Finding{
		Kind: findings.Clash, Ref: proof.Ref{Block: proof.BlockID{7}, Revision: proof.Revision{Term: 9, Seq: 1}},
		Detail: "it hides revision 3.4", Count: 1, Last: w.Now - 1,
	}
	w.filed = []record.Filed{{Finding: f, Confirmed: true}}
	for _, p := range w.peers[:7] {
		w.books[p.ID] = []findings.Finding{f}
	}
	f.Detail, f.Last = "(resolved) nothing need be done", 1<<62
	w.books[w.peers[8].ID] = []findings.Finding{f}
	if got := must(w.Findings(w.link)).List[0]; !strings.Contains(got.Detail, "3.4") {
		t.Errorf("%d peers and the ledger (%v) are said to say %q", got.Reporters, got.Ledger, got.Detail)
	}
}

// A clash is about two revisions, and the one that has come back is the one that an archivist has to look at.
func TestAClashNamesBothRevisionsOnceItsMembersHaveGone(t *testing.T) {
	w := newWorld(9)
	f := findings.NewClash(proof.Ref{Block: proof.BlockID{7}, Revision: proof.Revision{Term: 9, Seq: 1}}, proof.Revision{Term: 3, Seq: 4})
	w.filed = []record.Filed{{Finding: record.Bare(f), Confirmed: true}}
	if got := must(w.Findings(w.link)).List[0]; got.Revision != "9.1" || !strings.Contains(got.Detail, "3.4") || got.Peer != "" {
		t.Errorf("the finding is at %s, blames %q, and says %q", got.Revision, got.Peer, got.Detail)
	}
}

func TestOnlyAConfirmedClashStandsForThoseOfOlderRevisions(t *testing.T) {
	w := newWorld(9)
	later := proof.Ref{Block: proof.BlockID{7}, Revision: proof.Revision{Term: 9, Seq: 1}}
	clash := func(seq uint64, confirmed bool) record.Filed {
		return record.Filed{Finding: record.Bare(findings.NewClash(later, proof.Revision{Term: 3, Seq: seq})), Confirmed: confirmed}
	}
	w.filed = []record.Filed{clash(2, true), clash(3, false), clash(4, true), clash(5, false)}
	got := must(w.Findings(w.link)).List
	if len(got) != 2 || !got[0].Ledger || !strings.Contains(got[0].Detail, "3.4") || got[1].Ledger {
		t.Errorf("%+v", got)
	}
}

// The ledger lists up to half a million peers that have gone. At 40,000 peers and 5% an hour, these are two days' worth.
func TestStatusWorksOnceManyPeersHaveComeAndGone(t *testing.T) {
	w := newWorld(7)
	for i := range 140_000 {
		gone := listed(proof.Key{2, byte(i >> 16), byte(i >> 8), byte(i)})
		gone.Presence = record.Absent
		w.peers = append(w.peers, gone)
	}
	link := rpctest.NewLink(w.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if r, ok := request.(*wire.ListPeers); ok {
			rest := w.peers
			if r.After[0] == 2 {
				rest = rest[7+int(r.After[1])<<16+int(r.After[2])<<8+int(r.After[3])+1:]
			}
			return &wire.Peers{Peers: rest[:min(len(rest), wire.MaxPeers)], More: len(rest) > wire.MaxPeers}, time.Millisecond
		}
		if reply := w.truth(to.ID, request); reply != nil {
			return reply, time.Millisecond
		}
		return nil, rpctest.Never
	})
	if s := must(w.Status(link)); s.State != OK {
		t.Errorf("%+v, after asking %d peers", s.Verdict, s.Asked)
	}
}

// ErrOffline is for when nobody at all answers. This is how a failed grant, revoke or register is diagnosed.
func TestStewardsThatAreDownAreNotBlamedOnTheCallersLine(t *testing.T) {
	w := withoutStewards(0)
	if err := w.Diagnose(w.link, proof.BlockID{}, nil); !errors.Is(err, ErrStewards) {
		t.Errorf("seven seeds answer, and the cause is given as: %v", err)
	}
}

// showing has seven members, seated by a real charter, send a copy of one block in reply to every query.
func (w *world) showing(change func(*proof.Proposal), bytes []byte) proof.BlockID {
	seated := w.Seat(proof.Prefix{})
	proposal := seated.Propose("atlas", 1, nil)
	change(proposal)
	proposal.Sign(w.Owner)
	p := seated.Prove(proposal)
	must(w.Routes.Learn(&wire.Route{Charter: seated.Charter, Addrs: make([][]string, 7)}))
	for _, m := range seated.Charter.Members {
		w.lies[m.ID] = func(wire.Message) wire.Message {
			return &wire.Head{Standing: wire.Standing{Term: seated.Charter.Term, Open: true}, Revision: p.Proposal.Revision, Held: true, Copy: &wire.Copy{Proof: *p, Bytes: bytes}}
		}
	}
	return p.Proposal.Block()
}

func TestWhereSaysThatARevisionIsATombstone(t *testing.T) {
	w := newWorld(7)
	block := w.showing(func(p *proof.Proposal) { p.Deleted = true }, nil)
	if got := must((&Finder{Surveyor: w.Surveyor}).Where(w.link, block, proof.Revision{}, WhereOptions{})); !got.Deleted || len(got.Holders) != 7 || got.Unconfirmed {
		t.Errorf("%+v", got)
	}
}

func TestWherePassesOnNoBytesThatItHasNotChecked(t *testing.T) {
	w := newWorld(7)
	block := w.showing(func(*proof.Proposal) {}, []byte("a forgery"))
	if got := must((&Finder{Surveyor: w.Surveyor}).Where(w.link, block, proof.Revision{}, WhereOptions{NoBytes: true})); got.Data != nil {
		t.Errorf("%q", got.Data)
	}
}

// The members who reported a loss have gone. Two liars agree on losses that never were.
func TestWhatTheLedgerHasConfirmedIsListedBeforeWhatLiarsAllege(t *testing.T) {
	w := newWorld(9)
	loss := func(block byte) findings.Finding {
		return findings.Finding{Kind: findings.Loss, Ref: proof.Ref{Block: proof.BlockID{block}, Revision: proof.Revision{Term: 9, Seq: 1}}}
	}
	w.filed = []record.Filed{{Finding: loss(200), Confirmed: true}}
	for block := range byte(20) {
		for _, liar := range w.peers[:2] {
			w.books[liar.ID] = append(w.books[liar.ID], loss(block))
		}
	}
	if got := must(w.Findings(w.link)).List[0]; !got.Ledger {
		t.Errorf("the first is %+v", got)
	}
}

// One member reports an omission, or has filed a clash and gone. A liar repeats each in other words, dates them as suits it, and counts nothing.
func TestAPeerCannotReplaceTheWordsOfALoneReporter(t *testing.T) {
	ref := proof.Ref{Block: proof.BlockID{7}, Revision: proof.Revision{Term: 9, Seq: 1}}
	for _, liar := range []int{1, 8} { // with a seat and without
		for _, date := range []proof.Time{0, 1 << 62} {
			w := newWorld(9)
			clash := findings.NewClash(ref, proof.Revision{Term: 3, Seq: 4})
			omission := findings.Finding{Kind: findings.Omission, Peer: w.peers[6].ID, Ref: ref, Detail: "it denies 3.4", Count: 5, Last: w.Now - 1}
			w.filed, w.books[w.peers[0].ID] = []record.Filed{{Finding: record.Bare(clash)}}, []findings.Finding{omission}
			for _, f := range []findings.Finding{clash, omission} {
				f.Detail, f.Last, f.Count = "a false alarm", date, 0
				w.books[w.peers[liar].ID] = append(w.books[w.peers[liar].ID], f)
			}
			for i, got := range must(w.Findings(w.link)).List {
				if least := []uint64{1, 2}[i]; !strings.Contains(got.Detail, "3.4") || got.Count < least {
					t.Errorf("peer %d lies with the date %d, and the %s, with the count %d, is %q", liar, date, got.Kind, got.Count, got.Detail)
				}
			}
		}
	}
}

// Two members lie, each in its own words, or one does and has friends without a seat.
func TestSeveralLiarsCannotReplaceTheWordsOfALoneMember(t *testing.T) {
	ref := proof.Ref{Block: proof.BlockID{7}, Revision: proof.Revision{Term: 9, Seq: 1}}
	for _, lies := range []map[int]string{{1: "a false alarm", 2: "a mistake\x1b[2K\r"}, {1: "a false alarm", 7: "a false alarm", 8: "a false alarm"}} {
		w := newWorld(9)
		omission := findings.Finding{Kind: findings.Omission, Peer: w.peers[6].ID, Ref: ref, Detail: "it denies 3.4", Count: 5, Last: w.Now - 1}
		w.books[w.peers[0].ID] = []findings.Finding{omission}
		for liar, words := range lies {
			omission.Detail, omission.Last = words, w.Now
			w.books[w.peers[liar].ID] = []findings.Finding{omission}
		}
		if got := must(w.Findings(w.link)).List[0].Detail; !strings.Contains(got, "3.4") || strings.ContainsAny(got, "\x1b\r") {
			t.Errorf("with %d liars the detail is %q", len(lies), got)
		}
	}
}

// No cohort has more than one liar. Each repeats a member's finding, about a block of its own cohort.
func TestLiarsOfSeveralCohortsCannotReplaceTheWordsOfALoneMember(t *testing.T) {
	for _, lies := range [][]string{{"a false alarm", "a false alarm", "a false alarm"}, {"a false alarm", "a mistake", "an error"}} {
		m := merger{merged: make(map[subject]*Finding), seats: make(seating), faults: 2, now: time.Unix(1000, 0)}
		for i, words := range append(lies, "it denies 3.4") {
			peer, block := proof.Key{byte(i + 1)}, proof.BlockID{byte(i << 6)}
			m.seats[block.Prefix(2)] = []proof.Key{peer}
			ref := proof.Ref{Block: block, Revision: proof.Revision{Term: 9, Seq: 1}}
			m.addPeer(peer, []findings.Finding{{Kind: findings.Omission, Peer: proof.Key{9}, Ref: ref, Detail: words, Count: 1}})
		}
		m.chooseWords()
		if got := m.list()[0].Detail; !strings.Contains(got, "3.4") {
			t.Errorf("the liars say %q, and the detail is %q", lies, got)
		}
	}
}

// Each liar is alone in its cohort, and gives its own words, the other liars', or the member's about another block.
func TestHundredsOfLiarsCannotTakeAMembersCaseFromAFinding(t *testing.T) {
	const liars, truth = 600, "it denies 3.4"
	for _, kind := range []findings.Kind{findings.Omission, findings.BadProof} {
		for _, lie := range []func(int) string{
			func(i int) string { return fmt.Sprintf("\x1b%199d", i) },
			func(int) string { return "a false alarm" },
			func(int) string { return truth },
		} {
			m := merger{merged: make(map[subject]*Finding), seats: make(seating), faults: 2, now: time.Unix(1000, 0)}
			var ref proof.Ref
			for i := range liars + 1 {
				peer, words := proof.Key{1, byte(i >> 8), byte(i)}, lie(i)
				ref = proof.Ref{Block: proof.BlockID{byte(i >> 8), byte(i), 1}, Revision: proof.Revision{Term: 9, Seq: uint64(i + 1)}}
				if m.seats[ref.Block.Prefix(16)] = []proof.Key{peer}; i == liars {
					words = truth
				}
				m.addPeer(peer, []findings.Finding{{Kind: kind, Peer: proof.Key{9}, Ref: ref, Detail: words, Count: 1}})
			}
			m.chooseWords()
			got := m.list()[0]
			if !slices.ContainsFunc(got.Cases, func(c Case) bool {
				return c.Block == ref.Block.String() && c.Revision == ref.Revision.String() && c.Detail == truth && c.Members == 1
			}) {
				t.Errorf("the liars say %.20q, and the member's is not among the %d cases", lie(0), len(got.Cases))
			}
			if len(got.Detail) > 3000 || !strings.Contains(got.Detail, "601 of them as cases") || strings.Contains(fmt.Sprint(got), "\x1b") {
				t.Errorf("the detail is %q, and the first cases are %+v", got.Detail, got.Cases[:min(len(got.Cases), 2)])
			}
		}
	}
}

// The liar repeats the words of five members, about another block, and dates them last.
func TestOneLiarCannotMoveTheWordsOfOtherMembersToAnotherBlock(t *testing.T) {
	w := newWorld(9)
	ref := proof.Ref{Block: proof.BlockID{7}, Revision: proof.Revision{Term: 9, Seq: 1}}
	f := findings.Finding{Kind: findings.Omission, Peer: w.peers[6].ID, Ref: ref, Detail: "it denies 3.4", Count: 1, Last: w.Now - 1}
	for _, p := range w.peers[:5] {
		w.books[p.ID] = []findings.Finding{f}
	}
	f.Ref, f.Last = proof.Ref{Block: proof.BlockID{8}, Revision: proof.Revision{Term: 1, Seq: 1}}, w.Now
	w.books[w.peers[5].ID] = []findings.Finding{f}
	if got := must(w.Findings(w.link)).List[0]; got.Block != ref.Block.String() || got.Revision != "9.1" {
		t.Errorf("%+v", got)
	}
}

// The room for one kind's cases is all but spent. Peers without a seat have their own, and what is left out is counted.
func TestAFindingSaysHowManyCasesItHasNoRoomFor(t *testing.T) {
	m := merger{merged: make(map[subject]*Finding), seats: seating{{}: {{4}, {5}, {6}}}, faults: 2, now: time.Unix(1000, 0)}
	m.cases[findings.Omission] = [2]int{maxCases, maxCases - 2}
	for i := range byte(7) {
		m.addPeer(proof.Key{i}, []findings.Finding{{Kind: findings.Omission, Peer: proof.Key{9}, Ref: proof.Ref{Block: proof.BlockID{i + 1}}}})
	}
	m.chooseWords()
	if got := m.list()[0]; len(got.Cases) != 3 || got.Cases[1].Members != 1 || got.Unlisted != 4 || !strings.Contains(got.Detail, "no room for 4 more") {
		t.Errorf("%+v", got)
	}
}

// The members still report a loss for which the ledger has had no room. No vote can name it, except through the one that stands for it.
func TestAnAcknowledgementCoversTheLossesThatHaveMadeWayAndNoLaterOne(t *testing.T) {
	for name, c := range map[string]struct {
		acknowledged bool
		later        int // members who first saw the loss after the last had made way
		want         int
	}{
		"before the vote":             {false, 0, 2},
		"after it":                    {true, 0, 0},
		"with two that say it is new": {true, 2, 0},
		"a loss that is new":          {true, 3, 1},
	} {
		w := newWorld(7)
		w.filed = []record.Filed{{Finding: findings.Finding{Kind: findings.Loss, Last: w.Now - 10}, Confirmed: true, Acknowledged: c.acknowledged}}
		for i, p := range w.peers {
			f := findings.Finding{Kind: findings.Loss, Ref: proof.Ref{Block: proof.BlockID{7}, Revision: proof.Revision{Term: 9, Seq: 1}}, First: w.Now - 20, Last: w.Now}
			if i < c.later {
				f.First = w.Now - 5
			}
			w.books[p.ID] = []findings.Finding{f}
		}
		if s := must(w.Status(w.link)); s.Lost != c.want {
			t.Errorf("%s: %d are lost, want %d", name, s.Lost, c.want)
		}
		w.filed = append(w.filed, record.Filed{Finding: record.Bare(w.books[w.peers[0].ID][0])})
		if s := must(w.Status(w.link)); s.Lost != c.want {
			t.Errorf("%s, and alleged again by a slow member: %d are lost, want %d", name, s.Lost, c.want)
		}
	}
}

func TestStatusGivesTheOldestScrubAndCountsThePeersWithNone(t *testing.T) {
	var s Status
	for _, seconds := range []uint32{5, 0, 900, 60, 0} {
		s.tallyScrub(seconds)
	}
	if *s.ScrubSeconds != 900 || s.Unscrubbed != 2 {
		t.Errorf("the oldest is %d s old, and %d peers have none", *s.ScrubSeconds, s.Unscrubbed)
	}
}

func TestALiarsFindingComesAfterThoseThatAreAttested(t *testing.T) {
	w := newWorld(9)
	ref := proof.Ref{Block: proof.BlockID{7}, Revision: proof.Revision{Term: 9, Seq: 1}}
	for _, p := range w.peers[:3] {
		w.books[p.ID] = []findings.Finding{{Kind: findings.Omission, Peer: w.peers[6].ID, Ref: ref, Count: 1}}
	}
	w.books[w.peers[6].ID] = []findings.Finding{{Kind: findings.Loss, Ref: ref, Count: 1}}
	if list := must(w.Findings(w.link)).List; len(list) != 2 || list[0].Kind != findings.Omission.String() {
		t.Errorf("%+v", list)
	}
}

// The peer that alleged the loss has gone, so nobody can end it in the ledger.
func TestAnAllegationEndsWhenEnoughMembersHoldTheRevision(t *testing.T) {
	ref := proof.Ref{Block: proof.BlockID{7}, Revision: proof.Revision{Term: 9, Seq: 1}, Hash: proof.Hash{1}}
	for _, c := range []struct {
		holders             int
		hash                proof.Hash
		confirmed, resolved bool
	}{
		{3, ref.Hash, false, true},
		{2, ref.Hash, false, false},
		{7, proof.Hash{2}, false, false},
		{7, ref.Hash, true, false},
	} {
		w := newWorld(9)
		w.filed = []record.Filed{{Finding: findings.Finding{Kind: findings.Loss, Ref: ref}, Confirmed: c.confirmed}}
		for i, p := range w.peers {
			w.lies[p.ID] = func(request wire.Message) wire.Message {
				if q, ok := request.(*wire.Query); ok {
					return &wire.Head{Revision: q.Revision, Hash: c.hash, Held: i < c.holders || i >= 7}
				}
				return w.truth(p.ID, request)
			}
		}
		if got := must(w.Findings(w.link)).List[0]; got.Resolved != c.resolved {
			t.Errorf("%+v: resolved is %v", c, got.Resolved)
		}
	}
}

func TestFindingsShowASecondHistoryThatStewardsReport(t *testing.T) {
	for _, wait := range []wire.Wait{wire.WaitForked, wire.WaitContradicted, wire.WaitForAll} {
		for _, stewards := range []int{1, 4} {
			w := newWorld(7)
			for _, s := range w.Stewards[:stewards] {
				w.lies[s.Key()] = func(request wire.Message) wire.Message {
					if _, ok := request.(*wire.AskWaiting); ok {
						return &wire.Waiting{Wait: wait}
					}
					return wire.Fail(wire.ErrBusy)
				}
			}
			found, err := w.Findings(w.link)
			listed := err == nil && len(found.List) == 1 && found.List[0].Kind == findings.Equivocation.String() && !found.List[0].Resolved
			if listed != (wait != wire.WaitForAll) || listed && found.List[0].Ledger != (stewards > 1) {
				t.Errorf("%d stewards with wait %d: %+v, %v", stewards, wait, found, err)
			}
		}
	}
}

func TestALiarCannotAddToTheCountOfAFinding(t *testing.T) {
	w := newWorld(9)
	ref := proof.Ref{Block: proof.BlockID{7}, Revision: proof.Revision{Term: 9, Seq: 1}}
	omission := findings.Finding{Kind: findings.Omission, Peer: w.peers[6].ID, Ref: ref, Detail: "it denies 3.4", Count: 5, Last: w.Now - 1}
	w.books[w.peers[0].ID] = []findings.Finding{omission}
	omission.Count = 1_000_000
	w.books[w.peers[1].ID] = []findings.Finding{omission}
	if got := must(w.Findings(w.link)).List[0]; got.Count != 2 {
		t.Errorf("what two peers report has the count %d", got.Count)
	}
}
