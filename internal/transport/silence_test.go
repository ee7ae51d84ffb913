package transport

import (
	"io"
	"net"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A tunnel stands in front of a node's TCP port. It can lose track of the connections
// that are open: it goes on accepting their bytes, and passes none. New ones work.
type tunnel struct {
	losses atomic.Int64
	delay  atomic.Int64 // a time.Duration, for which a new connection passes nothing
}

func (u *tunnel) front(t *testing.T, n *Node) proof.Contact {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", "127.0.0.1:"+path.Base(n.Addrs()[0])); err == nil {
				go u.pass(near, far, u.losses.Load())
				go u.pass(far, near, u.losses.Load())
			}
		}
	}()
	addrs, err := Multiaddrs(listener.Addr().String())
	must(t, err)
	return proof.Contact{ID: n.self, Addrs: addrs}
}

func (u *tunnel) pass(from, to net.Conn, losses int64) {
	time.Sleep(time.Duration(u.delay.Load()))
	for buffer := make([]byte, 64<<10); ; {
		size, err := from.Read(buffer)
		if u.losses.Load() != losses {
			io.Copy(io.Discard, from)
			return
		}
		if to.Write(buffer[:size]); err != nil {
			to.Close()
			return
		}
	}
}

// A writer that keeps writing must not stay for ever on a connection on which nothing is answered.
func TestAConnectionOnWhichNothingIsAnsweredIsGivenUp(t *testing.T) {
	slow.Test(t)
	var u tunnel
	c, to := start(t, Config{StreamsOnly: true}, nil), u.front(t, server(t, library))
	write := func(from *Node) error {
		return (<-begin(from, to, &wire.Propose{Bytes: content[:300]}, time.Second)).Err
	}
	for range 10 {
		must(t, write(c))
	}
	u.losses.Add(1)

	for began, failed := time.Now(), 1; write(c) != nil; failed++ {
		if time.Since(began) > 2*stallTimeout {
			t.Fatalf("all %d writes of %v failed, and a new writer's gives: %v", failed, 2*stallTimeout, write(start(t, Config{StreamsOnly: true}, nil)))
		}
	}
}

// Reads share a connection with other classes, so a new stream alone would not help them.
func TestASharedConnectionOnWhichNothingIsAnsweredIsGivenUp(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	var u tunnel
	c, to := start(t, Config{StreamsOnly: true}, nil), u.front(t, server(t, library))
	read := func() error { return (<-begin(c, to, query(10), time.Second)).Err }
	must(t, read())
	u.losses.Add(1)
	for began := time.Now(); read() != nil; {
		if time.Since(began) > 2*stallTimeout {
			t.Fatalf("all reads of %v failed", 2*stallTimeout)
		}
	}
}

// On a slow line a handshake takes over a second. The connection that reads have left behind may have died unnoticed.
func TestAWriteDoesNotGiveUpASlowDialForADeadConnection(t *testing.T) {
	slow.EvenIfShort(t)
	var u tunnel
	c, to := start(t, Config{StreamsOnly: true}, nil), u.front(t, server(t, library))
	must(t, fetch(c, to, 1000))
	u.losses.Add(1)
	u.delay.Store(int64(1300 * time.Millisecond))
	must(t, propose(c, to))
}

// Of two connections to a node, a new stream goes on the one that has more streams, or else on the newer. That one may be the dead one.
func TestAWriteDoesNotGiveUpASlowDialBecauseAnotherConnectionAnswers(t *testing.T) {
	var dying, slowly tunnel
	c, key := start(t, Config{Listen: []string{anyTCP}, StreamsOnly: true}, library), proof.NewSecret()
	for _, way := range []proof.Contact{contact(c), dying.front(t, c)} {
		must(t, fetch(start(t, Config{Identity: key, StreamsOnly: true}, library), way, 1000))
	}
	dying.losses.Add(1)
	slowly.delay.Store(int64(1300 * time.Millisecond))
	must(t, propose(c, slowly.front(t, start(t, Config{Identity: key, Listen: []string{anyTCP}}, library))))
}

// As above, but the dial never completes. The older connection works all the while.
func TestAWriteWhoseDialHangsFindsTheLiveOneOfTwoConnections(t *testing.T) {
	slow.Test(t)
	var dying tunnel
	c, key := start(t, Config{Listen: []string{anyTCP}, StreamsOnly: true}, library), proof.NewSecret()
	for _, way := range []proof.Contact{contact(c), dying.front(t, c)} {
		must(t, fetch(start(t, Config{Identity: key, StreamsOnly: true}, library), way, 1000))
	}
	dying.losses.Add(1)
	mute, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer mute.Close()
	addrs, err := Multiaddrs(mute.Addr().String())
	must(t, err)
	for began := time.Now(); (<-begin(c, proof.Contact{ID: key.Key(), Addrs: addrs}, &wire.Propose{Bytes: content[:300]}, time.Second)).Err != nil; {
		if time.Since(began) > stallTimeout/2 {
			t.Fatalf("all writes of %v failed", stallTimeout/2)
		}
	}
}

// As above, but the dial is refused at once. The connection that has not answered may only be slow, and so stays open.
func TestAWriteWhoseDialIsRefusedFindsTheLiveOneOfTwoConnections(t *testing.T) {
	var dying tunnel
	c, key := start(t, Config{Listen: []string{anyTCP}, StreamsOnly: true}, library), proof.NewSecret()
	for _, way := range []proof.Contact{contact(c), dying.front(t, c)} {
		must(t, fetch(start(t, Config{Identity: key, StreamsOnly: true}, library), way, 1000))
	}
	dying.losses.Add(1)
	must(t, propose(c, proof.Contact{ID: key.Key(), Addrs: []string{"/ip4/127.0.0.1/tcp/1"}}))
	if open := c.Traffic().Connections; open != 2 {
		t.Errorf("%d connections are open, want 2", open)
	}
}

// A write begins with a request of the class of reads, which goes on the stream that an earlier read has left open.
func TestAnOpenStreamOnADeadConnectionGivesWayToALiveOne(t *testing.T) {
	slow.Test(t)
	var dying tunnel
	c, key := start(t, Config{Listen: []string{anyTCP}, StreamsOnly: true}, library), proof.NewSecret()
	member := proof.Contact{ID: key.Key(), Addrs: []string{"/ip4/127.0.0.1/tcp/1"}}
	must(t, fetch(start(t, Config{Identity: key, StreamsOnly: true}, library), dying.front(t, c), 1000))
	must(t, fetch(c, member, 1000))
	must(t, fetch(start(t, Config{Identity: key, StreamsOnly: true}, library), contact(c), 1000))
	dying.losses.Add(1)
	for began := time.Now(); (<-begin(c, member, &wire.Query{MaxBytes: 1000}, time.Second)).Err != nil; {
		if time.Since(began) > 8*time.Second {
			t.Fatal("all the requests of 8 s failed, which is most of a write's time")
		}
	}
}
