//go:build linux

// Package wantest builds a small wide-area network for tests: hosts in network
// namespaces, joined through TUN devices by a router that delays, paces, drops
// and translates their packets. The kernel's own TCP and UDP run over it.
//
// It needs root and the ip command.
package wantest

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const mtu = 1500

// A Network routes IPv4 packets among its hosts, and nowhere else. The zero
// Network is ready to use.
type Network struct {
	// Path, if set before the first host is added, is asked about every packet
	// that has left its sender's link. The packets from one address to another
	// stay in order, whatever their delays.
	Path func(from, to netip.Addr) (delay time.Duration, lost bool)

	hosts sync.Map             // by public address
	crowd atomic.Pointer[Host] // gets what is for no other host
	post  post
}

// Close unplugs every host.
func (n *Network) Close() {
	n.post.stop()
	for _, h := range n.hosts.Range {
		h.(*Host).close()
	}
	n.hosts.Clear()
	if h := n.crowd.Swap(nil); h != nil {
		h.close()
	}
}

// Crowd returns the host that AddCrowd has made.
func (n *Network) Crowd() *Host { return n.crowd.Load() }

// A Host is a network namespace with one link.
type Host struct {
	Carried  atomic.Int64 // the bytes that have crossed its uplink
	DropsUDP atomic.Bool  // its firewall lets only TCP out

	network  *Network
	tun      int         // the device's descriptor, or -1
	random   *rand.Rand  // decides what its link loses
	inside   chan func() // run by the one thread that is in the namespace
	nat      *nat        // nil if the host's address is public
	link     Link
	capBits  atomic.Int64 // in place of the link's BitsPerSecond, unless it is zero
	downBits atomic.Int64 // and likewise of its DownBitsPerSecond
	addr     netip.Addr   // as the host itself knows it

	crowd    bool     // each port stands for a machine
	stations sync.Map // by port in a crowd; otherwise there is one, under zero
}

// AddHost adds a host with a public address.
func (n *Network) AddHost(addr string, link Link) (*Host, error) {
	return n.AddHostBehindNAT(addr, addr, link)
}

// AddHostBehindNAT adds a host that gets packets only from where it has sent some.
func (n *Network) AddHostBehindNAT(private, public string, link Link) (*Host, error) {
	h := n.newHost(private, link)
	if err := h.Do(func() error { return unix.Unshare(unix.CLONE_NEWNET) }); err != nil {
		h.close()
		return nil, fmt.Errorf("make a network namespace: %w", err)
	}
	if private != public {
		h.nat = &nat{private: h.addr}
		h.nat.renumber(netip.MustParseAddr(public))
	}
	if err := h.join(); err != nil {
		return nil, err
	}
	n.hosts.Store(netip.MustParseAddr(public), h)
	return h, nil
}

// AddCrowd makes a host of this process's namespace, which must be new. Each of
// its ports stands for a machine with a link and a public address of its own:
// the first two bytes of addr, and then the port.
func (n *Network) AddCrowd(addr string, link Link) error {
	links, err := net.Interfaces()
	if err != nil || slices.ContainsFunc(links, func(l net.Interface) bool { return l.Flags&net.FlagUp != 0 }) {
		return errors.Join(errors.New("this needs a network namespace of its own: run it as root, under `unshare --net`"), err)
	}
	h := n.newHost(addr, link)
	h.crowd = true
	if err := h.join(); err != nil {
		return err
	}
	n.crowd.Store(h)
	return nil
}

func (n *Network) newHost(addr string, link Link) *Host {
	h := &Host{network: n, addr: netip.MustParseAddr(addr), link: link, inside: make(chan func()), tun: -1}
	h.random = rand.New(rand.NewPCG(uint64(h.addr.As4()[3]), 0))
	go func() {
		runtime.LockOSThread() // for good, so that the thread dies with the goroutine
		for f := range h.inside {
			f()
		}
	}()
	return h
}

func (h *Host) join() error {
	err := h.Do(h.plugIn)
	if err == nil {
		err = h.network.post.serve(h)
	}
	if err != nil {
		h.close()
		return fmt.Errorf("plug in %v: %w", h.addr, err)
	}
	return nil
}

