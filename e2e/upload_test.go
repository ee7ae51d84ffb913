package e2e

import (
	"crypto/rand"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/lab/liar"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A scale is a caller that adds up the bytes of its requests.
type scale struct {
	rpc.Caller
	bytes *atomic.Int64
}

func (s scale) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	s.bytes.Add(int64(len(wire.Append(nil, request))))
	s.Caller.Go(to, request, timeout, done)
}

func TestAWriterSendsALargeBlockOnceAndLiarsCannotStopIt(t *testing.T) {
	p := plan(7)
	p.Timing.Audit = never
	n := start(t, p)
	n.save("atlas", "first")
	var sent atomic.Int64
	network, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller { return scale{c, &sent} }})
	n.Must(err)
	defer network.Close()
	// put returns the bytes sent for each byte of the block.
	put := func(o client.PutOptions) (*client.Block, float64) {
		data := make([]byte, proof.MaxBlockBytes)
		rand.Read(data)
		sent.Store(0)
		saved, err := network.Client(n.Owner, nil).Put(t.Context(), "atlas", data, o)
		n.Must(err)
		n.read(saved.Proof, client.GetOptions{})
		return saved, float64(sent.Load()) / float64(len(data))
	}

	saved, share := put(client.PutOptions{})
	saved, conditionalShare := put(client.PutOptions{IfRevision: saved.Revision})
	if share > 1.3 || conditionalShare > 1.3 {
		t.Errorf("it sent %.2f bytes for each, and %.2f with a condition", share, conditionalShare)
	}
	n.awaitCopies(saved.Proof)

	members := n.Members("atlas")
	n.Must(members[0].Lie(t.Context(), liar.Corrupt), members[1].Lie(t.Context(), liar.Withhold))
	if saved, share = put(client.PutOptions{}); share > 2 {
		t.Errorf("with two liars it sent %.2f bytes for each", share)
	}
	n.awaitCopies(saved.Proof)
}
