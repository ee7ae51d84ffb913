package p2p

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/transport"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"lanternpost.org/lanternpost/internal/transport/direct"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// Writes bring most of the bytes that a node receives, and their sender seldom
// needs any other stream. So where plain TCP reaches a node, they get a connection
// to themselves, and spare it the multiplexer's goroutines and copies.
const directClass = wire.Write

// headStart is how long one of a node's addresses is tried before the next joins in.
const headStart = 50 * time.Millisecond

// needsLibp2p reports whether addr is anything but a host and a TCP port.
func needsLibp2p(addr ma.Multiaddr) bool {
	hosts := []int{ma.P_IP4, ma.P_IP6, ma.P_DNS, ma.P_DNS4, ma.P_DNS6}
	return len(addr) != 2 || !slices.Contains(hosts, addr[0].Code()) || addr[1].Code() != ma.P_TCP
}

// maxProbes bounds the connections to one node that are probed at once. An honest node has one or two, and a liar any number.
const maxProbes = 8

// openForWrites returns a direct connection to a node, or else a stream on one that libp2p has.
func (h *Host) openForWrites(id proof.Key, addrs []ma.Multiaddr) (Stream, error) {
	live := sync.OnceValue(func() network.Conn { return h.liveConn(id) })
	s, err := h.openDirect(id, addrs, func() bool { return live() != nil })
	if err == nil {
		return s, nil
	}
	// Reads get through on a connection whatever address they are sent to, and their caller then takes that for true.
	if len(h.swarm.ConnsToPeer(peerID(id))) > 1 && live() != nil {
		ctx, cancel := context.WithTimeout(network.WithAllowLimitedConn(h.ctx, "relayed"), dialTimeout)
		defer cancel()
		if shared, err := live().NewStream(ctx); err == nil {
			return abruptStream{eager(shared, protocolOf(directClass))}, nil
		}
	}
	if shared := h.openConnected(id, directClass); shared != nil { // one that has not answered may only be slow
		return shared, nil
	}
	return nil, err
}

// liveConn returns the first of libp2p's newest connections to a node that answers a probe, or nil. It blocks.
func (h *Host) liveConn(id proof.Key) network.Conn {
	conns := h.swarm.ConnsToPeer(peerID(id))
	conns = conns[max(len(conns)-maxProbes, 0):]
	unrelayed := func(c network.Conn) bool { return !isRelayed(c.RemoteMultiaddr()) }
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	answered := make(chan network.Conn, len(conns))
	for _, c := range conns {
		go func() {
			if !unrelayed(c) && slices.ContainsFunc(conns, unrelayed) { // a relay carries little, so the others get a head start
				h.sleep(dialGrace)
			}
			if ctx.Err() != nil || !answers(ctx, c) {
				c = nil
			}
			answered <- c
		}()
	}
	for range conns {
		if c := <-answered; c != nil {
			return c
		}
	}
	return nil
}

// openDirect returns a connection by whichever of a node's addresses answers first. It gives up a slow dial if there is another way.
func (h *Host) openDirect(id proof.Key, addrs []ma.Multiaddr, hasOtherWay func() bool) (s Stream, err error) {
	type attempt struct {
		stream Stream
		err    error
	}
	ctx, cancel := context.WithTimeout(h.ctx, dialTimeout)
	defer cancel()
	// If Open has another way, it must try that before the calls time out. But a slow dial is better than a dead connection.
	grace := time.AfterFunc(dialGrace, func() {
		if hasOtherWay() {
			cancel()
		}
	})
	defer grace.Stop()
	attempts := make(chan attempt)
	for i, addr := range addrs {
		go func() {
			select {
			case <-time.After(time.Duration(i) * headStart):
			case <-ctx.Done():
			}
			stream, err := limited(ctx, h.roomFor(id, addr), func(ctx context.Context) (Stream, error) { return h.dialDirect(ctx, id, addr) })
			attempts <- attempt{stream, err}
		}()
	}
	for range addrs {
		switch a := <-attempts; {
		case a.err != nil:
			err = cmp.Or(err, a.err)
		case s != nil:
			a.stream.Close()
		default:
			s = a.stream
			cancel()
		}
	}
	if s != nil {
		return s, nil
	}
	return nil, err
}

