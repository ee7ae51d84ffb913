package outside

import (
	"cmp"
	"fmt"
	"regexp"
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
	OnParent          bool     `json:",omitzero"` // it is an add, whose condition is whatever it found under its name
	Replace           bool     `json:",omitzero"` // a gateway is to send the write without reading the name first

	Began, Ended time.Duration
	Code         int
	Revision     revision `json:",omitzero"`
	Content      string   `json:",omitzero"` // a digest; no two puts send the same bytes
	Fresh, Gap   bool     `json:",omitzero"`
	Dubious      bool     `json:",omitzero"` // a read was forked or unanchored
	Unsure       bool     `json:",omitzero"` // it was only unanchored, and was unconfirmed or had a gap
	Verdict      string   `json:",omitzero"` // of the offline verifier, on a valid proof
	Doubtful     bool     `json:",omitzero"` // what a command has printed calls for a caveat
	Caveat       bool     `json:",omitzero"` // it has exited with one
	Cause        string   `json:",omitzero"` // whom the gateway blames
	BadProof     string   `json:",omitzero"`
	Said         string   `json:",omitzero"`
}

func (c *call) isWrite() bool     { return c.Op != get }
func (c *call) saved() bool       { return c.isWrite() && c.Code == done }
func (c *call) mayHaveHit() bool  { return c.saved() || c.isWrite() && c.Code == unknown }
func (c *call) readsNewest() bool { return c.Op == get && c.Want == none && c.answered() }
func (c *call) answered() bool    { return c.Code == done || c.Code == absent }

func (c *call) conditional() bool { return c.If != none || c.IfAbsent }

var blockIsAt = regexp.MustCompile(`the block is at revision (\d+\.\d+)`)

// lostTo returns the revision that a conflict names, if it names one.
func (c *call) lostTo() revision {
	if c.Code == conflict && c.conditional() {
		if m := blockIsAt.FindStringSubmatch(c.Said); m != nil {
			return parseRevision(m[1])
		}
	}
	return none
}

// settled returns the revision that a write has shown to be saved: its own, or the one that it lost to.
func (c *call) settled() revision {
	if c.saved() {
		return c.Revision
	}
	return c.lostTo()
}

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
	return w.Ended < c.Began && c.Revision.before(w.settled())
}

func missesNumber(c, w *call) bool {
	return !sawRevision(c) && w.Ended < c.Began && w.settled() == c.Want
}

