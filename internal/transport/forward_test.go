package transport

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/transport/datagram"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func startRelay(t *testing.T, knows func(proof.Key) bool) *Node {
	return start(t, Config{Listen: []string{anyTCP}, Relays: func() []proof.Contact { return nil }, MaxBytesPerSecond: 1 << 30, Knows: knows}, library)
}

// startHidden returns a node that listens nowhere, and has places on relays.
func startHidden(t *testing.T, h rpc.Handler, relays ...*Node) *Node {
	var contacts []proof.Contact
	for _, relay := range relays {
		contacts = append(contacts, contact(relay))
	}
	n := start(t, Config{Relays: func() []proof.Contact { return contacts }}, h)
	if got := n.host.Reserve(nil); len(got) != len(relays) {
		t.Fatalf("it has %d places", len(got))
	}
	return n
}

func letterTo(t *testing.T, from, to *Node) []byte {
	letter, err := from.forwarder.keys.SealLetter(to.self, wire.Append(nil, query(10)), nil)
	must(t, err)
	return letter
}

// forward has a relay pass a letter on, and returns the reply to it, or nil.
func forward(from, relay, to *Node, letter []byte) wire.Message {
	return from.unseal(to.self, (<-begin(from, contact(relay), &wire.Forward{To: to.self, Request: letter}, patience)).Reply, letter)
}

// The hidden peer numbers its answers, and makes those after the first only once the liar has had its say.
func TestALyingRelayCanNeitherAnswerForAHiddenPeerNorEndTheCall(t *testing.T) {
	for name, lie := range map[string]func(old wire.Message, letter []byte) wire.Message{
		"an old reply":      func(old wire.Message, _ []byte) wire.Message { return old },
		"the letter itself": func(_ wire.Message, letter []byte) wire.Message { return &wire.Sealed{Reply: letter} },
		"nothing":           func(wire.Message, []byte) wire.Message { return new(wire.Sealed) },
		"an unsealed reply": func(wire.Message, []byte) wire.Message { return &wire.Bytes{Bytes: []byte("1")} },
		"a refusal":         func(wire.Message, []byte) wire.Message { return wire.Fail(wire.ErrMissing) },
	} {
		t.Run(name, func(t *testing.T) {
			var answers atomic.Uint32
			lying, lied := context.WithCancel(t.Context())
			defer lied()
			key, reader, honest := proof.NewSecret(), client(t), startRelay(t, nil)
			former := start(t, Config{Identity: key, Listen: reserved(t), Relays: func() []proof.Contact { return nil }}, library)
			hidden := startHidden(t, rpc.HandlerFunc(func(proof.Key, wire.Message) wire.Message {
				number := answers.Add(1)
				if number > 1 {
					<-lying.Done()
				}
				return &wire.Bytes{Bytes: fmt.Append(nil, number)}
			}), former, honest)
			old, err := rpc.As[*wire.Sealed](<-begin(reader, contact(honest), &wire.Forward{To: hidden.self, Request: letterTo(t, reader, hidden)}, patience))
			must(t, err)

			at, _ := tcpAddr(former.Addrs()[0])
			former.Close()
			liar, err := datagram.Listen(datagram.NewKeyring(network, key, 16), at, datagram.Host{Counters: new(flow.Counters), Knows: former.knows, Observe: former.uplink.shaper.Observe, Handle: func(c *datagram.Call) {
				request, _ := wire.Decode(slices.Clone(c.Request))
				c.Reply(wire.Append(nil, lie(old, request.(*wire.Forward).Request)), func(bool) {})
				lied()
			}})
			must(t, err)
			defer liar.Close()
			if reply, err := rpc.As[*wire.Bytes](<-begin(reader, contact(hidden), query(10), patience)); err != nil || string(reply.Bytes) == "1" {
				t.Errorf("the call ended with %v, %v", reply, err)
			}
		})
	}
}

