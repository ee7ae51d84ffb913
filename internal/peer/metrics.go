package peer

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

type metrics struct {
	requests, failures [wire.Classes]prometheus.Counter

	prometheus.Registerer
	registered []prometheus.Collector
}

func (m *metrics) MustRegister(collectors ...prometheus.Collector) {
	m.Registerer.MustRegister(collectors...)
	m.registered = append(m.registered, collectors...)
}

// unregister makes way for the metrics of the next start.
func (m *metrics) unregister() {
	for _, c := range m.registered {
		m.Unregister(c)
	}
}

func newMetrics(p *Peer) *metrics {
	m := &metrics{Registerer: prometheus.WrapRegistererWithPrefix("lanternpost_peer_", p.config.Metrics)}
	f := promauto.With(m)
	gauge := func(name, help string, value func() int) {
		f.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("seats", "Cohorts in which the peer is seated.", func() int { return len(p.member.Routes()) })
	gauge("open_seats", "Seats whose term is open.", p.openSeats)
	gauge("stored_bytes", "Size of the store.", func() int { return int(p.store.Usage().Bytes) })
	gauge("revisions", "Proven revisions in the store.", func() int { return int(p.store.Usage().Revisions) })
	gauge("repair_backlog", "Revisions whose bytes are still to fetch.", func() int {
		backlog := p.repairer.Backlog()
		return int(backlog.Copies - backlog.Deferred)
	})
	gauge("repair_deferred", "Revisions whose bytes are left to a member that is away and expected back.", func() int {
		return int(p.repairer.Backlog().Deferred)
	})
	gauge("spare_cohorts", "Stuck cohorts for which the peer keeps a spare copy.", func() int { return len(p.repairer.Hosted()) })
	gauge("unstamped_revisions", "Revisions whose proofs are still to stamp.", func() int { return int(p.store.Usage().Unstamped) })
	gauge("findings", "Distinct findings on record.", func() int { return len(p.findings.List()) })
	gauge("connections", "Open connections.", func() int { return p.node.Traffic().Connections })

	for _, cause := range flow.Causes() {
		options := prometheus.CounterOpts{Name: "shed_total", Help: flow.CountersHelp, ConstLabels: prometheus.Labels{"cause": cause.String()}}
		f.NewCounterFunc(options, func() float64 { return float64(p.node.Counters()[cause].Load()) })
	}

	for class := range wire.Classes {
		opts := func(name, help string) prometheus.CounterOpts {
			return prometheus.CounterOpts{Name: name, Help: help, ConstLabels: prometheus.Labels{"class": class.String()}}
		}
		m.requests[class] = f.NewCounter(opts("requests_total", "Requests handled."))
		m.failures[class] = f.NewCounter(opts("failures_total", "Requests answered with a failure."))
		f.NewCounterFunc(opts("received_bytes_total", "Bytes received."), func() float64 { return float64(p.node.Traffic().In[class]) })
		f.NewCounterFunc(opts("sent_bytes_total", "Bytes sent."), func() float64 { return float64(p.node.Traffic().Out[class]) })
	}
	return m
}

func (m *metrics) count(request, reply wire.Message) {
	class := wire.ClassOf(request)
	m.requests[class].Inc()
	if _, failed := reply.(*wire.Failure); failed {
		m.failures[class].Inc()
	}
}

// Usage is what a peer takes of its volunteer's disk and link, and what it does with them.
type Usage struct {
	ID                       proof.Key
	DiskBytes, MaxDiskBytes  int64
	SentBytes, ReceivedBytes uint64 // since it started
	MaxBytesPerSecond        int64
	Seats, OpenSeats         int
	Full                     bool // its disk has no room, or takes no writes
	Revisions                int64
	Backlog                  wire.Backlog
}

// Usage returns what the peer uses now.
func (p *Peer) Usage() Usage {
	stored, traffic := p.store.Usage(), p.node.Traffic()
	u := Usage{
		ID: p.ID(), DiskBytes: stored.Bytes, MaxDiskBytes: p.config.MaxDiskBytes, MaxBytesPerSecond: p.config.MaxBytesPerSecond,
		Seats: len(p.member.Routes()), OpenSeats: p.openSeats(), Revisions: stored.Revisions, Backlog: p.repairer.Backlog(),
		Full: p.store.Full(),
	}
	for class := range wire.Classes {
		u.SentBytes, u.ReceivedBytes = u.SentBytes+traffic.Out[class], u.ReceivedBytes+traffic.In[class]
	}
	return u
}

func (p *Peer) openSeats() (n int) {
	for _, route := range p.member.Routes() {
		if s, _ := p.member.Standing(route.Charter.Prefix.First()); s.Open {
			n++
		}
	}
	return n
}