var rules = []rule{
	{"documented outcome", anyFaults, func(*call) bool { return true }, func(c *call, _ []*call) bool {
		switch c.Code {
		case done:
			return !sawRevision(c) || c.Strict && !c.Fresh || c.Want != none && c.Revision != c.Want
		case absent:
			return c.isWrite()
		case conflict:
			return c.If == none && !c.IfAbsent && !c.OnParent
		case unknown:
			return !c.isWrite()
		case badInput:
			return !c.Revoked && !c.Metered
		}
		return c.Code != refused
	}},
	{"proof verifies", anyFaults, func(c *call) bool { return c.Code == done }, func(c *call, block []*call) bool {
		return c.BadProof != "" || c.Verdict == "unanchored" && !stampWasAway(c, block)
	}},
	{"a caveat exactly in doubt", anyFaults, func(c *call) bool { return c.Doubtful || c.Caveat }, func(c *call, _ []*call) bool {
		return c.Doubtful != c.Caveat
	}},
	{"anchored and unforked", withinF, readBack, func(c *call, block []*call) bool { return c.Dubious && !stampWasAway(c, block) }},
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
	{"saved is not absent", withinF, func(c *call) bool { return c.Want != none && c.answered() }, against(missesNumber)},
	{"a lost number has a gap", anyLosses, func(c *call) bool { return c.Want != none && c.Code == absent && !c.Gap }, against(missesNumber)},
	{"ordered", withinF, (*call).saved, against(func(c, seen *call) bool {
		return seen.Ended < c.Began && !(seen.Revision.before(c.Revision) && seen.lostTo().before(c.Revision))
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
	{"condition held", withinF, func(c *call) bool { return c.saved() && c.conditional() }, func(c *call, block []*call) bool {
		return brokeCondition(c, c.Revision, block)
	}},
	// A write whose outcome was unknown, or that a rival has committed again, shows only in reads.
	{"condition held when read", withinF, func(c *call) bool { return readBack(c) && c.Content != tombstone }, func(c *call, block []*call) bool {
		w := source(c, block)
		return w != nil && w.conditional() && brokeCondition(w, c.Revision, block)
	}},
	// Beyond f any earlier write can come back as a rival, but there must be one.
	{"an add has a rival", anyFaults, func(c *call) bool { return c.Code == conflict && c.OnParent }, unless(func(c, w *call) bool {
		return w != c && w.isWrite() && w.Began < c.Ended
	})},
	{"conflict is real", withinF, func(c *call) bool { return c.Code == conflict }, func(c *call, block []*call) bool {
		named := c.lostTo()
		if c.OnParent {
			return !mayHaveRival(c, block)
		} else if named == none {
			return !mayBeReplaced(c, block)
		}
		if expected := sighting(c.If, block); named == c.If || named.before(c.If) && expected != nil && expected.Ended < c.Began {
			return true
		}
		if winner := sighting(named, block); winner != nil {
			return c.IfAbsent && winner.Content == tombstone || !sentBefore(winner, c.Ended, block)
		}
		return !mayBeReplaced(c, block) && !mayBeCommittedAgain(c, block)
	}},
}

// stampWasAway reports whether a read that could not be confirmed was unanchored only because those who had the stamp were away.
// The reader could not tell its copy from a forgery, so it had to mark it. A later read must have shown the timely stamp.
func stampWasAway(c *call, block []*call) bool {
	return c.Unsure && slices.ContainsFunc(block, func(later *call) bool {
		return c.Ended < later.Began && later.Revision == c.Revision && later.Content == c.Content && later.Verdict == "anchored"
	})
}

// sighting returns the first call that saw a revision, or nil.
func sighting(r revision, block []*call) (first *call) {
	for _, c := range block {
		if sawRevision(c) && c.Revision == r && (first == nil || c.Ended < first.Ended) {
			first = c
		}
	}
	return first
}

// source returns the first write to send what a call saw, or nil.
func source(seen *call, block []*call) (first *call) {
	for _, w := range block {
		if w.mayHaveHit() && w.Content == seen.Content && (first == nil || w.Began < first.Began) {
			first = w
		}
	}
	return first
}

func sentBefore(seen *call, moment time.Duration, block []*call) bool {
	w := source(seen, block)
	return w != nil && w.Began < moment
}

// brokeCondition reports whether a write that was committed at a revision has replaced something else than it expected.
func brokeCondition(w *call, at revision, block []*call) bool {
	under := new(call) // the revision that it replaced, other than its own earlier attempts
	for _, other := range block {
		if other.Content != w.Content && other.Revision.before(at) && under.Revision.before(other.Revision) {
			under = other
		}
	}
	if w.IfAbsent {
		return sawRevision(under) && under.Content != tombstone
	}
	// Tombstones cannot be told apart, so a delete need only pass over no put.
	return w.If.before(under.Revision) || w.Op == put && under.Revision != w.If
}

// mayBeReplaced reports whether some write can have replaced what a conflicting one expected, in time.
// One whose outcome is unknown can take effect at any later time, but only on what it expected itself.
func mayBeReplaced(c *call, block []*call) bool {
	expected := sighting(c.If, block)
	live := expected != nil && expected.Content != tombstone
	return slices.ContainsFunc(block, func(other *call) bool {
		if other.isWrite() && other.Code == unknown {
			outdated := other.If != none && other.If.before(c.If) || other.IfAbsent && live
			return other.Began < c.Ended && !outdated
		}
		return c.If.before(other.Revision) && (other.Began < c.Ended || other.Op == get && sentBefore(other, c.Ended, block))
	})
}

// mayHaveRival reports whether another write can have taken effect while an add ran.
// One whose outcome is unknown can do so at any later time, until a write that began after it is saved.
func mayHaveRival(c *call, block []*call) bool {
	return slices.ContainsFunc(block, func(other *call) bool {
		buries := func(w *call) bool { return w.saved() && other.Ended < w.Began && w.Ended < c.Began }
		return other != c && other.mayHaveHit() && other.Began < c.Ended &&
			(c.Began < other.Ended || other.Code == unknown && !slices.ContainsFunc(block, buries))
	})
}

// mayBeCommittedAgain reports whether a conditional write can have found pending what a conflicting one expected,
// and finished it at a new revision. That can happen to each such copy in turn, until the revision is saved.
func mayBeCommittedAgain(c *call, block []*call) bool {
	i := slices.IndexFunc(block, func(w *call) bool { return w.saved() && w.Revision == c.If })
	return c.If != none && (i < 0 || slices.ContainsFunc(block, func(rival *call) bool {
		return rival != block[i] && rival.conditional() && rival.Began < min(c.Ended, block[i].Ended) && block[i].Began < rival.Ended
	}))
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
