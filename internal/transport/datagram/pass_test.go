package datagram

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/proof"
)

// honouring starts a server that takes the pass "good".
func honouring(t *testing.T, handle func(*Call)) Target {
	keys := newKeys()
	s, err := Listen(keys, loopback, Host{
		Handle: handle, Observe: func(time.Time, flow.Flight) {}, Knows: func(proof.Key) bool { return false }, Counters: new(flow.Counters),
		Honours: func(_ proof.Key, _ netip.Addr, pass []byte) (until time.Time) {
			if string(pass) == "good" {
				until = time.Now().Add(time.Hour)
			}
			return until
		},
	})
	must(t, err)
	t.Cleanup(func() { s.Close() })
	return Target{keys.self, localAddr(s.socket.conn)}
}

func TestAPassBringsALongReplyAtTheFirstAsking(t *testing.T) {
	server := honouring(t, sized)
	for pass, good := range map[string]bool{"good": true, "bad": false} {
		c := newClient(t)
		c.Present([]byte(pass))
		mustGet(t, c, server, 64<<10)
		if challenged := c.Peers.Setbacks[flow.Challenged].Load() > 0; challenged == good || c.PassRefused() == good {
			t.Errorf("with a %s pass: challenged is %v, and refused is %v", pass, challenged, c.PassRefused())
		}
	}
}

// The attacker had the victim's address until lately, or has recorded the victim's asks.
func TestAnAddressThatAcknowledgesNothingIsSentOnlySoMuchOnPasses(t *testing.T) {
	server := honouring(t, sized)
	sent := 0
	flood := func() {
		for i := range 60 {
			a := asking(1 << 20)
			a.call, a.pass = uint64(i), []byte("good")
			answers, _ := newStranger(t, newKeys(), server).exchange(a, false)
			for _, answer := range answers {
				if answer.kind == fragment {
					sent++
				}
			}
		}
	}
	if flood(); sent == 0 || sent > maxUnacknowledged {
		t.Fatalf("%d fragments were sent", sent)
	}
	owner, a := newStranger(t, newKeys(), server), asking(1)
	answers, _ := owner.exchange(a, false)
	a.cookie, sent = answers[0].cookie, 0
	owner.exchange(a, false)
	if flood(); sent == 0 {
		t.Fatal("a cookie from the address did not renew its credit")
	}
}

func TestAReplyThatIsNoLongerWantedIsNotSent(t *testing.T) {
	held := make(chan *Call, 1)
	server := honouring(t, func(c *Call) {
		c.Hold()
		held <- c
	})
	c, ended := newClient(t), make(chan error, 1)
	c.Present([]byte("good"))
	wanted, abandon := context.WithCancel(t.Context())
	c.Go(Request{To: server, Body: be.AppendUint32(nil, 64<<10), Long: true, Bulk: true, Timeout: patience, Wanted: wanted, Done: func(_ []byte, err error) { ended <- err }})
	call := <-held
	until := func(mu *sync.Mutex, done func() bool) {
		for ok := false; !ok; time.Sleep(time.Millisecond) {
			mu.Lock()
			ok = done()
			mu.Unlock()
		}
	}
	until(&c.mu, func() bool { return !c.heard.IsZero() })
	abandon()
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	until(&call.mu, func() bool { return call.want == nil })
	if sized(call); call.sent > 0 {
		t.Errorf("%d fragments were sent", call.sent)
	}
}

// An ask may name the parity in each of its spans. All of those packets must count against what a pass lets be sent.
func TestRepeatedParitiesCountAgainstAPass(t *testing.T) {
	slow.EvenIfShort(t)
	keys, bearer := newKeys(), newKeys()
	s, err := Listen(keys, loopback, Host{
		Handle: sized, Knows: func(proof.Key) bool { return false }, Counters: new(flow.Counters),
		Honours: func(proof.Key, netip.Addr, []byte) time.Time { return time.Now().Add(time.Hour) },
	})
	must(t, err)
	defer s.Close()
	pair, err := bearer.derive(keys.self)
	must(t, err)
	victim, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(localAddr(s.socket.conn)))
	must(t, err)
	defer victim.Close()

	full, packet := 0, make([]byte, packetBytes)
	for call := range uint64(maxUnacknowledged) {
		a := ask{call: call, want: slices.Repeat([]span{paritySpan}, maxSpans), request: be.AppendUint32(nil, 64<<10), pass: []byte{1}}
		victim.Write(bearer.appendAsk(nil, pair, a, false))
		victim.SetReadDeadline(time.Now().Add(3 * time.Millisecond))
		for n, err := victim.Read(packet); err == nil; n, err = victim.Read(packet) {
			full += n / packetBytes
		}
	}
	if full > maxUnacknowledged {
		t.Errorf("an address that has returned no cookie was sent %d full packets; docs/datagram.md allows %d", full, maxUnacknowledged)
	}
}
