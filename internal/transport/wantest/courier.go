//go:build linux

package wantest

import (
	"cmp"
	"container/heap"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// tick is how long a courier sleeps between its rounds. To wake a thread for each packet costs
// several times what passing the packet does. A tick adds about twice its length to a round trip.
const tick = 250 * time.Microsecond

// A post is the couriers of one network.
type post struct {
	starting sync.Once
	err      error // why they could not start
	couriers []*courier
	turn     atomic.Uint32
	stopped  atomic.Bool
	running  sync.WaitGroup
}

// serve has a courier take the packets that h sends.
func (p *post) serve(h *Host) error {
	if p.starting.Do(p.start); p.err != nil {
		return p.err
	}
	c := p.next()
	c.hosts.Store(int32(h.tun), h)
	return unix.EpollCtl(c.devices, unix.EPOLL_CTL_ADD, h.tun, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(h.tun)})
}

func (p *post) start() {
	for range 1 + runtime.NumCPU()/5 { // passing packets is about a fifth of a run's work
		c := new(courier)
		if c.devices, p.err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); p.err != nil {
			return
		}
		p.couriers = append(p.couriers, c)
		p.running.Go(func() { c.run(&p.stopped) })
	}
}

func (p *post) next() *courier { return p.couriers[p.turn.Add(1)%uint32(len(p.couriers))] }

// stop returns once no courier uses a device.
func (p *post) stop() {
	p.stopped.Store(true)
	p.running.Wait()
}

// A courier reads the devices of some hosts, and delivers to some stations.
type courier struct {
	devices int      // an epoll set
	hosts   sync.Map // by their devices' descriptors
	flights flights
	taken   uint64 // counts the flights

	mu       sync.Mutex
	expected []*flight // not yet among the flights
}

func (c *courier) run(stopped *atomic.Bool) {
	defer unix.Close(c.devices)
	// A real network does not wait for its hosts' processors. If the system refuses, the line is only less punctual.
	runtime.LockOSThread()
	unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), -15)

	pause := unix.NsecToTimespec(int64(tick))
	for ready := make([]unix.EpollEvent, 128); !stopped.Load(); {
		n, _ := unix.EpollWait(c.devices, ready, 0)
		drained := true
		for _, event := range ready[:max(n, 0)] {
			h, _ := c.hosts.Load(event.Fd)
			drained = collect(h.(*Host)) && drained
		}
		c.deliver(time.Now())
		if drained {
			unix.Nanosleep(&pause, nil) // Go's own timers are a millisecond late in an idle process
		}
	}
}

// collect sends on what waits at h's device, and reports whether that was all.
// It takes only so many, so that a flood from one host does not stop the deliveries.
func collect(h *Host) bool {
	for range 512 {
		f := spareFlights.Get().(*flight)
		n, err := unix.Read(h.tun, f.buffer[:])
		if err != nil {
			spareFlights.Put(f)
			return true
		}
		f.packet, f.queued = f.buffer[:n], false
		h.transmit(f, time.Now())
	}
	return false
}

// expect takes a packet that is still on its way to s.
func (s *station) expect(f *flight) {
	f.to = s
	s.courier.mu.Lock()
	defer s.courier.mu.Unlock()
	s.courier.expected = append(s.courier.expected, f)
}

// deliver queues the packets that have reached a downlink, and hands over those that have passed one.
func (c *courier) deliver(now time.Time) {
	c.mu.Lock()
	for _, f := range c.expected {
		c.taken++
		c.flights = append(c.flights, turn{f.due.Sub(origin), c.taken, f})
		heap.Fix(&c.flights, len(c.flights)-1)
	}
	c.expected = c.expected[:0]
	c.mu.Unlock()

	for len(c.flights) > 0 && c.flights[0].at <= now.Sub(origin) {
		f := c.flights[0].flight
		link := &f.to.host.link
		speed := cmp.Or(float64(f.to.host.downBits.Load()), link.DownBitsPerSecond)
		if f.queued {
			f.to.host.receive(f.packet)
		} else if f.due, f.queued = f.to.down.admit(f.packet, f.due, speed, link.Queue); f.queued {
			c.flights[0].at = f.due.Sub(origin)
			heap.Fix(&c.flights, 0)
			continue
		}
		spareFlights.Put(heap.Pop(&c.flights))
	}
}

// A flight is a packet on its way to a station.
type flight struct {
	packet packet // in buffer
	to     *station
	due    time.Time // when it reaches the downlink or, once it is queued there, when it has passed
	queued bool
	buffer [mtu]byte
}

var spareFlights = sync.Pool{New: func() any { return new(flight) }}

// flights is a heap, with the one that is due first on top.
type flights []turn

// A turn has what flights are ordered by, so that sorting does not touch their memory.
type turn struct {
	at     time.Duration // from origin until it is due
	number uint64        // keeps in order those that are due together
	flight *flight
}

var origin = time.Now()

func (q flights) Len() int      { return len(q) }
func (q flights) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q flights) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].number < q[j].number
}
func (q *flights) Push(t any) { *q = append(*q, t.(turn)) }
func (q *flights) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last.flight
}
