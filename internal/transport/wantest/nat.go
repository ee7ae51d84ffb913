//go:build linux

package wantest

import (
	"encoding/binary"
	"net/netip"
	"sync"

	"golang.org/x/sys/unix"
)

// A nat is of the kind in most homes. It gives each private port one public
// port, and silently drops packets from any address and port not yet sent to.
type nat struct {
	private netip.Addr

	mu     sync.Mutex
	public netip.Addr
	opened map[flow]bool

	symmetric bool   // the public port differs for each remote address, so no hole can be punched
	forwarded uint16 // a port that is open to all, under its own number
}

type flow struct {
	protocol byte
	port     uint16 // the public one
	remote   netip.AddrPort
}

// translate turns a private port into a public one, and back.
func (n *nat) translate(port uint16, remote netip.AddrPort) uint16 {
	switch {
	case port == n.forwarded:
		return port
	case n.symmetric:
		port ^= uint16(remote.Addr().As4()[3])
	}
	return port ^ 0x1555
}

// renumber forgets every flow, and returns the former public address.
func (n *nat) renumber(public netip.Addr) (former netip.Addr) {
	n.mu.Lock()
	defer n.mu.Unlock()
	former, n.public, n.opened = n.public, public, make(map[flow]bool)
	return former
}

func (n *nat) out(p packet) {
	n.mu.Lock()
	defer n.mu.Unlock()
	port := n.translate(p.end(source).Port(), p.end(destination))
	n.opened[flow{p.protocol(), port, p.end(destination)}] = true
	p.setEnd(source, netip.AddrPortFrom(n.public, port))
}

func (n *nat) in(p packet) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	port := p.end(destination).Port()
	ok := port == n.forwarded || n.opened[flow{p.protocol(), port, p.end(source)}]
	p.setEnd(destination, netip.AddrPortFrom(n.private, n.translate(port, p.end(source))))
	return ok
}

// MakeSymmetric has the host's NAT use another public port for each remote address.
func (h *Host) MakeSymmetric() {
	h.nat.mu.Lock()
	defer h.nat.mu.Unlock()
	h.nat.symmetric = true
}

// Forward has the host's NAT pass on whatever comes to a port.
func (h *Host) Forward(port uint16) {
	h.nat.mu.Lock()
	defer h.nat.mu.Unlock()
	h.nat.forwarded = port
}

// A packet is an IPv4 packet without options.
type packet []byte

const (
	source, destination = 0, 1
	ipHeaderBytes       = 20
)

var be = binary.BigEndian

func (p packet) protocol() byte { return p[9] }

func (p packet) isTCPOrUDP() bool {
	return p[0] == 0x45 && (p.protocol() == unix.IPPROTO_TCP || p.protocol() == unix.IPPROTO_UDP)
}

func (p packet) end(which int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(p[12+4*which:])), be.Uint16(p[ipHeaderBytes+2*which:]))
}

func (p packet) setEnd(which int, to netip.AddrPort) {
	ipSum, sum := p[10:], p[ipHeaderBytes+16:]
	if p.protocol() == unix.IPPROTO_UDP {
		sum = p[ipHeaderBytes+6:]
	}
	ip := to.Addr().AsSlice()
	patch(p[12+4*which:], be.Uint16(ip), ipSum, sum)
	patch(p[14+4*which:], be.Uint16(ip[2:]), ipSum, sum)
	patch(p[ipHeaderBytes+2*which:], to.Port(), sum)
}

// patch sets a 16-bit field, and mends the checksums that cover it (RFC 1624).
func patch(field []byte, value uint16, checksums ...[]byte) {
	for _, checksum := range checksums {
		sum := uint32(^be.Uint16(checksum)) + uint32(^be.Uint16(field)) + uint32(value)
		sum = sum&0xffff + sum>>16
		be.PutUint16(checksum, ^uint16(sum+sum>>16))
	}
	be.PutUint16(field, value)
}

func (p packet) isUDP() bool { return p.protocol() == unix.IPPROTO_UDP }
