// Package release brings strays, the copies outside a peer's seats, to today's cohort, and drops them against
// receipts. It also drops proposals that came to nothing. No other part of repair deletes what may be the last bytes.
//
// A holder is pressed if it is leaving, or has under a fifth of its disk or its limit left. One that is not pressed
// keeps a copy that some member does not take, and offers it ever more rarely, down to once in a grace. Other strays go
// as follows.
//
//   - What an order has pruned goes at once, so the holder keeps asking f+1 members for such orders. It drops the order
//     itself in the same round if the members prove that they hold it, or say that they have pruned it in turn.
//   - For a proposal that it has only voted for, it fetches the proof if any member has it. Otherwise it drops the
//     proposal when the members say that they have none, by the same rule as for a copy.
//   - A proof without bytes goes once the members have taken it in nine sweeps, and still lack it.
//   - Bytes that are set aside stay until the holder has got good ones from the cohort.
//
// Once a holder has dropped a proposal that a handover would copy, it no longer hands over to late members of that
// term.
package release

import (
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/certify"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/fetch"
	"lanternpost.org/lanternpost/proof"
)

// A Releaser is one peer's part in that, as a holder and as a member.
type Releaser struct {
	*core.Core
	certifier *certify.Certifier
	fetcher   *fetch.Fetcher
	wake      func()

	state       state
	expirer     expirer
	closedSeats map[proof.Prefix]proof.Term
	undropped   undropped
}

// New returns a Releaser, which calls wake when it has found that the peer's seats have changed.
func New(c *core.Core, certifier *certify.Certifier, fetcher *fetch.Fetcher, wake func()) *Releaser {
	return &Releaser{Core: c, certifier: certifier, fetcher: fetcher, wake: wake, state: state{silent: make(map[proof.Key]int)}}
}
