package p2p

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/proto"
	ma "github.com/multiformats/go-multiaddr"

	"lanternpost.org/lanternpost/internal/base/slow"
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
		must(t, stranger.Dial(victim))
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
		must(t, stranger.Dial(victim))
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

// QUIC's library takes in a window for each connection, and about 170 bytes for each byte that has a frame to itself. So no host takes any.
func TestStreamsThatAreLeftUnreadOnQUICTakeLittleMemory(t *testing.T) {
	h, err := New(Config{Identity: proof.NewSecret(), Listen: []string{"/ip4/127.0.0.1/udp/0/quic-v1"}, MaxConnections: 1000})
	if err == nil {
		h.Close()
	}
	if err == nil || !strings.Contains(err.Error(), "TCP port") {
		t.Errorf("a host that is to listen on QUIC says: %v", err)
	}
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

// A guide may name such an address, and the other end could then send as much as a caller could.
func TestAQUICAddressIsNotDialled(t *testing.T) {
	stranger, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer stranger.Close()
	addr := fmt.Sprintf("/ip4/127.0.0.1/udp/%d/quic-v1", stranger.LocalAddr().(*net.UDPAddr).Port)
	reader, _ := startHost(t, Config{})
	reader.Open(proof.Contact{ID: proof.NewSecret().Key(), Addrs: []string{addr}}, wire.Read)
	stranger.SetDeadline(time.Now().Add(50 * time.Millisecond))
	if _, _, err := stranger.ReadFrom(make([]byte, 1)); err == nil {
		t.Error("it has been dialled")
	}

	server, id := startHost(t, Config{Listen: []string{"/ip4/127.0.0.1/tcp/0"}})
	must(t, echoes(reader, proof.Contact{ID: id, Addrs: append([]string{addr}, server.Addrs()...)}))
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
		must(t, stranger.Dial(victim))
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
