package transport

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	ma "github.com/multiformats/go-multiaddr"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/transport/site"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// One stranger asks for 3,000 blocks of 1 MiB on one stream, and the node's disk reads 200 MB a second. Its reads must
// wait in the fair queue. At the disk each has a buffer and a thread, and another reader's comes behind them all.
func TestOneStrangersReadsDoNotAllWaitAtTheDisk(t *testing.T) {
	slow.Test(t)
	var disk sync.Mutex
	var reading, most atomic.Int64
	s := server(t, rpc.HandlerFunc(func(proof.Key, wire.Message) wire.Message {
		most.Store(max(most.Load(), reading.Add(1)))
		defer reading.Add(-1)
		disk.Lock()
		defer disk.Unlock()
		if t.Context().Err() == nil {
			time.Sleep(5 * time.Millisecond)
		}
		return new(wire.Bytes)
	}))
	const blocks = 3000
	stranger := start(t, Config{StreamsOnly: true}, nil)
	for range blocks {
		begin(stranger, contact(s), new(wire.FetchBytes), time.Minute)
	}
	time.Sleep(time.Second)

	began := time.Now()
	_, err := rpc.As[*wire.Bytes](<-begin(client(t), contact(s), new(wire.Fetch), 5*time.Second))
	if took := time.Since(began); err != nil || took > 2*time.Second {
		t.Errorf("%d KB of requests had %d reads at the disk at once, and another reader's ended after %v with: %v",
			stranger.Traffic().Out[wire.Read]>>10, most.Load(), took.Round(time.Millisecond), err)
	}
}

// A stranger without credit announces 30 long frames a second, and sends nine bytes of each.
// That must not use up the turns of a known node that has run out of credit too.
func TestAnnouncedFramesDoNotUseUpTheTurnsOfAKnownNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, neighbour, stranger := newVictim(t, func() wire.Message { return new(wire.NotOpen) }), proof.Key{1}, proof.Key{2}
		v.knows = func(id proof.Key) bool { return id == neighbour }
		write := frameOf(t, 1, proposal("a", 1))
		for _, from := range []proof.Key{neighbour, stranger} {
			v.offer(t, from, bytes.Repeat(write, 2*firstWrites))
		}
		if v.offer(t, neighbour, write) != 1 {
			t.Fatal("the neighbour must wait even before the stranger has begun")
		}

		for range 30 * 20 {
			near, far := net.Pipe()
			v.accept(stranger, nil, wire.Write, far)
			near.Write(claiming(proof.MaxBlockBytes, write)[:headerBytes+1])
			near.Close()
			time.Sleep(time.Second / 30)
		}
		before := len(v.handled)
		v.offer(t, neighbour, write)
		if time.Sleep(time.Second); len(v.handled) == before {
			t.Error("after a stranger has sent 270 bytes a second, the neighbour's request is left unread for over a second; by datagram it would be dropped")
		}
	})
}

// All the callers of a hidden peer seem to be at its relay's address. One of them,
// who opens streams and sends nothing, must not shut out the others.
func TestOneRelayedCallerCannotShutOutTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVictim(t, func() wire.Message { return new(wire.Vote) })
		relayed := ma.StringCast("/ip4/203.0.113.7/tcp/4640/p2p/12D3KooWD3eckifWpRn9wQpMG9R9hX3sD158z7EqHWmweQAJU5SA/p2p-circuit")
		open := func(from proof.Key) net.Conn {
			near, far := net.Pipe()
			t.Cleanup(func() { near.Close() })
			v.accept(from, relayed, wire.Write, far)
			go io.Copy(io.Discard, near)
			return near
		}
		for range 100 { // as many as the victim has room for
			open(proof.Key{1})
		}
		time.Sleep(time.Minute)

		_, err := open(proof.Key{2}).Write(frameOf(t, 1, proposal("a", 1)))
		if synctest.Wait(); len(v.handled) == 0 {
			t.Errorf("after a stranger's streams have been silent for a minute, a writer by the same relay is not served: %v", err)
		}
	})
}

// turnsBesideAFlood returns how many of its 40 datagrams in 20 s a writer without credit gets a turn for.
// Meanwhile a stranger at 203.0.113.7 sends 20,000 a second, under a hundred identities that have no credit either.
func turnsBesideAFlood(writerAt string) (turns int) {
	const gap, perTry = 50 * time.Microsecond, 10_000
	credit, now, random := flow.NewCredit(), time.Unix(1e9, 0), rand.New(rand.NewPCG(1, 2))
	ask := func(at time.Time, from proof.Key, addr string) bool {
		credit.Settle(from, flow.FirstCredit, flow.Wasted)
		_, ok := credit.BorrowOn(at, site.AccountOf(from, false, netip.MustParseAddr(addr)), from, callBytes(wire.Write), 0)
		return ok
	}
	for range 40 {
		moment := random.IntN(perTry)
		for i := range perTry {
			now = now.Add(gap)
			ask(now, proof.Key{2, byte(i % 100)}, "203.0.113.7")
			if i == moment && ask(now.Add(gap/2), proof.Key{1}, writerAt) {
				turns++
			}
		}
	}
	return turns
}

