package e2e

import (
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/liar"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A scale is a caller that adds up the bytes of its requests, and counts its orders to gather and its bids.
type scale struct {
	rpc.Caller
	*weights
}

type weights struct {
	bytes, orders, bids atomic.Int64
	perByte             time.Duration // that the line takes; zero for loopback's own speed
	laggard             proof.Key     // a member to which long requests take a second longer

	mu     sync.Mutex
	idleAt time.Time
}

func (s scale) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	bytes := len(wire.Append(nil, request))
	s.bytes.Add(int64(bytes))
	if order, ok := request.(*wire.Gather); ok && len(order.Stripes) > 0 {
		s.orders.Add(1)
	} else if rpc.Is[*wire.Propose](request) || rpc.Is[*wire.Reserve](request) {
		s.bids.Add(1)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	wait := max(time.Until(s.idleAt), 0) + time.Duration(bytes)*s.perByte
	s.idleAt = time.Now().Add(wait)
	if to.ID == s.laggard && bytes > wire.PieceBytes {
		wait += time.Second
	} else if s.laggard != (proof.Key{}) && to.ID != s.laggard && rpc.Is[*wire.Publish](request) {
		wait += time.Second / 10 // so that the laggard's answer is the first
	}
	time.AfterFunc(wait, func() { s.Caller.Go(to, request, timeout, done) })
}

// weighedWriter returns a function that saves the largest block over a line, and returns the bytes sent for each byte of it.
func weighedWriter(t *testing.T, n *network, line *weights) func(client.PutOptions) (*client.Block, float64) {
	network, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller { return scale{c, line} }})
	n.Must(err)
	t.Cleanup(func() { network.Close() })
	return func(o client.PutOptions) (*client.Block, float64) {
		data := make([]byte, proof.MaxBlockBytes)
		rand.Read(data)
		line.bytes.Store(0)
		line.orders.Store(0)
		saved, err := network.Client(n.Owner, nil).Put(t.Context(), "atlas", data, o)
		n.Must(err)
		n.read(saved.Proof, client.GetOptions{})
		return saved, float64(line.bytes.Load()) / float64(len(data))
	}
}

func TestAWriterFindsThatItsLineIsFastAndThenSuppliesEveryMember(t *testing.T) {
	slow.EvenIfShort(t)
	p := plan(7)
	p.Timing.Audit = never
	n, line := start(t, p), new(weights)
	n.save("atlas", "first")
	put := weighedWriter(t, n, line)
	for range 3 {
		put(client.PutOptions{})
	}
	saved, share := put(client.PutOptions{})
	if share > 7.1 || line.orders.Load() > 0 {
		t.Errorf("it sent %.2f bytes for each, and %d orders to gather", share, line.orders.Load())
	}
	n.awaitCopies(saved.Proof)
}

func TestAMemberIsNotSentABlockAgainBecauseItsProofHasOvertakenIt(t *testing.T) {
	slow.EvenIfShort(t)
	p := plan(7)
	p.Timing.Audit = never
	n := start(t, p)
	n.save("atlas", "first")
	put := weighedWriter(t, n, &weights{laggard: n.Members("atlas")[0].ID})
	for i := range 8 { // after the first few, the bytes go with the proposal
		if _, share := put(client.PutOptions{}); i >= 3 && share > 7.1 {
			t.Errorf("write %d sent %.2f bytes for each", i, share)
		}
	}
}

func TestASlowWriterSendsALargeBlockOnceAndLiarsCannotStopIt(t *testing.T) {
	slow.EvenIfShort(t)
	p := plan(7)
	p.Timing.Audit = never
	n := start(t, p)
	n.save("atlas", "first")
	put := weighedWriter(t, n, &weights{perByte: 400 * time.Nanosecond}) // 20 Mbit/s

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

func TestAWriteThatIsNotApprovedSignsNoProposal(t *testing.T) {
	slow.EvenIfShort(t)
	n := start(t, plan(7))
	first, line := n.save("atlas", "first"), new(weights)
	network, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller { return scale{c, line} }})
	n.Must(err)
	defer network.Close()
	for _, size := range []int{100, 100_000} {
		for _, parent := range []proof.Revision{{}, first.Revision} {
			asked := 0
			_, err := network.Client(n.Owner, nil).Put(t.Context(), "atlas", make([]byte, size), client.PutOptions{IfRevision: parent, Approve: func() error {
				asked++
				return wire.ErrBusy // after which a write would try again, if members had said it
			}})
			if !errors.Is(err, client.ErrRefused) || !errors.Is(err, wire.ErrBusy) || asked != 1 || line.bids.Load() > 0 {
				t.Errorf("%d bytes on %v: it asked %d times and sent %d bids: %v", size, parent, asked, line.bids.Load(), err)
			}
		}
	}
}
