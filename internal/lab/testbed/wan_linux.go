package testbed

import (
	"cmp"
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/transport/wantest"
)

const (
	// wanQueue is how much a link holds before it drops packets: about a round trip, as routers are advised to.
	wanQueue = 50 * time.Millisecond

	// Probes go to an echo this far away, with no jitter or loss.
	probeRoundTrip = 20 * time.Millisecond
	probeInterval  = 20 * time.Millisecond
)

var (
	clientsAddress = netip.MustParseAddr("198.18.0.1")
	echoAddress    = netip.MustParseAddrPort("198.19.255.1:7")
)

// A delayLine joins this process and the nodes' sites.
type delayLine struct {
	wantest.Network
	sites   sync.Map // of the nodes, by address
	clients []site   // one for each region
	echo    *net.UDPConn
}

func linkOf(upMbit, downMbit float64) wantest.Link {
	return wantest.Link{BitsPerSecond: upMbit * 1e6, DownBitsPerSecond: downMbit * 1e6, Queue: wanQueue}
}

func (d *delayLine) open(w *WAN, path func(from, to *site) (time.Duration, bool)) error {
	d.clients = make([]site, len(w.RoundTrips))
	for region := range d.clients {
		d.clients[region].region = region
	}
	d.Path = func(from, to netip.Addr) (time.Duration, bool) {
		if from == echoAddress.Addr() || to == echoAddress.Addr() {
			return probeRoundTrip / 2, false
		}
		return path(d.siteAt(from), d.siteAt(to))
	}
	clients := linkOf(fastMbit, fastMbit)
	if w.DownMbit > 0 {
		clients = linkOf(fastMbit, w.DownMbit)
	}
	if err := d.AddCrowd(clientsAddress.String(), clients); err != nil {
		return err
	}
	return d.startEcho()
}

func (d *delayLine) siteAt(addr netip.Addr) *site {
	if s, ok := d.sites.Load(addr); ok {
		return s.(*site)
	}
	// Linux gives even ports to outgoing connections, so the lowest bit would not deal them fairly.
	return &d.clients[int(addr.As4()[3]>>1)%len(d.clients)]
}

func (d *delayLine) plugIn(s *site, addr netip.Addr, mbit float64, queue time.Duration) error {
	d.sites.Store(addr, s)
	link := linkOf(mbit, mbit)
	link.Queue = cmp.Or(queue, link.Queue)
	host, err := d.AddHost(addr.String(), link)
	s.ip, s.enter, s.cap, s.capDown = addr.String(), host.Do, host.Cap, host.CapDown
	s.mbit, s.congested = mbit, host.CongestedSince
	return err
}

// AddHousehold adds an empty machine to the WAN, in its first region, with a line of some speed each way.
func (b *Bed) AddHousehold(addr netip.Addr, mbit float64) (*wantest.Host, error) {
	b.wan.sites.Store(addr, new(site))
	return b.wan.AddHost(addr.String(), linkOf(mbit, mbit))
}

// DropClientsUDP says whether the WAN drops, without a word, the UDP of this process and of the programs that it starts.
func (b *Bed) DropClientsUDP(drop bool) { b.wan.Crowd().DropsUDP.Store(drop) }

func (d *delayLine) startEcho() error {
	host, err := d.AddHost(echoAddress.Addr().String(), linkOf(fastMbit, fastMbit))
	if err != nil {
		return err
	}
	return host.Do(func() (err error) {
		if d.echo, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(echoAddress)); err != nil {
			return err
		}
		go func() {
			for probe := make([]byte, 8); ; {
				_, from, err := d.echo.ReadFromUDPAddrPort(probe)
				if err != nil {
					return
				}
				d.echo.WriteToUDPAddrPort(probe, from)
			}
		}()
		return nil
	})
}

// probe sends datagrams to the echo by the way that all the clients' packets take.
func (d *delayLine) probe(ctx context.Context, late func(time.Duration)) error {
	conn, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(echoAddress))
	if err != nil {
		return err
	}
	began := time.Now()
	go func() {
		defer conn.Close()
		for ; ctx.Err() == nil; time.Sleep(probeInterval) {
			conn.Write(binary.BigEndian.AppendUint64(nil, uint64(time.Since(began))))
		}
	}()
	for probe := make([]byte, 8); ; {
		if _, err := conn.Read(probe); ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		late(time.Since(began) - time.Duration(binary.BigEndian.Uint64(probe)) - probeRoundTrip)
	}
}

func (d *delayLine) close() {
	if d.echo != nil {
		d.echo.Close()
	}
	d.Close()
}
