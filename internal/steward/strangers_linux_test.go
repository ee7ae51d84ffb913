package steward_test

import (
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/proof"
)

func TestStrangersAtTheConsensusPortsDoNotKeepAStewardFromRejoining(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	n := newNetwork(t)
	n.start(n.stewards...)
	var strangers []net.IP
	for i := range 1000 {
		strangers = append(strangers, net.IPv4(127, 1, byte(i/250), byte(1+i%250)))
	}
	n.rejoinDespite(strangers)
	n.stewards[1].stop() // so that nothing is agreed without the one that has returned
	n.join(n.stewards[0], 1)
}

func TestOneStewardCannotHoldTheOthersConsensusPorts(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	liar := net.IPv4(127, 2, 0, 1)
	n := newNetwork(t, func(g *proof.Genesis) { g.Stewards[3].Consensus = liar.String() + ":1" })
	n.start(n.stewards...)
	n.stewards[3].stop() // the others know it now, and go on calling its address
	time.Sleep(time.Second)
	n.stewards = n.stewards[:3]
	n.rejoinDespite(slices.Repeat([]net.IP{liar}, 1000))
	n.join(n.stewards[0], 1)
}

// rejoinDespite restarts the first steward while idle connections from some addresses wait at the others' consensus ports.
func (n *network) rejoinDespite(callers []net.IP) {
	returning := n.stewards[0]
	returning.stop()
	returning.config.ConsensusListen = n.freeAddress() // so that it must be the one who calls
	for _, from := range callers {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}
		for _, d := range n.stewards[1:] {
			go func() {
				for ; n.Context().Err() == nil; time.Sleep(time.Second) {
					if c, err := dialer.DialContext(n.Context(), "tcp", d.Consensus); err == nil {
						io.Copy(io.Discard, c)
						c.Close()
					}
				}
			}()
		}
	}
	time.Sleep(time.Second)
	n.start(returning)
}
