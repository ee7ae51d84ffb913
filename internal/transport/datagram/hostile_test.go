package datagram

import (
	"crypto/cipher"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/proof"
)

// A handServer is a target whose every answer a test writes by hand.
type handServer struct {
	Target
	keys *Keyring
	conn *net.UDPConn
	pair cipher.AEAD
}

func newHandServer(t *testing.T, caller *Client) *handServer {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(loopback))
	must(t, err)
	conn.SetReadBuffer(socketBufferBytes)
	t.Cleanup(func() { conn.Close() })
	s := &handServer{keys: newKeys(), conn: conn}
	s.Target = Target{s.keys.self, localAddr(conn)}
	s.pair, err = s.keys.derive(caller.keys.self)
	must(t, err)
	return s
}

func (s *handServer) next(t *testing.T) (ask, netip.AddrPort) {
	packet := make([]byte, packetBytes)
	s.conn.SetReadDeadline(time.Now().Add(patience))
	n, from, err := s.conn.ReadFromUDPAddrPort(packet)
	must(t, err)
	body, _ := open(s.pair, packet[:n], askClearBytes)
	a, _ := parseAsk(body)
	return a, from
}

func (s *handServer) answer(to netip.AddrPort, call uint64, a answer) int {
	n, _ := s.conn.WriteToUDPAddrPort(s.keys.appendAnswer(nil, s.pair, call, a), to)
	return n
}

// A target that says "wait" and "again" by turns must not have a long request sent to it, or to whatever
// address it has announced, without end. Nothing controls the congestion of those packets.
func TestATargetCannotHaveARequestRepeatedWithoutEnd(t *testing.T) {
	if knownbug.OpenTimed(t, "transport-14") {
		return
	}
	c := newClient(t)
	liar, done := newHandServer(t, c), make(chan struct{})
	c.Go(Request{To: liar.Target, Body: noise(9<<10, 0), Long: true, Timeout: 2 * time.Second, Done: func([]byte, error) { close(done) }})
	first, caller := liar.next(t)

	var drawn atomic.Int64
	go func() {
		for packet := make([]byte, packetBytes); ; {
			n, err := liar.conn.Read(packet)
			if drawn.Add(int64(n)); err != nil {
				return
			}
		}
	}()
	sent := 0
	for range 1000 {
		sent += liar.answer(caller, first.call, answer{kind: wait}) + liar.answer(caller, first.call, answer{kind: again})
		time.Sleep(time.Millisecond)
	}
	<-done
	if most := 100 * (9 << 10); drawn.Load() > int64(most) {
		t.Errorf("%d KB of answers made the caller send %d KB for one request of 9 KB", sent>>10, drawn.Load()>>10)
	}
}

// Calls are numbered in order, so a target can answer one that is still waiting for room in the
// window and has never been sent. That must not be taken for a round trip.
func TestAnAnswerToAnUnsentCallIsNoRoundTrip(t *testing.T) {
	if knownbug.OpenTimed(t, "transport-14") {
		return
	}
	c := newClient(t)
	_, honest := listen(t, newKeys(), loopback, sized)
	mustGet(t, c, honest, 1)
	liar, mute := newHandServer(t, c), newHandServer(t, c)
	ignore := func([]byte, error) {}

	c.Go(Request{To: liar.Target, Body: []byte("head"), Timeout: patience, Done: ignore})
	head, caller := liar.next(t)
	const busy = 40 // reads that fill the window
	for range busy {
		c.Go(Request{To: mute.Target, Body: []byte("piece"), Long: true, Bulk: true, Timeout: patience, Done: ignore})
	}
	c.Go(Request{To: liar.Target, Body: []byte("piece"), Long: true, Bulk: true, Timeout: patience, Done: ignore})
	for later := range uint64(busy + 1) {
		liar.answer(caller, head.call+1+later, answer{kind: wait})
	}
	time.Sleep(200 * time.Millisecond)

	if trip := c.Peers.RoundTrip(proof.Key{9}); trip.Smoothed > time.Second || trip.Variation.Abs() > time.Second {
		t.Errorf("the client now expects a round trip of %v, give or take %v, of any peer that it has not met", trip.Smoothed, trip.Variation)
	}
}
