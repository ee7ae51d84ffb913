package datagram

import (
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/flow"
)

// The server never replies. It only tells the caller to wait, and so only when the request is repeated.
func TestBeingToldToWaitDoesNotClearAMemberOfSilence(t *testing.T) {
	_, to := listen(t, newKeys(), loopback, func(*Call) {})
	c := newClient(t)
	c.Peers.Note(to.ID, func(p *flow.Peer) { p.Silent = true })
	if _, err := get(c, to, 1, 2*time.Second); err == nil {
		t.Fatal("the call has had a reply")
	}
	if p := c.Peers.Get(to.ID); !p.Silent {
		t.Errorf("a member that has never replied counts as answering, with a round trip of %v", p.Smoothed)
	}
}

// The server drops the asks of its second call until they have been repeated for over a second, and then answers one at once.
func TestAsksThatAMemberDropsDoNotBecomeItsRoundTrip(t *testing.T) {
	if knownbug.Open(t, "transport-468", "a read would wait") {
		return
	}
	var asks atomic.Int32
	_, to := listen(t, newKeys(), loopback, func(call *Call) {
		if n := asks.Add(1); n > 1 && n < 7 {
			call.Ignore()
		} else {
			call.Reply([]byte{1}, func(bool) {})
		}
	})
	c := newClient(t)
	for asks.Load() < 7 {
		if _, err := get(c, to, 1, 10*time.Second); err != nil {
			t.Fatal(err)
		}
	}
	if patience := c.Peers.Patience(c.Peers.Get(to.ID)); patience > time.Second {
		t.Errorf("a read would wait %v for a member on loopback", patience)
	}
}
