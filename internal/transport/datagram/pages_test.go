package datagram

import (
	"testing"
	"time"
)

func TestShortPagesDoNotWaitAsIfTheyWereBlocks(t *testing.T) {
	c := newClient(t)
	p, err := c.path(Target{newKeys().self, loopback})
	must(t, err)
	c.mu.Lock()
	defer c.mu.Unlock()
	now, ofBlocks := time.Now(), c.window.usual
	for range 32 * 7 {
		c.start(Request{Body: []byte{1}, Long: true, Bulk: true, Page: true, Timeout: time.Hour, Done: func([]byte, error) {}}, p, now)
	}
	if begun := len(c.calls) - len(c.waiting); begun > 32 {
		t.Errorf("%d pages are asked for before any length is known", begun)
	}
	trips := 0
	for ; len(c.calls) > 0; trips++ {
		var flight []*call
		for _, call := range c.calls {
			if !call.started.IsZero() {
				flight = append(flight, call)
			}
		}
		for _, call := range flight {
			c.gather(call, answer{kind: fragment, length: 1, data: []byte{1}}, false, now)
			c.admit(now)
		}
	}
	if trips > 3 || c.window.usual != ofBlocks {
		t.Errorf("the pages took %d round trips, and the guess for a block went from %v to %v", trips, ofBlocks, c.window.usual)
	}
}
