package outside

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"
)

// inTurn makes a record of calls that follow each other, except for those that say when they end.
func inTurn(calls ...call) (record []*call) {
	for i, c := range calls {
		c.Client, c.Began, c.Ended = cmp.Or(c.Client, fmt.Sprint(i)), time.Duration(2*i), cmp.Or(c.Ended, time.Duration(2*i+1))
		record = append(record, &c)
	}
	return record
}

func TestEachRuleCatchesItsViolation(t *testing.T) {
	r1, r2, r3 := revision{1, 9}, revision{1, 10}, revision{2, 1}
	sound := []call{
		{Client: "a", Op: put, IfAbsent: true, Content: "one", Revision: r1},
		{Client: "a", Op: put, If: r1, Content: "two", Revision: r2},
		{Client: "b", Op: put, If: r1, Content: "late", Code: conflict},
		{Client: "b", Op: get, Content: "one", Revision: r1}, // stale, but not said to be fresh
	}
	violations := map[string]call{
		"documented outcome":        {Op: get, Code: otherError},
		"proof verifies":            {Op: put, Content: "three", Revision: r3, BadProof: "invalid"},
		"a caveat exactly in doubt": {Op: get, Content: "two", Revision: r2, Doubtful: true},
		"anchored and unforked":     {Op: get, Content: "two", Revision: r2, Dubious: true},
		"nothing invented":          {Op: get, Content: "forged", Revision: r3},
		"floor":                     {Client: "a", Op: get, Content: "one", Revision: r1},
		"one proposal":              {Op: get, Content: "one", Revision: r2},
		"fresh":                     {Op: get, Code: absent},
		"a gap is told":             {Op: get, Content: "two", Revision: r2, Gap: true, Fresh: true},
		"a miss has a gap":          {Op: get, Code: absent},
		"saved is not absent":       {Op: get, Want: r1, Code: absent},
		"a lost number has a gap":   {Op: get, Want: r1, Code: absent},
		"ordered":                   {Op: put, Content: "three", Revision: revision{1, 1}},
		"no effect":                 {Op: get, Content: "late", Revision: r3},
		"no going back":             {Op: get, Content: "one", Revision: r3, Fresh: true},
		"revoked stays out":         {Op: put, Content: "three", Revision: r3, Outlawed: true},
		"condition held":            {Op: put, If: r1, Content: "three", Revision: r3},
		"condition held when read":  {Op: get, Content: "one", Revision: r3},
		"an add has a rival":        {Op: put, Block: "unused", OnParent: true, Code: conflict},
		"conflict is real":          {Op: put, If: r2, Content: "three", Code: conflict},
	}
	if _, broken := judge(inTurn(sound...)); len(broken) > 0 {
		t.Errorf("a sound record breaks %v", broken)
	}
	for _, rule := range rules {
		violation, ok := violations[rule.name]
		if _, broken := judge(inTurn(append(sound, violation)...)); !ok || len(broken[rule.name]) == 0 {
			t.Errorf("%q catches nothing", rule.name)
		}
	}
}

func TestAnUnanchoredReadPassesOnlyIfItWasUnconfirmedAndItsStampTurnsUp(t *testing.T) {
	r1, r2 := revision{1, 1}, revision{1, 2}
	read := func(content string, r revision, verdict string, unsure bool) call {
		return call{Op: get, Content: content, Revision: r, Verdict: verdict, Dubious: verdict == "unanchored", Unsure: unsure}
	}
	unsure, stamped := read("a", r1, "unanchored", true), read("a", r1, "anchored", false)
	for i, reads := range [][]call{
		{unsure, stamped},
		{unsure},
		{stamped, unsure},
		{unsure, read("a", r1, "undated", false)},
		{unsure, read("b", r2, "anchored", false)},
		{read("a", r1, "unanchored", false), stamped},
	} {
		_, broken := judge(inTurn(append([]call{{Op: put, Content: "a", Revision: r1}, {Op: put, Content: "b", Revision: r2}}, reads...)...))
		for _, rule := range []string{"proof verifies", "anchored and unforked"} {
			if (len(broken[rule]) == 0) != (i == 0) {
				t.Errorf("record %d breaks %q %d times", i, rule, len(broken[rule]))
			}
		}
	}
}

