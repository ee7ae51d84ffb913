package steward

import (
	"github.com/prometheus/client_golang/prometheus"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire/record"
)

const metricPrefix = "lanternpost_steward_"

// metrics is a prometheus.Collector of all that a steward counts.
type metrics struct {
	heartbeats, refusals, txs, stamps prometheus.Counter
	audits                            *prometheus.CounterVec
	all                               []prometheus.Collector
}

func newMetrics(s *steward) *metrics {
	m := new(metrics)
	m.heartbeats = m.counter("heartbeats_total", "Heartbeats answered.")
	m.refusals = m.counter("refusals_total", "Requests refused.")
	m.txs = m.counter("transactions_total", "Transactions in the blocks applied since catching up.")
	m.stamps = m.counter("stamped_roots_total", "Roots that this steward had stamped for peers.")
	m.audits = prometheus.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + "audits_total", Help: "Audits of accused peers."}, []string{"verdict"})
	m.all = append(m.all, m.audits)

	m.gauge("block", "The last block applied.", nil, func() int { return int(s.engine.Height()) })
	m.gauge("unsigned_epochs", "Epochs that lack a quorum of signatures.", nil, s.endorser.backlog)
	m.gauge("caught_up", "1 while the steward has caught up, and has not waited longer than a lease for a block.", nil, func() int {
		if s.replica.caughtUp.Load() && s.stalled() <= s.timing.Lease.Std() {
			return 1
		}
		return 0
	})
	status := func(name, help string, labels prometheus.Labels, field func(record.Status) int) {
		m.gauge(name, help, labels, func() int { return field(ledger.Query(s.read, (*ledger.State).Status)) })
	}
	status("epoch", "The newest epoch.", nil, func(st record.Status) int { return int(st.Epoch) })
	status("cohorts", "Cohorts seated.", nil, func(st record.Status) int { return st.Cohorts })
	status("unready_cohorts", "Cohorts in handover.", nil, func(st record.Status) int { return st.Unready })
	status("incomplete_cohorts", "Cohorts whose charter has a gap.", nil, func(st record.Status) int { return st.Incomplete })
	status("collections", "Collections registered.", nil, func(st record.Status) int { return st.Collections })
	for presence := range record.Evicted + 1 {
		status("peers", "Admitted peers.", prometheus.Labels{"presence": presence.String()}, func(st record.Status) int { return st.Peers[presence] })
	}
	return m
}

// addShed adds what the steward's transport counts.
func (m *metrics) addShed(counters *flow.Counters) {
	for _, cause := range flow.Causes() {
		options := prometheus.CounterOpts{Name: metricPrefix + "shed_total", Help: flow.CountersHelp, ConstLabels: prometheus.Labels{"cause": cause.String()}}
		m.all = append(m.all, prometheus.NewCounterFunc(options, func() float64 { return float64(counters[cause].Load()) }))
	}
}

func (m *metrics) counter(name, help string) prometheus.Counter {
	c := prometheus.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	m.all = append(m.all, c)
	return c
}

func (m *metrics) gauge(name, help string, labels prometheus.Labels, value func() int) {
	options := prometheus.GaugeOpts{Name: metricPrefix + name, Help: help, ConstLabels: labels}
	m.all = append(m.all, prometheus.NewGaugeFunc(options, func() float64 { return float64(value()) }))
}

func (m *metrics) Describe(ch chan<- *prometheus.Desc) {
	for _, c := range m.all {
		c.Describe(ch)
	}
}

func (m *metrics) Collect(ch chan<- prometheus.Metric) {
	for _, c := range m.all {
		c.Collect(ch)
	}
}
