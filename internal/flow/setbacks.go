package flow

import "sync/atomic"

// A Setback is why a caller waited, asked again or gave up.
type Setback uint8

const (
	Queued       Setback = iota // a call waited for its turn under the concurrency limit
	Overloaded                  // a call was refused by that limit
	Stalled                     // a call was given up for making no progress
	ToldBusy                    // a node answered "busy"
	Unreachable                 // a request got no answer
	Hedged                      // a second source was asked, because the first was late
	Retried                     // a round was made again
	OverBudget                  // a hedge or a retry was not made, because too many have been
	Resting                     // a call was refused, because its cohort has just turned away more than the budget could retry
	Unheard                     // a read went on without a member that was late
	TermNotOpen                 // a write waited for its cohort's term to open
	setbackKinds                // how many there are
)

// String returns the label of the setback's counter.
func (s Setback) String() string {
	return [setbackKinds]string{
		Queued: "queued", Overloaded: "overloaded", Stalled: "stalled", ToldBusy: "told_busy", Unreachable: "unreachable",
		Hedged: "hedged", Retried: "retried", OverBudget: "over_budget", Resting: "resting", Unheard: "unheard", TermNotOpen: "term_not_open",
	}[s]
}

// Setbacks count how often each has occurred.
type Setbacks [setbackKinds]atomic.Uint64

// Count notes one occurrence.
func (s *Setbacks) Count(cause Setback) { s[cause].Add(1) }

// Counts returns the counts by their labels.
func (s *Setbacks) Counts() map[string]uint64 {
	counts := make(map[string]uint64, len(s))
	for cause := range setbackKinds {
		counts[cause.String()] = s[cause].Load()
	}
	return counts
}
