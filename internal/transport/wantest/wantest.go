//go:build linux

// Package wantest builds a small wide-area network for tests: hosts in network
// namespaces, joined through TUN devices by a router that delays, paces, drops
// and translates their packets. The kernel's own TCP and UDP run over it.
//
// It needs root and the ip command.
package wantest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const mtu = 1500

// An Uplink describes what happens to the packets that a host sends.
type Uplink struct {
	Delay         time.Duration
	BitsPerSecond float64
	Queue         time.Duration // a packet that would wait longer is dropped
	Loss          float64       // the share dropped at random
}

// A Network routes IPv4 packets among its hosts, and nowhere else. The zero
// Network is ready to use.
type Network struct {
	hosts sync.Map // by public address
}

// Close unplugs every host.
func (n *Network) Close() {
	for _, h := range n.hosts.Range {
		h.(*Host).close()
	}
	n.hosts.Clear()
}

// A Host is a network namespace with one link.
type Host struct {
	network *Network
	tun     *os.File
	inside  chan func() // run by the one thread that is in the namespace
	nat     *nat        // nil if the host's address is public

	many      bool     // each port stands for a machine
	downlink  Uplink   // of each port; zero for none
	downlinks sync.Map // from a port to its *line
}

// AddHost adds a host with a public address.
func (n *Network) AddHost(addr string, up Uplink) (*Host, error) {
	return n.AddHostBehindNAT(addr, addr, up)
}

// AddHostBehindNAT adds a host that gets packets only from where it has sent some.
func (n *Network) AddHostBehindNAT(private, public string, up Uplink) (*Host, error) {
	h := n.newHost()
	if err := h.Do(func() error { return unix.Unshare(unix.CLONE_NEWNET) }); err != nil {
		h.close()
		return nil, fmt.Errorf("make a network namespace: %w", err)
	}
	return h, h.join(netip.MustParseAddr(private), netip.MustParseAddr(public), up)
}

// AddSelf makes a host of this process's namespace, which must be new. It can
// stand for many machines: each of its ports has an uplink, and a downlink unless that is zero.
func (n *Network) AddSelf(addr string, up, down Uplink) error {
	links, err := net.Interfaces()
	if err != nil || slices.ContainsFunc(links, func(l net.Interface) bool { return l.Flags&net.FlagUp != 0 }) {
		return errors.Join(errors.New("this needs a network namespace of its own: run it as root, under `unshare --net`"), err)
	}
	h := n.newHost()
	h.many, h.downlink = true, down
	return h.join(netip.MustParseAddr(addr), netip.MustParseAddr(addr), up)
}

func (n *Network) newHost() *Host {
	h := &Host{network: n, inside: make(chan func())}
	go func() {
		runtime.LockOSThread() // for good, so that the thread dies with the goroutine
		for f := range h.inside {
			f()
		}
	}()
	return h
}

func (h *Host) join(own, public netip.Addr, up Uplink) error {
	if own != public {
		h.nat = &nat{private: own}
		h.nat.renumber(public)
	}
	if err := h.Do(func() error { return h.plugIn(own) }); err != nil {
		h.close()
		return fmt.Errorf("plug in %v: %w", own, err)
	}
	h.network.hosts.Store(public, h)
	go h.transmit(up, rand.New(rand.NewPCG(uint64(public.As4()[3]), 0)))
	return nil
}

func (h *Host) close() {
	close(h.inside)
	if h.tun != nil {
		h.tun.Close()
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

func (h *Host) plugIn(addr netip.Addr) error {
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
	h.tun = os.NewFile(uintptr(fd), "wan")
	ip := exec.Command("ip", "-batch", "-")
	ip.Stdin = strings.NewReader(fmt.Sprintf(
		"link set lo up\nlink set wan up mtu %d txqueuelen 4096\naddr add %v/32 dev wan\nroute add default dev wan\n", mtu, addr))
	if out, err := ip.CombinedOutput(); err != nil {
		return fmt.Errorf("ip: %w: %s", err, out)
	}
	return nil
}

func (h *Host) transmit(up Uplink, random *rand.Rand) {
	lines := make(map[uint16]*line)
	for {
		p := make(packet, mtu)
		n, err := h.tun.Read(p)
		if err != nil {
			return
		}
		p = p[:n]
		if !p.isTCPOrUDP() || random.Float64() < up.Loss {
			continue
		}
		if h.nat != nil {
			h.nat.out(p)
		}
		var port uint16
		if h.many {
			port = p.end(source).Port()
		}
		if lines[port] == nil {
			lines[port] = &line{link: up, deliver: h.network.deliver}
		}
		lines[port].send(p)
	}
}

func (n *Network) deliver(p packet) {
	to := p.end(destination)
	found, _ := n.hosts.Load(to.Addr())
	switch h, ok := found.(*Host); {
	case !ok || h.nat != nil && !h.nat.in(p):
	case h.downlink.BitsPerSecond == 0:
		h.receive(p)
	default:
		down, _ := h.downlinks.LoadOrStore(to.Port(), &line{link: h.downlink, deliver: h.receive})
		down.(*line).send(p)
	}
}

func (h *Host) receive(p packet) { h.tun.Write(p) }

// A line queues, paces and delays packets, and keeps them in order.
type line struct {
	link    Uplink
	deliver func(packet)

	mu      sync.Mutex
	free    time.Time // when it will have sent what it has
	flights []flight  // a goroutine runs while there are any
}

type flight struct {
	packet  packet
	arrival time.Time
}

func (l *line) send(p packet) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if l.free.Sub(now) > l.link.Queue {
		return
	}
	l.free = now.Add(max(l.free.Sub(now), 0) + time.Duration(float64(8*len(p))/l.link.BitsPerSecond*float64(time.Second)))
	l.flights = append(l.flights, flight{p, l.free.Add(l.link.Delay)})
	if len(l.flights) == 1 {
		go l.run(l.flights[0])
	}
}

func (l *line) run(next flight) {
	for more := true; more; {
		time.Sleep(time.Until(next.arrival))
		l.deliver(next.packet)
		l.mu.Lock()
		l.flights[0], l.flights = flight{}, l.flights[1:]
		more = len(l.flights) > 0
		if more {
			next = l.flights[0]
		}
		l.mu.Unlock()
	}
}
