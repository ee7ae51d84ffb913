package survey

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

var threePieces = bytes.Repeat([]byte("saved "), 30_000)

// A move is a world whose seven members are newcomers. They have the proofs of some revisions, and only a leaver has the bytes.
type move struct {
	*world
	saved  map[proof.BlockID]*proof.Proof
	refs   []proof.Ref
	leaver proof.Contact
}

func newMove(revisions int) *move {
	m := &move{world: newWorld(7), saved: make(map[proof.BlockID]*proof.Proof), leaver: proof.Contact{ID: proof.Key{9}}}
	cohort := m.Seat(proof.Prefix{})
	for i := range revisions {
		p := cohort.Commit(fmt.Sprint("page", i), 1, threePieces)
		m.saved[p.Proposal.Block()], m.refs = p, append(m.refs, p.Proposal.Ref())
	}
	m.lies[m.leaver.ID] = m.holder(threePieces)
	for _, member := range m.peers {
		m.lies[member.ID] = m.newcomer(member.ID)
	}
	return m
}

func (m *move) newcomer(id proof.Key) func(wire.Message) wire.Message {
	return func(request wire.Message) wire.Message {
		switch r := request.(type) {
		case *wire.Query:
			if p := m.saved[r.Block]; p != nil {
				return &wire.Head{Copy: &wire.Copy{Proof: *p}}
			}
		case *wire.AskSample:
			return &wire.Sample{Fetching: true, Former: []proof.Contact{m.leaver}}
		}
		return m.truth(id, request)
	}
}

func (m *move) holder(content []byte) func(wire.Message) wire.Message {
	return func(request wire.Message) wire.Message {
		switch r := request.(type) {
		case *wire.AskSample:
			return piece.Sample(content, r.Leaf)
		case *wire.FetchPiece:
			return piece.Cut(&m.saved[r.Ref.Block].Proposal, content)[r.Index]
		}
		return nil
	}
}

// override has some peers give one reply to a sort of request. A nil reply is silence.
func override[R wire.Message](m *move, reply wire.Message, peers ...proof.Key) {
	for _, id := range peers {
		rest := m.lies[id]
		m.lies[id] = func(request wire.Message) wire.Message {
			if rpc.Is[R](request) {
				return reply
			}
			return rest(request)
		}
	}
}

func (m *move) first(n int) (members []proof.Key) {
	for _, p := range m.peers[:n] {
		members = append(members, p.ID)
	}
	return members
}

func (m *move) file(refs ...proof.Ref) {
	for _, ref := range refs {
		m.filed = append(m.filed, record.Filed{Finding: findings.Finding{Kind: findings.Loss, Ref: ref}, Confirmed: true})
	}
}

// reports are the ways in which a revision can be said to be missing.
var reports = map[string]func(*move){
	"the members report a loss": func(m *move) {
		for _, member := range m.peers {
			m.books[member.ID] = []findings.Finding{{Kind: findings.Loss, Ref: m.refs[0], Count: 1}}
		}
	},
	"the ledger keeps a loss": func(m *move) { m.file(m.refs[0]) },
	"the members accuse one another": func(m *move) {
		for _, member := range m.peers {
			for _, accused := range m.peers {
				if accused.ID != member.ID {
					m.books[member.ID] = append(m.books[member.ID], findings.Finding{Kind: findings.Omission, Peer: accused.ID, Ref: m.refs[0], Count: 1})
				}
			}
		}
	},
	"three members have lost the proof": func(m *move) {
		status := seated(100)
		status.Seats[0].Lost, status.Holes = 1, m.refs[:1]
		override[*wire.AskStatus](m, status, m.first(3)...)
		override[*wire.Query](m, new(wire.Head), m.first(3)...)
	},
}

