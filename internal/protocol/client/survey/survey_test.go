package survey

import (
	"errors"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A world is four stewards and some peers. The first seven have one cohort of 100 revisions.
type world struct {
	*prooftest.Network
	Surveyor
	peers   []wire.ListedPeer
	ledger  wire.Ledger // without its reports
	reports []record.Report
	filed   []record.Filed
	books   map[proof.Key][]findings.Finding
	backlog wire.Backlog                                  // of each member
	lies    map[proof.Key]func(wire.Message) wire.Message // a nil reply is silence
	link    *rpctest.Link
	busiest int // the most questions that were out at once
}

func newWorld(peers int) *world {
	w := &world{Network: prooftest.New(5, 7), books: map[proof.Key][]findings.Finding{}, lies: map[proof.Key]func(wire.Message) wire.Message{}}
	v := w.Network.Verifier()
	w.Surveyor = Surveyor{Verifier: v, Routes: quorum.NewClient(v, 16, nil)}
	for i := range peers {
		w.peers = append(w.peers, listed(proof.Key{1, byte(i >> 8), byte(i)}, "true"))
	}
	for i := range 7 {
		w.peers[i].Seats = []proof.Prefix{{}}
	}
	w.ledger.Status = record.Status{Epoch: 40, Cohorts: 1, Peers: [4]int{peers}}
	w.link = rpctest.NewLink(w.Now.Std(), 10*time.Second, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		w.busiest = max(w.busiest, w.link.Waiting()+1)
		reply := w.truth(to.ID, request)
		if lie := w.lies[to.ID]; lie != nil {
			reply = lie(request)
		}
		if reply == nil || len(to.Addrs) > 0 && to.Addrs[0] != "true" {
			return nil, rpctest.Never
		}
		return reply, 10 * time.Millisecond
	})
	return w
}

func listed(id proof.Key, addrs ...string) wire.ListedPeer {
	return wire.ListedPeer{Peer: record.Peer{Member: proof.Member{ID: id}, Addrs: addrs}}
}

// seated is what a member in good order says of itself.
func seated(revisions uint64) *wire.Status {
	return &wire.Status{Seats: []wire.SeatStatus{{Standing: wire.Standing{Open: true}, Revisions: revisions}}}
}

func (w *world) truth(id proof.Key, request wire.Message) wire.Message {
	switch r := request.(type) {
	case *wire.AskLedger:
		w.ledger.Status.Filed = len(w.filed)
		return &wire.Ledger{Status: w.ledger.Status, Stalled: w.ledger.Stalled, Equivocation: w.ledger.Equivocation, Reports: w.reports}
	case *wire.ListPeers:
		rest := slices.DeleteFunc(slices.Clone(w.peers), func(p wire.ListedPeer) bool { return p.ID.Compare(r.After) <= 0 })
		return &wire.Peers{Peers: rest[:min(len(rest), wire.MaxPeers)], More: len(rest) > wire.MaxPeers}
	case *wire.ListFiled:
		rest := w.filed[r.Skip:]
		return &wire.Filed{Findings: rest[:min(len(rest), wire.MaxFiled)], More: len(rest) > wire.MaxFiled}
	case *wire.ListFindings:
		return &wire.Findings{Findings: w.books[id]}
	case *wire.AskStatus:
		if id.Compare(w.peers[6].ID) > 0 {
			return new(wire.Status)
		}
		return &wire.Status{Backlog: w.backlog, Seats: seated(100).Seats}
	case *wire.Query:
		return &wire.Head{Standing: wire.Standing{Open: true}}
	case *wire.Survey:
		return &wire.Surveyed{Standing: wire.Standing{Open: true}, Custody: slices.Repeat([]wire.Custody{wire.Lacks}, len(r.Holdings))}
	}
	return nil
}

func silence(wire.Message) wire.Message { return nil }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestOneLyingStewardChangesNothing(t *testing.T) {
	slander := []record.Report{{Number: 1, Event: record.EvictedForFork, Peer: proof.Key{1}}}
	for name, lie := range map[string]func(wire.Message) wire.Message{
		"silent": silence,
		"inventive": func(request wire.Message) wire.Message {
			if _, ok := request.(*wire.ListPeers); ok {
				moved, made := listed(proof.Key{1}, "a trap"), listed(proof.Key{9})
				return &wire.Peers{Peers: []wire.ListedPeer{moved, made, made}}
			}
			return &wire.Ledger{Status: record.Status{Epoch: 1 << 40, Peers: [4]int{1 << 40}}, Reports: slices.Repeat(slander, 3)}
		},
		"endless": func(request wire.Message) wire.Message {
			if _, ok := request.(*wire.ListPeers); ok {
				return &wire.Peers{Peers: make([]wire.ListedPeer, 1), More: true}
			}
			return &wire.Ledger{Reports: slander, More: true}
		},
	} {
		w := newWorld(7)
		w.lies[w.Stewards[0].Key()] = lie
		if s := must(w.Status(w.link)); s.Epoch != 40 || s.Peers != 7 || s.Coverage != (Coverage{Asked: 7, Ledger: true}) {
			t.Errorf("%s: %+v", name, s)
		}
		if f := must(w.Findings(w.link)); len(f.List) != 0 || f.Unanswered != 0 {
			t.Errorf("%s: %+v", name, f)
		}
	}
}

