package client

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A deadEnd counts requests, and sends none.
type deadEnd struct{ requests int }

func (d *deadEnd) Go(_ proof.Contact, _ wire.Message, _ time.Duration, done func(wire.Message, error)) {
	d.requests++
	done(nil, rpc.ErrUnreachable)
}

func TestAClientAsksForAPassOnlyWhileItHasDatagrams(t *testing.T) {
	var stewards deadEnd
	n, err := Dial(Config{Genesis: prooftest.New(5, 7).Genesis, WrapCaller: func(rpc.Caller) rpc.Caller { return &stewards }})
	if err != nil {
		t.Fatal(err)
	}
	defer n.Close()
	for _, dropped := range []bool{true, false} {
		n.quorum.Peers().NoDatagrams.Store(dropped)
		n.renewPass()
		if n.renewing.Wait(); stewards.requests > 0 == dropped {
			t.Errorf("with UDP dropped: %v, it has made %d requests", dropped, stewards.requests)
		}
	}
}
