//go:build !linux

package datagram

import (
	"errors"
	"net"
	"net/netip"
	"slices"
)

type platform struct{}

func (s *socket) tune(bool) error { return nil }

func checkBuffer(int) error { return nil }

func (s *socket) send(to netip.AddrPort, packets []byte) error {
	for packet := range slices.Chunk(packets, packetBytes) {
		if _, err := s.conn.WriteToUDPAddrPort(packet, to); err != nil {
			return err
		}
	}
	return nil
}

func (s *socket) receive(handle func(delivery)) {
	buf := make([]byte, packetBytes)
	for {
		n, from, err := s.conn.ReadFromUDPAddrPort(buf)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			handle(delivery{from: from, packets: buf[:n], size: n})
		}
	}
}
