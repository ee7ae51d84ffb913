package outside

import (
	"slices"
	"strings"
	"testing"
	"time"
)

const (
	history  = "log"
	list     = "ls"
	where    = "where"
	report   = "findings"
	prune    = "prune"
	byNumber = "number" // a read by number of a block that is pruned
	aFile    = "path"   // a request for a file that a saved revision of its folder has
)

// An inquiry is a call that is no plain read or write.
type inquiry struct {
	span
	Client, Op, Block string
	Want              revision `json:",omitzero"`
	Strict, Metered   bool     `json:",omitzero"`

	Code                     int
	Unconfirmed, Gap         bool       `json:",omitzero"`
	Revisions                []revision `json:",omitzero"`
	Names, Lost              []string   `json:",omitzero"`
	Cohort, Holders, Missing []string   `json:",omitzero"`
	Content, Said            string     `json:",omitzero"`

	Out []string `json:",omitzero"` // the peers that were dead or paused throughout
}

// confident reports whether an answer came with no caveat.
func (q *inquiry) confident() bool {
	return (q.Code == done && !q.Unconfirmed || q.Code == absent) && !q.Gap
}

// worked reports whether an inquiry succeeded with no caveat, other than the gap that a write-off leaves in the list of folders.
func (q *inquiry) worked(writtenOff bool) bool {
	return q.Code == done && (q.confident() || q.Op == list && q.Gap && writtenOff)
}

// The evidence for an inquiry is the calls to its block, or the adds if it is about them, and its block's prunes.
type evidence struct {
	calls  []*call
	prunes []*inquiry
}

// savedBefore reports whether some write that was saved before the inquiry began is as described.
func (e evidence) savedBefore(q *inquiry, is func(w *call) bool) bool {
	return slices.ContainsFunc(e.calls, func(w *call) bool { return w.saved() && w.Ended < q.Began && is(w) })
}

// mayBePruned reports whether an order that may have been saved by the inquiry's end drops a revision.
func (e evidence) mayBePruned(q *inquiry, r revision) bool {
	return slices.ContainsFunc(e.prunes, func(p *inquiry) bool {
		return (p.Code == done || p.Code == unknown) && p.Began < q.Ended && r.before(p.Want)
	})
}

func answerOf(op string) func(*inquiry) bool {
	return func(q *inquiry) bool { return q.Op == op && q.Code == done }
}

func confident(op string) func(*inquiry) bool {
	return func(q *inquiry) bool { return q.Op == op && q.confident() }
}

func newest(q *inquiry) revision { return append(q.Revisions, none)[0] }

var inquiryRules = []struct {
	name    string
	reach   reach
	applies func(q *inquiry) bool
	broken  func(q *inquiry, e evidence) bool
}{
	{"documented outcome", anyFaults, func(*inquiry) bool { return true }, func(q *inquiry, _ evidence) bool {
		ofAWrite := q.Code == conflict || q.Code == unknown || q.Code == badInput && q.Metered
		return !slices.Contains([]int{done, absent, refused}, q.Code) && (q.Op != prune || !ofAWrite)
	}},
	{"strict is confirmed", anyFaults, func(q *inquiry) bool { return q.Strict }, func(q *inquiry, _ evidence) bool {
		return q.Code != refused && !q.confident()
	}},
	{"a doubt is told", anyFaults, func(q *inquiry) bool {
		return q.Client != "gateway" && q.Op != aFile && q.Op != where && (q.Unconfirmed || q.Gap)
	},
		func(q *inquiry, _ evidence) bool { return q.Said == "" }},
	{"newest first", anyFaults, answerOf(history), func(q *inquiry, _ evidence) bool {
		return !slices.IsSortedFunc(q.Revisions, func(a, b revision) int { return b.compare(a) }) ||
			len(slices.Compact(slices.Clone(q.Revisions))) != len(q.Revisions)
	}},
	{"a log reaches the newest", anyLosses, confident(history), func(q *inquiry, e evidence) bool {
		return e.savedBefore(q, func(w *call) bool { return newest(q).before(w.Revision) })
	}},
	{"a log is whole", withinF, confident(history), func(q *inquiry, e evidence) bool {
		return e.savedBefore(q, func(w *call) bool { return !slices.Contains(q.Revisions, w.Revision) && !e.mayBePruned(q, w.Revision) })
	}},
	{"only a prune drops", withinF, func(q *inquiry) bool {
		return (q.Op == byNumber || q.Op == prune && q.Block == daybook) && q.confident()
	}, func(q *inquiry, e evidence) bool {
		return q.Code == absent && !e.mayBePruned(q, q.Want)
	}},
	{"a prune is carried out", withinF, confident(history), func(q *inquiry, e evidence) bool {
		return slices.ContainsFunc(e.prunes, func(p *inquiry) bool {
			return p.Code == done && p.Ended < q.Began && slices.ContainsFunc(q.Revisions, func(r revision) bool { return r.before(p.Want) })
		})
	}},
	{"a number keeps its bytes", withinF, answerOf(byNumber), func(q *inquiry, e evidence) bool {
		return e.savedBefore(q, func(w *call) bool { return w.Revision == q.Want && w.Content != q.Content })
	}},
	{"a saved file is not absent", anyLosses, confident(aFile), func(q *inquiry, _ evidence) bool { return q.Code == absent }},
	{"a list is whole", anyLosses, confident(list), func(q *inquiry, e evidence) bool {
		return e.savedBefore(q, func(w *call) bool { return !w.Unlisted && !slices.Contains(q.Names, w.Block) })
	}},
	{"a list invents nothing", withinF, answerOf(list), func(q *inquiry, e evidence) bool {
		return slices.ContainsFunc(q.Names, func(name string) bool {
			return !slices.ContainsFunc(e.calls, func(w *call) bool { return w.Block == name && w.mayHaveHit() })
		})
	}},
	{"where finds the newest", anyLosses, confident(where), func(q *inquiry, e evidence) bool {
		// A tombstone is absent, so only a block that is never deleted must be found.
		return (q.Code == done || !slices.Contains(busy, q.Block)) && e.savedBefore(q, func(w *call) bool { return newest(q).before(w.Revision) })
	}},
	{"where calls no file lost", withinF, func(q *inquiry) bool { return answerOf(where)(q) && q.Block == atlas }, func(q *inquiry, _ evidence) bool {
		return len(q.Lost) > 0
	}},
	{"where accounts for each seat", anyFaults, answerOf(where), func(q *inquiry, _ evidence) bool {
		return slices.ContainsFunc(q.Cohort, func(id string) bool {
			holds := slices.Contains(q.Holders, id)
			return holds && slices.Contains(q.Out, id) || holds == slices.Contains(q.Missing, id)
		})
	}},
}

