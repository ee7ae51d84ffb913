package transport

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/transport/datagram"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// maxRoundBytes is a small write's proposals to seven members, and the proofs that follow five of them.
	maxRoundBytes = int64(7 * datagram.MaxLongRequestBytes)
)

// A receiver takes the encoded reply to a call.
type receiver func(reply []byte, err error)

// An outgoing is a call that has yet to be given a way.
type outgoing struct {
	request wire.Message
	timeout time.Duration
	watcher Watcher         // or nil
	wanted  context.Context // or nil
	done    func(wire.Message, error)
}

// Go implements [rpc.Caller]. It may call done before it returns.
func (n *Node) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	n.resolve(to, outgoing{request, timeout, nil, nil, done})
}

// resolve makes a call once it knows where datagrams would go.
func (n *Node) resolve(to proof.Contact, o outgoing) {
	addr, ok := datagramAddr(to.Addrs)
	if ok || n.datagrams == nil {
		n.start(to, addr, o)
		return
	}
	if wire.IsHidden(to) && mayForward(o.request) && to.ID != n.self && !n.host.NeedsNoRelay(to.ID) {
		n.race(to, o)
		return
	}
	began := time.Now()
	name, port := n.names.find(to.Addrs, began)
	if name == nil {
		n.call(to, netip.AddrPort{}, o)
		return
	}
	select {
	case <-name.tried:
		n.start(to, name.at(port), o)
	default:
		go func(o outgoing) {
			<-name.tried
			o.timeout -= time.Since(began)
			n.start(to, name.at(port), o)
		}(o)
	}
}

// start makes a call, in a batch if it can be part of one.
func (n *Node) start(to proof.Contact, addr netip.AddrPort, o outgoing) {
	if query, ok := o.request.(*wire.Query); !ok || query.WithProof {
		n.call(to, addr, o)
		return
	}
	key := keyOf(to, wire.Read)
	b, ok := n.batchers.Get(key)
	if !ok {
		b = &batcher{node: n, to: to}
		n.batchers.Put(key, b)
	}
	b.ask(addr, o)
}

// call sends a request by datagram to addr, if that is valid and suits it, or else by stream.
func (n *Node) call(to proof.Contact, addr netip.AddrPort, o outgoing) {
	p, err := newParcel(o.request)
	if err != nil {
		o.done(nil, err)
		return
	}
	if n.uplink.shaper.Declared() || n.uplink.sounder != nil { // the only long requests are repair's, which its pacer holds back
		n.uplink.shaper.Spend(time.Now(), onTheWire(p.size()))
	}
	key := keyOf(to, wire.ClassOf(o.request))
	if !addr.IsValid() || n.datagrams == nil || to.ID == n.self || n.prefersStream(key, o.request) || !n.fitsDatagram(&o, p.size()-headerBytes) {
		n.sendFrame(to, key, p, o.timeout, o.watcher, func(reply []byte, err error) { o.done(decodeReply(reply, err)) })
		return
	}

	now, receive := time.Now(), func(reply []byte, err error) { o.done(decodeReply(reply, err)) }
	n.out[key.class].Add(uint64(p.size()))
	bulk := wantsBytes(o.request)
	if !bulk { // read-repair wants the heads that a read did not wait for
		o.wanted = nil
	}
	n.datagrams.Go(datagram.Request{
		To: datagram.Target{ID: to.ID, Addr: addr}, Body: p.frame[headerBytes:], Long: !wantsHead(o.request) && !rpc.Is[*wire.Clearance](o.request), Bulk: bulk, Wanted: o.wanted, Timeout: o.timeout, Moved: o.watcher,
		Urgent: key.class == wire.Read || key.class == wire.Write,
		Page:   rpc.Is[*wire.ListNames](o.request),
		Trial:  func(over func()) { n.tryStream(to, addr, over) },
		Done: func(reply []byte, err error) {
			if errors.Is(err, datagram.ErrNoPath) {
				n.datagrams.Peers.Setbacks.Count(flow.Streamed)
				left := max(o.timeout-time.Since(now), o.timeout/2)
				if n.datagrams.Peers.NoDatagrams.Load() { // our own line has used that time, and the target has had none
					left = o.timeout
				}
				n.sendFrame(to, key, p, left, o.watcher, receive)
				return
			}
			pool.Put(p.frame)
			if err == nil {
				n.in[key.class].Add(uint64(headerBytes + len(reply)))
			} else if !errors.Is(err, context.Canceled) {
				err = unreachable(to.ID, err)
			}
			receive(reply, err)
		},
		Patient: rpc.Is[*wire.Heartbeat](o.request),
	})
}

