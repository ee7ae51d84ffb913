package datagram

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/ports"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/proof"
)

const patience = 60 * time.Second

var loopback = netip.MustParseAddrPort("127.0.0.1:0")

// reserved returns an address that stays free while its server is down.
func reserved(t testing.TB) netip.AddrPort {
	var pool ports.Pool
	t.Cleanup(pool.Release)
	addr, err := pool.Take()
	must(t, err)
	return netip.MustParseAddrPort(addr)
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func noise(length int, seed byte) []byte {
	b := make([]byte, length)
	rand.NewChaCha8([32]byte{seed}).Read(b)
	return b
}

func newKeys() *Keyring { return NewKeyring(proof.Hash{1}, proof.NewSecret(), 16) }

func localAddr(c *net.UDPConn) netip.AddrPort { return c.LocalAddr().(*net.UDPAddr).AddrPort() }

func listen(t testing.TB, keys *Keyring, addr netip.AddrPort, handle func(*Call)) (*Server, Target) {
	s, err := Listen(keys, addr, Host{Handle: handle, Observe: func(time.Time, flow.Flight) {}, Knows: func(proof.Key) bool { return false }, Counters: new(flow.Counters)})
	must(t, err)
	t.Cleanup(func() { s.Close() })
	return s, Target{keys.self, localAddr(s.socket.conn)}
}

// sized replies with as much noise as the request names.
func sized(c *Call) { c.Reply(noise(int(be.Uint32(c.Request)), 0), func(bool) {}) }

func newClient(t testing.TB) *Client {
	c, err := NewClient(newKeys())
	must(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func get(c *Client, to Target, length int, timeout time.Duration) (reply []byte, err error) {
	done := make(chan struct{})
	c.Go(Request{To: to, Body: be.AppendUint32(nil, uint32(length)), Long: length > 100, Bulk: length > 100, Timeout: timeout, Done: func(r []byte, e error) {
		reply, err = r, e
		close(done)
	}})
	<-done
	return reply, err
}

func mustGet(t testing.TB, c *Client, to Target, length int) {
	t.Helper()
	if reply, err := get(c, to, length, patience); err != nil || !bytes.Equal(reply, noise(length, 0)) {
		t.Errorf("asked for %d bytes, got %d: %v", length, len(reply), err)
	}
}

// meddle stands between one client and a server. For each packet, it forwards what tamper returns.
func meddle(t testing.TB, server Target, tamper func(packet []byte) [][]byte) Target {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(loopback))
	must(t, err)
	conn.SetReadBuffer(socketBufferBytes)
	t.Cleanup(func() { conn.Close() })
	go func() {
		var client netip.AddrPort
		for buf := make([]byte, 2*packetBytes); ; {
			n, from, err := conn.ReadFromUDPAddrPort(buf)
			if err != nil {
				return
			}
			if from != server.Addr {
				client = from
			}
			for _, packet := range tamper(slices.Clone(buf[:n])) {
				if packet[0] == answerByte {
					conn.WriteToUDPAddrPort(packet, client)
				} else {
					conn.WriteToUDPAddrPort(packet, server.Addr)
				}
			}
		}
	}()
	return Target{server.ID, localAddr(conn)}
}

var lengths = []int{1, fragmentBytes, fragmentBytes + 1, minWindow * fragmentBytes, minWindow*fragmentBytes + 1, 64 << 10, MaxReplyBytes}

func TestRepliesArriveWhole(t *testing.T) {
	_, to := listen(t, newKeys(), loopback, sized)
	c := newClient(t)
	var callers sync.WaitGroup
	for _, length := range slices.Repeat(lengths, 3) {
		callers.Go(func() { mustGet(t, c, to, length) })
	}
	callers.Wait()
}

func TestAClientIsBackloggedForAsLongAsCallsWaitForItsWindow(t *testing.T) {
	const calls, length = 64, 64 << 10
	answer := make(chan struct{})
	_, target := listen(t, newKeys(), netip.MustParseAddrPort("127.0.0.1:0"), func(c *Call) {
		go func() {
			<-answer
			sized(c)
		}()
	})
	c, done := newClient(t), make(chan error, calls)
	for i := range calls {
		c.Go(Request{To: target, Body: be.AppendUint32(nil, length), Long: true, Bulk: true, Timeout: patience, Done: func(_ []byte, err error) { done <- err }})
		if i == 0 && c.Peers.Backlogged.Load() {
			t.Error("one call is a backlog")
		}
	}
	if !c.Peers.Backlogged.Load() {
		t.Error("three windows' worth of calls is no backlog")
	}
	close(answer)
	for range calls {
		must(t, <-done)
	}
	if c.Peers.Backlogged.Load() {
		t.Error("the backlog has outlived its calls")
	}
}

func TestRepliesSurviveABadNetwork(t *testing.T) {
	slow.EvenIfShort(t)
	_, server := listen(t, newKeys(), loopback, sized)
	random := rand.New(rand.NewPCG(1, 2))
	var held [][]byte
	var started atomic.Bool
	to := meddle(t, server, func(packet []byte) (out [][]byte) {
		if !started.Load() {
			return [][]byte{packet}
		}
		switch random.IntN(50) {
		case 0, 1: // lost
		case 2:
			packet[1+random.IntN(len(packet)-1)] ^= 1
			out = [][]byte{packet}
		case 3:
			out = [][]byte{packet[:1+random.IntN(len(packet)-1)]}
		case 4, 5:
			held = append(held, packet)
		case 6, 7:
			out, held = append(held, packet, packet), nil
		default:
			out = [][]byte{packet}
		}
		return out
	})
	c := newClient(t)
	mustGet(t, c, to, 1)
	started.Store(true)
	var callers sync.WaitGroup
	for _, length := range slices.Repeat(lengths, 2) {
		callers.Go(func() { mustGet(t, c, to, length) })
	}
	callers.Wait()
}

func TestTwoRepliesToOneRequestAreNeverMixed(t *testing.T) {
	const length = 3 * fragmentBytes
	var handled atomic.Int32
	_, server := listen(t, newKeys(), loopback, func(c *Call) {
		c.Reply(noise(length, byte(min(handled.Add(1), 2))), func(bool) {})
	})
	answers := 0
	to := meddle(t, server, func(packet []byte) [][]byte {
		if packet[0] == answerByte {
			if answers++; answers == 2 {
				return nil
			}
		}
		return [][]byte{packet}
	})
	if reply, err := get(newClient(t), to, length, patience); err != nil || !bytes.Equal(reply, noise(length, 2)) {
		t.Fatalf("not the second reply: %v", err)
	}
}

func TestOldAnswerDoesNotAnswerANewCall(t *testing.T) {
	_, server := listen(t, newKeys(), loopback, sized)
	var old []byte
	to := meddle(t, server, func(packet []byte) [][]byte {
		switch {
		case packet[0] == askByte:
			return [][]byte{packet}
		case old == nil:
			old = packet
			return [][]byte{packet}
		}
		relabelled := slices.Concat(packet[:9], old[9:])
		return [][]byte{old, relabelled, packet}
	})
	c := newClient(t)
	mustGet(t, c, to, 1)
	mustGet(t, c, to, 2)
}

func TestCallOutlivesARestartOfItsServer(t *testing.T) {
	keys := newKeys()
	first, server := listen(t, keys, reserved(t), sized)
	answers := 0
	to := meddle(t, server, func(packet []byte) [][]byte {
		if answers++; answers == 50 {
			first.Close()
			listen(t, keys, server.Addr, sized)
		}
		return [][]byte{packet}
	})
	mustGet(t, newClient(t), to, MaxReplyBytes)
}

func TestSlowHandlerRunsOnce(t *testing.T) {
	var handled atomic.Int32
	_, to := listen(t, newKeys(), loopback, func(c *Call) {
		if !c.Verified {
			c.Challenge()
			return
		}
		handled.Add(1)
		time.AfterFunc(2*blockedAfter, func() { sized(c) })
	})
	mustGet(t, newClient(t), to, 64<<10)
	if n := handled.Load(); n != 1 {
		t.Fatalf("handled %d times", n)
	}
}

func TestOnlyTheKeysHolderCanAnswer(t *testing.T) {
	_, to := listen(t, newKeys(), loopback, sized)
	for _, to.ID = range []proof.Key{proof.NewSecret().Key(), {} /* of low order */, {2} /* no point */} {
		if _, err := get(newClient(t), to, 1, patience); !errors.Is(err, ErrNoPath) {
			t.Errorf("%v: %v", to.ID, err)
		}
	}
}

func TestACallerReportsTheQueueOnTheWayAndNotTheTimeThatItWasHeld(t *testing.T) {
	slow.EvenIfShort(t)
	const held, queued = 3 * time.Second, 50 * time.Millisecond
	keys, flights := newKeys(), make(chan flow.Flight, 1)
	s, err := Listen(keys, loopback, Host{
		Knows: func(proof.Key) bool { return false }, Counters: new(flow.Counters), Observe: func(_ time.Time, f flow.Flight) { flights <- f },
		Handle: func(c *Call) {
			if !c.Verified {
				c.Challenge()
				return
			}
			c.Hold()
			time.AfterFunc(held, func() { sized(c) })
		},
	})
	must(t, err)
	defer s.Close()
	var first sync.Once
	t.Parallel()
	mustGet(t, newClient(t), meddle(t, Target{keys.self, localAddr(s.socket.conn)}, func(packet []byte) [][]byte {
		if packet[0] == answerByte && len(packet) == packetBytes {
			first.Do(func() { time.Sleep(queued) })
		}
		return [][]byte{packet}
	}), 64<<10)
	if f := <-flights; !f.Held || f.ReplyBytes != 64<<10 || f.Queued <= 0 || f.Queued >= held {
		t.Errorf("the report is %+v", f)
	}
}

func TestAKeyIsGoodInOneNetworkOnly(t *testing.T) {
	_, to := listen(t, NewKeyring(proof.Hash{2}, proof.NewSecret(), 16), loopback, sized)
	if _, err := get(newClient(t), to, 1, patience); !errors.Is(err, ErrNoPath) {
		t.Errorf("a caller from another network: %v", err)
	}
}

func TestACallerWhoseReplyIsEvictedStillGetsIt(t *testing.T) {
	var kept atomic.Pointer[Call]
	_, server := listen(t, newKeys(), loopback, func(c *Call) {
		kept.Store(c)
		sized(c)
	})
	packets := 0
	mustGet(t, newClient(t), meddle(t, server, func(packet []byte) [][]byte {
		if packets++; packets%60 == 0 {
			kept.Load().Evict()
		}
		return [][]byte{packet}
	}), MaxReplyBytes)
}

func TestPathThatWasDownIsUsedAgain(t *testing.T) {
	keys, c := newKeys(), newClient(t)
	s, to := listen(t, keys, reserved(t), sized)
	s.Close()
	if _, err := get(c, to, 1, patience); !errors.Is(err, ErrNoPath) {
		t.Fatal(err)
	}
	listen(t, keys, to.Addr, sized)
	for _, err := get(c, to, 1, patience); err != nil; _, err = get(c, to, 1, patience) {
		time.Sleep(time.Millisecond)
	}
}

// A stranger speaks the protocol by hand.
type stranger struct {
	t      *testing.T
	keys   *Keyring
	server Target
	conn   *net.UDPConn
}

func newStranger(t *testing.T, keys *Keyring, server Target) *stranger {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(server.Addr))
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return &stranger{t, keys, server, conn}
}

// exchange sends a, and returns the answers to it and how many times its size they are.
func (s *stranger) exchange(a ask, pad bool) (answers []answer, gain float64) {
	pair, err := s.keys.derive(s.server.ID)
	must(s.t, err)
	sent, _ := s.conn.Write(s.keys.appendAsk(nil, pair, a, pad))
	// The server takes asks in turn, so the answer to this probe comes last.
	const probe = 1 << 60
	s.conn.Write(s.keys.appendAsk(nil, pair, ask{call: probe, want: []span{{0, 1}}}, false))
	for {
		packet := make([]byte, packetBytes)
		n, err := s.conn.Read(packet)
		must(s.t, err)
		if be.Uint64(packet[1:]) == probe {
			return answers, gain
		}
		body, _ := open(pair, packet[:n], answerClearBytes)
		answer, _ := parseAnswer(body)
		answers, gain = append(answers, answer), gain+float64(n)/float64(sent)
	}
}

func asking(length int) ask {
	return ask{call: uint64(length), want: []span{{0, 20}}, request: be.AppendUint32(nil, uint32(length))}
}

func TestUnverifiedAskIsNotAmplified(t *testing.T) {
	keys := newKeys()
	_, server := listen(t, newKeys(), loopback, sized)
	victim, attacker := newStranger(t, keys, server), newStranger(t, keys, server)
	answers, _ := attacker.exchange(asking(1), false)
	for _, length := range []int{1, 200, 300, 3000, 3 * fragmentBytes, 3*fragmentBytes + 1, 1 << 20} {
		for _, pad := range []bool{false, true} {
			a := asking(length)
			a.cookie = answers[0].cookie // good, but for another address
			if got, gain := victim.exchange(a, pad); len(got) == 0 || gain > amplification {
				t.Errorf("%d bytes: %d answers, %.1f times the ask", length, len(got), gain)
			}
		}
	}
}

func TestAbandonedReplyIsReleased(t *testing.T) {
	slow.EvenIfShort(t)
	released := make(chan bool, 2)
	_, server := listen(t, newKeys(), loopback, func(c *Call) {
		c.Reply(noise(1<<20, 0), func(bool) { released <- c.Verified })
	})
	s, a := newStranger(t, newKeys(), server), asking(1<<20)
	answers, _ := s.exchange(a, false)
	a.cookie = answers[0].cookie
	if answers, _ = s.exchange(a, false); len(answers) != 20 {
		t.Fatalf("asked for 20 fragments, got %d", len(answers))
	}
	if <-released || !<-released {
		t.Fatal("want the unverified reply released, then the verified")
	}
}

func TestParityComesOnlyWhenAskedForAndVerified(t *testing.T) {
	const length = 20 * fragmentBytes
	_, server := listen(t, newKeys(), loopback, sized)
	s, a := newStranger(t, newKeys(), server), asking(length)
	a.want = append(a.want, paritySpan)
	answers, _ := s.exchange(a, true)
	if len(answers) != 1 || answers[0].kind != again {
		t.Fatalf("an unverified ask drew %d answers", len(answers))
	}
	a.cookie = answers[0].cookie
	sum := paritiesOf(noise(length, 0), 1)[0]
	if answers, _ = s.exchange(a, false); len(answers) != 21 || answers[20].kind != parity || !bytes.Equal(answers[20].data, sum) {
		t.Fatalf("%d answers, want 20 and their parity", len(answers))
	}
	a.want, a.request = a.want[:1], nil
	if answers, _ = s.exchange(a, false); len(answers) != 20 {
		t.Fatalf("%d answers, want 20", len(answers))
	}
}

func TestCookieIsGoodForOneCallerAndAddressAndNotForLong(t *testing.T) {
	m, owner, at := newCookieSigner(), proof.Key{1}, netip.MustParseAddrPort("192.0.2.1:7")
	now := m.start.Add(time.Hour)
	c := m.issue(owner, at, now)
	if !m.valid(c, owner, at, now.Add(cookieLife-time.Second)) {
		t.Fatal("refused a good cookie")
	}
	postdated := c
	postdated[3]++
	for name, valid := range map[string]bool{
		"expired":         m.valid(c, owner, at, now.Add(cookieLife)),
		"postdated":       m.valid(postdated, owner, at, now.Add(time.Second)),
		"another caller":  m.valid(c, proof.Key{2}, at, now),
		"another address": m.valid(c, owner, netip.MustParseAddrPort("192.0.2.2:7"), now),
		"after a restart": (&cookieSigner{start: m.start}).valid(c, owner, at, now),
	} {
		if valid {
			t.Errorf("accepted: %s", name)
		}
	}
}

// Anybody can seal a packet, so what is inside one must be safe to act on.
func FuzzPackets(f *testing.F) {
	keys := newKeys()
	pair, err := keys.derive(proof.NewSecret().Key())
	must(f, err)
	body, _ := open(pair, keys.appendAsk(nil, pair, asking(7), false), askClearBytes)
	f.Add(body)
	body, _ = open(pair, keys.appendAnswer(nil, pair, 1, answer{length: fragmentBytes + 1, index: 1, data: []byte{1}}), answerClearBytes)
	f.Add(body)
	s, _ := listen(f, keys, loopback, sized)
	f.Fuzz(func(t *testing.T, body []byte) {
		s.open(netip.Addr{}, slices.Clone(body))
		if a, ok := parseAsk(body); ok {
			if again, _ := open(pair, keys.appendAsk(nil, pair, a, false), askClearBytes); !bytes.HasPrefix(body, again) {
				t.Fatal("the ask does not encode as it came")
			}
		}
		if a, ok := parseAnswer(body); ok && a.kind == fragment {
			newAssembly(a.edition, a.length, firstWindow, epoch).add(a.index, a.data, epoch, 0)
		}
	})
}

// Its first packet would otherwise make the caller set aside a megabyte.
func TestLongReplyToAShortQuestionIsRefused(t *testing.T) {
	_, server := listen(t, newKeys(), loopback, func(c *Call) { c.Reply(noise(MaxReplyBytes, 0), func(bool) {}) })
	if reply, err := get(newClient(t), server, 1, patience); !errors.Is(err, ErrNoPath) {
		t.Errorf("got %d bytes, error %v", len(reply), err)
	}
}

// A reply that was not collected counts against its caller's address, which then makes way for strangers who stall.
func TestOnlyACallerWhoHasNotDrawnItsReplyHasAbandonedIt(t *testing.T) {
	const count = 100
	whole, half := ask{want: []span{{0, count}}}, ask{want: []span{{0, count / 2}}}
	for name, test := range map[string]struct {
		asks      []ask
		collected bool
	}{
		"its line loses so much that its credit runs out": {[]ask{whole, whole, whole, whole}, true},
		"its word that it is done is lost":                {[]ask{whole}, true},
		"it is done":                                      {[]ask{whole, {}}, true},
		"it falls silent half way":                        {[]ask{half}, false},
		"it says half way that it is done":                {[]ask{half, {}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := listen(t, newKeys(), loopback, sized)
			pair, err := s.keys.derive(newKeys().self)
			must(t, err)
			c := &Call{server: s, key: callKey{addr: reserved(t)}, pair: pair, want: test.asks[0].want}
			released := make(chan bool, 1)
			c.Reply(noise(count*fragmentBytes, 0), func(collected bool) { released <- collected })
			for _, a := range test.asks[1:] {
				c.resume(a, true, time.Now())
			}
			c.expires = time.Time{}
			s.mu.Lock()
			s.calls[c.key] = c
			s.mu.Unlock()
			s.sweep()
			if collected := <-released; collected != test.collected {
				t.Errorf("after %d fragments of %d were sent, collected is %v", c.sent, count, collected)
			}
		})
	}
}

// A caller whose credit has run out asks again for only what it lacks. That is good for one more call, and for the same reply.
func TestACallerWhoFinishesAReplyInASecondCallHasNotAbandonedIt(t *testing.T) {
	const count = 100
	s, _ := listen(t, newKeys(), loopback, sized)
	pair, err := s.keys.derive(newKeys().self)
	must(t, err)
	key, whole, rest, done := callKey{addr: reserved(t)}, ask{want: []span{{0, count}}}, ask{want: []span{{count - 10, 10}}}, ask{}
	for _, step := range []struct {
		name      string
		seed      byte
		asks      []ask
		collected bool
	}{
		{"its credit runs out", 0, []ask{whole, whole, whole, whole}, true},
		{"it draws the end of another reply", 1, []ask{rest, done}, false},
		{"it draws the rest", 0, []ask{rest, done}, true},
		{"it does so once more", 0, []ask{rest, done}, false},
	} {
		c, released := &Call{server: s, key: key, pair: pair, want: step.asks[0].want}, make(chan bool, 1)
		c.Reply(noise(count*fragmentBytes, step.seed), func(collected bool) { released <- collected })
		for _, a := range step.asks[1:] {
			c.resume(a, true, time.Now())
		}
		if collected := <-released; collected != step.collected {
			t.Errorf("when %s, collected is %v", step.name, collected)
		}
	}
}
