package transport

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/transport/datagram"
	"lanternpost.org/lanternpost/internal/transport/p2p"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A first connection to a peer behind NAT takes about ten round trips, and a read needs the heads of most of a cohort.
// So a short question races that connection by a second path: by datagram to the peer's relays, which
// pass it on over the connections that they keep. It is sealed, so a relay can neither read nor forge anything.

const (
	// A relay passes on maxForwarding requests at once to a hidden peer, which takes one from it every forwardInterval
	// after a burst of as many. That is the heads of a crowd, and a few percent of a processor for their keys.
	maxForwarding, forwardInterval = 256, 2 * time.Millisecond
	forwardTimeout                 = 2 * time.Second
	// A relay shares out a little less than that among its callers, so that it is never refused for their sake.
	lettersPerSecond = 0.8 * float64(time.Second/forwardInterval)
	// maxPassages is several times as many as a relay has places.
	maxPassages = 32
)

var notPassedOn = &wire.Failure{Reason: wire.ErrBusy, Detail: "the relay has no reply to bring"}

// A forwarder is what a node needs for any of the three parts.
type forwarder struct {
	keys     *datagram.Keyring
	relays   *flow.RateLimit
	passages *recent.Map[proof.Key, *passage]
}

// A passage is a relay's room for the letters to one hidden peer. Anybody can be one, so they share none.
type passage struct {
	turns   *flow.FairBucket
	passing atomic.Int32
}

func newForwarder(keys *datagram.Keyring) *forwarder {
	return &forwarder{keys: keys, relays: flow.NewRateLimit(forwardInterval, maxForwarding), passages: recent.New[proof.Key, *passage](maxPassages)}
}

// mayForward reports whether a request is harmless to repeat, and brings none of a block's bytes.
func mayForward(request wire.Message) bool {
	return rpc.Is[*wire.Locate](request) || rpc.Is[*wire.Query](request) && !wantsBytes(request)
}

// race makes a call to a hidden peer by stream and through its relays. The first reply ends it, or else the stream's failure.
// A circuit that is open has a head start, and no more, since the one relay that carries it can stall it or cut it.
func (n *Node) race(to proof.Contact, o outgoing) {
	var once sync.Once
	var failure atomic.Pointer[error]
	var running atomic.Int32
	done, request := o.done, wire.Append(nil, o.request)
	finish := func(reply wire.Message) {
		if reply != nil {
			once.Do(func() { done(reply, nil) })
		} else if running.Add(-1) == 0 {
			done(nil, *failure.Load())
		}
	}
	var headStart time.Duration
	if n.host.IsConnected(to.ID) {
		headStart = min(n.datagrams.Peers.RoundTrip(to.ID).Least+flow.RetransmitMargin, o.timeout/2)
	}
	timeout := min(o.timeout-headStart, forwardTimeout)
	post := func() {
		defer finish(nil)
		letter, err := n.forwarder.keys.SealLetter(to.ID, request, nil)
		if err != nil {
			return
		}
		for _, relay := range p2p.RelaysOf(to) {
			running.Add(1)
			n.Go(relay, &wire.Forward{To: to.ID, Request: letter}, timeout, func(reply wire.Message, _ error) {
				finish(n.unseal(to.ID, reply, letter))
			})
		}
	}
	running.Store(2) // the stream, and post
	posting := time.AfterFunc(headStart, post)
	o.done = func(reply wire.Message, err error) {
		if failure.Store(&err); posting.Stop() && reply == nil {
			posting.Reset(0)
		}
		finish(reply)
	}
	n.call(to, netip.AddrPort{}, o)
}

// unseal returns a hidden peer's reply to a letter, or nil if the relay has brought anything else.
func (n *Node) unseal(from proof.Key, brought wire.Message, letter []byte) wire.Message {
	sealed, ok := brought.(*wire.Sealed)
	if !ok {
		return nil
	}
	reply, _ := decodeReply(n.forwarder.keys.OpenLetter(from, sealed.Reply, letter))
	return reply
}

// passageTo returns nil unless the node relays for that one.
func (n *Node) passageTo(hidden proof.Key) *passage {
	if n.forwarder == nil || !n.host.SharesPlace(hidden) {
		return nil
	}
	return n.forwarder.passages.Memo(hidden, func() *passage {
		return &passage{turns: flow.NewFairBucket(lettersPerSecond, maxForwarding/2)}
	})
}

// hasTurn reports whether a job may be served, which all may but those that would take too much of a passage.
func (n *Node) hasTurn(now time.Time, j *job) bool {
	r, ok := j.request.(*wire.Forward)
	if !ok {
		return true
	}
	p := n.passageTo(r.To)
	return p == nil || p.turns.Take(now, j.account)
}

// passOn is the relay's part.
func (n *Node) passOn(from proof.Key, r *wire.Forward) wire.Message {
	p := n.passageTo(r.To)
	if p == nil {
		return wire.Fail(wire.ErrMissing)
	}
	defer p.passing.Add(-1)
	if p.passing.Add(1) > maxForwarding {
		return notPassedOn
	}
	replies := make(chan wire.Message, 1)
	n.Go(proof.Contact{ID: r.To}, &wire.Forwarded{From: from, Request: r.Request}, forwardTimeout, func(reply wire.Message, _ error) { replies <- reply })
	select {
	case reply := <-replies:
		if sealed, ok := reply.(*wire.Sealed); ok && len(sealed.Reply) > 0 {
			return sealed
		}
	case <-time.After(forwardTimeout): // a call's own time stands still while bytes trickle in
	}
	return notPassedOn
}

// answerForwarded is the hidden peer's part. The relay cannot tell a letter from junk, so junk gets
// an empty reply: a failure would cost the relay its credit. Nor is the caller warned of the relay's queue.
func (n *Node) answerForwarded(relay proof.Key, r *wire.Forwarded) wire.Message {
	f := n.forwarder
	if f == nil || !n.host.HasPlaceOn(relay) {
		return wire.Fail(wire.ErrForbidden)
	} else if !f.relays.Take(time.Now(), relay) {
		return wire.Fail(wire.ErrBusy)
	}
	request, err := decodeReply(f.keys.OpenLetter(r.From, r.Request, nil))
	if err != nil || !mayForward(request) {
		return new(wire.Sealed)
	}
	reply, err := f.keys.SealLetter(r.From, wire.Append(nil, n.handle(r.From, wire.Read, request, nil, false)), r.Request)
	if err != nil || len(reply) > wire.MaxSealedBytes {
		return new(wire.Sealed)
	}
	return &wire.Sealed{Reply: reply}
}
