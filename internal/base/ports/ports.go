// Package ports finds loopback addresses at which a node can be started again.
package ports

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
)

// Ports come from below the ephemeral range of every common system, so that no
// outgoing connection takes the port of a node that is down for a moment.
const (
	firstPort  = 10240
	endPort    = 32768
	blockPorts = 32
)

// A Pool hands out loopback addresses that no other pool will choose,
// even while nothing listens on them. It claims them in blocks, by listening on
// the first port of each. The zero value is ready for use.
type Pool struct {
	guards map[int]io.Closer // by first port
	next   int               // in the newest block; a block's first port means none is left
}

// Take returns a host:port that is free for both TCP and UDP.
func (p *Pool) Take() (string, error) {
	for range endPort - firstPort {
		if p.next%blockPorts == 0 {
			block := firstPort + blockPorts*rand.N((endPort-firstPort)/blockPorts)
			if p.guards[block] != nil || !p.claim(block) {
				continue
			}
			p.next = block + 1
		}
		addr := loopback(p.next)
		p.next++
		if free(addr) {
			return addr, nil
		}
	}
	return "", errors.New("no free port on loopback")
}

// Retake claims an address from an earlier Take, if it is still to be had.
func (p *Pool) Retake(addr string) bool {
	ap, err := netip.ParseAddrPort(addr)
	block := int(ap.Port()) / blockPorts * blockPorts
	return err == nil && (p.guards[block] != nil || p.claim(block)) && free(addr)
}

// Release gives up every address.
func (p *Pool) Release() {
	for _, guard := range p.guards {
		guard.Close()
	}
	*p = Pool{}
}

func (p *Pool) claim(block int) bool {
	guard, err := net.Listen("tcp", loopback(block))
	if err != nil {
		return false
	}
	if p.guards == nil {
		p.guards = make(map[int]io.Closer)
	}
	p.guards[block] = guard
	return true
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func free(addr string) bool {
	tcp, err := net.Listen("tcp", addr)
	if err != nil {
		return false
	}
	defer tcp.Close()
	udp, err := net.ListenPacket("udp", addr)
	return err == nil && udp.Close() == nil
}
