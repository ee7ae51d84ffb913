package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/transport"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// errPeersGone reports stewards that wait for peers of which nothing is left.
var errPeersGone = errors.New("the stewards wait for peers whose folders are gone, and have heard all the others")

// awaitStuck returns once the stewards of a local network are in a wait that only an operator can end, or ctx is done.
// The error is errPeersGone, or else wraps errNoLedger and has the stewards' own words.
func awaitStuck(ctx context.Context, n *localnet.Network) error {
	node, err := transport.New(transport.Config{Network: n.Genesis.Network, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	defer node.Close()
	link, stewards, timing := rpc.NewLink(ctx, node), n.Council(), &n.Genesis.Timing
	// A wait must be seen twice, a lease apart. A peer that answered the first time has sent several heartbeats by the second.
	for waited, allAnswered := false, false; ; {
		if err := pause(ctx, timing.Lease.Std()); err != nil {
			return err
		}
		answers := council.AskWaiting(link, stewards, waitingTimeout)
		forPeers := blocks(stewards, answers, func(w wire.Wait) bool { return w == wire.WaitForPeers })
		forLedger := blocks(stewards, answers, func(w wire.Wait) bool {
			return w == wire.WaitForLedger || w == wire.WaitForked || w == wire.WaitContradicted
		})
		switch {
		case forPeers && allAnswered:
			if others, known := awaitsOthers(link, stewards, answers, n.GonePeers()); others {
				return noLedger(stewards, answers) // they may be late, and hold an epoch that the stewards lack
			} else if known {
				return errPeersGone
			}
		case forLedger && waited, forPeers && n.HasEndedPeer() && waited: // such a peer may hold an epoch that the stewards lack
			return noLedger(stewards, answers)
		}
		waited, allAnswered = forPeers || forLedger, forPeers && n.AllPeersAnswer(link, waitingTimeout)
	}
}

func noLedger(stewards proof.Council, answers map[proof.Key]*wire.Waiting) error {
	return fmt.Errorf("%w. %s", errNoLedger, strings.TrimSuffix(strings.Join(council.ExplainAll(stewards, answers), " "), "."))
}

// awaitsOthers reports whether a steward waits for a peer that is not among the gone, such as one that has joined from elsewhere.
// That is not known if one of those who waited for peers does not say for which.
func awaitsOthers(link rpc.Link, stewards proof.Council, answers map[proof.Key]*wire.Waiting, gone []proof.Key) (others, known bool) {
	for _, steward := range stewards {
		if answer := answers[steward.ID]; answer == nil || answer.Wait != wire.WaitForPeers {
			continue
		}
		unheard, err := rpc.Call[*wire.Unheard](link, steward.Contact, new(wire.AskUnheard), waitingTimeout)
		if err != nil {
			return false, false
		}
		if unheard.More || slices.ContainsFunc(unheard.Peers, func(id proof.Key) bool { return !slices.Contains(gone, id) }) {
			return true, true
		}
	}
	return false, true
}

// blocks reports whether so many stewards are in some sort of wait that the rest have no quorum.
func blocks(stewards proof.Council, answers map[proof.Key]*wire.Waiting, is func(wire.Wait) bool) bool {
	waiting := 0
	for _, answer := range answers {
		if is(answer.Wait) {
			waiting++
		}
	}
	return len(stewards)-waiting < stewards.Quorum()
}