func (h *Host) close() {
	close(h.inside)
	if h.tun >= 0 {
		unix.Close(h.tun)
	}
}

// Do calls f inside the host's namespace.
func (h *Host) Do(f func() error) error {
	result := make(chan error)
	h.inside <- func() { result <- f() }
	return <-result
}

// Renumber gives the host's NAT another public address, without a word to the host.
func (h *Host) Renumber(public string) {
	addr := netip.MustParseAddr(public)
	h.network.hosts.Delete(h.nat.renumber(addr))
	h.network.hosts.Store(addr, h)
}

// Start starts cmd on the host.
func (h *Host) Start(cmd *exec.Cmd) error { return h.Do(cmd.Start) }

func (h *Host) plugIn() error {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	device, _ := unix.NewIfreq("wan")
	device.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, device); err != nil {
		unix.Close(fd)
		return err
	}
	h.tun = fd
	ip := exec.Command("ip", "-batch", "-")
	ip.Stdin = strings.NewReader(fmt.Sprintf(
		"link set lo up\nlink set wan up mtu %d txqueuelen 4096\naddr add %v/32 dev wan\nroute add default dev wan\n", mtu, h.addr))
	if out, err := ip.CombinedOutput(); err != nil {
		return fmt.Errorf("ip: %w: %s", err, out)
	}
	return nil
}

// Cap changes the speed of the host's uplink.
func (h *Host) Cap(bitsPerSecond float64) { h.capBits.Store(int64(bitsPerSecond)) }

// CapDown changes the speed of the host's downlink, or with zero puts it back.
func (h *Host) CapDown(bitsPerSecond float64) { h.downBits.Store(int64(bitsPerSecond)) }

// transmit sends a packet through the host's uplink. Only TCP and UDP pass,
// so nobody is told by ICMP that a port is closed.
func (h *Host) transmit(f *flight, now time.Time) {
	p := f.packet
	if !p.isTCPOrUDP() || p.isUDP() && h.DropsUDP.Load() {
		return
	}
	port := p.end(source).Port()
	from := h.station(port)
	left, ok := from.up.admit(p, now, cmp.Or(float64(h.capBits.Load()), h.link.BitsPerSecond), h.link.Queue)
	if !ok || h.random.Float64() < h.link.Loss {
		return
	}
	h.Carried.Add(int64(len(p)))
	if h.nat != nil {
		h.nat.out(p)
	} else if h.crowd {
		public := h.addr.As4()
		be.PutUint16(public[2:], port)
		p.setEnd(source, netip.AddrPortFrom(netip.AddrFrom4(public), port))
	}
	f.due = left.Add(h.link.Delay)
	h.network.route(from, f)
}

// route sends a packet on from its sender's link to its receiver's.
func (n *Network) route(from *station, f *flight) {
	to := f.packet.end(destination)
	if n.Path != nil {
		delay, lost := n.Path(f.packet.end(source).Addr(), to.Addr())
		if lost {
			return
		}
		f.due = from.keepOrder(to.Addr(), f.due.Add(delay))
	}
	if h, ok := n.hosts.Load(to.Addr()); ok {
		h.(*Host).station(0).expect(f)
	} else if h := n.crowd.Load(); h != nil && netip.PrefixFrom(h.addr, 16).Contains(to.Addr()) {
		h.station(to.Port()).expect(f)
	}
}

func (h *Host) station(port uint16) *station {
	if !h.crowd {
		port = 0
	}
	s, ok := h.stations.Load(port)
	if !ok {
		s, _ = h.stations.LoadOrStore(port, &station{host: h, courier: h.network.post.next(), latest: make(map[netip.Addr]time.Time)})
	}
	return s.(*station)
}

// receive hands the host a packet that has come through its downlink.
func (h *Host) receive(p packet) {
	if h.crowd {
		p.setEnd(destination, netip.AddrPortFrom(h.addr, p.end(destination).Port()))
	}
	if h.nat == nil || h.nat.in(p) {
		unix.Write(h.tun, p)
	}
}
