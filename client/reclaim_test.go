package client_test

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A logCounter notes the blocks whose logs are asked for.
type logCounter struct {
	rpc.Caller
	blocks *sync.Map
}

func (l logCounter) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	if log, ok := request.(*wire.Log); ok {
		l.blocks.Store(log.Block, nil)
	}
	l.Caller.Go(to, request, timeout, done)
}

func TestASweepFindsEveryOrderDespiteLiarsAndReadsNoLogInVain(t *testing.T) {
	slow.EvenIfShort(t)
	n, ctx, dir := labtest.Start(t, localnet.DefaultPlan(7, 1)), t.Context(), t.TempDir()
	key, offer := proof.NewSecret(), record.Offer{For: record.ForCollections, QuotaBytes: 1 << 30, Uses: 1}
	owner := n.NewClient().Network().Client(key, nil)
	_, err := owner.Register(ctx, record.Invite(n.Genesis.Network, n.Owner, proof.NewSecret(), offer).String(), client.RegisterOptions{Retention: new(time.Hour)})
	n.Must(err)
	put := func(name string, data []byte) *client.Block {
		b, err := owner.Put(ctx, name, data, client.PutOptions{})
		n.Must(err)
		return b
	}
	n.Must(os.WriteFile(dir+"/page", make([]byte, 200<<10), 0o644))
	_, err = archive.New(owner, 0).Add(ctx, dir, "folder", archive.AddOptions{})
	n.Must(err)
	for i := range 10 {
		put(fmt.Sprint("plain ", i/2), make([]byte, i))
	}
	for _, name := range []string{"deleted", "empty", "written again"} {
		put(name, []byte(name[len("empty"):]))
		_, err := owner.Delete(ctx, name, client.PutOptions{})
		n.Must(err)
	}
	put("written again", []byte("text"))
	_, err = owner.Put(ctx, "pruned", []byte("second"), client.PutOptions{PruneThrough: put("pruned", []byte("first")).Revision})
	n.Must(err)
	put("pruned", []byte("third"))

	var logged sync.Map
	var edit atomic.Pointer[meddling]
	edit.Store(new(meddling(func(from proof.Key, _ *wire.ListNames, list *wire.Names) {
		for i := 0; i < len(list.Blocks) && (from == n.Peers()[0].ID || from == n.Peers()[1].ID); i++ {
			list.Blocks[i].Past = wire.Past{}
		}
	})))
	network, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller { return logCounter{meddler{c, &edit}, &logged} }})
	n.Must(err)
	defer network.Close()
	var names []string
	n.Eventually("the orders are confirmed", func() bool {
		orders, err := archive.New(network.Client(key, nil), 0).Orders(ctx)
		for i := 0; i < len(orders) && err == nil; i++ {
			names = append(names, orders[i].Name)
		}
		return err == nil
	})
	if names = slices.Compact(names); !slices.Equal(names, []string{"deleted", "empty", "pruned"}) {
		t.Errorf("there are orders on %q", names)
	}
	for _, name := range append(names, "folder") {
		logged.Delete(proof.NewBlockID(key.Key(), name))
	}
	for block := range logged.Range {
		t.Errorf("the log of %v was read", block)
	}
}
