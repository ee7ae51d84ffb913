package datagram

import (
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
)

func TestAPatientRequestIsRepeatedOnlyAFewTimes(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	var swamped atomic.Bool
	var asks atomic.Int64
	_, to := listen(t, newKeys(), loopback, func(c *Call) {
		if swamped.Load() {
			asks.Add(1)
			c.Ignore()
		} else {
			sized(c)
		}
	})
	crowd, err := NewCrowd([]*Keyring{newKeys(), newKeys()})
	must(t, err)
	defer crowd.Close()
	call := func(timeout time.Duration) error {
		done := make(chan error, 1)
		crowd.Go(1, Request{To: to, Body: be.AppendUint32(nil, 1), Patient: true, Timeout: timeout, Done: func(_ []byte, err error) { done <- err }})
		return <-done
	}
	must(t, call(patience))
	swamped.Store(true)
	if err := call(2 * time.Second); err == nil || asks.Load() < 2 || asks.Load() > 5 {
		t.Errorf("it was sent %d times, and ended with %v", asks.Load(), err)
	}
}