func judgeInquiries(inquiries []*inquiry, record []*call) (covered map[string]int, broken map[string][]*inquiry) {
	covered, broken = map[string]int{}, map[string][]*inquiry{}
	calls, prunes := map[string][]*call{}, map[string][]*inquiry{}
	for _, c := range record {
		if calls[c.Block] = append(calls[c.Block], c); c.Folder && c.isWrite() {
			calls[""] = append(calls[""], c)
		}
	}
	for _, q := range inquiries {
		if q.Op == prune {
			prunes[q.Block] = append(prunes[q.Block], q)
		}
	}
	for _, q := range inquiries {
		for _, rule := range inquiryRules {
			if !rule.applies(q) {
				continue
			}
			covered[rule.name]++
			if rule.broken(q, evidence{calls[q.Block], prunes[q.Block]}) {
				broken[rule.name] = append(broken[rule.name], q)
			}
		}
	}
	return covered, broken
}

func TestEachRuleOfInquiriesCatchesItsViolation(t *testing.T) {
	r1, r2, r3 := revision{1, 1}, revision{1, 2}, revision{1, 3}
	var record []*call
	for _, r := range []revision{r1, r2, r3} {
		record = append(record, &call{Op: put, Block: daybook, Revision: r, Content: r.String(), Folder: true})
	}
	ids := strings.Fields
	sound := []inquiry{
		{Op: prune, Block: daybook, Want: r2},
		{Op: history, Block: daybook, Revisions: []revision{r3, r2}, Strict: true},
		{Op: history, Block: daybook, Revisions: []revision{r2}, Unconfirmed: true, Said: "unconfirmed"},
		{Op: byNumber, Block: daybook, Want: r1, Code: absent},
		{Op: byNumber, Block: daybook, Want: r2, Content: "1.2"},
		{Op: list, Names: ids(daybook)},
		{Op: where, Block: daybook, Revisions: []revision{r3}, Cohort: ids("a b"), Holders: ids("a"), Missing: ids("b"), Out: ids("b")},
	}
	violations := map[string]inquiry{
		"documented outcome":           {Op: list, Code: otherError},
		"strict is confirmed":          {Op: list, Strict: true, Unconfirmed: true},
		"a doubt is told":              {Op: history, Unconfirmed: true},
		"newest first":                 {Op: history, Revisions: []revision{r2, r3}},
		"a log reaches the newest":     {Op: history, Block: daybook, Revisions: []revision{r2}},
		"a log is whole":               {Op: history, Block: daybook, Revisions: []revision{r3}},
		"only a prune drops":           {Op: byNumber, Block: daybook, Want: r2, Code: absent},
		"a prune is carried out":       {Op: history, Block: daybook, Revisions: []revision{r3, r2, r1}},
		"a number keeps its bytes":     {Op: byNumber, Block: daybook, Want: r2, Content: "1.3"},
		"a saved file is not absent":   {Op: aFile, Code: absent},
		"a list is whole":              {Op: list},
		"a list invents nothing":       {Op: list, Names: ids("rumour")},
		"where calls no file lost":     {Op: where, Block: atlas, Lost: ids("page")},
		"where finds the newest":       {Op: where, Block: daybook, Code: absent},
		"where accounts for each seat": {Op: where, Cohort: ids("a"), Holders: ids("a"), Out: ids("a")},
	}
	broken := func(all ...inquiry) map[string][]*inquiry {
		var inquiries []*inquiry
		for i, q := range all {
			q.span = span{time.Duration(2*i + 1), time.Duration(2*i + 2)}
			inquiries = append(inquiries, &q)
		}
		_, broken := judgeInquiries(inquiries, record)
		return broken
	}
	if broken := broken(sound...); len(broken) > 0 {
		t.Errorf("a sound record breaks %v", broken)
	}
	for _, rule := range inquiryRules {
		if violation, ok := violations[rule.name]; !ok || len(broken(append(sound, violation)...)[rule.name]) == 0 {
			t.Errorf("%q catches nothing", rule.name)
		}
	}
}

func TestAWriteOffExcusesOnlyTheGapOfAList(t *testing.T) {
	gap := inquiry{Op: list, Gap: true, Unconfirmed: true}
	if !gap.worked(true) || gap.worked(false) {
		t.Error("a list with a gap must pass after a write-off, and only then")
	}
	for _, q := range []inquiry{{Op: list, Unconfirmed: true}, {Op: list, Gap: true, Code: refused}, {Op: history, Gap: true}} {
		if q.worked(true) {
			t.Errorf("%+v passes", q)
		}
	}
}
