package datagram

import (
	"testing"
	"time"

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
