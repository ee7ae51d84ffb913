package transport

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func propose(from *Node, to proof.Contact) error {
	return (<-begin(from, to, &wire.Propose{Bytes: content[:100_000]}, patience)).Err
}

func TestWritesFindTheirNodeAmongItsAddresses(t *testing.T) {
	c, other := client(t), server(t, library)
	s := start(t, Config{Listen: []string{anyTCP}}, rpc.HandlerFunc(func(from proof.Key, request wire.Message) wire.Message {
		if from != c.self {
			return wire.Fail(wire.ErrForbidden)
		}
		return request
	}))
	if err := propose(c, proof.Contact{ID: s.self, Addrs: other.Addrs()}); !errors.Is(err, rpc.ErrUnreachable) {
		t.Errorf("at another node's address: %v", err)
	}
	// An address that is not plain TCP sends the write by way of libp2p.
	named := strings.Replace(s.Addrs()[0], "/ip4/127.0.0.1/tcp", "/dns/localhost/tcp", 1)
	for _, addr := range []string{named, "/ip4/127.0.0.1/udp/9/quic-v1"} {
		must(t, propose(c, proof.Contact{ID: s.self, Addrs: append(other.Addrs(), addr, named)}))
	}
}

// A read at a false address is answered if the node is connected already, and its caller then takes that address for true.
func TestAWriteReachesANodeAtAnyAddressAtWhichAReadDoes(t *testing.T) {
	c, s := start(t, Config{StreamsOnly: true}, nil), server(t, library)
	must(t, fetch(c, contact(s), 1000))
	mute, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer mute.Close()
	muteAddr := fmt.Sprint("/ip4/127.0.0.1/tcp/", mute.Addr().(*net.TCPAddr).Port)
	const sooner = 4900 * time.Millisecond // than a dial is given up if there is no other way
	for _, addrs := range [][]string{{"/ip4/127.0.0.1/tcp/9"}, server(t, library).Addrs(), {muteAddr}} {
		misplaced := proof.Contact{ID: s.self, Addrs: addrs}
		must(t, fetch(c, misplaced, 1000))
		if err := (<-begin(c, misplaced, &wire.Propose{Bytes: content[:1000]}, sooner)).Err; err != nil {
			t.Errorf("at %v: %v", addrs, err)
		}
	}
}

func TestWritersShareTheBoundOnConnectionsAndGiveThemBack(t *testing.T) {
	s := start(t, Config{Listen: []string{anyTCP}, MaxConnections: 2}, library)
	writer := client(t)
	must(t, propose(writer, contact(s)))
	must(t, (<-begin(client(t), contact(s), &wire.Bytes{Bytes: content}, patience)).Err)
	if propose(client(t), contact(s)) == nil && !evicted(s) {
		t.Fatal("a third connection was let in")
	}
	wantOpenAtMost(t, s, 2)
	must(t, writer.Close())
	next := client(t)
	for until := time.Now().Add(patience); propose(next, contact(s)) != nil; time.Sleep(redialDelay) {
		if time.Now().After(until) {
			t.Fatal("the closed connection still counts")
		}
	}
}

func TestALoneWriteLeavesNoConnectionUnlessItsWriterComesBack(t *testing.T) {
	c, to := client(t), contact(server(t, library))
	// outlasts reports whether a write's stream is still there after a few idle seconds.
	outlasts := func() bool {
		l, err := c.pipeline(to, keyOf(to, wire.Write))
		must(t, errors.Join(err, propose(c, to)))
		l.mu.Lock()
		l.used = time.Now().Add(-loneTimeout)
		l.mu.Unlock()
		l.expire()
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.err == nil
	}
	if first, second := outlasts(), outlasts(); first || !second {
		t.Errorf("the first stream stayed: %v; the second: %v", first, second)
	}
}

// BenchmarkFirstWrite is the usual case in a large network: a member that the writer has no connection to.
func BenchmarkFirstWrite(b *testing.B) {
	s, c := server(b, library), client(b)
	for b.Loop() {
		stream, err := c.host.Open(contact(s), wire.Write)
		must(b, err)
		frame, _ := newFrame(&wire.Propose{Bytes: content[:4096]})
		stream.Write(frame)
		_, err = io.ReadFull(stream, frame)
		must(b, err)
		stream.Close()
	}
}