func TestAStewardThatHasMovedIsAskedAtItsNewAddress(t *testing.T) {
	w := newWorld(7)
	move := proof.Succession{From: 30, Stewards: slices.Clone(w.Genesis.Stewards)}
	w.Genesis.Stewards[3].Addrs, move.Stewards[3].Addrs = []string{"old"}, []string{"true"}
	for seat, steward := range w.Stewards[:3] {
		move.Retiring.Add(seat, steward.Sign(move.Digest(w.Genesis.Network)))
		w.lies[steward.Key()] = func(request wire.Message) wire.Message {
			reply := w.truth(steward.Key(), request)
			if l, ok := reply.(*wire.Ledger); ok {
				l.Successions = []proof.Succession{move}
			}
			return reply
		}
	}
	if s := must(w.Status(w.link)); s.State != OK || s.Stewards != 4 {
		t.Errorf("%+v", s.Verdict)
	}
}

func TestLyingPeerCanClaimNoMoreBacklogThanItsShare(t *testing.T) {
	w := newWorld(7)
	w.backlog = wire.Backlog{Copies: 50, PerMinute: 100}
	w.lies[w.peers[0].ID] = func(wire.Message) wire.Message {
		seats := []wire.SeatStatus{{Revisions: math.MaxUint64}, {Prefix: proof.Prefix{Len: 1}, Revisions: math.MaxUint64}}
		return &wire.Status{Backlog: wire.Backlog{Copies: math.MaxUint64, PerMinute: 1}, Seats: slices.Repeat(seats, 5)}
	}
	if s := must(w.Status(w.link)); s.Revisions != 100 || s.Backlog != 6*50+100 || *s.Seconds != 60 {
		t.Errorf("%+v, done in %v s", s, *s.Seconds)
	}
}

func TestSeatThatDoesNotAnswerIsNotCountedHealthy(t *testing.T) {
	w := newWorld(7)
	w.lies[w.peers[0].ID] = silence
	if s := must(w.Status(w.link)); s.Backlog != 100 || s.Seconds != nil || s.Unanswered != 1 {
		t.Errorf("%+v", s)
	}
}

func TestFindingsAreMergedAcrossManyPeersAskedAFewAtATime(t *testing.T) {
	w := newWorld(1000)
	lost := proof.Ref{Block: proof.BlockID{7}, Revision: proof.Revision{Term: 1, Seq: 1}}
	for i, p := range w.peers[:3] {
		w.books[p.ID] = []findings.Finding{
			{Kind: findings.Loss, Ref: lost, Count: 2, Resolved: i == 0, Detail: "\x1b[2J"},
			{Kind: findings.Omission, Peer: proof.Key{2}, Ref: proof.Ref{Block: proof.BlockID{byte(i)}}, Count: 1},
			{Kind: findings.IncompleteHandover, Ref: proof.Ref{Revision: proof.Revision{Term: 9}}, Count: 1},
		}
	}
	gap := proof.Gap{From: 3, To: 9}
	w.reports = []record.Report{{Number: 1, Event: record.OpenedIncomplete, Gap: gap}, {Number: 2, Event: record.WrittenOff, Gap: gap}}
	w.lies[w.peers[999].ID] = silence

	found := must(w.Findings(w.link))
	if found.Coverage != (Coverage{Asked: 1000, Unanswered: 1, Ledger: true}) || w.busiest > maxAsking {
		t.Errorf("%+v, with %d questions out at once", found.Coverage, w.busiest)
	}
	type row struct {
		kind      string
		count     uint64
		reporters int
		resolved  bool
	}
	var got []row
	for _, f := range found.List {
		if got = append(got, row{f.Kind, f.Count, f.Reporters, f.Resolved}); strings.Contains(f.Detail, "\x1b") {
			t.Errorf("a peer can write to the terminal: %q", f.Detail)
		}
	}
	want := []row{{"loss", 3, 3, false}, {"write-off", 1, 0, false}, {"omission", 3, 3, false}, {"incomplete-handover", 3, 3, true}}
	if !slices.Equal(got, want) {
		t.Errorf("have %v, want %v", got, want)
	}
}

