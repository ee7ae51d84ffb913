package transport

import (
	"net/netip"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"lanternpost.org/lanternpost/internal/transport/datagram"
	"lanternpost.org/lanternpost/internal/transport/p2p"
	"lanternpost.org/lanternpost/internal/transport/site"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// listenForDatagrams takes the UDP ports with the numbers of the node's TCP ports,
// and reports whether they were all free.
func (n *Node) listenForDatagrams(keys *datagram.Keyring) (all bool) {
	all = true
	for _, listening := range n.host.Listening() {
		addr, ok := tcpAddr(listening)
		if !ok {
			continue
		}
		if s, err := datagram.Listen(keys, addr, n.answerDatagram); err != nil {
			n.log.Warn("no datagrams at this address; first calls to it will be slow", "addr", addr, "err", err)
			all = false
		} else {
			n.servers = append(n.servers, s)
		}
	}
	return all
}

// answerDatagram admits or refuses a request, out of the same budgets as on a stream.
func (n *Node) answerDatagram(c *datagram.Call) {
	if !n.paysToll(c) {
		c.Ignore()
		return
	}
	request, err := wire.Decode(c.Request)
	class := wire.Read
	if err == nil {
		class = wire.ClassOf(request)
	}
	if err != nil || class == wire.Write { // no honest caller sends either
		c.Disown()
	}
	if err == nil && !c.Verified && !isHarmless(request) {
		c.Challenge()
		return
	}
	switch request.(type) {
	case *wire.FetchPiece, *wire.FetchBlocks: // a small block is one round trip from done, and goes first
		c.Bulk = true
	}
	n.in[class].Add(uint64(headerBytes + len(c.Request)))
	budget, cost := n.budgets[class], load{calls: 1, bytes: len(c.Request)}
	switch {
	case err != nil || n.answersInline(request):
		n.noteWait(c, class)
		n.replyByDatagram(c, class, n.handle(c.From, class, request, err))
	case !budget.take(accountOf(c), cost):
		n.replyByDatagram(c, class, busy)
	default:
		n.crew.do(func() {
			n.noteWait(c, class)
			reply := n.handle(c.From, class, request, nil)
			budget.give(accountOf(c), cost)
			n.replyByDatagram(c, class, reply)
		})
	}
}

func (n *Node) paysToll(c *datagram.Call) bool {
	switch {
	case n.toll == nil:
		return true
	case c.Verified:
		return n.toll(c.From, accountOf(c)) == 0
	}
	return n.toll(c.From, proof.Key{}) == 0
}

// noteWait reports to [Config.Waited].
func (n *Node) noteWait(c *datagram.Call, class wire.Class) {
	if n.waited == nil || class != wire.Read || c.Arrived.IsZero() {
		return
	}
	now := time.Now()
	if from, public := site.Of(c.Addr().Addr()); !public {
		n.waited(now, now.Sub(c.Arrived), netip.Prefix{})
	} else if c.Verified {
		n.waited(now, now.Sub(c.Arrived), from)
	}
}

// accountOf charges a site only for calls that are known to come from it.
func accountOf(c *datagram.Call) proof.Key {
	if !c.Verified {
		return c.From
	}
	return p2p.AccountOf(c.From, c.Addr().Addr())
}

// isHarmless reports whether request may be handled though it could be a replay
// or have a forged address: it changes nothing, costs little, and has a short reply.
func isHarmless(request wire.Message) bool {
	switch m := request.(type) {
	case *wire.Query:
		return !m.WithProof || m.MaxBytes == 0
	case *wire.MayWrite:
		return m.Change == nil || m.Change.KeepFrom.IsZero() // to weigh a prune, a member reads the block's history
	case *wire.Bundle, *wire.Locate:
		return true
	}
	return false
}

func (n *Node) replyByDatagram(c *datagram.Call, class wire.Class, m wire.Message) {
	frame, err := newFrame(m)
	wire.Recycle(m)
	if err != nil || len(frame) > datagram.MaxReplyBytes {
		n.replyByDatagram(c, class, &wire.Failure{Reason: wire.ErrInternal, Detail: "the reply is too long"})
		return
	}
	// Short replies are not kept, so they need no room.
	budget, cost := n.budgets[class], load{bytes: len(frame)}
	charged := len(frame) > readBufferBytes
	if charged && (c.Crowded() || !budget.take(accountOf(c), cost)) {
		pool.Put(frame)
		n.replyByDatagram(c, class, busy)
		return
	}
	n.out[class].Add(uint64(len(frame)))
	c.Reply(frame[headerBytes:], func() {
		pool.Put(frame)
		if charged {
			budget.give(accountOf(c), cost)
		}
	})
}
