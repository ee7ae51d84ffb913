package p2p

import (
	"context"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/transport"
	circuit "github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/client"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/relay"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"lanternpost.org/lanternpost/proof"
)

const (
	// What one relay gives: to how many hidden nodes, how many circuits each, and how much on one.
	maxPlaces    = 8
	maxCircuits  = 64
	circuitBytes = 64 << 20
	circuitLife  = 10 * time.Minute
	placeLife    = 3 * surveyInterval

	relaysWanted  = 2
	maxCandidates = 6 // asked in one survey
	// A node surveys its whereabouts every surveyInterval, or sooner while it does not know them.
	surveyInterval = 5 * time.Minute
	surveyRetry    = time.Second
	// A hidden node speaks to its relays every holdInterval. That keeps its NAT
	// open, and shows that a relay has gone or its own address has changed.
	holdInterval = 10 * time.Second
)

// whereabouts are where a survey found that the host can be reached.
type whereabouts struct {
	public   ma.Multiaddr   // if directly
	circuits []ma.Multiaddr // if not
}

func (h *Host) addRelaying(up transport.Upgrader) error {
	if h.config.Relay {
		h.libp2p.SetStreamHandler(mirrorProtocol, h.serveMirror)
		var carrier host.Host = h.libp2p
		if h.config.RelayToll != nil {
			carrier = tollHost{h.libp2p, h}
		}
		// The usher keeps the limits. The library's have room for those whom it has yet to see leave.
		service, err := relay.New(carrier, relay.WithACL(&usher{Host: h}), relay.WithResources(relay.Resources{
			Limit:           &relay.RelayLimit{Duration: circuitLife, Data: circuitBytes},
			ReservationTTL:  placeLife,
			MaxReservations: 2 * maxPlaces, MaxReservationsPerIP: 2 * maxPlaces, MaxReservationsPerASN: 2 * maxPlaces,
			MaxCircuits: 2 * maxCircuits, BufferSize: 16 << 10,
		}))
		if err != nil {
			return err
		}
		h.closers = append(h.closers, service)
	}
	if h.config.Relays != nil {
		h.libp2p.SetStreamHandler(punchProtocol, h.servePunch)
		return circuit.AddTransport(h.libp2p, up)
	}
	dialOnly, err := circuit.New(h.libp2p, up)
	if err != nil {
		return err
	}
	return h.swarm.AddTransport(dialOnly)
}

// outwardPort returns a TCP port at which other machines might reach the host.
func (h *Host) outwardPort() (uint16, bool) {
	for _, addr := range h.swarm.ListenAddresses() {
		if e, err := endpointOf(addr); err == nil && !manet.IsIPLoopback(addr) {
			return e.Port, true
		}
	}
	return 0, false
}

// stayReachable keeps h.found true until the host is closed.
func (h *Host) stayReachable(port uint16) {
	var relays []proof.Contact // in use, and so tried first: others have learnt their addresses
	for retry := surveyRetry; h.sleep(retry); retry = min(2*retry, surveyInterval/10) {
		verdict, known := h.survey(h.candidates(relays), port)
		if !known {
			continue
		}
		ctx, cancel := context.WithTimeout(h.ctx, surveyInterval)
		if verdict.Reached {
			relays = nil
			h.found.Store(&whereabouts{public: verdict.Seen.multiaddr()})
			<-ctx.Done()
		}
		for ctx.Err() == nil {
			relays = h.hide(ctx, h.candidates(relays))
			if len(relays) == 0 {
				break
			}
			h.sleep(surveyRetry)
		}
		if ctx.Err() != nil {
			retry = surveyRetry / 2
		}
		cancel()
	}
}

// candidates returns some nodes that claim to be directly reachable.
func (h *Host) candidates(preferred []proof.Contact) (list []proof.Contact) {
	for _, c := range slices.Concat(preferred, h.config.Relays()) {
		listed := slices.ContainsFunc(list, func(l proof.Contact) bool { return l.ID == c.ID })
		if len(list) < maxCandidates && !listed && c.ID != h.config.Identity.Key() && !slices.ContainsFunc(parseAddrs(c.Addrs), isRelayed) {
			list = append(list, c)
		}
	}
	return list
}

// survey asks whether the host can be reached at port. Since a node may lie,
// it goes on until two agree, and takes one's word only if no other answers.
func (h *Host) survey(candidates []proof.Contact, port uint16) (verdict reflection, known bool) {
	var heard []reflection
	for pair := range slices.Chunk(candidates, 2) {
		verdicts := make(chan *reflection, len(pair))
		for _, c := range pair {
			go func() { verdicts <- h.consult(c, port) }()
		}
		for range pair {
			if v := <-verdicts; v != nil && slices.Contains(heard, *v) {
				return *v, true
			} else if v != nil {
				heard = append(heard, *v)
			}
		}
	}
	if len(heard) != 1 {
		return verdict, false
	}
	return heard[0], true
}

// consult returns one node's verdict, or nil if it gives none.
func (h *Host) consult(c proof.Contact, port uint16) *reflection {
	s, err := h.open(c, mirrorProtocol)
	if err != nil {
		return nil
	}
	defer s.Reset()
	verdict, err := look(s, port)
	if err != nil {
		return nil
	}
	verdict.Seen.Port = port
	return &verdict
}

// hide announces relays in place of the host's own addresses. It returns them
// once one has failed, or ctx is done.
func (h *Host) hide(ctx context.Context, candidates []proof.Contact) (relays []proof.Contact) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var circuits []ma.Multiaddr
	var holders sync.WaitGroup
	for _, c := range candidates {
		s, err := h.reserve(ctx, c)
		if err != nil {
			h.config.Log.Debug("no place on a relay", "relay", c.ID.Short(), "err", err)
			continue
		}
		via := ma.StringCast("/p2p/" + peerID(c.ID).String() + "/p2p-circuit")
		if addrs := parseAddrs(c.Addrs); len(addrs) > 0 {
			circuits = append(circuits, addrs[0].Encapsulate(via))
		}
		holders.Go(func() {
			hold(ctx, s)
			cancel()
		})
		relays = append(relays, c)
		if len(relays) == relaysWanted {
			break
		}
	}
	if len(circuits) == 0 {
		h.config.Log.Warn("others cannot reach this node, and no relay has room; forward its port to it")
	} else if before := h.found.Swap(&whereabouts{circuits: circuits}); !slices.EqualFunc(before.circuits, circuits, ma.Multiaddr.Equal) {
		h.config.Log.Info("others cannot reach this node directly, so it uses relays", "addrs", circuits)
	}
	holders.Wait()
	return relays
}

// reserve takes a place on a relay, and returns a mirror stream with which to hold it.
func (h *Host) reserve(ctx context.Context, relay proof.Contact) (network.Stream, error) {
	s, err := h.open(relay, mirrorProtocol)
	if err != nil {
		return nil, err
	}
	if _, err = look(s, 0); err == nil {
		_, err = circuit.Reserve(ctx, h.libp2p, peer.AddrInfo{ID: peerID(relay.ID)})
	}
	if err != nil {
		s.Reset()
	}
	return s, err
}

// hold keeps a mirror stream alive until it breaks or ctx is done.
func hold(ctx context.Context, s network.Stream) {
	defer s.Reset()
	defer context.AfterFunc(ctx, func() { s.Reset() })()
	for {
		// Nothing is due, but reading shows at once that the relay has gone.
		s.SetDeadline(time.Now().Add(holdInterval))
		if _, err := s.Read(make([]byte, 1)); !os.IsTimeout(err) {
			return
		}
		if _, err := look(s, 0); err != nil {
			return
		}
	}
}
