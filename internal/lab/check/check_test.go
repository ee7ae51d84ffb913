package check

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/lab/history"
)

const atlas = history.Block(0xa71a5)

var members = []string{"a", "b", "c", "d", "e", "f", "g"}

// A script writes the history of one block by hand. Its calls follow one
// another, each from a new client, unless they are changed afterwards.
type script struct {
	history.History
	now time.Duration
}

func newScript() *script {
	s := new(script)
	s.N, s.T, s.F, s.WriteOff = 7, 5, 2, time.Minute
	s.Calls = make([]history.Call, 0, 16) // so that the pointers handed out stay good
	s.Cohorts = []history.Cohort{{Term: 1, Members: members}}
	return s
}

func rev(seq int) history.Revision {
	if seq == 0 {
		return history.Revision{}
	}
	return history.Revision{Term: 1, Seq: uint64(seq)}
}

func (s *script) call(op history.Op, want int, content rune, outcome history.Outcome, seq int) *history.Call {
	s.now += 2 * time.Second
	ok := outcome == history.OK
	s.Calls = append(s.Calls, history.Call{
		Start: s.now, End: s.now + time.Second, Client: uint32(len(s.Calls)), Block: atlas,
		Op: op, Want: rev(want), Content: history.Digest(content), Outcome: outcome,
		Revision: rev(seq), Proposal: history.Digest(seq), Verified: ok, Anchored: ok, Fresh: ok,
	})
	return &s.Calls[len(s.Calls)-1]
}

func (s *script) put(content rune, seq int) *history.Call {
	return s.call(history.Put, 0, content, history.OK, seq)
}

func (s *script) putIf(want int, content rune, seq int) *history.Call {
	return s.call(history.PutIf, want, content, history.OK, seq)
}

func (s *script) putIfFails(want int, content rune, outcome history.Outcome) *history.Call {
	return s.call(history.PutIf, want, content, outcome, 0)
}

func (s *script) losesTo(want int, content rune, seq int) *history.Call {
	return s.call(history.PutIf, want, content, history.Conflict, seq)
}

// unsure is a put that may take effect at any later time.
func (s *script) unsure(content rune) { s.call(history.Put, 0, content, history.Unknown, 0) }

func (s *script) get(content rune, seq int) *history.Call {
	return s.call(history.Get, 0, content, history.OK, seq)
}

func (s *script) delete(seq int) *history.Call { return s.call(history.Delete, 0, 0, history.OK, seq) }

func (s *script) prune(keepFrom int, content rune, seq int) *history.Call {
	return s.call(history.Prune, keepFrom, content, history.OK, seq)
}

func (s *script) absent() *history.Call { return s.call(history.Get, 0, 0, history.Absent, 0) }

func (s *script) staleFreshRead() *history.Call {
	s.put('a', 1)
	s.put('b', 2)
	return s.get('a', 1)
}

func (s *script) lostRevision() {
	s.put('a', 1)
	s.call(history.Final, 1, 0, history.Absent, 0)
}

func (s *script) lie(peers ...string) {
	for _, p := range peers {
		s.Liars = append(s.Liars, history.Liar{Peer: p})
	}
}

func (s *script) fault(kind history.FaultKind, lasts time.Duration, peers ...string) {
	s.now += time.Second
	s.Faults = append(s.Faults, history.Fault{Kind: kind, At: s.now, Until: s.now + lasts, Nodes: peers})
}

func broken(r *Result) []Promise {
	var list []Promise
	for _, t := range r.Promises {
		if t.Violated > 0 {
			list = append(list, t.Promise)
		}
	}
	return list
}

