package datagram

import (
	"net/netip"
	"slices"
)

// crowdShift leaves the bits above it in a call's number to say which client of a crowd made the call.
const crowdShift = 40

// A Crowd is many clients on one socket. It lets one machine load a server with more callers than the machine has ports.
type Crowd struct {
	clients []*Client
	socket  *socket
}

// NewCrowd opens a socket for one client of each keyring.
func NewCrowd(keys []*Keyring) (*Crowd, error) {
	s, err := openSocket(netip.AddrPort{}, true)
	if err != nil {
		return nil, err
	}
	s.refused = func(netip.AddrPort) {} // the calls time out instead
	crowd := &Crowd{socket: s}
	for i, k := range keys {
		c := clientOn(k, s)
		c.next = uint64(i) << crowdShift
		crowd.clients = append(crowd.clients, c)
	}
	go s.receive(crowd.receive)
	return crowd, nil
}

// Go starts a call as the i'th client. See [Client.Go].
func (c *Crowd) Go(i int, r Request) { c.clients[i].Go(r) }

// Close closes the socket. Calls in progress fail when they next send.
func (c *Crowd) Close() error { return c.socket.conn.Close() }

func (c *Crowd) receive(d delivery) {
	for packet := range slices.Chunk(d.packets, max(d.size, 1)) {
		if len(packet) < answerOverhead {
			continue
		}
		if i := be.Uint64(packet[1:]) >> crowdShift; i < uint64(len(c.clients)) {
			d.packets = packet
			c.clients[i].receive(d)
		}
	}
}