func (h *Host) dialDirect(ctx context.Context, id proof.Key, addr ma.Multiaddr) (Stream, error) {
	family, hostport, err := manet.DialArgs(addr)
	if err != nil {
		return nil, err
	}
	dialer := net.Dialer{Control: func(_, _ string, c syscall.RawConn) error { return limitSilence(c) }}
	c, err := dialer.DialContext(ctx, family, hostport)
	if err != nil {
		return nil, err
	}
	c.(*net.TCPConn).SetLinger(0) // as a Stream's Close promises
	abandon := context.AfterFunc(ctx, func() { c.Close() })
	conn, err := h.identity.Call(c, id, string(protocolOf(directClass)))
	if !abandon() || err != nil {
		c.Close()
		return nil, cmp.Or(ctx.Err(), err)
	}
	return h.adopt(conn, func() {}), nil
}

// adopt makes a connection one of the host's, which ends with it.
func (h *Host) adopt(conn *direct.Conn, release func()) Stream {
	h.directs.Add(1)
	end := sync.OnceValue(func() error {
		defer release()
		h.directs.Add(-1)
		return conn.Close()
	})
	return directStream{conn, end, context.AfterFunc(h.ctx, func() { end() })}
}

type directStream struct {
	*direct.Conn
	end    func() error
	disown func() bool
}

func (s directStream) Close() error {
	s.disown()
	return s.end()
}

// A portMux shares a port between libp2p and direct connections. It tells them
// apart by their first byte, once the gate has let them in.
type portMux struct {
	transport.GatedMaListener
	host   *Host
	others chan arrival // for libp2p

	// It ends when libp2p closes it. Any sooner, libp2p would report a failure.
	ctx    context.Context
	cancel func()
}

type arrival struct {
	conn  manet.Conn
	scope network.ConnManagementScope
	err   error
}

func (h *Host) newPortMux(l transport.GatedMaListener) *portMux {
	ctx, cancel := context.WithCancel(context.Background())
	s := &portMux{l, h, make(chan arrival), ctx, cancel}
	h.loops.Go(s.run)
	return s
}

func (s *portMux) Close() error {
	defer s.cancel()
	return s.GatedMaListener.Close()
}

func (s *portMux) run() {
	for s.ctx.Err() == nil {
		var a arrival
		if a.conn, a.scope, a.err = s.GatedMaListener.Accept(); a.err != nil {
			s.passOn(a) // libp2p knows which errors pass, and how long to wait
			continue
		}
		s.host.loops.Go(func() {
			if !s.sort(a) {
				a.conn.Close()
				a.scope.Done()
			}
		})
	}
}

// sort reports whether anyone has taken the connection over.
func (s *portMux) sort(a arrival) bool {
	h, conn, place := s.host, a.conn, a.scope.(*admission)
	place.makesWay(conn)
	defer context.AfterFunc(h.ctx, func() { conn.Close() })()
	conn.SetDeadline(time.Now().Add(dialTimeout))
	first := make([]byte, 1)
	if _, err := io.ReadFull(conn, first); err != nil {
		h.Suspect(conn.RemoteMultiaddr())
		return false
	}
	a.conn = admitted{conn, io.MultiReader(bytes.NewReader(first), conn), place}
	if first[0] != direct.FirstByte {
		conn.SetDeadline(time.Time{})
		return s.passOn(a)
	}
	secured, err := h.identity.Answer(a.conn, string(protocolOf(directClass)))
	if err != nil {
		h.Suspect(conn.RemoteMultiaddr())
		return false
	}
	conn.SetDeadline(time.Time{})
	place.identify(secured.Remote)
	h.config.Accept(secured.Remote, conn.RemoteMultiaddr(), directClass, h.adopt(secured, a.scope.Done))
	return true
}

func (s *portMux) passOn(a arrival) bool {
	select {
	case s.others <- a:
		return true
	case <-s.ctx.Done():
		return false
	}
}

// Accept returns the next connection that is for libp2p.
func (s *portMux) Accept() (manet.Conn, network.ConnManagementScope, error) {
	select {
	case a := <-s.others:
		return a.conn, a.scope, a.err
	case <-s.ctx.Done():
		return nil, nil, net.ErrClosed
	}
}

// An admitted connection yields again what the portMux has read from it, and shows the gate that it is in use.
type admitted struct {
	manet.Conn
	all   io.Reader
	place *admission
}

func (c admitted) Read(b []byte) (int, error) {
	n, err := c.all.Read(b)
	c.place.moved(n)
	return n, err
}

func (c admitted) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	c.place.moved(n)
	return n, err
}
