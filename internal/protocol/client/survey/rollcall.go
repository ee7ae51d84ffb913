package survey

import (
	"errors"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// callRoll returns the members whose stores the stewards have judged since they started. Any other's list may come from a restored backup.
func callRoll(link rpc.Link, routes []*quorum.Route) (judged map[proof.Key]bool) {
	judged = make(map[proof.Key]bool)
	// A peer refuses every question of a handover until its store has been judged. This one names no term, so it has no effect.
	poll(link, members(routes, nil), new(wire.AskClosed), func(a rpc.Answer) {
		_, err := rpc.As[*wire.Closed](a)
		judged[a.From.ID] = errors.Is(err, wire.ErrMissing)
	})
	return judged
}
