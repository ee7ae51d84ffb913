package e2e

import (
	"context"
	"crypto/rand"
	"sync"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// askGreedily begins twenty calls a second, and asks for each reply three times over, whatever has arrived.
func (c *rawCaller) askGreedily(ctx context.Context, request wire.Message) {
	encoded, packet := wire.Append(nil, request), make([]byte, 2048)
	for newest := uint64(100); ctx.Err() == nil; newest++ {
		c.number = newest
		c.ask(512, encoded, nil)
		for c.number = newest - 5; c.number < newest; c.number++ {
			c.ask(512, nil, nil)
		}
		c.number = newest - 20
		c.ask(0, nil, nil)
		c.conn.SetReadDeadline(time.Now().Add(time.Second / 20))
		for n, err := c.conn.Read(packet); err == nil; n, err = c.conn.Read(packet) {
			if body, err := c.pair.Open(nil, packet[9:21], packet[21:n], packet[:9]); err == nil {
				c.cookie = [12]byte(body[1:])
			}
		}
	}
}

// One stranger asks each member for a large block, with no regard for loss. Their
// shapers know their lines, and must keep a share of them for another reader.
func TestOneGreedyReaderDoesNotStarveTheOthers(t *testing.T) {
	slow.Test(t)
	if !inOwnNamespace(t, "link set lo down") { // as the delay line wants it
		return
	}
	p := plan(7)
	p.Timing = proof.PublicTiming()
	n := labtest.StartOn(t, p, &testbed.WAN{RoundTrips: [][]time.Duration{{50 * time.Millisecond}}, Mbit: []float64{20}})
	large := make([]byte, proof.MaxBlockBytes)
	rand.Read(large)
	n.Put("small", large[:32<<10])
	ref, honest := n.Put("large", large).Proof.Proposal.Ref(), n.NewClient()
	for range 20 {
		_, err := honest.Get(t.Context(), "large", client.GetOptions{})
		n.Must(err)
	}
	route, err := n.Locate(t.Context(), ref.Block)
	n.Must(err)

	ctx, stop := context.WithCancel(t.Context())
	var attacks sync.WaitGroup
	var strangers []*rawCaller
	began := time.Now()
	for _, member := range route.Contacts() {
		stranger := newRawCaller(t, n.Genesis.Network, member)
		strangers = append(strangers, stranger)
		attacks.Go(func() { stranger.askGreedily(ctx, &wire.Fetch{Ref: ref, MaxBytes: proof.MaxBlockBytes}) })
	}
	time.Sleep(2 * time.Second)
	var slowest time.Duration
	for ; time.Since(began) < 20*time.Second; time.Sleep(time.Second) {
		start := time.Now()
		if _, err := honest.Get(t.Context(), "small", client.GetOptions{}); err != nil {
			t.Error(err)
		}
		slowest = max(slowest, time.Since(start))
	}
	stop()
	attacks.Wait()
	if slowest > 2*time.Second {
		t.Errorf("a read of 32 KB took %v, while each member got %d KB of asks a second", slowest.Round(time.Millisecond), strangers[0].bytes/int(time.Since(began).Seconds())>>10)
	}
}
