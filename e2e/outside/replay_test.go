package outside

import (
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

// An eavesdropper passes datagrams on to one peer, and keeps those that callers send.
type eavesdropper struct {
	target string

	mu       sync.Mutex
	asks     [][]byte
	answered int // bytes
}

// listenAtOneOf returns the first address that next offers whose UDP port is free, and a socket there.
// The system chooses a TCP port without regard to the UDP port with the same number.
func listenAtOneOf(t *testing.T, next func() string) (string, net.PacketConn) {
	for {
		addr := next()
		socket, err := net.ListenPacket("udp", addr)
		if !errors.Is(err, syscall.EADDRINUSE) {
			must(t, err)
			return addr, socket
		}
	}
}

func TestAnEavesdropperPassesOverAPortThatIsTaken(t *testing.T) {
	_, taken := listenAtOneOf(t, func() string { return "127.0.0.1:0" })
	defer taken.Close()
	offers := []string{taken.LocalAddr().String(), "127.0.0.1:0"}
	_, free := listenAtOneOf(t, func() (addr string) {
		addr, offers = offers[0], offers[1:]
		return addr
	})
	free.Close()
}

func (e *eavesdropper) listen(t *testing.T, front net.PacketConn) {
	t.Cleanup(func() { front.Close() })
	go func() {
		backs := map[string]net.Conn{}
		for packet := make([]byte, 2048); ; {
			size, caller, err := front.ReadFrom(packet)
			if err != nil {
				return
			}
			back := backs[caller.String()]
			if back == nil {
				if back, err = net.Dial("udp", e.target); err != nil {
					continue
				}
				backs[caller.String()] = back
				defer back.Close()
				go e.passBack(back, front, caller)
			}
			e.mu.Lock()
			e.asks = append(e.asks, slices.Clone(packet[:size]))
			e.mu.Unlock()
			back.Write(packet[:size])
		}
	}()
}

func (e *eavesdropper) passBack(back net.Conn, front net.PacketConn, caller net.Addr) {
	for packet := make([]byte, 2048); ; {
		size, err := back.Read(packet)
		if err != nil {
			return
		}
		e.mu.Lock()
		e.answered += size
		e.mu.Unlock()
		front.WriteTo(packet[:size], caller)
	}
}

// replay sends what was overheard from another address, and counts the bytes each way.
func (e *eavesdropper) replay(t *testing.T) (sent, received, overheard int) {
	e.mu.Lock()
	asks, overheard := slices.Clone(e.asks), e.answered
	e.mu.Unlock()
	dialer := net.Dialer{LocalAddr: &net.UDPAddr{IP: net.ParseIP(newAddress())}}
	victim, err := dialer.Dial("udp", e.target)
	must(t, err)
	defer victim.Close()
	drain := func(quiet time.Duration) {
		for packet := make([]byte, 2048); ; {
			victim.SetReadDeadline(time.Now().Add(quiet))
			size, err := victim.Read(packet)
			if err != nil {
				return
			}
			received += size
		}
	}
	for _, ask := range asks {
		size, _ := victim.Write(ask)
		sent += size
		drain(time.Millisecond)
	}
	drain(500 * time.Millisecond)
	return sent, received, overheard
}

// A reader with a pass fetches large blocks. Its packets, sent again in the name of a bystander, must not bring the blocks down on that.
func TestOverheardReadsCannotBeTurnedOnABystander(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	l := n.newRecord()
	var m meddler
	m.calm.Store(true)
	var spies []*eavesdropper
	peers := n.withRole("peer")
	n.kill(peers...)
	for _, peer := range peers {
		spy := &eavesdropper{target: peer.Argv[slices.Index(peer.Argv, "--listen")+1]}
		front, socket := listenAtOneOf(t, func() string { return m.front(t, spy.target) })
		spy.listen(t, socket)
		spies, peer.Argv = append(spies, spy), append(peer.Argv, "--announce", front)
	}
	n.start(peers...)
	l.save("letter", 60_000)
	l.save("poster", mib)
	reader := n.newShell()
	for _, spy := range spies {
		spy.mu.Lock()
		spy.asks, spy.answered = nil, 0
		spy.mu.Unlock()
	}
	for i := range 8 {
		l.call(reader, &call{Client: "reader", Op: get, Block: []string{"letter", "poster"}[i%2]}, 0)
	}
	total := 0
	for _, spy := range spies {
		sent, received, overheard := spy.replay(t)
		t.Logf("%d bytes brought the reader %d, and the bystander %d", sent, overheard, received)
		if total += overheard; received > 3*sent {
			t.Errorf("%s sent the bystander over three times as much as it was sent", spy.target)
		}
	}
	if total < mib {
		t.Errorf("only %d bytes were read by datagram, so this shows nothing", total)
	}
}
