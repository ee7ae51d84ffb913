package localnet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost.org/lanternpost/internal/transport/p2p"
)

// ErrTwin reports that the same network is running from another folder.
var ErrTwin = errors.New("another copy of this network is running on this machine; " +
	"the two have the same keys, and would write to each other, so stop that one first")

// twinPatience is how long a node has to answer. On loopback a handshake takes milliseconds.
const twinPatience = 3 * time.Second

// checkNotRunning asks whoever has these nodes' addresses whether they have their keys too. That finds the
// twins that hold no claim: nodes that were started by hand, or by an earlier release.
func (n *Network) checkNotRunning(nodes []*Node, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	checks, ctx := errgroup.WithContext(ctx)
	for _, node := range nodes {
		checks.Go(func() error {
			switch err := p2p.CheckKey(ctx, node.Listen, node.ID); {
			case err == nil:
				return fmt.Errorf("%w: its node %s answers", ErrTwin, node.ID.Short())
			case errors.Is(err, context.DeadlineExceeded) && takenForUDP(node.Listen):
				return fmt.Errorf("a program has %s and is silent, as a suspended node would be; if it is one, %w", node.Listen, ErrTwin)
			}
			return nil
		})
	}
	return checks.Wait()
}

// takenForUDP tells a node, which has its port for both TCP and UDP, from most other programs.
func takenForUDP(addr string) bool {
	c, err := net.ListenPacket("udp", addr)
	if err == nil {
		c.Close()
	}
	return err != nil
}
