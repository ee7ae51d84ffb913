package datagram

import (
	"errors"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// A cache that is being filled is such a target. Readers who took it for dead would all turn to the members that are to fill it.
func TestATargetThatSaysWaitOutlastsAShortTimeoutButNotForEver(t *testing.T) {
	slow.EvenIfShort(t)
	const timeout, length = 500 * time.Millisecond, 64 << 10
	t.Parallel()
	_, to := listen(t, newKeys(), loopback, func(c *Call) {
		switch c.Hold(); be.Uint32(c.Request) {
		case 1:
			sized(c)
		case length:
			time.AfterFunc(2*timeout, func() { sized(c) })
		}
	})
	c := newClient(t)
	mustGet(t, c, to, 1)
	if _, err := get(c, to, length, timeout); err != nil {
		t.Errorf("a reply that was held: %v", err)
	}
	if _, err := get(c, to, length+1, timeout); !errors.Is(err, ErrTimeout) {
		t.Errorf("a reply that never came: %v", err)
	}
}
