package datagram

import (
	"net"
	"net/netip"
	"time"
)

const (
	// maxBatch packets fit in the 64 KB that the kernel takes in one call.
	maxBatch = 52
	// socketBufferBytes is asked for; the system may grant less.
	socketBufferBytes = 4 << 20
)

// A socket sends and receives UDP in batches, where the system can.
//
// Its send(to, packets) takes packets laid end to end, all full but the last,
// and drops them rather than wait. Its receive(handle) passes on what arrives
// until the socket is closed.
type socket struct {
	conn     *net.UDPConn
	capacity int                  // how many packets can wait to be received
	refused  func(netip.AddrPort) // for a client: told of addresses that cannot be reached
	platform
}

// A delivery is packets from one sender, all of size bytes but the last, in memory that will be reused.
type delivery struct {
	from    netip.AddrPort
	packets []byte
	size    int
	arrived time.Time // at a server's socket, by the wall clock; zero if the system does not say
}

// openSocket binds addr, or any port of any address for a client.
func openSocket(addr netip.AddrPort, client bool) (*socket, error) {
	network := "udp6"
	if client {
		network = "udp"
	} else if addr.Addr().Is4() {
		network = "udp4"
	}
	conn, err := net.ListenUDP(network, net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return nil, err
	}
	conn.SetReadBuffer(bufferBytes())
	conn.SetWriteBuffer(bufferBytes())
	s := &socket{conn: conn, capacity: maxWindow}
	if err := s.tune(client); err != nil {
		conn.Close()
		return nil, err
	}
	return s, nil
}

// CheckBuffer returns an error if the system caps a socket's buffer below what this package asks for.
// Linux does that silently. Everything still works, but bursts lose packets.
func CheckBuffer() error { return checkBuffer(socketBufferBytes) }

// age returns how long a delivery has waited to be read, as far as the system says.
// The stamp is by the wall clock, so an age that only a step of that clock could explain counts for none.
func (d delivery) age(now time.Time) time.Duration {
	if age := now.Sub(d.arrived); age > 0 && age < cookieLife {
		return age
	}
	return 0
}
