package outside

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	put    = "put"
	get    = "get"
	remove = "delete"

	tombstone = "tombstone" // the content of a delete
)

var origin = time.Now()

func now() time.Duration { return time.Since(origin) }

type revision struct{ Term, Seq uint64 }

var none revision

func parseRevision(text string) (r revision) {
	fmt.Sscanf(text, "%d.%d", &r.Term, &r.Seq)
	return r
}

func (r revision) String() string { return fmt.Sprintf("%d.%d", r.Term, r.Seq) }

func (r revision) compare(other revision) int {
	return cmp.Or(cmp.Compare(r.Term, other.Term), cmp.Compare(r.Seq, other.Seq))
}

func (r revision) before(other revision) bool { return r.compare(other) < 0 }

// A call is one line of the record: what a client sent, and what it got back.
type call struct {
	Client, Op, Block string
	If, Want          revision `json:",omitzero"`
	IfAbsent, Strict  bool     `json:",omitzero"`
	Revoked           bool     `json:",omitzero"` // the writer's grant was being withdrawn, or had been
	Metered           bool     `json:",omitzero"` // the collection has a quota, or the cohort may be full
	Outlawed          bool     `json:",omitzero"` // it had been withdrawn for over a lease
	Folder, Unlisted  bool     `json:",omitzero"`

	Began, Ended time.Duration
	Code         int
	Revision     revision `json:",omitzero"`
	Content      string   `json:",omitzero"` // a digest; no two puts send the same bytes
	Fresh, Gap   bool     `json:",omitzero"`
	Cause        string   `json:",omitzero"` // whom the gateway blames
	BadProof     string   `json:",omitzero"`
	Said         string   `json:",omitzero"`
}

func (c *call) isWrite() bool     { return c.Op != get }
func (c *call) saved() bool       { return c.isWrite() && c.Code == done }
func (c *call) mayHaveHit() bool  { return c.saved() || c.isWrite() && c.Code == unknown }
func (c *call) readsNewest() bool { return c.Op == get && c.Want == none && c.answered() }
func (c *call) answered() bool    { return c.Code == done || c.Code == absent }

// A reach is how bad the faults are, and so how far a promise has to hold.
type reach int

const (
	withinF   reach = iota // at most f members of a cohort are bad
	anyLosses              // any number are wiped or gone, but at most f are rolled back or corrupted
	anyFaults
)

// A rule judges one call against all the calls to its block.
type rule struct {
	name    string
	reach   reach
	applies func(c *call) bool
	broken  func(c *call, block []*call) bool
}

// against makes a rule's test out of one that a single other call can fail.
func against(clash func(c, other *call) bool) func(*call, []*call) bool {
	return func(c *call, block []*call) bool {
		return slices.ContainsFunc(block, func(other *call) bool { return clash(c, other) })
	}
}

// unless makes a rule's test out of one that some other call must pass.
func unless(explains func(c, other *call) bool) func(*call, []*call) bool {
	return func(c *call, block []*call) bool { return !against(explains)(c, block) }
}

func sawRevision(c *call) bool { return c.Revision != none }
func readBack(c *call) bool    { return c.Op == get && sawRevision(c) }

func missesSaved(c, w *call) bool {
	return w.saved() && w.Ended < c.Began && c.Revision.before(w.Revision)
}

