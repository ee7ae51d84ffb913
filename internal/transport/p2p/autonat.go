package p2p

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/event"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/p2p/protocol/autonatv2"
	"github.com/libp2p/go-libp2p/p2p/protocol/identify"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	ma "github.com/multiformats/go-multiaddr"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/transport/site"
	"lanternpost.org/lanternpost/proof"
)

const (
	// dialBackTimeout allows for a lost SYN, which is sent again after a second.
	dialBackTimeout = 3 * time.Second
	// maxDialBacks may run for strangers, and as many for known nodes.
	maxDialBacks = 64
)

// addAutoNAT starts libp2p's AutoNAT v2, with which a node asks others to dial it back.
func (h *Host) addAutoNAT() error {
	// A dial back must not use a connection that is open already, so it comes from another identity.
	dialer, up, err := h.newSwarm(proof.NewSecret(), dialBackTimeout)
	if err != nil {
		return err
	}
	t, err := tcp.NewTCPTransport(up, h.gate, nil, tcp.DisableReuseport())
	if err != nil {
		return err
	}
	room := newDialLimiter(2 * maxDialBacks)
	if err := dialer.swarm.AddTransport(&hostTCP{t, h.ctx, func(proof.Key, ma.Multiaddr) dialLimiter { return room }}); err != nil {
		return err
	}
	// Five identities could use up the library's limits, so a rationedHost keeps
	// them instead. Only the asker's own IP address is dialled, so nobody else is probed.
	const unlimited, toOthers, atOnce = math.MaxInt, 0, 1
	h.autoNAT, err = autonatv2.New(dialBackHost{dialer, h}, autonatv2.AllowPrivateAddrs, autonatv2.WithServerRateLimit(unlimited, unlimited, toOthers, atOnce))
	if err != nil {
		return err
	}
	if h.introduce, err = h.libp2p.EventBus().Emitter(new(event.EvtPeerProtocolsUpdated)); err != nil {
		return err
	}
	h.libp2p.SetStreamHandler(identify.ID, h.serveIdentify)
	defer h.loops.Go(func() {
		<-h.ctx.Done()
		h.autoNAT.Close()
	})
	return h.autoNAT.Start(rationedHost{h.libp2p, h.gate, flow.NewPool(maxDialBacks)})
}

// A dialBackHost makes AutoNAT's dials through dialUnrelayed, so that closing the host is safe.
type dialBackHost struct {
	bareHost
	owner *Host
}

func (d dialBackHost) Connect(ctx context.Context, to peer.AddrInfo) error {
	return d.owner.dialUnrelayed(ctx, d.swarm, to.ID)
}

func (d dialBackHost) NewStream(ctx context.Context, to peer.ID, protocols ...protocol.ID) (network.Stream, error) {
	return d.bareHost.NewStream(network.WithNoDial(ctx, "connected"), to, protocols...)
}

// A rationedHost is the host as AutoNAT sees it. It shares dial backs out fairly, and counts each as a handshake.
type rationedHost struct {
	bareHost
	gate    *gate
	running *flow.Pool
}

// NewStream sends a request on its probe's connection, if that has one, whichever nominee AutoNAT has drawn.
func (h rationedHost) NewStream(ctx context.Context, to peer.ID, protocols ...protocol.ID) (network.Stream, error) {
	return newPinnedStream(ctx, h.bareHost, to, protocols...)
}

func (h rationedHost) SetStreamHandler(id protocol.ID, handle network.StreamHandler) {
	h.bareHost.SetStreamHandler(id, func(s network.Stream) {
		if isRelayed(s.Conn().RemoteMultiaddr()) { // it would be the relay's address that was dialled and charged
			s.Reset()
			return
		}
		key := keyOfID(s.Conn().RemotePeer())
		hold := flow.Hold{Account: site.AccountOf(key, h.gate.knows != nil && h.gate.knows(key), IP(s.Conn().RemoteMultiaddr()))}
		defer h.running.Release(&hold)
		if now := time.Now(); id == autonatv2.DialProtocol && !(h.gate.handshakes.Take(now, hold.Account) && h.running.Take(now, &hold, 1)) {
			h.gate.counters.Count(flow.NoHandshake)
			s.Reset()
			return
		}
		handle(s)
	})
}

// survey finds out whether the host can be reached at port, and at what address. Since a node
// may lie, it goes on until two agree, and takes one's word only if no other answers.
func (h *Host) survey(candidates []proof.Contact, port int) (ma.Multiaddr, network.Reachability) {
	var mu sync.Mutex
	var heard []autonatv2.Result
	for pair := range slices.Chunk(candidates, 2) {
		var asking sync.WaitGroup
		for _, c := range pair {
			asking.Go(func() {
				if r, err := h.probe(c, port); err == nil && r.Reachability != network.ReachabilityUnknown {
					mu.Lock()
					defer mu.Unlock()
					heard = append(heard, r)
				}
			})
		}
		asking.Wait()
		for i, r := range heard {
			if slices.ContainsFunc(heard[:i], func(o autonatv2.Result) bool { return o.Reachability == r.Reachability && o.Addr.Equal(r.Addr) }) {
				return r.Addr, r.Reachability
			}
		}
	}
	if len(heard) != 1 {
		return nil, network.ReachabilityUnknown
	}
	return heard[0].Addr, heard[0].Reachability
}

// probe asks a node for the host's IP address, and has AutoNAT try port there.
func (h *Host) probe(c proof.Contact, port int) (autonatv2.Result, error) {
	id := peerID(c.ID)
	if err := h.Dial(c); err != nil {
		return autonatv2.Result{}, err
	}
	ctx := context.WithValue(h.ctx, pinnedKey{}, h.surveyConn(c))
	h.nominate(id)
	said, err := h.identifyIn(ctx, id)
	if err != nil {
		return autonatv2.Result{}, err
	}
	at := said.outside[:1].Encapsulate(ma.StringCast(fmt.Sprint("/tcp/", port)))
	// AutoNAT hears of a nomination in its own time. Without waiting for that, the survey would go on to nodes that it should ask last.
	for began := time.Now(); ; {
		r, err := h.autoNAT.GetReachability(ctx, []autonatv2.Request{{Addr: at}})
		if !errors.Is(err, autonatv2.ErrNoPeers) || time.Since(began) > dialGrace || !h.sleep(dialGrace/100) {
			return r, err
		}
	}
}

// nominate lets AutoNAT ask a node while it is connected. It asks no others, so no stranger has a say.
func (h *Host) nominate(id peer.ID) {
	h.swarm.Peerstore().SetProtocols(id, autonatv2.DialProtocol)
	h.introduce.Emit(event.EvtPeerProtocolsUpdated{Peer: id})
}
