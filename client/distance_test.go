package client_test

import (
	"errors"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// farNodes turns down every request after a round trip.
type farNodes struct{ trip time.Duration }

func (f farNodes) Go(_ proof.Contact, _ wire.Message, _ time.Duration, done func(wire.Message, error)) {
	time.AfterFunc(f.trip, func() { done(wire.Fail(wire.ErrMissing), nil) })
}

func TestDistantNodesAreNotTakenForADeadLine(t *testing.T) {
	const trip = 1500 * time.Millisecond
	n := prooftest.New(5, 7)
	network, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(rpc.Caller) rpc.Caller { return farNodes{trip} }})
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	ctx, cancel := client.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if _, err := network.Client(n.Owner, nil).Get(ctx, "atlas", client.GetOptions{}); errors.Is(err, client.ErrOffline) {
		t.Errorf("every node answers within %v, and the read gives %v", trip, err)
	}
}
