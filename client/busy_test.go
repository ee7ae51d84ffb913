package client_test

import (
	"sync"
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

// A shedder stands for overloaded members whose queues happen to turn away every request for one block, for a while.
type shedder struct {
	rpc.Caller
	block proof.BlockID
	until time.Time
}

func (s shedder) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	var block proof.BlockID
	switch r := request.(type) {
	case *wire.Propose:
		block = r.Proposal.Block()
	case *wire.Query:
		block = r.Block
	case *wire.Guess:
		block = r.Block
	}
	if block == s.block && time.Now().Before(s.until) {
		go done(&wire.Failure{Reason: wire.ErrBusy}, nil)
		return
	}
	s.Caller.Go(to, request, timeout, done)
}

func TestACallThatIsTurnedAwayWaitsOnlyWhileOthersOfItsKindAreServed(t *testing.T) {
	slow.Test(t)
	n := labtest.Start(t, localnet.DefaultPlan(4, 1))
	type call func(c *client.Client, name string) error
	put := func(c *client.Client, name string) error {
		_, err := c.Put(t.Context(), name, []byte("text"), client.PutOptions{})
		return err
	}
	get := func(c *client.Client, name string) error {
		_, err := c.Get(t.Context(), name, client.GetOptions{})
		return err
	}
	var cases sync.WaitGroup
	defer cases.Wait()
	for name, c := range map[string]struct {
		unlucky, others call
		succeeds        bool
	}{"put among puts": {put, put, true}, "get among gets": {get, get, true}, "put among gets": {put, get, false}} {
		n.Put(name, nil)
		n.Put("beside "+name, nil)
		until := time.Now().Add(client.DefaultTimeout * 3 / 2)
		if !c.succeeds {
			until = until.Add(time.Minute)
		}
		network, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller {
			return shedder{c, proof.NewBlockID(n.Owner.Key(), name), until}
		}})
		n.Must(err)
		cases.Go(func() {
			defer network.Close()
			caller, ended := network.Client(n.Owner, floors.InMemory()).AllowCaveats(), make(chan error, 1)
			go func() { ended <- c.unlucky(caller, name) }()
			for len(ended) == 0 {
				c.others(caller, "beside "+name)
				time.Sleep(50 * time.Millisecond)
			}
			if err := <-ended; (err == nil) != c.succeeds {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}