func TestAReportMakesANetworkDamagedOnlyIfAReadFails(t *testing.T) {
	busy := wire.Fail(wire.ErrBusy)
	gone := func(m *move) { m.lies[m.leaver.ID] = silence }
	last := func(m *move, n int) []proof.Key { return m.first(7)[7-n:] }
	for name, c := range map[string]struct {
		cause func(*move)
		want  State
	}{
		"the leaver serves it":       {func(*move) {}, Degraded},
		"the leaver is gone":         {gone, Damaged},
		"the leaver has other bytes": {func(m *move) { m.lies[m.leaver.ID] = m.holder(bytes.ToUpper(threePieces)) }, Damaged},
		"the leaver shows it, and refuses to send it": {func(m *move) {
			override[*wire.FetchPiece](m, wire.Fail(wire.ErrMissing), m.leaver.ID)
		}, Damaged},
		"the leaver shows it, and its line is full": {func(m *move) { override[*wire.FetchPiece](m, busy, m.leaver.ID) }, Degraded},
		"the leaver shows it, and the piece stalls": {func(m *move) { override[*wire.FetchPiece](m, nil, m.leaver.ID) }, Degraded},
		"a member gives a false address for the leaver": {func(m *move) {
			override[*wire.AskSample](m, &wire.Sample{Former: []proof.Contact{{ID: m.leaver.ID, Addrs: []string{"a trap"}}}}, m.peers[3].ID)
		}, Degraded},
		"it is gone, and two members plead busy":   {func(m *move) { gone(m); override[*wire.Query](m, busy, last(m, 2)...) }, Damaged},
		"it is gone, and three members are busy":   {func(m *move) { gone(m); override[*wire.Query](m, busy, last(m, 3)...) }, Degraded},
		"it is gone, and two say that it's pruned": {func(m *move) { gone(m); m.prune(last(m, 2)) }, Damaged},
		"it has been pruned":                       {func(m *move) { gone(m); m.prune(m.first(7)) }, Degraded},
		"it is gone, and two members name busy friends": {func(m *move) {
			gone(m)
			friends := new(wire.Sample)
			for i := range byte(7) {
				friends.Former = append(friends.Former, proof.Contact{ID: proof.Key{8, i / 2}})
				m.lies[proof.Key{8, i / 2}] = func(wire.Message) wire.Message { return busy }
			}
			override[*wire.AskSample](m, friends, last(m, 2)...)
		}, Damaged},
		"the members have yet to take the proof over": {func(m *move) {
			override[*wire.Query](m, new(wire.Head), m.first(7)...)
			override[*wire.Survey](m, &wire.Surveyed{Custody: []wire.Custody{wire.Lacks}}, m.first(7)...)
		}, Degraded},
	} {
		for report, makeReport := range reports {
			m := newMove(1)
			makeReport(m)
			c.cause(m)
			if s := must(m.Status(m.linkFor(time.Minute, nil))); s.State != c.want || s.LacksNothing(m.Genesis) {
				t.Errorf("%s, and %s: %+v, want %s", report, name, s.Verdict, c.want)
			}
		}
	}
}

func (m *move) prune(members []proof.Key) {
	override[*wire.Query](m, new(wire.Head), members...)
	override[*wire.Survey](m, &wire.Surveyed{Standing: wire.Standing{Open: true}, Custody: []wire.Custody{wire.Pruned}}, members...)
}

// A liar can report a revision that was never saved, and which nobody can serve.
func TestItTakesFailedReadsOfTheOmissionsOfMoreThanFMembers(t *testing.T) {
	for liars, want := range map[int]State{2: Degraded, 3: Damaged} {
		m := newMove(1)
		reports["the members accuse one another"](m)
		for _, id := range m.first(liars) {
			for i := range m.books[id] {
				m.books[id][i].Ref = lostRef
			}
		}
		if v := must(m.Status(m.link)).Verdict; v.State != want {
			t.Errorf("with %d who make it up: %+v", liars, v)
		}
	}
}

