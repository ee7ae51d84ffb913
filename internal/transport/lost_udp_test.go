package transport

import (
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A firewall stands between one caller and a node. It passes all of TCP, and the datagrams that are no longer than a limit.
type firewall struct {
	contact proof.Contact
	longest atomic.Int64
	oneWay  atomic.Bool // the limit is only for replies
}

func newFirewall(t *testing.T, reply wire.Message) *firewall {
	s := server(t, rpc.HandlerFunc(func(proof.Key, wire.Message) wire.Message { return reply }))
	f := &firewall{contact: proof.Contact{ID: s.self, Addrs: reserved(t)}}
	f.longest.Store(1 << 16)
	inside, _ := datagramAddr(s.Addrs())
	outside, _ := datagramAddr(f.contact.Addrs)
	udp, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(outside))
	must(t, err)
	tcp, err := net.Listen("tcp", outside.String())
	must(t, err)
	t.Cleanup(func() { udp.Close(); tcp.Close() })
	go func() {
		var caller netip.AddrPort
		for packet := make([]byte, 2048); ; {
			switch size, from, err := udp.ReadFromUDPAddrPort(packet); {
			case err != nil:
				return
			case int64(size) > f.longest.Load() && (from == inside || !f.oneWay.Load()):
			case from == inside:
				udp.WriteToUDPAddrPort(packet[:size], caller)
			default:
				caller = from
				udp.WriteToUDPAddrPort(packet[:size], inside)
			}
		}
	}()
	go func() {
		for near, err := tcp.Accept(); err == nil; near, err = tcp.Accept() {
			if far, err := net.Dial("tcp", inside.String()); err == nil {
				go func() { io.Copy(near, far); near.Close() }()
				go func() { io.Copy(far, near); far.Close() }()
			}
		}
	}()
	return f
}

func TestANodeThatLosesUDPIsReachedByStreamWhileOthersAnswer(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	for name, test := range map[string]struct {
		request wire.Message
		longest int64
	}{
		"a steward":                 {new(wire.Heartbeat), 0},
		"a member":                  {new(wire.Reserve), 0},
		"only full packets are cut": {&wire.Propose{Bytes: content[:2200]}, 1180},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, other, c := newFirewall(t, new(wire.Done)), server(t, library), start(t, Config{Callers: func() int { return 7 }}, nil)
			call := func() {
				t.Helper()
				must(t, (<-begin(c, f.contact, test.request, 10*time.Second)).Err)
			}
			streamed := c.datagrams.Peers.Setbacks[flow.Streamed].Load
			call()
			must(t, fetch(c, contact(other), 1))
			f.longest.Store(test.longest)
			call()
			if c.datagrams.Peers.NoDatagrams.Load() {
				t.Error("the caller's own line is blamed")
			}
			first := streamed()
			if call(); streamed() == first {
				t.Error("the next call went by datagram")
			}

			f.longest.Store(1 << 16)
			for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
				before := streamed()
				if call(); streamed() == before {
					break
				} else if time.Since(began) > patience {
					t.Fatal("datagrams are never taken up again")
				}
			}
		})
	}
}

func TestACohortIsReachedByStreamIfOnlyFullRepliesAreDropped(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	c := start(t, Config{}, nil)
	var cohort []*firewall
	for range 7 {
		f := newFirewall(t, &wire.Bytes{Bytes: content[:900]})
		f.oneWay.Store(true)
		must(t, (<-begin(c, f.contact, new(wire.Query), patience)).Err)
		f.longest.Store(800)
		cohort = append(cohort, f)
	}
	var answers []<-chan rpc.Answer
	for _, f := range cohort {
		answers = append(answers, begin(c, f.contact, new(wire.Query), 10*time.Second))
	}
	for _, a := range answers {
		must(t, (<-a).Err)
	}
}
