//go:build linux

package transport

import (
	"fmt"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/transport/wantest"
	"lanternpost.org/lanternpost/proof"
)

func init() { roles["narrowServer"] = playNarrowServer }

// playNarrowServer starts one node, then reports what it knows of its uplink whenever asked.
func playNarrowServer(parent *talk) error {
	var listen string
	if err := parent.Decode(&listen); err != nil {
		return err
	}
	n, err := New(Config{Network: network, Listen: []string{listen}})
	if err != nil {
		return err
	}
	n.Serve(library)
	err = parent.Encode([]proof.Contact{contact(n)})
	for err == nil {
		if err = parent.Decode(new(any)); err == nil {
			speed, _ := n.Uplink()
			err = parent.Encode(speed)
		}
	}
	return err
}

// The shaper, the caches, the guesses and a peer's capacity all go by the speed of the
// uplink. So a node must learn it from its readers on any line that is supported.
func TestANodeLearnsTheSpeedOfANarrowUplink(t *testing.T) {
	slow.Test(t)
	for _, mbit := range []float64{1, 2, 4, 8} {
		t.Run(fmt.Sprint(mbit, "Mbit"), func(t *testing.T) {
			wan := newWAN(t)
			link := wantest.Link{Delay: 25 * time.Millisecond, BitsPerSecond: 50e6, Queue: 50 * time.Millisecond}
			reader := cast(t, wan.AddHost("192.0.2.2", link), "coldReader")
			link.BitsPerSecond = mbit * 1e6
			server := cast(t, wan.AddHost("192.0.2.1", link), "narrowServer")
			r := coldRead{Cohort: ask[[]proof.Contact](t, server, "/ip4/192.0.2.1/tcp/0"), Bytes: 64 << 10}
			const reads = 15
			for range reads {
				ask[cost](t, reader, r)
			}
			if have := ask[float64](t, server, nil) * 8 / 1e6; have < mbit/4 || have > 2*mbit {
				t.Errorf("after %d replies of 64 KB that each filled a line of %v Mbit/s, the node takes its speed for %.2f (0 is unknown, and so unlimited)", reads, mbit, have)
			}
		})
	}
}