func TestManyReportsCostAFewReadsAndAreNoDamageWithoutOneThatFails(t *testing.T) {
	m := newMove(100)
	m.file(m.refs...)
	pieces, serve := 0, m.lies[m.leaver.ID]
	m.lies[m.leaver.ID] = func(request wire.Message) wire.Message {
		pieces += count(rpc.Is[*wire.FetchPiece](request))
		return serve(request)
	}
	s := must(m.Status(m.link))
	if s.State != Degraded || s.Reads != (Reads{Tried: 2 * lossTrials, Served: 2 * lossTrials}) || pieces != s.Reads.Tried || s.Lost != 100-pieces {
		t.Errorf("%+v, after %+v and %d pieces, with %d lost", s.Verdict, s.Reads, pieces, s.Lost)
	}

	for _, member := range m.peers[:3] {
		m.books[member.ID] = []findings.Finding{{Kind: findings.Loss, Ref: lostRef, Count: 1}}
	}
	if s := must(m.Status(m.link)); s.State != Damaged || s.Reads.Failed != 1 {
		t.Errorf("with one true loss beside those that the ledger remembers: %+v, after %+v", s.Verdict, s.Reads)
	}
}

func TestNoReportIsLeftUnreadByEverySurvey(t *testing.T) {
	m := newMove(3 * lossTrials)
	m.file(append(slices.Clone(m.refs), lostRef)...)
	states := make(map[State]int)
	for i := range byte(20) {
		m.Surveyor.Secret = proof.Hash{i}
		states[must(m.Status(m.link)).State]++
	}
	if states[Damaged] == 0 || states[Degraded] == 0 || states[OK] > 0 {
		t.Errorf("twenty surveys say %v", states)
	}
}

func TestAReadThatIsCutShortIsNeitherOKNorDamaged(t *testing.T) {
	for limit := 50 * time.Millisecond; limit < askTimeout; limit *= 2 {
		m := newMove(1)
		m.file(m.refs...)
		late := func(id proof.Key, _ wire.Message) time.Duration {
			return time.Duration(count(id == m.leaver.ID)) * askTimeout
		}
		if s := must(m.Status(m.linkFor(limit, late))); s.State != Degraded {
			t.Errorf("after %v: %+v", limit, s.Verdict)
		}
	}
}

func TestTwoSlowMembersCannotKeepALossFromTheDashboard(t *testing.T) {
	m := newMove(1)
	m.file(m.refs...)
	m.lies[m.leaver.ID] = silence
	if s := must(m.Glance(m.linkFor(dashboardTime, slow(time.Hour, m.peers[:2]...)))); s.State != Damaged {
		t.Errorf("%+v", s.Verdict)
	}
}

// A glance at a large network asks only some cohorts, and the ledger's loss is in another.
func TestAGlanceReadsALossOutsideItsSample(t *testing.T) {
	for _, want := range []State{Degraded, Damaged} {
		m := newMove(1)
		m.file(m.refs...)
		m.ledger.Status.Peers[record.Live], m.ledger.Status.Cohorts = 40_000, 1<<16
		for _, steward := range m.Stewards {
			m.lies[steward.Key()] = m.guide(steward.Key())
		}
		if want == Damaged {
			m.lies[m.leaver.ID] = silence
		}
		if s := must(m.Glance(m.linkFor(dashboardTime, nil))); s.State != want || s.Reads.Served+s.Reads.Failed != 1 {
			t.Errorf("%+v after %+v, want %s", s.Verdict, s.Reads, want)
		}
	}
}

// guide has a steward show the way to the first revision's cohort alone.
func (m *move) guide(steward proof.Key) func(wire.Message) wire.Message {
	route := &wire.Route{Charter: m.Seat(m.refs[0].Block.Prefix(16)).Charter, Addrs: make([][]string, 7)}
	for _, member := range route.Charter.Members {
		m.lies[member.ID] = m.newcomer(member.ID)
	}
	return func(request wire.Message) wire.Message {
		if rpc.Is[*wire.Locate](request) {
			return &wire.Located{Route: route}
		}
		return m.truth(steward, request)
	}
}