var plantedBugs = []struct {
	name   string
	breaks Promise
	plant  func(s *script)
}{
	{"saved without a proof", Saved, func(s *script) { s.put('a', 1).Verified = false }},
	{"unproven read", Proven, func(s *script) { s.put('a', 1); s.get('a', 2).Verified = false }},
	{"invented bytes", Proven, func(s *script) { s.put('a', 1); s.get('z', 2) }},
	{"bytes from the future", Proven, func(s *script) { s.lie(members...); s.get('a', 1); s.put('a', 1) }},
	{"another revision than asked", Proven, func(s *script) {
		s.put('a', 1)
		s.call(history.GetRevision, 2, 'a', history.OK, 1)
	}},
	{"below the floor, all lying", Floor, func(s *script) { s.lie(members...); s.staleFreshRead().Client = 1 }},
	{"absent above a floor", Floor, func(s *script) { s.lie(members...); s.put('a', 1); s.absent().Client = 0 }},
	{"revision lost", Survives, (*script).lostRevision},
	{"lone holder outvoted", Survives, func(s *script) {
		s.lostRevision()
		s.lie("a", "b", "c")
		s.fault(history.Wipe, 0, "d", "e", "f")
	}},
	{"omission patched over", Reported, func(s *script) {
		s.Injections = []history.Injection{{Kind: history.Omission, Peer: "a"}}
		s.Findings = []history.Finding{{Kind: history.Omission, Peer: "b"}}
	}},
	{"a saved revision is called unbacked", Reported, func(s *script) {
		s.put('a', 1)
		s.Findings = []history.Finding{{Kind: history.Unbacked, Block: atlas}}
	}},
	{"a loss is passed off as unbacked", Reported, func(s *script) {
		s.Injections = []history.Injection{{Kind: history.Loss, Block: atlas}}
		s.Findings = []history.Finding{{Kind: history.Unbacked, Block: atlas}}
	}},
	{"unanchored in silence", Reported, func(s *script) { s.put('a', 1); s.get('a', 1).Anchored = false }},
	{"fork", OneProposal, func(s *script) { s.put('a', 1); s.put('b', 1).Start = 0 }},
	{"stale read marked fresh", Fresh, func(s *script) { s.lie("a", "b"); s.staleFreshRead() }},
	{"stale after a power cut", Fresh, func(s *script) { s.fault(history.Kill, time.Second, members...); s.staleFreshRead() }},
	{"stale before the cohort went bad", Fresh, func(s *script) { s.staleFreshRead(); s.now += time.Minute; s.fault(history.Wipe, 0, members...) }},
	{"stale on one machine, within the skew", Fresh, func(s *script) { s.Skew = time.Minute; s.staleFreshRead() }},
	{"stale before the third liar began", Fresh, func(s *script) {
		s.lie("a", "b")
		s.Liars = append(s.Liars, history.Liar{Peer: "c", At: time.Hour}, history.Liar{Peer: "d", OnlyFloods: true})
		s.staleFreshRead()
	}},
	{"absent after a save", Fresh, func(s *script) { s.put('a', 1); s.absent() }},
	{"saved revision called absent", Fresh, func(s *script) {
		s.put('a', 1)
		s.call(history.GetRevision, 1, 0, history.Absent, 0)
	}},
	{"shown to writers, hidden from readers", Fresh, func(s *script) {
		s.put('a', 1)
		s.putIfFails(1, 'b', history.Unknown)
		s.putIfFails(1, 'c', history.Conflict)
		s.get('a', 1)
	}},
	{"write saved under an older one", Ordered, func(s *script) { s.put('a', 2); s.put('b', 1) }},
	{"refused write shows", NoEffect, func(s *script) { s.putIfFails(0, 'a', history.Refused); s.get('a', 1) }},
	{"two winners", Conditional, func(s *script) { s.put('a', 1); s.putIf(1, 'b', 2); s.putIf(1, 'c', 3).Start = 0 }},
	{"condition passes over a delete", Conditional, func(s *script) { s.put('a', 1); s.delete(2); s.putIf(1, 'b', 3) }},
	{"condition passes over a prune", Conditional, func(s *script) { s.put('a', 1); s.prune(1, 'a', 2); s.putIf(1, 'b', 3) }},
	{"if-absent overwrites what followed a delete", Conditional, func(s *script) { s.delete(1); s.put('a', 2); s.putIf(0, 'b', 3) }},
	{"if-absent overwrites, and a delete fails later", Conditional, func(s *script) {
		s.put('a', 1)
		s.putIf(0, 'b', 2)
		s.call(history.Delete, 0, 0, history.Unknown, 0)
	}},
	{"if-absent overwrites what was pruned", Conditional, func(s *script) { s.delete(1); s.put('a', 2); s.prune(2, 'a', 3); s.putIf(0, 'b', 4) }},
	{"conflict with nobody after a delete", Conditional, func(s *script) { s.delete(1); s.put('a', 2); s.putIfFails(2, 'b', history.Conflict) }},
	{"if-absent overwrites", Conditional, func(s *script) { s.put('a', 1); s.putIf(0, 'b', 2) }},
	{"takes effect twice", Conditional, func(s *script) { s.putIf(0, 'a', 1); s.put('b', 2); s.get('a', 3) }},
	{"conflict with nobody", Conditional, func(s *script) { s.put('a', 1); s.putIfFails(1, 'b', history.Conflict) }},
	{"success after a conflict", Conditional, func(s *script) {
		s.put('a', 1)
		s.putIfFails(1, 'b', history.Unknown)
		s.putIfFails(1, 'c', history.Conflict)
		s.putIf(1, 'd', 2)
	}},
	{"conflict with a write that expected something older", Conditional, func(s *script) {
		s.put('a', 1)
		s.putIfFails(1, 'b', history.Unknown)
		s.put('c', 2)
		s.putIfFails(2, 'd', history.Conflict)
	}},
	{"the same after a delete", Conditional, func(s *script) {
		s.delete(1)
		s.put('a', 2)
		s.putIfFails(2, 'b', history.Unknown)
		s.put('c', 3)
		s.putIfFails(3, 'd', history.Conflict)
	}},
	{"conflict that names nothing, on a copy that a rival has saved", Conditional, func(s *script) {
		s.delete(1)
		s.putIf(0, 'a', 2).End += 2 * time.Second
		s.losesTo(0, 'b', 3)
		s.get('a', 3)
		s.putIfFails(3, 'c', history.Conflict)
	}},
	{"conflict with what was expected", Conditional, func(s *script) { s.unsure('z'); s.put('a', 1); s.losesTo(1, 'b', 1) }},
	{"conflict with something older", Conditional, func(s *script) { s.unsure('z'); s.put('a', 1); s.put('b', 2); s.losesTo(2, 'c', 1) }},
	{"if-absent conflicts with a tombstone", Conditional, func(s *script) { s.unsure('z'); s.delete(1); s.losesTo(0, 'a', 1) }},
	{"conflict with what is not there", Conditional, func(s *script) {
		s.unsure('z')
		s.put('a', 1)
		s.losesTo(1, 'b', 2)
		s.call(history.Final, 2, 0, history.Absent, 0)
	}},
	{"write saved under the winner of a conflict", Ordered, func(s *script) { s.unsure('z'); s.losesTo(0, 'a', 2); s.put('b', 1) }},
	{"winner of a conflict is not saved", Fresh, func(s *script) { s.unsure('z'); s.put('a', 2); s.losesTo(1, 'b', 3); s.get('a', 2) }},
	{"unknown write passes over a delete", Conditional, func(s *script) {
		s.put('a', 1)
		s.delete(2)
		s.putIfFails(1, 'b', history.Unknown)
		s.get('b', 3)
	}},
	{"takes effect twice, around a delete", Conditional, func(s *script) { s.put('a', 1); s.putIf(1, 'b', 2); s.delete(3); s.get('b', 4) }},
	{"fresh after a write-off", Gap, func(s *script) { s.fault(history.Pause, time.Hour, "a", "b", "c"); s.staleFreshRead() }},
	{"total loss passed off as absent", Gap, func(s *script) {
		s.lie("a", "b")
		s.put('a', 1)
		s.fault(history.Wipe, 0, members...)
		s.absent()
	}},
	{"fresh in spite of a gap", Gap, func(s *script) { s.put('a', 1); s.get('a', 1).Gap = true }},
	{"wiped peer evicted", NoFalseEviction, func(s *script) {
		s.fault(history.Wipe, 0, "a")
		s.Evictions = []history.Eviction{{At: time.Minute, Peer: "a"}}
	}},
	{"falsely accused peer evicted", NoFalseEviction, func(s *script) {
		s.Accusations = []history.Accusation{{Peer: "a"}}
		s.Evictions = []history.Eviction{{At: time.Minute, Peer: "a"}}
	}},
	{"deleted block read again", Fresh, func(s *script) { s.put('a', 1); s.delete(2); s.get('a', 1) }},
	{"absent after it was written anew", Fresh, func(s *script) { s.delete(1); s.put('a', 2); s.absent() }},
	{"absent before it was deleted", Fresh, func(s *script) { s.put('a', 1); s.absent(); s.delete(2) }},
	{"refused delete shows", Fresh, func(s *script) { s.put('a', 1); s.call(history.Delete, 0, 0, history.Refused, 0); s.absent() }},
	{"prune took what it was to keep", Survives, func(s *script) { s.lostRevision(); s.prune(1, 'a', 2) }},
	{"paused peer evicted", NoFalseEviction, func(s *script) {
		s.fault(history.Pause, time.Hour, "a")
		s.Evictions = []history.Eviction{{At: time.Minute, Peer: "a"}}
	}},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	var covered [numPromises]bool
	for _, bug := range plantedBugs {
		covered[bug.breaks] = true
		s := newScript()
		bug.plant(s)
		if r := Run(&s.History); !slices.Equal(broken(r), []Promise{bug.breaks}) {
			t.Errorf("%s: want only %v broken, got %v", bug.name, bug.breaks, r.Violations)
		}
	}
	if p := slices.Index(covered[:], false); p >= 0 {
		t.Errorf("no planted bug breaks %v", Promise(p))
	}
}

