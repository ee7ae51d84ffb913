package client_test

import (
	"context"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/storage/floors"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// slowPages holds back each page of a log for a quarter of the time that a call may go without progress.
type slowPages struct{ rpc.Caller }

func (s slowPages) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	if rpc.Is[*wire.Log](request) {
		time.AfterFunc(client.DefaultTimeout/4, func() { s.Caller.Go(to, request, timeout, done) })
	} else {
		s.Caller.Go(to, request, timeout, done)
	}
}

func TestALongLogIsNotCutOffWhileItsPagesKeepComing(t *testing.T) {
	slow.Test(t)
	n := labtest.Start(t, localnet.DefaultPlan(4, 1))
	const revisions = 5 * wire.MaxProofs
	for range revisions {
		n.Put("atlas", nil)
	}
	network, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller { return slowPages{c} }})
	n.Must(err)
	defer network.Close()
	if log, err := network.Client(n.Owner, floors.InMemory()).AllowCaveats().Log(t.Context(), "atlas"); len(log) < revisions {
		t.Errorf("%d revisions, and the error %v", len(log), err)
	}

	n.Put("note", nil)
	quick, err := client.Dial(client.Config{Genesis: n.Genesis})
	n.Must(err)
	defer quick.Close()
	for name, want := range map[string]int{"atlas": 1, "note": 0} {
		calls := 0
		_, err := quick.Client(n.Owner, floors.InMemory()).AllowCaveats().LogWith(t.Context(), name, client.LogOptions{Long: func(context.Context) { calls++ }})
		if err != nil || calls != want {
			t.Errorf("%s was called long %d times, with the error %v", name, calls, err)
		}
	}
}