var rules = []rule{
	{"documented outcome", anyFaults, func(*call) bool { return true }, func(c *call, _ []*call) bool {
		switch c.Code {
		case done:
			return !sawRevision(c) || c.Strict && !c.Fresh || c.Want != none && c.Revision != c.Want
		case absent:
			return c.isWrite()
		case conflict:
			return c.If == none && !c.IfAbsent
		case unknown:
			return !c.isWrite()
		case badInput:
			return !c.Revoked && !c.Metered
		}
		return c.Code != refused
	}},
	{"proof verifies", anyFaults, func(c *call) bool { return c.Code == done }, func(c *call, _ []*call) bool {
		return c.BadProof != ""
	}},
	{"nothing invented", anyFaults, readBack, unless(func(c, w *call) bool {
		return w.isWrite() && w.Content == c.Content && w.Began < c.Ended
	})},
	{"floor", anyFaults, (*call).readsNewest, against(func(c, seen *call) bool {
		return seen.Client == c.Client && seen.Ended < c.Began && c.Revision.before(seen.Revision)
	})},
	{"one proposal", withinF, sawRevision, against(func(c, other *call) bool {
		return other.Revision == c.Revision && other.Content != c.Content
	})},
	{"fresh", withinF, func(c *call) bool { return c.readsNewest() && (c.Fresh || c.Code == absent) }, against(missesSaved)},
	{"a gap is told", anyFaults, func(c *call) bool { return c.Gap }, func(c *call, _ []*call) bool {
		return c.Op == get && (c.Fresh || c.Strict && c.Code != refused) || c.Code != done && !strings.Contains(c.Said, "gap")
	}},
	{"a miss has a gap", anyLosses, func(c *call) bool { return c.readsNewest() && (c.Fresh || c.Code == absent && !c.Gap) }, against(missesSaved)},
	{"saved is not absent", withinF, func(c *call) bool { return c.Want != none && c.answered() }, against(func(c, w *call) bool {
		return !sawRevision(c) && w.saved() && w.Ended < c.Began && w.Revision == c.Want
	})},
	{"a lost number has a gap", anyLosses, func(c *call) bool { return c.Want != none && c.Code == absent && !c.Gap }, against(func(c, w *call) bool {
		return !sawRevision(c) && w.saved() && w.Ended < c.Began && w.Revision == c.Want
	})},
	{"ordered", withinF, (*call).saved, against(func(c, seen *call) bool {
		return seen.Ended < c.Began && !seen.Revision.before(c.Revision)
	})},
	{"no effect", withinF, readBack, unless(func(c, w *call) bool {
		return w.mayHaveHit() && w.Content == c.Content
	})},
	{"no going back", withinF, func(c *call) bool { return readBack(c) && c.Fresh && c.Content != tombstone }, func(c *call, block []*call) bool {
		i := slices.IndexFunc(block, func(w *call) bool { return w.saved() && w.Content == c.Content })
		return i >= 0 && slices.ContainsFunc(block, func(later *call) bool {
			return later.saved() && block[i].Ended < later.Began && later.Ended < c.Began
		})
	}},
	{"revoked stays out", anyFaults, func(c *call) bool { return c.Outlawed }, against(func(c, other *call) bool {
		return sawRevision(other) && other.Content == c.Content
	})},
	{"condition held", withinF, func(c *call) bool { return c.saved() && (c.If != none || c.IfAbsent) }, func(c *call, block []*call) bool {
		var under call // the revision that it replaced, other than its own earlier attempts
		for _, other := range block {
			if other.Content != c.Content && other.Revision.before(c.Revision) && under.Revision.before(other.Revision) {
				under = *other
			}
		}
		if c.IfAbsent {
			return sawRevision(&under) && under.Content != tombstone
		}
		// Tombstones cannot be told apart, so a delete need only pass over no put.
		return c.If.before(under.Revision) || c.Op == put && under.Revision != c.If
	}},
	{"conflict is real", withinF, func(c *call) bool { return c.Code == conflict }, func(c *call, block []*call) bool {
		return !committedAgain(c.If, block) && !slices.ContainsFunc(block, func(w *call) bool {
			return w.mayHaveHit() && w.Began < c.Ended && (w.Code == unknown || c.If.before(w.Revision))
		})
	}},
}

// committedAgain reports whether the revision after r is the same write once
// more, as when a rival found it pending and finished it.
func committedAgain(r revision, block []*call) bool {
	var at, next *call
	for _, c := range block {
		if c.Revision == r && sawRevision(c) {
			at = c
		} else if r.before(c.Revision) && (next == nil || c.Revision.before(next.Revision)) {
			next = c
		}
	}
	return at != nil && next != nil && next.Content == at.Content &&
		!slices.ContainsFunc(block, func(w *call) bool { return w.saved() && w.Revision == next.Revision })
}

// judge returns, for each rule by name, how many calls it covered and which broke it.
func judge(record []*call) (covered map[string]int, broken map[string][]*call) {
	covered, broken = map[string]int{}, map[string][]*call{}
	blocks := map[string][]*call{}
	for _, c := range record {
		blocks[c.Block] = append(blocks[c.Block], c)
	}
	for _, c := range record {
		for _, rule := range rules {
			if !rule.applies(c) {
				continue
			}
			covered[rule.name]++
			if rule.broken(c, blocks[c.Block]) {
				broken[rule.name] = append(broken[rule.name], c)
			}
		}
	}
	return covered, broken
}
