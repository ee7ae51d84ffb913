package transport

import (
	"bytes"
	"errors"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/ports"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	anyTCP   = "/ip4/127.0.0.1/tcp/0"
	patience = 20 * time.Second
)

var network = proof.Hash{1}

var content = func() []byte {
	b := make([]byte, proof.MaxBlockBytes)
	for i := range b {
		b[i] = byte(i ^ i>>8 ^ i>>16)
	}
	return b
}()

// library answers a query with as many bytes as it allows, and anything else with itself.
var library = rpc.HandlerFunc(func(_ proof.Key, request wire.Message) wire.Message {
	if q, ok := request.(*wire.Query); ok {
		return &wire.Bytes{Bytes: content[:q.MaxBytes]}
	}
	return request
})

func query(size int) *wire.Query { return &wire.Query{WithProof: size > 100, MaxBytes: uint32(size)} }

func start(t testing.TB, c Config, h rpc.Handler) *Node {
	t.Helper()
	c.Network = network
	n, err := New(c)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { n.Close() })
	if h != nil {
		n.Serve(h)
	}
	return n
}

func server(t testing.TB, h rpc.Handler) *Node { return start(t, Config{Listen: []string{anyTCP}}, h) }
func client(t testing.TB) *Node                { return start(t, Config{}, nil) }
func contact(n *Node) proof.Contact            { return proof.Contact{ID: n.self, Addrs: n.Addrs()} }

// reserved returns an address whose TCP and UDP ports the system gives to nobody else.
func reserved(t testing.TB) []string {
	var pool ports.Pool
	t.Cleanup(pool.Release)
	addr, err := pool.Take()
	must(t, err)
	addrs, err := Multiaddrs(addr)
	must(t, err)
	return addrs
}

// begin starts a call, whose answer will come on the channel.
func begin(from *Node, to proof.Contact, request wire.Message, timeout time.Duration) <-chan rpc.Answer {
	answer := make(chan rpc.Answer, 1)
	from.Go(to, request, timeout, func(reply wire.Message, err error) {
		answer <- rpc.NewAnswer(to, request, reply, err)
	})
	return answer
}

