package timeline_test

import (
	"context"
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/internal/lab/timeline"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	ms = time.Millisecond
	// Peers are named by a byte. The others are honest.
	dead, liar, crowded = 100, 101, 102
)

var world = timeline.World{
	CohortSize: 4, Threshold: 3, Routeless: true, Trip: 50 * ms,
	Silent:    func(id proof.Key) bool { return id[0] == dead },
	Lying:     func(id proof.Key) bool { return id[0] == liar },
	Congested: func(id proof.Key, _ time.Time) bool { return id[0] == crowded },
}

// A script plays a client, on a real link.
type script struct {
	*rpc.Line
	reply wire.Message // to the request that is being sent
}

func (s *script) Go(_ proof.Contact, _ wire.Message, takes time.Duration, done func(wire.Message, error)) {
	if reply := s.reply; reply != nil {
		time.AfterFunc(takes, func() { done(reply, nil) })
	}
}

// ask sends a request to each peer, which has that reply after so long. A nil reply never comes.
func (s *script) ask(request, reply wire.Message, takes time.Duration, peers ...byte) {
	for _, peer := range peers {
		s.reply = reply
		s.Ask(proof.Contact{ID: proof.Key{peer}}, request, takes)
	}
}

func (s *script) wait(d time.Duration) { rpc.Sleep(s, d+time.Nanosecond) }

// round asks, and waits for the replies.
func (s *script) round(request, reply wire.Message, takes time.Duration, peers ...byte) {
	s.ask(request, reply, takes, peers...)
	s.wait(takes)
}

var (
	block     = []byte(strings.Repeat("a", wire.PieceBytes) + "b")
	open      = wire.Standing{Term: 1, Open: true}
	first     = proof.Revision{Term: 1, Seq: 1}
	head      = &wire.Head{Standing: open, Revision: first, Held: true}
	query     = new(wire.Query)
	fetchLast = &wire.FetchPiece{Index: 1}
)

func piece(bytes []byte) *wire.Piece {
	return &wire.Piece{Proposal: proof.Proposal{Bid: proof.Bid{Revision: first}}, Bytes: bytes}
}

// play returns the account of a call that begins 2 ms late, and that finds its way in 50 ms.
func play(t *testing.T, write bool, steps func(*script)) (line *timeline.Timeline, a timeline.Account) {
	synctest.Test(t, func(t *testing.T) {
		line = timeline.New(time.Now())
		time.Sleep(2 * ms)
		line.Begin()
		s := new(script)
		s.Line = rpc.NewLink(rpc.WithTracer(t.Context(), line), s)
		s.round(new(wire.Locate), new(wire.Located), 50*ms, 9)
		steps(s)
		line.End(block)
		a = line.Account(&world, timeline.Call{Write: write, Size: len(block)})
	})
	for p := range a.Phases {
		a.Phases[p] = a.Phases[p].Round(ms)
	}
	return line, a
}

// firstFlight gets three heads and the first piece, and asks one peer for the last piece.
func firstFlight(s *script, peer byte, reply wire.Message) {
	s.ask(&wire.Guess{Index: 0}, piece(block[:wire.PieceBytes]), 50*ms, 1)
	s.ask(&wire.Guess{Index: 1}, reply, 50*ms, peer)
	s.round(query, head, 50*ms, 1, 2, 3)
}

func TestAReadsTimeIsDividedAtItsQuorumAndAtItsLastTrueBytes(t *testing.T) {
	line, a := play(t, false, func(s *script) {
		firstFlight(s, liar, piece([]byte("x")))
		s.round(fetchLast, piece([]byte("b")), 60*ms, 2)
		s.round(fetchLast, piece([]byte("b")), 5*ms, 3) // which is not new
		time.Sleep(7 * ms)
	})
	want := timeline.Phases{timeline.Start: 2 * ms, timeline.Route: 50 * ms, timeline.Heads: 55 * ms, timeline.Bytes: 60 * ms, timeline.Computing: 7 * ms}
	if a.Phases != want || a.Limit != 100*ms {
		t.Errorf("%+v", a)
	}
	var slowest timeline.Slowest
	quick, b := play(t, false, func(*script) {})
	slowest.Add(quick, &b, func() string { return "quick" }, proof.Key.Short)
	slowest.Add(line, &a, func() string { return "atlas" }, proof.Key.Short)
	var text strings.Builder
	if slowest.Print(&text); !strings.HasPrefix(text.String(), "174 ms, liar: atlas; start 2; route 50; heads 55; bytes 60; computing 7\n") {
		t.Error(text.String())
	}
}