func TestAWriterWithoutCreditGetsTurnsBesideAFloodFromElsewhere(t *testing.T) {
	if turns := turnsBesideAFlood("198.51.100.1"); turns < 10 {
		t.Errorf("the writer got %d turns", turns)
	}
}

func TestAWriterWithoutCreditGetsTurnsBesideAFloodFromItsOwnAddress(t *testing.T) {
	if turns := turnsBesideAFlood("203.0.113.7"); turns < 10 {
		t.Errorf("the writer got %d turns", turns)
	}
}

// A flood cannot hide behind many identities that each ask as seldom as the writer does, or that queue on streams.
func TestAWriterThatHasJustRunOutOfCreditComesBeforeAFloodOfManyIdentities(t *testing.T) {
	const identities, gap = defaultMaxConnections, 500 * time.Microsecond
	account := site.Account(netip.MustParseAddr("203.0.113.7"))
	for _, patience := range []time.Duration{0, longestTurn} {
		credit, now, granted := flow.NewCredit(), time.Unix(1e9, 0), 0
		ask := func(from proof.Key, most time.Duration) bool {
			credit.Settle(from, flow.FirstCredit, flow.Wasted)
			_, ok := credit.BorrowOn(now, account, from, callBytes(wire.Write), most)
			return ok
		}
		for i := range int(time.Minute / gap) {
			if now = now.Add(gap); ask(proof.Key{2, byte(i), byte(i % identities >> 8)}, patience) {
				granted++
			}
			if i > int(30*time.Second/gap) && i%1999 == 0 && !ask(proof.Key{1, byte(i / 1999)}, 0) {
				t.Errorf("after %v, a writer got no turn", time.Duration(i)*gap)
			}
		}
		if granted > 60*560 {
			t.Errorf("the flood got %d turns in a minute", granted)
		}
	}
}

// A countingConn counts what it is sent.
type countingConn struct {
	net.Conn
	got *atomic.Int64
}

func (c countingConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.got.Add(int64(n))
	return n, err
}

const firstName = "\x13/multistream/1.0.0\n"

// secure takes a connection through libp2p's handshake, after which it carries yamux's frames.
func secure(t *testing.T, c net.Conn) net.Conn {
	const opening = firstName + "\x0b/tls/1.0.0\n"
	io.WriteString(c, opening)
	io.ReadFull(c, make([]byte, len(opening)))
	key, _, err := crypto.GenerateEd25519Key(nil)
	must(t, err)
	identity, err := libp2ptls.NewIdentity(key)
	must(t, err)
	config, _ := identity.ConfigForPeer("")
	config.NextProtos = []string{"/yamux/1.0.0"}
	return tls.Client(c, config)
}

// None of these is a request, and libp2p answers each by itself.
func TestWhatLibp2pAnswersByItselfKeepsToTheLimitOnBandwidth(t *testing.T) {
	slow.Test(t)
	const limit, period = 100_000, 2 * time.Second
	const data, ping, opens, resets = 0, 2, 1, 8
	frame := func(kind, flags byte, stream uint32, body string) []byte {
		header := binary.BigEndian.AppendUint32([]byte{0, kind, 0, flags}, stream)
		return append(binary.BigEndian.AppendUint32(header, uint32(len(body))), body...)
	}
	streams := func(names string) func(uint32) []byte {
		return func(i uint32) []byte {
			return append(frame(data, opens, 2*i+101, firstName+names), frame(data, resets, 2*i+1, "")...)
		}
	}
	unknown := strings.Repeat("\x02x\n", 75)
	for name, next := range map[string]func(i uint32) []byte{
		"pings":             func(uint32) []byte { return bytes.Repeat(frame(ping, opens, 0, ""), 20) },
		"identify":          streams("\x0f/ipfs/id/1.0.0\n"),
		"unknown protocols": streams(unknown),
		"unknown ciphers":   func(uint32) []byte { return []byte(unknown) },
	} {
		t.Run(name, func(t *testing.T) {
			s := start(t, Config{Listen: []string{anyTCP}, MaxBytesPerSecond: limit, Relays: func() []proof.Contact { return nil }}, library)
			addr, _ := tcpAddr(s.Addrs()[0])
			c, err := net.Dial("tcp", addr.String())
			must(t, err)
			defer c.Close()
			c.SetDeadline(time.Now().Add(period))
			var got atomic.Int64
			if c = (countingConn{c, &got}); name == "unknown ciphers" {
				io.WriteString(c, firstName)
			} else {
				c = secure(t, c)
			}
			go func() {
				for i, err := uint32(0), error(nil); err == nil; i++ {
					if _, err = c.Write(next(i)); i%16 == 0 {
						time.Sleep(time.Millisecond)
					}
				}
			}()
			io.Copy(io.Discard, c)
			rate := float64(got.Load()) / period.Seconds()
			if t.Logf("it sends %.0f kB a second", rate/1000); rate > limit {
				t.Errorf("that is %.1f times its limit", rate/limit)
			}
			must(t, fetch(start(t, Config{StreamsOnly: true}, nil), contact(s), 1000))
		})
	}
}
