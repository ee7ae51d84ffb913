//go:build linux

package wantest

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"
)

func TestALinkSendsAtItsSpeedAndDropsWhatItCannotQueue(t *testing.T) {
	var s shaper
	var sent int
	var last time.Time
	start := time.Now()
	for i := range 10_000 { // 120 Mbit/s for a second
		if left, ok := s.admit(make(packet, mtu), start.Add(time.Duration(i)*100*time.Microsecond), 12e6, 50*time.Millisecond); ok {
			sent, last = sent+1, left
		}
	}
	if sent != 1050 || last.Sub(start) != 1050*time.Millisecond {
		t.Errorf("%d packets had left after %v", sent, last.Sub(start))
	}
}

func listen(t *testing.T, n *Network, addr string, link Link) (conn *net.UDPConn) {
	h, err := n.AddHost(addr, link)
	if err != nil {
		t.Skip(err)
	}
	if err := h.Do(func() (err error) {
		conn, err = net.ListenUDP("udp4", &net.UDPAddr{IP: net.ParseIP(addr), Port: 7})
		return err
	}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestSendersShareADownlinkAndEachHasItsOwnPath(t *testing.T) {
	const each, packetTime = 20, time.Millisecond
	delays := map[string]time.Duration{"192.0.2.1": 10 * time.Millisecond, "192.0.2.2": 100 * time.Millisecond}
	n := &Network{Path: func(from, _ netip.Addr) (time.Duration, bool) {
		delay, ok := delays[from.String()]
		return delay + rand.N(5*time.Millisecond), !ok
	}}
	t.Cleanup(n.Close)
	receiver := listen(t, n, "192.0.2.9", Link{DownBitsPerSecond: 8e6, Queue: time.Second})
	var senders []*net.UDPConn
	for _, addr := range []string{"192.0.2.3", "192.0.2.2", "192.0.2.1"} {
		senders = append(senders, listen(t, n, addr, Link{}))
	}
	start := time.Now()
	for _, sender := range senders {
		for i := range byte(each) {
			sender.WriteTo(append(make([]byte, 999), i), receiver.LocalAddr())
		}
	}
	receiver.SetDeadline(start.Add(time.Minute))
	got := make(map[string]int)
	for range len(delays) * each {
		payload := make([]byte, 1000)
		_, from, err := receiver.ReadFromUDP(payload)
		if err != nil {
			t.Fatal(err)
		}
		sender, number := from.IP.String(), int(payload[999])
		delay, ok := delays[sender]
		if took := time.Since(start); !ok || number != got[sender] || took < delay+time.Duration(number+1)*packetTime {
			t.Fatalf("packet %d from %s came after %v, behind %d others", number, sender, took, got[sender])
		}
		got[sender]++
	}
}
