package core

import (
	"iter"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// SlowLine, in bytes a second, is 1 Mbit/s.
const SlowLine = 125e3

// SlowestFill, in bytes a second, is what a peer must manage while it copies a cohort's blocks. It is half of 8 Mbit/s.
const SlowestFill = 0.5e6

// A Surveyed is a member with its answer to a survey.
type Surveyed struct {
	proof.Contact
	*wire.Surveyed
}

// Count returns how many open members gave an answer for the i'th holding of a survey.
func Count(members []Surveyed, i int, answer wire.Custody) (n int) {
	for _, m := range members {
		if m.Open && m.Custody[i] == answer {
			n++
		}
	}
	return n
}

const (
	// CallTimeout is how long a call may go without progress.
	CallTimeout  = 3 * time.Second
	AfterFailure = 2 * time.Second // the least rest for a job that failed
	// GatherFor lets a job that has been woken wait for more of the same.
	GatherFor = 50 * time.Millisecond
)

// Poll sends one request to several peers, and yields their answers until enough have given
// a reply and the rest have had as long again. So the dead do not cost a timeout every time.
func Poll(link rpc.Link, peers []proof.Contact, request wire.Message, enough int, timeout time.Duration) iter.Seq[rpc.Answer] {
	return func(yield func(rpc.Answer) bool) {
		for _, peer := range peers {
			link.Ask(peer, request, timeout)
		}
		start := link.Now()
		for left, until := len(peers), start.Add(rpc.Forever); left > 0; {
			a, ok := link.Next(until)
			if ok && a.Request != request {
				continue // it is left over from an earlier step
			}
			if left--; !ok || !yield(a) {
				return
			}
			if a.Err != nil {
				continue
			}
			if enough--; enough == 0 {
				until = link.Now().Add(max(link.Now().Sub(start), GatherFor))
			}
		}
	}
}

const (
	// PacedBatch proofs are checked in a few milliseconds, which a read can wait.
	PacedBatch = 24
	// These are about the lengths of a proof and of a listed item.
	ProofBytes, ItemBytes = 1500, 80
)
