package client_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/proof"
)

func TestAProgramWhoseOwnWritesFailDoesNotCallTheNetworkOK(t *testing.T) {
	t.Parallel()
	plan := localnet.DefaultPlan(4, 1)
	long := proof.Duration(time.Hour)
	plan.Timing.Lease, plan.Timing.Handover, plan.Timing.Release = long, 2*long, 2*long
	n := labtest.Start(t, plan)
	c := n.NewClient()
	put := func(ctx context.Context) error {
		_, err := c.Put(ctx, "atlas", []byte("draft"), client.PutOptions{})
		return err
	}
	complains := func() bool {
		status, err := c.Network().Status(t.Context())
		n.Must(err)
		return status.State != client.OK && slices.ContainsFunc(status.Reasons, func(r string) bool { return strings.Contains(r, "not saved") })
	}
	n.Eventually("a write is saved", func() bool { return put(t.Context()) == nil })

	for _, peer := range n.Peers() {
		n.Must(peer.Pause())
	}
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := put(brief); !errors.Is(err, client.ErrUnknown) && !errors.Is(err, client.ErrRefused) {
		t.Fatalf("a write to paused peers gives %v", err)
	}
	for _, peer := range n.Peers() {
		n.Must(peer.Resume())
	}
	if !complains() {
		t.Error("the verdict does not tell of the write that failed")
	}
	n.Eventually("a write is saved again", func() bool { return put(t.Context()) == nil })
	if complains() {
		t.Error("the verdict still tells of it after a write was saved")
	}
}
