package datagram

import (
	"bytes"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
)

func TestALongRequestArrivesWholeAndOnlyFromAVerifiedCaller(t *testing.T) {
	slow.EvenIfShort(t)
	_, server := listen(t, newKeys(), loopback, func(c *Call) {
		if len(c.Request) > MaxRequestBytes && !c.Verified {
			t.Error("the parts of an unverified request were kept")
		}
		c.Reply(c.Request, func(bool) {})
	})
	random := rand.New(rand.NewPCG(1, 2))
	var lossy atomic.Bool
	to, c := meddle(t, server, func(packet []byte) [][]byte {
		if lossy.Load() && packet[0] == askByte && random.IntN(5) == 0 {
			return nil
		}
		return [][]byte{packet}
	}), newClient(t)
	for i, length := range []int{5000, MaxRequestBytes + 1, 2 * MaxRequestBytes, MaxLongRequestBytes, 5000, 5000, 5000, 5000} {
		request, done := noise(length, byte(i)), make(chan struct{})
		c.Go(Request{To: to, Body: request, Long: true, Timeout: patience, Done: func(reply []byte, err error) {
			if err != nil || !bytes.Equal(reply, request) {
				t.Errorf("sent %d bytes, and %d came back: %v", length, len(reply), err)
			}
			close(done)
		}})
		<-done
		lossy.Store(true)
	}
}
