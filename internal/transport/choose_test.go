package transport

import (
	"fmt"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func TestReadsNeedNoConnection(t *testing.T) {
	s, c := server(t, library), client(t)
	for _, size := range []int{0, 4 << 10, 64 << 10, proof.MaxBlockBytes} {
		must(t, fetch(c, contact(s), size))
	}
	must(t, (<-begin(c, contact(s), &wire.Done{}, patience)).Err)
	if n := s.Traffic().Connections; n != 0 {
		t.Fatalf("%d connections", n)
	}
}

func TestReadsFromAHostNameNeedNoConnection(t *testing.T) {
	s, c := server(t, library), client(t)
	addr, _ := datagramAddr(s.Addrs())
	addrs, err := Multiaddrs(fmt.Sprint("localhost:", addr.Port()))
	must(t, err)
	must(t, fetch(c, proof.Contact{ID: s.self, Addrs: addrs}, 4<<10))
	if n := s.Traffic().Connections; n != 0 {
		t.Fatalf("%d connections", n)
	}
}

func TestCallsToMoreNamesThanAreRememberedAllEnd(t *testing.T) {
	s, c := server(t, library), client(t)
	c.names.byHost = recent.New[string, *name](1)
	addr, _ := datagramAddr(s.Addrs())
	var wg sync.WaitGroup
	for i := range 100 {
		to := proof.Contact{ID: s.self, Addrs: []string{fmt.Sprintf("/dns%s/localhost/tcp/%d", []string{"", "4"}[i%2], addr.Port())}}
		wg.Go(func() {
			if err := fetch(c, to, 1); err != nil {
				t.Error(err)
			}
		})
	}
	wg.Wait()
}

func TestStreamsCarryWhatDatagramsCannot(t *testing.T) {
	for _, udp := range []string{"refused", "dropped"} {
		t.Run(udp, func(t *testing.T) {
			s := start(t, Config{Listen: reserved(t), StreamsOnly: true}, library)
			if udp == "dropped" {
				addr, _ := datagramAddr(s.Addrs())
				hole, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr))
				must(t, err)
				defer hole.Close()
			}
			c := client(t)
			must(t, fetch(c, contact(s), 1))
			must(t, fetch(c, contact(s), 5000))
		})
	}
}

// A recorded heartbeat must not keep a dead peer alive.
func TestReplayedDatagramReachesNoHandler(t *testing.T) {
	handled := make(chan wire.Message, 10)
	s := server(t, rpc.HandlerFunc(func(_ proof.Key, request wire.Message) wire.Message {
		handled <- request
		return request
	}))
	spy, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer spy.Close()
	addrs, err := Multiaddrs(spy.LocalAddr().String())
	must(t, err)
	begin(client(t), proof.Contact{ID: s.self, Addrs: addrs}, &wire.Heartbeat{}, patience)
	packet := make([]byte, 2000)
	n, err := spy.Read(packet)
	must(t, err)

	addr, _ := datagramAddr(s.Addrs())
	replayer, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(addr))
	must(t, err)
	defer replayer.Close()
	replayer.SetDeadline(time.Now().Add(patience))
	replayer.Write(packet[:n])
	_, err = replayer.Read(packet)
	must(t, err)
	s.Close()
	if len(handled) > 0 {
		t.Fatalf("handled %T", <-handled)
	}
}

func TestDatagramAddr(t *testing.T) {
	for want, addrs := range map[string][]string{
		"192.0.2.1:7":     {"/ip6/2001:db8::1/tcp/7", "/ip4/192.0.2.1/tcp/7", "/ip4/10.0.0.1/tcp/7"},
		"[2001:db8::1]:7": {"/ip4/", "/ip4/192.0.2.1/udp/7/quic-v1", "/dns/example.org/tcp/7", "/ip6/2001:db8::1/tcp/7"},
		"":                {"/ip4/10.0.0.1/tcp/7", "/ip4/192.0.2.1/tcp/7/p2p/relay/p2p-circuit"},
	} {
		if got, ok := datagramAddr(addrs); ok != (want != "") || ok && got.String() != want {
			t.Errorf("%v: got %v, %v; want %q", addrs, got, ok, want)
		}
	}
}

