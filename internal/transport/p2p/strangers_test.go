package p2p

import (
	"bytes"
	"io"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/proto"
	ma "github.com/multiformats/go-multiaddr"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A stranger fills every stream that it may open with the names of protocols that do not exist.
// Those bytes are in no pool. One address may open a thousand such connections at once.
func TestAStrangersUnreadStreamsTakeLittleMemory(t *testing.T) {
	slow.Test(t)
	const connections, most = 24, 100 << 20
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	_, victim := startPeer(t, proof.NewSecret())
	names := append([]byte("\x13/multistream/1.0.0\n"), bytes.Repeat([]byte("\x02x\n"), 85_000)...)
	before := heap()

	var sending sync.WaitGroup
	for range connections {
		stranger, _ := startPeer(t, proof.NewSecret())
		must(t, stranger.dial(victim))
		for range maxStreams {
			sending.Go(func() {
				if s, err := stranger.swarm.NewStream(t.Context(), peerID(victim.ID)); err == nil {
					s.SetDeadline(time.Now().Add(dialTimeout))
					s.Write(names)
				}
			})
		}
	}
	sending.Wait()
	if held := heap() - before; held > most {
		t.Errorf("%d connections of a stranger's hold %d MiB", connections, held>>20)
	}
}

// The same holds of streams that have been accepted and are then left unread, as those of a sender without credit are.
func TestAcceptedStreamsThatAreLeftUnreadTakeLittleMemory(t *testing.T) {
	slow.Test(t)
	const connections, most = 24, 100 << 20
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools of buffers
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	host, victim := startPeer(t, proof.NewSecret())
	host.config.Accept = func(proof.Key, ma.Multiaddr, wire.Class, Stream) {}
	junk, before := make([]byte, 250<<10), heap()

	var sending sync.WaitGroup
	for range connections {
		stranger, _ := startPeer(t, proof.NewSecret())
		must(t, stranger.dial(victim))
		for range maxStreams {
			sending.Go(func() {
				if s, err := stranger.Open(victim, wire.Read); err == nil {
					s.SetWriteDeadline(time.Now().Add(time.Second))
					s.Write([]byte{0})
					s.Write(junk)
				}
			})
		}
	}
	sending.Wait()
	time.Sleep(2 * dialTimeout)
	if held := heap() - before; held > most {
		t.Errorf("%d connections of a stranger's hold %d MiB", connections, held>>20)
	}
}

// QUIC takes in a window for each connection. One address may open a thousand.
func TestStreamsThatAreLeftUnreadOnQUICTakeLittleMemory(t *testing.T) {
	slow.Test(t)
	const connections, most = 200, 100 << 20
	identity := proof.NewSecret()
	host, err := New(Config{
		Identity: identity, Listen: []string{"/ip4/127.0.0.1/udp/0/quic-v1"}, MaxConnections: 1000,
		Accept:   func(proof.Key, ma.Multiaddr, wire.Class, Stream) {},
		Bypassed: func(proof.Key) {}, Counters: new(flow.Counters), Log: slog.New(slog.DiscardHandler),
	})
	must(t, err)
	defer host.Close()
	victim, junk := proof.Contact{ID: identity.Key(), Addrs: host.Addrs()}, make([]byte, 1<<20)

	var sending sync.WaitGroup
	var taken atomic.Int64
	for range connections {
		stranger, _ := startPeer(t, proof.NewSecret())
		for range 2 {
			s, err := stranger.Open(victim, wire.Read)
			if err != nil {
				break
			}
			sending.Go(func() {
				s.SetWriteDeadline(time.Now().Add(2 * time.Second))
				n, _ := s.Write(junk)
				taken.Add(int64(n))
			})
		}
	}
	if sending.Wait(); taken.Load() > most && host.Connections() == connections {
		t.Errorf("%d connections of a stranger's hold %d MiB", connections, taken.Load()>>20)
	}
}

// startOnQUIC starts a host that listens on QUIC alone, and hands its streams to accept.
func startOnQUIC(t *testing.T, accept func(Stream)) (*Host, proof.Contact) {
	identity := proof.NewSecret()
	h, err := New(Config{
		Identity: identity, Listen: []string{"/ip4/127.0.0.1/udp/0/quic-v1"}, MaxConnections: 1000,
		Accept:   func(_ proof.Key, _ ma.Multiaddr, _ wire.Class, s Stream) { accept(s) },
		Bypassed: func(proof.Key) {}, Counters: new(flow.Counters), Log: slog.New(slog.DiscardHandler),
	})
	must(t, err)
	t.Cleanup(func() { h.Close() })
	return h, proof.Contact{ID: identity.Key(), Addrs: h.Addrs()}
}

func echo(s Stream) { go io.Copy(s, s) }

// echoes returns nil if a byte that is sent to a node comes back.
func echoes(from *Host, to proof.Contact) error {
	s, err := from.Open(to, wire.Read)
	if err != nil {
		return err
	}
	s.SetReadDeadline(time.Now().Add(dialTimeout))
	s.Write([]byte{1})
	_, err = io.ReadFull(s, make([]byte, 1))
	return err
}

// Any node can be made to dial QUIC, by a guide that names such addresses.
func TestIdleQUICConnectionsMakeWayInBothDirections(t *testing.T) {
	slow.Test(t)
	for _, direction := range []string{"in", "out"} {
		victim, at := startOnQUIC(t, echo)
		connect := func() error {
			stranger, there := startOnQUIC(t, echo)
			if direction == "in" {
				return echoes(stranger, at)
			}
			return echoes(victim, there)
		}
		for range maxQUICConnections + 20 {
			connect()
		}
		time.Sleep(time.Second)
		if err := connect(); err != nil {
			t.Errorf("%s: a newcomer is told: %v", direction, err)
		}
		eventually(t, "the connections are few", func() bool { return victim.Connections() <= maxQUICConnections })
	}
}

// A stream that names no protocol, or names one of libp2p's and then says nothing, has a goroutine that waits for it.
// It costs a stranger twelve bytes, and one address may have 80 on each of two thousand connections.
func TestSilentStreamsAreFewAndMakeWay(t *testing.T) {
	slow.Test(t)
	const connections, most = 80, 2048
	host, victim := startPeer(t, proof.NewSecret())
	host.config.Accept = func(_ proof.Key, _ ma.Multiaddr, _ wire.Class, s Stream) { echo(s) }
	for range connections {
		stranger, _ := startHost(t, Config{})
		must(t, stranger.dial(victim))
		for range maxStreams {
			if s, err := stranger.libp2p.NewStream(t.Context(), peerID(victim.ID), proto.ProtoIDv2Hop); err == nil {
				s.Write([]byte{100})
			}
		}
	}
	time.Sleep(time.Second)
	eventually(t, "the streams are few", func() bool {
		streams := 0
		for _, c := range host.swarm.Conns() {
			streams += len(c.GetStreams())
		}
		return streams <= most
	})
	reader, _ := startHost(t, Config{})
	must(t, echoes(reader, victim))
}

// trickle sends one byte at a time on many streams, so that each byte has a frame to itself, until no more are taken.
func trickle(t *testing.T, from *Host, to proof.Contact) {
	var streams []Stream
	for range 250 {
		s, err := from.Open(to, wire.Read)
		must(t, err)
		streams = append(streams, s)
	}
	for range 1000 {
		for _, s := range streams {
			s.SetWriteDeadline(time.Now().Add(time.Second))
			if _, err := s.Write([]byte{1}); err != nil {
				return
			}
		}
		time.Sleep(2 * time.Millisecond)
	}
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools of buffers
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// heldByTrickle returns the memory that a stranger's one connection can be made to take, whichever end has dialled.
func heldByTrickle(t *testing.T, victimDials bool) int64 {
	victim, at := startOnQUIC(t, func(Stream) {})
	stranger, there := startOnQUIC(t, echo)
	if victimDials {
		must(t, echoes(victim, there))
	}
	before := liveHeap()
	trickle(t, stranger, at)
	return liveHeap() - before
}

// Any node can be made to dial QUIC.
func TestFramesOfOneByteOnQUICConnectionsThatWeDialHaveALowBound(t *testing.T) {
	slow.Test(t)
	if held := maxQUICDialled * heldByTrickle(t, true); held > 256<<20 {
		t.Errorf("%d such connections would hold %d MiB", maxQUICDialled, held>>20)
	}
}

func TestFramesOfOneByteFromQUICCallersHaveALowBound(t *testing.T) {
	slow.Test(t)
	if knownbug.OpenTimed(t, "transport-46") {
		return
	}
	if held := maxQUICConnections * heldByTrickle(t, false); held > 256<<20 {
		t.Errorf("%d such connections would hold %d MiB", maxQUICConnections, held>>20)
	}
}