func fetch(from *Node, to proof.Contact, size int) error {
	reply, err := rpc.As[*wire.Bytes](<-begin(from, to, query(size), patience))
	if err == nil && !bytes.Equal(reply.Bytes, content[:size]) {
		return errors.New("the reply is not the one asked for")
	}
	return err
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEachCallGetsItsOwnReply(t *testing.T) {
	for _, way := range []struct {
		name, listen      string
		streamsOnly, self bool
	}{
		{"datagrams and tcp", anyTCP, false, false},
		{"tcp", anyTCP, true, false},
		{"self", anyTCP, false, true},
	} {
		t.Run(way.name, func(t *testing.T) {
			s := start(t, Config{Listen: []string{way.listen}}, library)
			c := s
			if !way.self {
				c = start(t, Config{StreamsOnly: way.streamsOnly}, nil)
			}
			var callers sync.WaitGroup
			for i := range 16 {
				callers.Go(func() {
					for _, size := range []int{i, 4096 + i, 0, 70000 + i, proof.MaxBlockBytes - i} {
						if err := fetch(c, contact(s), size); err != nil {
							t.Errorf("%d bytes: %v", size, err)
						}
					}
				})
			}
			callers.Wait()
		})
	}
}

func TestWritesArriveWholeThoughTheirBuffersAreShared(t *testing.T) {
	s, c := server(t, library), client(t)
	var callers sync.WaitGroup
	for i := range 4 {
		callers.Go(func() {
			for _, size := range []int{1, 4096, 64<<10 - 2 + i, proof.MaxBlockBytes - i, 4096} {
				sent := &wire.Propose{Bytes: content[i : i+size], Reserved: &proof.Signature{byte(i)}}
				got, err := rpc.As[*wire.Propose](<-begin(c, contact(s), sent, patience))
				if err != nil || !bytes.Equal(wire.Append(nil, got), wire.Append(nil, sent)) {
					t.Errorf("%d bytes did not come back as they were sent: %v", size, err)
				}
			}
		})
	}
	callers.Wait()
}

func TestHandlerLearnsWhoIsCalling(t *testing.T) {
	callers := make(chan proof.Key, 1)
	s := server(t, rpc.HandlerFunc(func(from proof.Key, request wire.Message) wire.Message {
		callers <- from
		return library(from, request)
	}))
	c := client(t)
	must(t, fetch(c, contact(s), 1))
	if from := <-callers; from != c.self {
		t.Fatalf("called by %v, want %v", from, c.self)
	}
}

func TestImpostorCannotAnswer(t *testing.T) {
	impostor := contact(server(t, library))
	impostor.ID = proof.NewSecret().Key()
	if a := <-begin(client(t), impostor, query(1), time.Second); !errors.Is(a.Err, rpc.ErrUnreachable) {
		t.Fatalf("got %v, %v", a.Reply, a.Err)
	}
}

// eventually repeats a call while the destination is unreachable.
func eventually(t *testing.T, from *Node, to proof.Contact) {
	t.Helper()
	// libp2p's own backoff would last five seconds.
	err := fetch(from, to, 1)
	for tries := 0; errors.Is(err, rpc.ErrUnreachable) && tries < 4; tries++ {
		time.Sleep(redialDelay)
		err = fetch(from, to, 1)
	}
	must(t, err)
}

func TestRestartedNodeIsReachedAgain(t *testing.T) {
	config := Config{Identity: proof.NewSecret(), Listen: reserved(t)}
	s, c := start(t, config, library), client(t)
	to := contact(s)
	must(t, fetch(c, to, 1))
	s.Close()
	for range 3 {
		if err := fetch(c, to, 1); !errors.Is(err, rpc.ErrUnreachable) {
			t.Fatalf("a dead node gave %v", err)
		}
	}

	s = start(t, config, library)
	eventually(t, c, to)

	s.Close()
	config.Listen = []string{anyTCP}
	eventually(t, c, contact(start(t, config, library)))
}

func TestFalseAddressDoesNotHideTheTrueOne(t *testing.T) {
	s, c := server(t, library), client(t)
	if fetch(c, proof.Contact{ID: s.self, Addrs: []string{"nonsense"}}, 1) == nil {
		t.Fatal("nonsense was reached")
	}
	must(t, fetch(c, contact(s), 1))
}

// stalling serves the library, but holds every request that is not a query until released.
func stalling(t *testing.T) (s *Node, release func()) {
	released := make(chan struct{})
	release = sync.OnceFunc(func() { close(released) })
	s = server(t, rpc.HandlerFunc(func(from proof.Key, request wire.Message) wire.Message {
		if _, ok := request.(*wire.Query); !ok {
			<-released
		}
		return library(from, request)
	}))
	t.Cleanup(release)
	return s, release
}

func TestEachCallTimesOutByItself(t *testing.T) {
	s, release := stalling(t)
	c := client(t)
	patient := begin(c, contact(s), &wire.Log{}, patience)
	for _, timeout := range []time.Duration{50 * time.Millisecond, 0, time.Millisecond} {
		if a := <-begin(c, contact(s), &wire.Log{}, timeout); !errors.Is(a.Err, rpc.ErrUnreachable) {
			t.Fatalf("after %v: %v", timeout, a.Err)
		}
	}
	must(t, fetch(c, contact(s), 1))
	release()
	must(t, (<-patient).Err)
}

func TestFloodHarmsNoOtherClassOrSender(t *testing.T) {
	s, release := stalling(t)
	flooder, to := client(t), contact(s)
	calls := limits[wire.Control].calls
	answers := make(chan error, calls)
	for range calls {
		flooder.Go(to, &wire.Done{}, patience, func(reply wire.Message, err error) {
			answers <- rpc.NewAnswer(to, nil, reply, err).Err
		})
	}
	for range calls / 2 {
		if err := <-answers; !errors.Is(err, wire.ErrBusy) {
			t.Fatalf("over the limit: %v", err)
		}
	}
	must(t, fetch(flooder, to, 5000))
	other := begin(client(t), to, &wire.Done{}, patience)
	release()
	must(t, (<-other).Err)
}

func TestPausedNodeCostsBoundedMemory(t *testing.T) {
	paused, err := net.Listen("tcp", "127.0.0.1:0") // the kernel accepts, and nobody reads
	must(t, err)
	defer paused.Close()
	addrs, err := Multiaddrs(paused.Addr().String())
	must(t, err)
	c, to := client(t), proof.Contact{ID: proof.NewSecret().Key(), Addrs: addrs}

	refused := false
	for range limits[wire.Read].bytes/2/len(content) + 1 {
		select {
		case a := <-begin(c, to, &wire.Bytes{Bytes: content}, patience):
			refused = refused || errors.Is(a.Err, wire.ErrBusy) || errors.Is(a.Err, rpc.ErrUnreachable)
		default:
		}
	}
	if !refused {
		t.Fatal("every call was queued")
	}
}

func TestCloseFailsCallsInProgress(t *testing.T) {
	s, _ := stalling(t)
	c := client(t)
	must(t, fetch(c, contact(s), 1))
	before := begin(c, contact(s), &wire.Log{}, time.Hour)
	c.Close()
	for _, answer := range []<-chan rpc.Answer{before, begin(c, contact(s), query(1), time.Hour)} {
		if err := (<-answer).Err; !errors.Is(err, rpc.ErrUnreachable) {
			t.Fatal(err)
		}
	}
}

func TestCrowdMayShareAnAddress(t *testing.T) {
	s := server(t, library)
	for range 100 {
		must(t, (<-begin(client(t), contact(s), &wire.Bytes{Bytes: content[:50000]}, patience)).Err)
	}
	if got := s.Traffic(); got.Connections != 100 || got.In[wire.Read] < 100*50000 {
		t.Fatalf("%+v", got)
	}
}

// evicted reports whether a connection has made way for another, as it may on a machine so slow that it looked idle.
func evicted(n *Node) bool { return n.counters[flow.EvictedConnection].Load() > 0 }

// wantOpenAtMost waits for a node to have no more than so many connections open, since one that has made way takes a moment to close.
func wantOpenAtMost(t *testing.T, n *Node, most int) {
	t.Helper()
	for until := time.Now().Add(3 * time.Second); n.host.Connections() > most; time.Sleep(time.Millisecond) {
		if time.Now().After(until) {
			t.Fatalf("%d connections are open, and the bound is %d", n.host.Connections(), most)
		}
	}
}

func TestConnectionsAreBounded(t *testing.T) {
	s := start(t, Config{Listen: []string{anyTCP}, MaxConnections: 2}, library)
	for i := range 3 {
		err := (<-begin(client(t), contact(s), &wire.Bytes{Bytes: content}, patience)).Err
		if (err == nil) != (i < 2 || evicted(s)) {
			t.Fatalf("connection %d: %v", i, err)
		}
	}
	wantOpenAtMost(t, s, 2)
}

func TestPortInUseIsAnError(t *testing.T) {
	if n, err := New(Config{Network: network, Listen: server(t, library).Addrs()}); err == nil {
		n.Close()
		t.Fatal("two nodes listen on one port")
	}
}

func TestMultiaddrs(t *testing.T) {
	for hostport, want := range map[string]string{
		"127.0.0.1:4001":   "/ip4/127.0.0.1/tcp/4001",
		"[::1]:4001":       "/ip6/::1/tcp/4001",
		":4001":            "/ip4/0.0.0.0/tcp/4001",
		"example.org:4001": "/dns/example.org/tcp/4001",
		"example.org":      "",
		"example.org:http": "",
		"a/b:1":            "",
	} {
		addrs, err := Multiaddrs(hostport)
		if got := strings.Join(addrs, " "); got != want || (err == nil) != (want != "") {
			t.Errorf("%s: got %q, %v; want %q", hostport, got, err, want)
		}
	}
}

func TestSlowQueriesDoNotQueueBehindOneAnother(t *testing.T) {
	const together = 4
	var arrived sync.WaitGroup
	arrived.Add(together)
	s := server(t, rpc.HandlerFunc(func(from proof.Key, request wire.Message) wire.Message {
		if request.(*wire.Query).MaxBytes == 0 {
			time.Sleep(time.Second) // as a failing disk might
		} else {
			arrived.Done()
			arrived.Wait()
		}
		return library(from, request)
	}))
	c := start(t, Config{StreamsOnly: true}, nil)
	must(t, fetch(c, contact(s), 0))
	var callers sync.WaitGroup
	for range together {
		callers.Go(func() {
			if err := fetch(c, contact(s), 1); err != nil {
				t.Error(err)
			}
		})
	}
	callers.Wait()
}