func TestFindingsOutliveTheirPeersWhateverOneStewardAndOnePeerSay(t *testing.T) {
	w := newWorld(7)
	loss := func(seq int, resolved bool) findings.Finding {
		return findings.Finding{Kind: findings.Loss, Ref: proof.Ref{Revision: proof.Revision{Term: 1, Seq: uint64(seq)}}, Resolved: resolved}
	}
	for seq := range wire.MaxFiled + 1 {
		w.filed = append(w.filed, record.Filed{Finding: loss(seq+1, false), Confirmed: seq > 0})
	}
	w.books[w.peers[0].ID] = []findings.Finding{loss(2, true)}
	liar := w.Stewards[0].Key()
	w.lies[liar] = func(request wire.Message) wire.Message {
		if _, ok := request.(*wire.ListFiled); !ok {
			return w.truth(liar, request)
		}
		invented := record.Filed{Finding: loss(1<<20, false), Confirmed: true}
		return &wire.Filed{Findings: []record.Filed{{Finding: loss(1, false), Confirmed: true}, {Finding: loss(3, true)}, invented, invented}}
	}
	list := must(w.Findings(w.link)).List
	if len(list) != len(w.filed) {
		t.Fatalf("%d findings, want %d", len(list), len(w.filed))
	}
	for _, f := range list {
		if f.Resolved || f.Ledger == (f.Revision == "1.1") {
			t.Errorf("%+v", f)
		}
	}
}

// The peers that made the finding are gone, so only the ledger can say which block is lost.
func TestOneStewardCannotHideTheNameOrChangeTheDateOfAFinding(t *testing.T) {
	for seat := range 4 {
		for _, date := range []proof.Time{1, math.MaxInt64} {
			w := newWorld(7)
			label, filedAt := findings.Label{Collection: proof.Key{5}, Name: "letter"}, w.Now.Add(proof.Duration(-time.Hour))
			ref := proof.Ref{Block: proof.NewBlockID(label.Collection, label.Name), Revision: proof.Revision{Term: 1, Seq: 1}}
			w.filed = []record.Filed{{Finding: findings.Finding{Kind: findings.Loss, Ref: ref, Label: label, Last: filedAt}, Confirmed: true}}
			liar := w.Stewards[seat].Key()
			w.lies[liar] = func(request wire.Message) wire.Message {
				if !rpc.Is[*wire.ListFiled](request) {
					return w.truth(liar, request)
				}
				return &wire.Filed{Findings: []record.Filed{{Finding: findings.Finding{Kind: findings.Loss, Ref: ref, Last: date}, Confirmed: true}}}
			}
			list := must(w.Findings(w.link)).List
			if len(list) != 1 || list[0].Name != label.Name || list[0].Collection != label.Collection.String() || !list[0].Last.Equal(filedAt.Std()) {
				t.Errorf("steward %d lies, and the findings are %+v", seat, list)
			}
		}
	}
}

func TestNoAnswerIsNotACleanBillOfHealth(t *testing.T) {
	w := newWorld(7)
	dead := func() rpc.Link {
		return rpctest.NewLink(w.Now.Std(), 10*time.Second, func(proof.Contact, wire.Message) (wire.Message, time.Duration) { return nil, rpctest.Never })
	}
	_, findingsErr := w.Findings(dead())
	_, statusErr := w.Status(dead())
	if !errors.Is(findingsErr, quorum.ErrRefused) || !errors.Is(statusErr, quorum.ErrRefused) {
		t.Errorf("findings: %v; status: %v", findingsErr, statusErr)
	}
}

func TestOnlyThePeersThatLackCopiesSetThePaceOfRepair(t *testing.T) {
	for name, c := range map[string]struct {
		status  wire.Message
		seconds *float64
	}{
		"a seat whose peer is dead": {nil, nil},
		"a peer that has not begun": {&wire.Status{Seats: []wire.SeatStatus{{}}}, nil},
		"a peer that is under way":  {&wire.Status{Seats: []wire.SeatStatus{{Revisions: 50}}, Backlog: wire.Backlog{Copies: 10, PerMinute: 600}}, new(6.0)},
	} {
		w := newWorld(7)
		w.backlog.PerMinute = 1 // the odd write that a member has missed
		w.lies[w.peers[0].ID] = func(wire.Message) wire.Message { return c.status }
		if s := must(w.Status(w.link)); !reflect.DeepEqual(s.Seconds, c.seconds) {
			t.Errorf("%s: %+v", name, s)
		}
	}
}