// tryStream finds out whether a node can be reached by stream. Any reply shows that, even a refusal.
// The connection then serves the calls that turn to it.
func (n *Node) tryStream(to proof.Contact, addr netip.AddrPort, over func()) {
	asked := time.Now()
	p, err := newParcel(new(wire.Query))
	if err != nil {
		over()
		return
	}
	n.sendFrame(to, keyOf(to, wire.Read), p, stallTimeout, nil, func(_ []byte, err error) {
		if err == nil {
			n.datagrams.Bypassed(asked)
			n.datagrams.Reached(datagram.Target{ID: to.ID, Addr: addr})
		}
		over()
	})
}

// wantsHead reports whether request is a query with a short reply, or a batch of those.
func wantsHead(request wire.Message) bool {
	switch m := request.(type) {
	case *wire.Query:
		return !m.WithProof
	case *wire.Batch:
		return true
	}
	return false
}

// prefersStream reports whether a request that could go by datagram is better sent by stream.
//
// A draft is, if it would wait behind nothing on the stream which its bytes will need. Behind other writes'
// bytes, it would hold up its own write's proposal, and its member would not know to expect a copy.
// An unhurried request is, if the stream is busy with a few short calls, with the next of which it can share a write.
func (n *Node) prefersStream(key pipelineKey, request wire.Message) bool {
	draft := rpc.Is[*wire.Draft](request)
	if !draft && !isUnhurried(request) {
		return false
	}
	n.mu.RLock()
	l := n.pipelines[key]
	n.mu.RUnlock()
	if l == nil {
		return draft
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if draft {
		return len(l.calls) == 0
	}
	var ahead int64
	for _, c := range l.calls {
		if ahead += c.end - c.start; ahead > batchBytes {
			return false
		}
	}
	return ahead > 0 && l.stream != nil && !l.slow
}

// fitsDatagram reports whether a request of some length may go by datagram. The rounds of a write may, though they
// take several packets. Nothing controls those packets' congestion, so a node sends only about one write's worth at once.
func (n *Node) fitsDatagram(o *outgoing, length int) bool {
	switch {
	case wire.ClassOf(o.request) != wire.Write:
		return length <= datagram.MaxRequestBytes
	case rpc.Is[*wire.Certify](o.request) && length <= datagram.MaxRequestBytes:
		return n.roundBytes.Load() < maxRoundBytes/2 // it takes none of that room, or it would drive a lone writer to open streams
	case !isRound(o.request) || length > datagram.MaxLongRequestBytes:
		return false
	case n.roundBytes.Add(int64(length)) > maxRoundBytes:
		n.roundBytes.Add(-int64(length))
		return false
	}
	done := o.done
	o.done = func(reply wire.Message, err error) {
		n.roundBytes.Add(-int64(length))
		done(reply, err)
	}
	return true
}

// isRound reports whether request is one of a write's rounds, each of which is safe to repeat.
func isRound(request wire.Message) bool {
	switch request.(type) {
	case *wire.Draft, *wire.Clearance, *wire.Reserve, *wire.Propose, *wire.Publish, *wire.Certify:
		return true
	}
	return false
}

// wantsBytes reports whether the reply to a request may bring a block's bytes, or a page of names, which can be as long.
func wantsBytes(request wire.Message) bool {
	switch m := request.(type) {
	case *wire.Query:
		return m.WithProof && m.MaxBytes > 0
	case *wire.Fetch:
		return m.MaxBytes > 0
	case *wire.Guess, *wire.FetchPiece, *wire.FetchBytes, *wire.FetchPending, *wire.FetchPendingPiece, *wire.FetchBlocks, *wire.CopyPiece, *wire.ListNames:
		return true
	}
	return false
}

func decodeReply(body []byte, err error) (wire.Message, error) {
	if err != nil {
		return nil, err
	}
	reply, err := wire.Decode(body)
	if err != nil {
		return nil, fmt.Errorf("%w: reply: %w", wire.ErrInvalid, err)
	}
	return reply, nil
}
