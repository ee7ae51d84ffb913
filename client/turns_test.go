package client_test

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A sluice holds the requests for pieces until it is opened.
type sluice struct {
	rpc.Caller
	opened chan struct{}
}

func (s sluice) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	if !rpc.Is[*wire.FetchPiece](request) {
		s.Caller.Go(to, request, timeout, done)
		return
	}
	go func() {
		<-s.opened
		s.Caller.Go(to, request, timeout, done)
	}()
}

func TestLargeReadsThatBeginTogetherAfterSmallOnesQueueAndEndWell(t *testing.T) {
	n, large, opened := labtest.Start(t, localnet.DefaultPlan(4, 1)), bytes.Repeat([]byte("page"), proof.MaxBlockBytes/4), make(chan struct{})
	n.Put("small", []byte("note"))
	n.Put("large", large)
	network, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller { return sluice{c, opened} }})
	n.Must(err)
	defer network.Close()
	reader := network.Client(n.Owner, nil).AllowCaveats()
	for range 100 {
		n.Eventually("the small block is read", func() bool {
			_, err := reader.Get(t.Context(), "small", client.GetOptions{})
			return err == nil
		})
	}

	var readers sync.WaitGroup
	defer readers.Wait()
	defer close(opened)
	for range 24 {
		readers.Go(func() {
			if b, err := reader.Get(t.Context(), "large", client.GetOptions{}); err != nil || !bytes.Equal(b.Data, large) {
				t.Errorf("a large read gives other bytes, or %v", err)
			}
		})
	}
	n.Eventually("a read waits for its turn", func() bool { return network.Setbacks()["queued"] > 0 || t.Failed() })
}