func TestAnAddMayConflictOnlyWithAWriteThatCanHaveComeBetween(t *testing.T) {
	cut, saved := call{Op: put, Content: "cut short", Code: unknown}, call{Op: put, Content: "saved", Revision: revision{1, 1}}
	add := call{Op: put, Content: "late", OnParent: true, Code: conflict}
	for i, record := range [][]call{{saved, cut, add}, {add}, {saved, add}, {cut, saved, add}, {add, cut}} {
		if _, broken := judge(inTurn(record...)); (len(broken) == 0) != (i == 0) {
			t.Errorf("record %d breaks %v", i, broken)
		}
	}
}

func TestAWriteOfUnknownOutcomeExcusesOnlyWhatItCanHaveDone(t *testing.T) {
	r1, r2, r3, r4 := revision{1, 1}, revision{1, 2}, revision{1, 3}, revision{1, 4}
	saved := func(content string, r revision) call { return call{Op: put, Content: content, Revision: r} }
	read := func(content string, r revision) call { return call{Op: get, Content: content, Revision: r} }
	unsure := func(content string, on revision) call { return call{Op: put, If: on, Content: content, Code: unknown} }
	loses := func(on, to revision) call {
		return call{Op: put, If: on, IfAbsent: on == none, Content: "loser", Code: conflict, Said: "conflict: the block is at revision " + to.String()}
	}
	slowly := func(c call) call { c.Ended = 3; return c } // so that it overlaps the second call
	for _, tc := range []struct {
		name, breaks string
		calls        []call
	}{
		{"it lands late", "", []call{saved("a", r1), unsure("b", none), saved("c", r2), loses(r2, r3), read("b", r3)}},
		{"it may have landed", "", []call{saved("a", r1), unsure("b", r1), loses(r1, r2)}},
		{"its condition held", "", []call{saved("a", r1), unsure("b", r1), read("b", r2), read("b", r3)}},
		{"rivals commit a write twice more", "", []call{slowly(saved("a", r1)), unsure("b", r4), read("a", r2), loses(r2, r3)}},
		{"rivals do that unseen", "", []call{slowly(saved("a", r1)), loses(none, r2), loses(r1, r3)}},
		{"it expected something older", "conflict is real", []call{saved("a", r1), unsure("b", r1), saved("c", r2), loses(r2, r3)}},
		{"the winner is what was expected", "conflict is real", []call{unsure("b", none), saved("a", r1), loses(r1, r1)}},
		{"the winner is older", "conflict is real", []call{unsure("b", none), saved("a", r1), saved("c", r2), loses(r2, r1)}},
		{"the winner was sent later", "conflict is real", []call{unsure("b", none), saved("a", r1), loses(r1, r2), unsure("c", none), read("c", r2)}},
		{"the winner is a tombstone", "conflict is real", []call{unsure("b", none), {Op: remove, Content: tombstone, Revision: r1}, loses(none, r1)}},
		{"the winner is not there", "saved is not absent", []call{unsure("b", none), saved("a", r1), loses(r1, r2), {Op: get, Want: r2, Code: absent}}},
		{"the winner is not saved", "fresh", []call{unsure("b", none), saved("a", r1), loses(r1, r2), {Op: get, Content: "a", Revision: r1, Fresh: true}}},
		{"a later write is below the winner", "ordered", []call{unsure("b", none), saved("a", r1), loses(r1, r3), saved("c", r2)}},
		{"its condition was false", "condition held when read", []call{saved("a", r1), saved("c", r2), unsure("b", r1), read("b", r3)}},
	} {
		_, broken := judge(inTurn(tc.calls...))
		if tc.breaks == "" && len(broken) > 0 || tc.breaks != "" && len(broken[tc.breaks]) == 0 {
			t.Errorf("%s: it breaks %q, want %q", tc.name, slices.Sorted(maps.Keys(broken)), tc.breaks)
		}
	}
}
