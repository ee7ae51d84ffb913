// Package check judges the history of a run against Lanternpost's promises.
//
// It was written from the project's documents without reading the
// implementation, and imports none of it. docs/promises.md gives the reasoning
// behind each rule.
package check

import (
	"fmt"
	"io"
	"text/tabwriter"

	"lanternpost.org/lanternpost/internal/lab/history"
)

// A Promise is one thing that the documents say is true of every run.
type Promise int

// The first five hold always. The next five hold while a block's cohorts stay
// within f bad members. Gap holds however many members are lost, if at most f deceive.
const (
	Saved    Promise = iota // a saved write has a valid proof
	Proven                  // a read returns only what was proven, and what a writer sent
	Floor                   // a client never goes back
	Survives                // every saved revision can be read at the end
	Reported                // omissions, losses, forks and unanchored copies become findings

	OneProposal // a revision has one proposal
	Fresh       // a fresh read or an "absent" misses no saved write
	Ordered     // a write outranks all that was proven before it began
	NoEffect    // a refused or conflicting write never shows
	Conditional // conditional writes are linearizable and take effect at most once

	Gap             // a read that misses a lost write says that there is a gap, and is not fresh
	NoFalseEviction // no honest peer is evicted
	numPromises
)

var promiseNames = [numPromises]string{
	"saved-has-proof", "read-is-proven", "floor", "survives", "reported",
	"one-proposal", "fresh", "ordered", "no-effect", "conditional", "gap", "no-false-eviction",
}

func (p Promise) String() string { return promiseNames[p] }

// MarshalText gives a promise its name in JSON.
func (p Promise) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// A Violation is one broken promise.
type Violation struct {
	Promise Promise       `json:"promise"`
	Block   history.Block `json:"-"` // zero if it is about no block
	Detail  string        `json:"detail"`
}

func (v Violation) String() string { return fmt.Sprintf("%v: %s", v.Promise, v.Detail) }

// A Tally counts the cases of one promise. Each case is counted once.
type Tally struct {
	Promise  Promise `json:"promise"`
	Kept     int     `json:"kept"`
	Violated int     `json:"violated"`
	// Excused cases went wrong where the promise does not reach, as in a cohort over f.
	Excused int `json:"excused"`
	// Undecided cases could not be judged from this history, or not in time.
	Undecided int `json:"undecided"`
}

// maxViolations bounds the examples kept for each promise.
const maxViolations = 20

// A Result is the verdict on a history.
type Result struct {
	Promises   [numPromises]Tally `json:"promises"`
	Violations []Violation        `json:"examples"` // the first few of each promise
	// OverF counts the calls, of all Calls, that ended after a cohort of their block
	// had gone over f. They could break only the promises that hold always.
	Calls int `json:"calls"`
	OverF int `json:"calls_over_f"`
	// Missed says, for each of the history's Calls, whether it counts as
	// infinitely slow: it was refused, timed out or unproven, or it was a read
	// older than a write saved before it began.
	Missed []bool `json:"-"`
}

// Run checks every promise.
func Run(h *history.History) *Result {
	c := &checker{
		history:  h,
		cohorts:  newCohorts(h),
		findings: indexFindings(h.Findings),
		Result:   &Result{Calls: len(h.Calls), Missed: make([]bool, len(h.Calls))},
	}
	for p := range numPromises {
		c.Promises[p].Promise = p
	}
	for b := range blocks(h) {
		c.countOverF(b)
		c.checkProofs(b)
		c.checkFloors(b)
		c.checkSurvival(b)
		c.checkMarks(b)
		c.checkBacking(b)
		c.checkCommits(b)
		c.checkFreshness(b)
		c.checkConditionals(b)
		c.checkWinners(b)
	}
	c.checkInjections()
	c.checkEvictions()
	return c.Result
}

// Count is the number of violations, including those not kept as examples.
func (r *Result) Count() int {
	n := 0
	for _, t := range r.Promises {
		n += t.Violated
	}
	return n
}

// Print writes a table of the promises, and the examples of violations.
func (r *Result) Print(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "promise\tkept\tviolated\texcused\tundecided")
	for _, t := range r.Promises {
		fmt.Fprintf(table, "%v\t%d\t%d\t%d\t%d\n", t.Promise, t.Kept, t.Violated, t.Excused, t.Undecided)
	}
	table.Flush()
	if r.OverF > 0 {
		fmt.Fprintf(w, "%d of %d calls were to cohorts that had gone over f, where only the promises that hold always can fail\n", r.OverF, r.Calls)
	}
	for _, v := range r.Violations {
		fmt.Fprintln(w, "VIOLATION", v)
	}
}

type checker struct {
	history  *history.History
	cohorts  *cohorts
	findings findings
	*Result
}

func (c *checker) kept(p Promise)      { c.Promises[p].Kept++ }
func (c *checker) excused(p Promise)   { c.Promises[p].Excused++ }
func (c *checker) undecided(p Promise) { c.Promises[p].Undecided++ }

func (c *checker) violated(p Promise, b history.Block, format string, args ...any) {
	c.Promises[p].Violated++
	if c.Promises[p].Violated > maxViolations {
		return
	}
	detail := fmt.Sprintf(format, args...)
	if b != 0 {
		detail = fmt.Sprintf("block %v: %s", b, detail)
	}
	c.Violations = append(c.Violations, Violation{Promise: p, Block: b, Detail: detail})
}

func (c *checker) countOverF(b *block) {
	breach := c.cohorts.breach(b.id, bad)
	for _, x := range b.calls {
		if x.End+c.history.Skew >= breach.at {
			c.OverF++
		}
	}
}

// violatedWithinF records a violation that witness brought to light, unless by
// then a cohort of its block had gone over f.
func (c *checker) violatedWithinF(p Promise, witness *call, format string, args ...any) {
	switch breach := c.cohorts.breach(witness.Block, bad); {
	case witness.End+c.history.Skew < breach.at:
		c.violated(p, witness.Block, format, args...)
	case breach.known:
		c.excused(p)
	default:
		c.undecided(p)
	}
}
