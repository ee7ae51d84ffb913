package membership

import (
	"time"

	"lanternpost.org/lanternpost/proof"
)

// One block seats all the founders. If tens of thousands then fetched their seats at once, their retries
// would swamp the stewards for good. So they take turns. See journal/scale.md.
const (
	// foundersAtOnce is a little more than we have seen the stewards take without turns.
	foundersAtOnce = 4096
	// founderGap keeps the founders' reports to about a quarter of the transactions that the ledger can take.
	founderGap = 6 * time.Millisecond
	// foundingTerms allows for a few epochs that register collections before the founding.
	foundingTerms = 8
)

// FoundingTurns returns when the first and the last of the founders fetch their seats, counted from when they hear of them.
// The first wait for a lease, in which the stewards get over the founding block.
func FoundingTurns(g *proof.Genesis) (first, last time.Duration) {
	if g.FoundingPeers <= foundersAtOnce {
		return 0, 0
	}
	first = g.Timing.Lease.Std()
	return first, first + time.Duration(g.FoundingPeers)*founderGap
}

// untilTurn returns how long to wait before a seat of some term is fetched. It needs a.mu.
func (a *Agent) untilTurn(term proof.Term) time.Duration {
	if first, last := FoundingTurns(a.genesis); last > 0 && a.turn == 0 && term <= foundingTerms && len(a.Member.Routes()) == 0 {
		a.turn = a.Member.Uptime() + first + a.upTo(last-first)
	}
	return max(a.turn-a.Member.Uptime(), 0)
}
