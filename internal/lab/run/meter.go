package run

import (
	"context"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"lanternpost.org/lanternpost/internal/lab/figures"
	"lanternpost.org/lanternpost/internal/lab/testbed"
)

// A meter measures what the processes use while the load runs.
type meter struct {
	*runner
	before       figures.CPU
	peakPSS      map[*testbed.Node]int64
	stopSampling func()
	stopProfiles func() error
	stopProbing  func()
	gauges       func() // adds those of the time since the start
}

func (r *runner) startMeter(ctx context.Context) *meter {
	m := &meter{runner: r, peakPSS: make(map[*testbed.Node]int64)}
	if r.Profiles != "" {
		var err error
		if m.stopProfiles, err = r.bed.Profile(ctx, r.Profiles, r.bed.Nodes()); err != nil {
			r.Log.Warn("no profile", "err", err)
		}
	}
	m.gauges = r.startGauges(ctx)
	m.stopProbing = r.probeWAN(ctx)
	m.before = m.cpu()
	m.stopSampling = every(ctx, 5*time.Second, m.sampleMemory)
	return m
}

// probeWAN measures what the delay line adds of its own, until stop is called.
func (r *runner) probeWAN(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	if r.Scenario.Network.WAN != nil {
		wg.Go(func() {
			err := r.bed.ProbeWAN(ctx, func(late time.Duration) {
				r.part.WANLateness.Add(late, false)
				r.accounts.stalls.note(late)
			})
			if err != nil || r.part.WANLateness.Summary().Count == 0 {
				r.Log.Warn("the delay line was not measured", "err", err)
				r.part.WANLateness.Add(0, true)
			}
		})
	}
	return func() {
		cancel()
		wg.Wait()
	}
}

// sampleMemory looks at only a few peers, because looking stalls them.
func (m *meter) sampleMemory() {
	seen := 0
	for _, n := range m.bed.Peers() {
		if seen < gaugedPeers && n.Running() && m.injector.Honest(n.ID) {
			m.peakPSS[n] = max(m.peakPSS[n], n.PSS())
			seen++
		}
	}
}

func (m *meter) cpu() (cpu figures.CPU) {
	var self syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &self) == nil {
		cpu.Clients = time.Duration(self.Utime.Nano() + self.Stime.Nano()).Seconds()
	}
	for _, n := range m.bed.Peers() {
		cpu.Peers += n.CPU().Seconds()
	}
	for _, n := range m.bed.Stewards() {
		cpu.Stewards += n.CPU().Seconds()
	}
	return cpu
}

func (m *meter) stop() (figures.CPU, []int64) {
	m.stopSampling()
	m.stopProbing()
	if m.stopProfiles != nil {
		if err := m.stopProfiles(); err != nil {
			m.Log.Warn("no profile", "err", err)
		}
	}
	m.sampleMemory()
	after := m.cpu()
	m.gauges()
	return figures.CPU{
		Clients: after.Clients - m.before.Clients, Peers: after.Peers - m.before.Peers, Stewards: after.Stewards - m.before.Stewards,
	}, slices.Collect(maps.Values(m.peakPSS))
}
