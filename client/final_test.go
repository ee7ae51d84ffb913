package client_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A dropper loses the requests that a function picks.
type dropper struct {
	rpc.Caller
	loses func(wire.Message) bool
}

func (c dropper) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	if c.loses(request) {
		go done(nil, rpc.ErrUnreachable)
	} else {
		c.Caller.Go(to, request, timeout, done)
	}
}

func censored(t *testing.T, n *labtest.Network, loses func(wire.Message) bool) *client.Client {
	network, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller { return dropper{c, loses} }})
	n.Must(err)
	t.Cleanup(func() { network.Close() })
	return network.Client(n.Owner, nil)
}

func TestNoLogIsFinalUnlessLevel8IsKnownToBeInForce(t *testing.T) {
	slow.Test(t)
	plan := localnet.DefaultPlan(7, 1)
	plan.Rules = 7
	n := labtest.Start(t, plan)
	saved := n.Put("atlas", []byte("maps"))
	c := censored(t, n, func(request wire.Message) bool {
		if rpc.Is[*wire.Seal](request) {
			t.Error("a seal was sent at level 7")
		}
		return false
	})
	if _, err := c.LogWith(t.Context(), "atlas", client.LogOptions{Final: true}); !errors.Is(err, client.ErrBelowLevel8) {
		t.Errorf("a final log at level 7: %v", err)
	}
	n.Eventually("a confirmation at level 7", func() bool { return c.Confirm(t.Context(), "atlas", saved.Revision) == nil })

	cutOff := censored(t, n, rpc.Is[*wire.AskLedger])
	if err := cutOff.Network().RequireLevel8(t.Context()); err == nil || errors.Is(err, client.ErrBelowLevel8) {
		t.Errorf("without the stewards, the level is known: %v", err)
	}
	if _, err := cutOff.Log(t.Context(), "atlas"); err != nil {
		t.Errorf("without the stewards, a plain log gives %v", err)
	}
}

// No honest member has the proposal, so only its writer can know that a liar may.
func TestAClientConfirmsNothingBeneathAWriteThatItHasGivenUpOn(t *testing.T) {
	slow.Test(t)
	n := labtest.Start(t, localnet.DefaultPlan(7, 1))
	saved := n.Put("atlas", []byte("maps"))
	ctx, abort := context.WithCancel(t.Context())
	var aborting atomic.Bool
	c := censored(t, n, func(request wire.Message) bool {
		lost := aborting.Load() && rpc.Is[*wire.Propose](request)
		if lost {
			abort()
		}
		return lost
	})
	n.Eventually("a confirmation", func() bool { return c.Confirm(t.Context(), "atlas", saved.Revision) == nil })
	aborting.Store(true)
	if _, err := c.Delete(ctx, "atlas", client.PutOptions{}); !errors.Is(err, client.ErrUnknown) {
		t.Fatalf("the aborted delete gives %v", err)
	}
	aborting.Store(false)
	if err := c.Confirm(t.Context(), "atlas", saved.Revision); !errors.Is(err, client.ErrConflict) {
		t.Errorf("beneath the aborted delete, a confirmation gives %v", err)
	}
	saved, err := c.Put(t.Context(), "atlas", []byte("maps"), client.PutOptions{})
	n.Must(err)
	n.Eventually("a confirmation above it", func() bool { return c.Confirm(t.Context(), "atlas", saved.Revision) == nil })
}

func TestAnAddThatFindsNothingToDoLeavesNoAbortedWriteToUndoIt(t *testing.T) {
	slow.Test(t)
	n, tree := labtest.Start(t, localnet.DefaultPlan(7, 1)), t.TempDir()
	n.Put("warm", nil)
	n.Must(os.WriteFile(filepath.Join(tree, "map"), []byte("coast"), 0o600))
	owner := n.NewClient()
	add := func() (*archive.Folder, error) {
		return archive.New(owner, 0).Add(t.Context(), tree, "maps", archive.AddOptions{})
	}
	first, err := add()
	n.Must(err)

	ctx, abort := context.WithCancel(t.Context())
	deleter := censored(t, n, func(request wire.Message) bool {
		if rpc.Is[*wire.Publish](request) {
			abort()
		}
		return rpc.Is[*wire.Publish](request)
	})
	if _, err := deleter.Delete(ctx, "maps", client.PutOptions{}); !errors.Is(err, client.ErrUnknown) {
		t.Fatalf("the aborted delete gives %v", err)
	}
	again, err := add()
	if errors.Is(err, client.ErrConflict) { // it has met the delete, and finished it
		again, err = add()
	}
	if err != nil || !again.Block.Revision.After(first.Block.Revision) {
		t.Fatalf("the add has written nothing above the aborted delete: %v", err)
	}
}
