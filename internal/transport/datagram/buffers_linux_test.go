package datagram

import (
	"net/netip"
	"testing"
)

func TestACapOnBuffersReachesTheSocket(t *testing.T) {
	const capBytes = 100_000 // below any kernel's own
	CapBuffers(capBytes)
	defer CapBuffers(0)
	s, err := openSocket(netip.MustParseAddrPort("127.0.0.1:0"), false)
	if err != nil {
		t.Fatal(err)
	}
	defer s.conn.Close()
	if want := 2 * capBytes / kernelPacketBytes; s.capacity != want { // the kernel doubles it
		t.Errorf("there is room for %d packets, want %d", s.capacity, want)
	}
}
