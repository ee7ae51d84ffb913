package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// This file has what up and demo share: starting a network on this machine.

// startPatience allows a resumed network to write off what it has lost.
const startPatience = 3 * time.Minute

// pollInterval is how long a command rests before it looks or tries again.
const pollInterval = 100 * time.Millisecond

const withoutPeers = "--without-peers"

// startNodes runs this same program as each of the nodes.
func startNodes(n *localnet.Network, nodes []*localnet.Node) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	for _, node := range nodes {
		args := []string{string(node.Role), "--home", node.Dir, "--genesis", n.GenesisFor(node), "--listen", node.Listen}
		if node.Role == localnet.Steward {
			args = append(args, "--consensus", node.Consensus)
			// A founding that was interrupted has left no peer with an epoch. Folders that are gone show nothing of the kind.
			if n.PeersGone || !home.Unused(node.Dir) && !n.HasWitness() && len(n.GonePeers()) == 0 {
				args = append(args, withoutPeers)
			}
			for _, lost := range n.LostStewards {
				if lost.Name != node.Name {
					args = append(args, "--without", lost.ID.String())
				}
			}
		} else {
			args = append(args, "--invitation", invitation(n, record.Offer{For: record.ForPeers}))
		}
		cmd := exec.Command(program, args...)
		cmd.Env = localnet.Environ(node.Role, len(n.All(localnet.Peer)))
		if err := n.Start(node, cmd); err != nil {
			return err
		}
		// Scripts start a node again by these, and what was known of the peers holds for this start alone.
		node.Argv = slices.DeleteFunc(slices.Clone(node.Argv), func(arg string) bool { return arg == withoutPeers })
	}
	return nil
}

// localQuotaBytes is for the collection of a local network, where the disk is the owner's own. Seven copies of it are more than one machine holds.
const localQuotaBytes = 10e12

func invitation(n *localnet.Network, offer record.Offer) string {
	offer.Uses = 1
	return record.Invite(n.Genesis.Network, n.Owner, proof.NewSecret(), offer).String()
}

// These report a network that runs, and refuses the writes that would show it to be ready.
var (
	errNoRoom  = errors.New("the network has no room for writes") // a disk is full, or the quota is spent
	errRefusal = errors.New("the collection takes no writes")     // as when it is frozen
)

// awaitWrites registers the network's collection if it is new, and returns once every cohort has saved a block in it.
func awaitWrites(ctx context.Context, n *localnet.Network, c *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	token := invitation(n, record.Offer{For: record.ForCollections, QuotaBytes: localQuotaBytes})
	replaced := false
	register := func(ctx context.Context) error {
		// To register again would lift a quota that the stewards have set.
		if r, err := c.Registration(ctx); !errors.Is(err, client.ErrAbsent) {
			replaced = err == nil && r.Owner != n.Owner.Key() // so the home's key can try no write
			return err
		}
		_, _, err := register(ctx, c, token, home.RecoveryPath(n.Dir), nil)
		return err
	}
	if err := insist(ctx, register); err != nil || replaced {
		return err
	}
	var working []proof.Prefix
	for i, covered := 0, 0.0; covered < 1; i++ {
		name := probeName(i)
		id := proof.NewBlockID(c.Collection(), name)
		if slices.ContainsFunc(working, func(p proof.Prefix) bool { return p.Contains(id) }) {
			continue
		}
		var b *client.Block
		var refusal error
		err := insist(ctx, func(ctx context.Context) (err error) {
			b, err = c.Put(ctx, name, nil, client.PutOptions{})
			if errors.Is(err, client.ErrForbidden) && (errors.Is(err, wire.ErrFull) || errors.Is(err, wire.ErrQuota)) {
				refusal, err = fmt.Errorf("%w: %w", errNoRoom, err), nil
			} else if errors.Is(err, client.ErrForbidden) && errors.Is(err, wire.ErrForbidden) {
				refusal, err = fmt.Errorf("%w: %w", errRefusal, err), nil
			}
			return err
		})
		if err := errors.Join(err, refusal); err != nil {
			return err
		}
		prefix := b.Proof.Charter.Prefix
		working = append(working, prefix)
		covered += prefix.Share()
	}
	return nil
}

// probeName names a block that awaitWrites may write. It always writes the first.
func probeName(i int) string { return fmt.Sprintf(".lanternpost/up/%d", i) }

// readPatience allows peers to open their stores. A read waits for no steward.
const readPatience = 30 * time.Second

// awaitReads returns once the peers of a resumed network answer a read, with whatever caveat.
func awaitReads(ctx context.Context, c *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	return insist(ctx, func(ctx context.Context) error {
		if b, err := c.Get(ctx, probeName(0), client.GetOptions{}); b == nil && !errors.Is(err, client.ErrAbsent) && !errors.Is(err, client.ErrDeleted) {
			return err
		}
		return nil
	})
}

// insist calls f until it succeeds or ctx ends, with more time for each attempt.
func insist(ctx context.Context, f func(context.Context) error) error {
	for limit := 3 * time.Second; ; limit += time.Second {
		attempt, cancel := context.WithTimeout(ctx, limit)
		err := f(attempt)
		cancel()
		if err == nil {
			return nil
		}
		if cause := pause(ctx, pollInterval); cause != nil {
			return fmt.Errorf("%w (the last attempt: %w)", cause, err)
		}
	}
}

// pause waits for d, unless ctx ends first.
func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(d):
		return nil
	}
}