func TestWhatTheDesignAllowsIsNoViolation(t *testing.T) {
	for name, write := range map[string]func(s *script){
		"unconfirmed stale read": func(s *script) { s.staleFreshRead().Fresh = false },
		"three liars":            func(s *script) { s.lie("a", "b", "c"); s.staleFreshRead() },
		"two liars, an old disk": func(s *script) { s.lie("a", "b"); s.fault(history.OldDisk, 0, "c"); s.staleFreshRead() },
		"written off, and says so": func(s *script) {
			s.fault(history.Pause, time.Hour, "a", "b", "c")
			read := s.staleFreshRead()
			read.Fresh, read.Gap = false, true
		},
		"all wiped, and says so": func(s *script) { s.put('a', 1); s.fault(history.Wipe, 0, members...); s.absent().Gap = true },
		"within the skew":        func(s *script) { s.Skew = 2 * time.Second; s.staleFreshRead().Machine = 1 },
		"no honest holder":       func(s *script) { s.lostRevision(); s.fault(history.Wipe, 0, members...) },
		"all dead for good": func(s *script) {
			s.lostRevision()
			s.Faults = []history.Fault{{Kind: history.Kill, At: s.now, Nodes: members}}
		},
		"unsaved write comes and goes": func(s *script) {
			s.put('a', 1)
			s.call(history.Put, 0, 'b', history.Unknown, 0)
			s.get('b', 2)
			s.get('a', 1)
		},
		"unknown write lands late": func(s *script) {
			s.putIfFails(0, 'a', history.Unknown)
			s.absent()
			s.putIfFails(0, 'b', history.Conflict)
			s.get('a', 5)
			s.putIf(5, 'c', 6)
		},
		"retried write appears twice": func(s *script) {
			s.get('a', 1).End = time.Minute
			s.put('b', 2).End = time.Minute
			s.put('a', 3).Start = 0
		},
		"adopted again after it returned": func(s *script) {
			s.putIf(0, 'a', 1)
			s.putIfFails(0, 'b', history.Conflict).Start = 0
			s.putIfFails(1, 'c', history.Conflict)
			s.get('a', 2)
		},
		"adopted twice after a delete": func(s *script) {
			s.delete(1)
			s.putIf(0, 'a', 2).End += 2 * time.Second
			s.losesTo(0, 'b', 3)
			s.get('a', 3)
			s.losesTo(3, 'c', 4)
		},
		"unknown put wins late": func(s *script) {
			s.unsure('z')
			s.put('a', 1)
			s.losesTo(1, 'b', 2)
			s.call(history.Final, 2, 'z', history.OK, 2)
		},
		"unknown write is read after a delete, and pruned": func(s *script) {
			s.delete(1)
			s.putIfFails(0, 'a', history.Unknown)
			s.get('a', 2)
			s.prune(2, 'a', 3)
			s.call(history.Prune, 2, 0, history.Unknown, 0)
			s.get('a', 4)
		},
		"deleted": func(s *script) { s.put('a', 1); s.delete(2); s.absent().Client = 0 },
		"created anew": func(s *script) {
			s.put('a', 1)
			s.delete(2)
			s.putIf(0, 'b', 3)
			s.putIfFails(1, 'c', history.Conflict)
		},
		"created anew after a prune of the tombstone": func(s *script) {
			s.put('a', 1)
			s.delete(2)
			s.prune(2, 0, 3)
			s.putIf(0, 'b', 4)
		},
		"perhaps deleted": func(s *script) { s.put('a', 1); s.call(history.Delete, 0, 0, history.Unknown, 0); s.absent() },
		"pruned":          func(s *script) { s.lostRevision(); s.put('b', 2); s.prune(2, 'b', 3); s.get('b', 3) },
		"liar reported and evicted": func(s *script) {
			s.lie("a")
			s.Injections = []history.Injection{{Kind: history.Omission, Peer: "a", Block: atlas}}
			s.Findings = []history.Finding{{Kind: history.Omission, Peer: "a", Block: atlas + 1}}
			s.Evictions = []history.Eviction{{Peer: "a"}}
		},
	} {
		s := newScript()
		write(s)
		if r := Run(&s.History); r.Count() > 0 {
			t.Errorf("%s: %v", name, r.Violations)
		}
	}
}

func TestWhatCannotBeJudgedIsCalledUndecided(t *testing.T) {
	s := newScript()
	s.Parts = 1 // and no End: its machine died
	s.Cohorts = nil
	s.lie("a", "b", "c")
	s.staleFreshRead()
	s.putIf(2, 'c', 3)
	s.get('z', 4)
	r := Run(&s.History)
	for _, p := range []Promise{Proven, Survives, Fresh, Conditional} {
		if r.Promises[p].Undecided == 0 || r.Count() > 0 {
			t.Errorf("%+v, %v", r.Promises[p], r.Violations)
		}
	}
}

func TestMissesAreRefusalsTimeoutsAndStaleReads(t *testing.T) {
	s := newScript()
	s.absent()
	s.staleFreshRead().Fresh = false
	s.get('b', 2).Fresh = false
	s.call(history.Get, 0, 0, history.Refused, 0)
	s.putIfFails(1, 'c', history.Conflict)
	s.putIfFails(2, 'd', history.Unknown)
	want := []bool{false, false, false, true, false, true, false, true}
	if got := Run(&s.History).Missed; !slices.Equal(got, want) {
		t.Fatalf("missed %v, want %v", got, want)
	}
}
