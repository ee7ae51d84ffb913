package steward_test

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestStrangersAtTheConsensusPortsDoNotKeepAStewardFromRejoining(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.start(n.stewards...)
	returning := n.stewards[0]
	returning.stop()
	returning.config.ConsensusListen = n.freeAddress() // so that it must be the one who calls
	for i := range 1000 {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, byte(i/250), byte(1+i%250))}}
		for _, d := range n.stewards[1:] {
			go func() {
				for ; t.Context().Err() == nil; time.Sleep(time.Second) {
					if c, err := dialer.DialContext(t.Context(), "tcp", d.Consensus); err == nil {
						io.Copy(io.Discard, c)
						c.Close()
					}
				}
			}()
		}
	}
	time.Sleep(time.Second)
	n.start(returning)
	n.stewards[1].stop() // so that nothing is agreed without the one that has returned
	n.join(returning, 1)
}