func TestAWritesTimeIsDividedAtEachQuorum(t *testing.T) {
	_, a := play(t, true, func(s *script) {
		s.ask(new(wire.Deliver), &wire.Staged{Pieces: 3}, 80*ms, 1, 2)
		s.ask(new(wire.Deliver), &wire.Staged{Pieces: 3}, 200*ms, crowded)
		s.round(new(wire.Draft), &wire.Staged{Standing: open}, 50*ms, 1, 2, crowded)
		s.round(new(wire.Propose), new(wire.Vote), 160*ms, 1, 2, crowded)
		s.round(new(wire.Publish), &wire.Ack{Standing: open}, 55*ms, 1, 2, crowded)
	})
	want := timeline.Phases{
		timeline.Start: 2 * ms, timeline.Route: 50 * ms, timeline.Permit: 50 * ms, timeline.Bytes: 150 * ms, timeline.Votes: 10 * ms, timeline.Acks: 55 * ms,
	}
	if a.Phases != want || a.Cause != timeline.FullLine {
		t.Errorf("%+v", a)
	}
}

func TestEachCauseIsToldFromTheOthers(t *testing.T) {
	again := func(peer byte, reply wire.Message) func(*script) {
		return func(s *script) {
			firstFlight(s, peer, reply)
			s.round(fetchLast, piece([]byte("b")), 60*ms, 2)
		}
	}
	slowly := func(peer byte) func(*script) {
		return func(s *script) {
			s.ask(fetchLast, piece([]byte("b")), 300*ms, peer)
			firstFlight(s, dead, nil)
			s.wait(250 * ms)
		}
	}
	newer := piece([]byte("c"))
	newer.Proposal.Revision.Seq++
	for name, c := range map[string]struct {
		want  timeline.Cause
		steps func(*script)
	}{
		"a piece was asked of the dead":    {timeline.Dead, again(dead, nil)},
		"a piece was withheld":             {timeline.Liar, again(liar, piece(nil))},
		"a guess was declined":             {timeline.FullLine, again(3, &wire.Failure{Reason: wire.ErrMissing})},
		"a guess brought another revision": {timeline.Race, again(3, newer)},
		"a piece met a queue":              {timeline.FullLine, slowly(crowded)},
		"a piece was merely slow":          {timeline.Unexplained, slowly(2)},
		"the client was starved":           {timeline.Processor, func(s *script) { again(dead, nil)(s); time.Sleep(100 * ms) }},
		"a member lacked the bytes": {timeline.Behind, func(s *script) {
			s.ask(query, &wire.Head{Standing: open, Revision: first}, 50*ms, 4)
			again(4, &wire.Failure{Reason: wire.ErrMissing})(s)
		}},
		"a newcomer was not ready": {timeline.Handover, func(s *script) {
			s.ask(query, nil, 0, dead)
			s.ask(query, &wire.Head{Standing: wire.Standing{Term: 1}}, 50*ms, 3)
			s.round(query, head, 50*ms, 1, 2)
			s.wait(200 * ms)
		}},
		"the quorum needed a dead member": {timeline.Dead, func(s *script) {
			s.ask(query, nil, 0, dead)
			s.round(query, head, 50*ms, 1, 2)
			s.wait(200 * ms)
		}},
	} {
		if _, a := play(t, false, c.steps); a.Cause != c.want {
			t.Errorf("when %s, the cause is %v: %+v", name, a.Cause, a)
		}
	}
}

func TestProfilesOfSeveralMachinesGiveTheSlowestOfAll(t *testing.T) {
	var whole, merged timeline.Profile
	var shares [2]timeline.Profile
	for i := range 1000 {
		a, share := timeline.Account{Phases: timeline.Phases{timeline.Heads: 50 * ms}}, i%2
		if i < 9 { // all on one machine
			a.Phases[timeline.Bytes], a.Cause, share = 100*ms, timeline.Liar, 0
		} else if i == 9 {
			a.Missed, a.Cause = true, timeline.Dead
		}
		whole.Add(&a)
		shares[share].Add(&a)
	}
	for _, share := range shares {
		var loaded timeline.Profile
		if text, _ := json.Marshal(share); json.Unmarshal(text, &loaded) != nil {
			t.Fatal("it does not survive its file")
		}
		merged.Merge(loaded)
	}
	b := merged.Bands()
	if !reflect.DeepEqual(b, whole.Bands()) || b.Typical.Mean != 50 || b.Slowest.Phases["bytes"] != 90 ||
		!reflect.DeepEqual(b.Slowest.Causes, map[string]uint64{"liar": 9, "dead_member": 1}) {
		t.Errorf("%+v", b)
	}
}

// BenchmarkAccount is what the lab adds to a read that asks seven members.
func BenchmarkAccount(b *testing.B) {
	var profile timeline.Profile
	for b.Loop() {
		line := timeline.New(time.Now())
		_ = rpc.WithTracer(context.Background(), line)
		var answers [7]func(rpc.Answer)
		for i := range answers {
			answers[i] = line.Asked(proof.Key{byte(i)}, query)
		}
		for _, answer := range answers {
			line.Waiting(true)
			answer(rpc.Answer{Reply: head})
			line.Waiting(false)
		}
		line.End(nil)
		a := line.Account(&world, timeline.Call{})
		profile.Add(&a)
	}
}
