package localnet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"lanternpost.org/lanternpost/internal/transport"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
)

// ErrTwin reports that the same network is running from another folder.
var ErrTwin = errors.New("another copy of this network is running on this machine; " +
	"the two have the same keys, and would write to each other, so stop that one first")

// twinPatience is how long a node has to answer. On loopback a handshake takes milliseconds.
const twinPatience = 3 * time.Second

// checkNotRunning asks whoever has these nodes' addresses whether they have their keys too. That finds the
// twins that hold no claim: nodes that were started by hand, or by an earlier release.
func (n *Network) checkNotRunning(nodes []*Node) error {
	if len(nodes) == 0 {
		return nil
	}
	caller, err := transport.New(transport.Config{Network: n.Genesis.Network, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	defer caller.Close()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	link := rpc.NewLink(ctx, caller)
	for _, node := range nodes {
		if contact, err := node.contact(); err == nil { // or else it had no address, and nobody can be there
			link.Ask(contact, new(wire.AskWaiting), twinPatience)
		}
	}
	for until := link.Now().Add(twinPatience); link.Waiting() > 0; {
		a, ok := link.Next(until)
		if !ok {
			break
		}
		_, err := rpc.As[*wire.Waiting](a)
		if _, refuses := errors.AsType[*wire.Failure](err); err == nil || refuses {
			return fmt.Errorf("%w: its node %s answers", ErrTwin, a.From.ID.Short())
		}
	}
	return nil
}