func TestARelayThatStallsOrCutsACircuitDoesNotSilenceTheHiddenPeer(t *testing.T) {
	slow.EvenIfShort(t)
	for _, cuts := range []bool{false, true} {
		bad, reader := startRelay(t, nil), client(t)
		hidden := contact(startHidden(t, library, bad, startRelay(t, nil)))
		must(t, fetch(reader, proof.Contact{ID: hidden.ID, Addrs: hidden.Addrs[:1]}, 1000))
		bad.uplink.shaper.Declare(1)
		bad.uplink.shaper.Charge(time.Now(), flow.Bulk, 1<<50)
		answer := begin(reader, hidden, query(10), 3*time.Second)
		if cuts {
			time.Sleep(10 * time.Millisecond) // for the call to be on the circuit; if it is not, the test only proves less
			bad.Close()
		}
		if err := (<-answer).Err; err != nil {
			t.Errorf("cut: %v: %v", cuts, err)
		}
	}
}

func TestAStrangersJunkCostsTheRelayNoCredit(t *testing.T) {
	relay, stranger := startRelay(t, nil), client(t)
	hidden := startHidden(t, library, relay)
	for range 50 {
		forward(stranger, relay, hidden, content[:64])
	}
	if own, relays := relay.credit[wire.Read].Window(stranger.self), hidden.credit[wire.Read].Window(relay.self); relays < flow.FirstCredit || own >= flow.FirstCredit {
		t.Errorf("the stranger's credit is %d and the relay's %d, where each began with %d", own, relays, flow.FirstCredit)
	}
}

func TestOneCallerCannotUseUpWhatARelayPassesOn(t *testing.T) {
	greedy, reader := client(t), client(t)
	relay := startRelay(t, func(id proof.Key) bool { return id == greedy.self }) // so that it has an account apart, on loopback too
	hidden := startHidden(t, library, relay)
	var flood sync.WaitGroup
	var refused, ended atomic.Bool
	defer flood.Wait()
	defer ended.Store(true)
	letter := letterTo(t, greedy, hidden)
	for range 16 {
		flood.Go(func() {
			for !ended.Load() {
				if forward(greedy, relay, hidden, letter) == nil {
					refused.Store(true)
				}
			}
		})
	}
	for began := time.Now(); !refused.Load() && time.Since(began) < 2*time.Second; { // a busy machine may never reach the limit
		time.Sleep(time.Millisecond)
	}
	for i := range 10 {
		if time.Sleep(10 * time.Millisecond); forward(reader, relay, hidden, letterTo(t, reader, hidden)) == nil {
			t.Fatalf("letter %d was refused", i)
		}
	}
}

// Anybody can take a place on a relay.
func TestAMuteHiddenNodeDoesNotStopTheLettersToAnother(t *testing.T) {
	relay, reader := startRelay(t, nil), client(t)
	mute := startHidden(t, rpc.HandlerFunc(func(proof.Key, wire.Message) wire.Message {
		<-t.Context().Done()
		return nil
	}), relay)
	hidden, request := startHidden(t, library, relay), &wire.Forward{To: mute.self, Request: letterTo(t, reader, mute)}
	ended := make(chan wire.Message, maxForwarding+1)
	for range cap(ended) {
		go func() { ended <- relay.passOn(reader.self, request) }()
	}
	if <-ended; forward(reader, relay, hidden, letterTo(t, reader, hidden)) == nil {
		t.Error("the letter was refused")
	}
}

func TestANodeOpensOnlyLettersThatItsOwnRelaysBring(t *testing.T) {
	relay, reader := startRelay(t, nil), client(t)
	stranger := startHidden(t, library, relay)
	if a := <-begin(stranger, contact(relay), &wire.Forwarded{From: reader.self, Request: letterTo(t, reader, relay)}, patience); !errors.Is(a.Err, wire.ErrForbidden) {
		t.Errorf("it answered %T, %v", a.Reply, a.Err)
	}
}

// Readers hold back when more than f members warn them, so a relay must not be able to add an honest member's voice.
func TestAWarningToARelayIsNotSealedIntoAReadersHead(t *testing.T) {
	relay, reader := startRelay(t, nil), client(t)
	hidden := startHidden(t, rpc.HandlerFunc(func(proof.Key, wire.Message) wire.Message { return new(wire.Head) }), relay)
	letter := letterTo(t, reader, hidden)
	sealed := hidden.handle(relay.self, wire.Read, &wire.Forwarded{From: reader.self, Request: letter}, nil, true)
	if head, ok := reader.unseal(hidden.self, sealed, letter).(*wire.Head); !ok || head.Overloaded {
		t.Errorf("the head is %+v", head)
	}
}