// A cold writer's permit or clearance brings the cookie, so its vote and its publication take one round trip each.
func TestASmallWriteNeedsNoConnectionAndNoRoundTripOfItsOwn(t *testing.T) {
	s := server(t, rpc.HandlerFunc(func(proof.Key, wire.Message) wire.Message { return new(wire.Done) }))
	for _, first := range []wire.Message{new(wire.MayWrite), new(wire.Clearance)} {
		c := client(t)
		for _, request := range []wire.Message{first, &wire.Propose{Bytes: content[:8<<10]}, &wire.Reserve{}} {
			must(t, (<-begin(c, contact(s), request, patience)).Err)
		}
		if streams, challenges := len(c.pipelines), c.datagrams.Peers.Setbacks[flow.Challenged].Load(); streams > 0 || challenges > 0 {
			t.Errorf("after %T it opened %d streams, and was challenged %d times", first, streams, challenges)
		}
	}
}

// A lying guide names an honest member at addresses that take a connection and say nothing. A reader asks a member
// at every address that it hears of. Where calls go by stream, those must not hold up its call to the right address.
func TestFalseAddressesDoNotHoldUpAStreamToTheRightOne(t *testing.T) {
	member, reader := server(t, library), start(t, Config{StreamsOnly: true}, nil)
	lie := proof.Contact{ID: member.self}
	for range proof.MaxAddrs {
		mute, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		defer mute.Close()
		lie.Addrs = append(lie.Addrs, fmt.Sprint("/ip4/127.0.0.1/tcp/", mute.Addr().(*net.TCPAddr).Port))
	}
	const timeout = 4 * time.Second
	begin(reader, lie, query(10), timeout)
	time.Sleep(500 * time.Millisecond)

	began := time.Now()
	if _, err := rpc.As[*wire.Bytes](<-begin(reader, contact(member), query(10), timeout)); err != nil || time.Since(began) > time.Second {
		t.Errorf("the call to the right address ended after %v with: %v", time.Since(began).Round(time.Millisecond), err)
	}
}

// The same holds when guides name many nodes at such addresses.
func TestManyFalseAddressesDoNotHoldUpAStreamToTheRightOne(t *testing.T) {
	const timeout = 4 * time.Second
	member, reader := server(t, library), start(t, Config{StreamsOnly: true}, nil)
	for range 3 * 7 { // three cohorts
		lie := proof.Contact{ID: proof.NewSecret().Key()}
		for range proof.MaxAddrs {
			mute, err := net.Listen("tcp", "127.0.0.1:0")
			must(t, err)
			defer mute.Close()
			lie.Addrs = append(lie.Addrs, fmt.Sprint("/ip4/127.0.0.1/tcp/", mute.Addr().(*net.TCPAddr).Port))
		}
		begin(reader, lie, query(10), timeout)
	}
	time.Sleep(500 * time.Millisecond)

	began := time.Now()
	if _, err := rpc.As[*wire.Bytes](<-begin(reader, contact(member), query(10), timeout)); err != nil || time.Since(began) > time.Second {
		t.Errorf("the call to the right address ended after %v with: %v", time.Since(began).Round(time.Millisecond), err)
	}
}

// The reader's line goes dead when the first fragment of a block arrives, so it never asks for the second flight.
func TestWhatAReaderNeverAsksForIsNotCountedAsSent(t *testing.T) {
	s := server(t, library)
	addr, _ := datagramAddr(s.Addrs())
	line, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer line.Close()
	front, err := Multiaddrs(line.LocalAddr().String())
	must(t, err)
	dead := make(chan struct{})
	go func() {
		defer close(dead)
		var reader netip.AddrPort
		for packet := make([]byte, 2048); ; {
			switch size, from, err := line.ReadFromUDPAddrPort(packet); {
			case err != nil || from == addr && size > 1000:
				return
			case from == addr:
				line.WriteToUDPAddrPort(packet[:size], reader)
			default:
				reader = from
				line.WriteToUDPAddrPort(packet[:size], addr)
			}
		}
	}()
	for begun := false; !begun; { // on a busy machine a reader may give the line up before anything has come
		select {
		case <-begin(client(t), proof.Contact{ID: s.self, Addrs: front}, query(proof.MaxBlockBytes), patience):
		case <-dead:
			begun = true
		}
	}
	if sent := s.Traffic().Out[wire.Read]; sent >= proof.MaxBlockBytes {
		t.Errorf("%d bytes are counted", sent)
	}
}
