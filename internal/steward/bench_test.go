//go:build unix

package steward_test

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func localTiming(g *proof.Genesis) { g.Timing = proof.LocalTiming() }

// cpu returns what this process has used, which covers all four stewards.
func cpu() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func diskBytes(dir string) (total int64) {
	filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				total += info.Size()
			}
		}
		return nil
	})
	return total
}

// BenchmarkStart times four new stewards until all answer, and then leaves them idle.
func BenchmarkStart(b *testing.B) {
	for name, timing := range map[string]proof.Timing{"local": proof.LocalTiming(), "public": proof.PublicTiming()} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				n := newNetwork(b, func(g *proof.Genesis) { g.Timing = timing })
				n.start(n.stewards...)
				b.StopTimer()
				const idle = 10 * time.Second
				before := cpu()
				time.Sleep(idle)
				b.ReportMetric(100*float64(cpu()-before)/float64(idle)/4, "idle-%cpu/steward")
				stopping := time.Now()
				for _, d := range n.stewards {
					d.stop()
				}
				b.ReportMetric(float64(time.Since(stopping).Milliseconds())/4, "stop-ms")
				b.StartTimer()
			}
		})
	}
}

// BenchmarkEpoch times a change from its submission until it is served with a signed epoch.
func BenchmarkEpoch(b *testing.B) {
	for _, live := range []int{4, 3} {
		b.Run(fmt.Sprintf("%d-stewards", live), func(b *testing.B) {
			n := newNetwork(b, localTiming)
			n.start(n.stewards[:live]...)
			d := n.stewards[0]
			token := record.Invite(n.genesis.Network, n.inviter, proof.NewSecret(), record.Offer{For: record.ForCollections, Uses: 1 << 20})
			var signing time.Duration
			disk := diskBytes(d.config.Dir)
			for b.Loop() {
				owner := proof.NewSecret()
				n.commit(d, owner, &record.Register{Admission: token.Admit(owner.Key())})
				committed := time.Now()
				insist[*wire.Collections](n, n.client, d, &wire.FetchCollection{Owner: owner.Key()})
				signing += time.Since(committed)
			}
			b.ReportMetric(signing.Seconds()*1000/float64(b.N), "signing-ms/op")
			b.ReportMetric(float64(diskBytes(d.config.Dir)-disk)/float64(b.N), "disk-B/op")
		})
	}
}

// A crowd is many peers that call the stewards' handlers without a network.
type crowd struct {
	*network
	handlers []rpc.Handler
	peers    []proof.Secret
	voting   proof.Key // one does for all, since nobody votes
	reports  atomic.Int64
}

// each calls f for every peer, with the steward that it prefers.
func (c *crowd) each(f func(proof.Secret, rpc.Handler)) {
	var workers sync.WaitGroup
	for w := range 8 {
		workers.Go(func() {
			for i := w; i < len(c.peers); i += 8 {
				f(c.peers[i], c.handlers[i%len(c.handlers)])
			}
		})
	}
	workers.Wait()
}

// beat has every peer heartbeat and submit what it owes. It reports whether any owed anything.
func (c *crowd) beat() bool {
	var owed atomic.Bool
	c.each(func(p proof.Secret, preferred rpc.Handler) {
		var lease *wire.Lease
		for _, h := range c.handlers {
			lease, _ = h.Handle(p.Key(), &wire.Heartbeat{VotingKey: c.voting}).(*wire.Lease)
		}
		if body := c.owed(p.Key(), lease); body != nil {
			owed.Store(true)
			preferred.Handle(p.Key(), &wire.Submit{Tx: *record.Sign(c.genesis.Network, p, body)})
		}
	})
	return owed.Load()
}

func (c *crowd) owed(id proof.Key, lease *wire.Lease) record.Body {
	enrol := &record.Enrol{VotingKey: c.voting, Addrs: []string{"/ip4/127.0.0.1/tcp/1"}}
	if lease.Peer == nil {
		enrol.Admission = c.token.Admit(id)
		return enrol
	}
	if lease.Peer.VotingKey != c.voting {
		enrol.Previous = lease.Peer.Enrolment
		return enrol
	}
	var ready record.Ready
	for _, seat := range lease.Seats {
		if seat.Progress == record.TakingOver && seat.Leased {
			ready.Seats = append(ready.Seats, record.Readiness{Prefix: seat.Prefix, Term: seat.Term, Progress: record.Searching})
		}
	}
	if c.reports.Add(int64(len(ready.Seats))); len(ready.Seats) == 0 {
		return nil
	}
	return &ready
}

// settle beats until every peer is enrolled and every cohort has all its keys and is ready.
func (c *crowd) settle() time.Duration {
	start := time.Now()
	stale := func(s wire.SeatLease) bool { return !s.Leased }
	for settled := false; !settled; {
		time.Sleep(2 * time.Second)
		status := c.status(c.stewards[0])
		settled = !c.beat() && status.Cohorts > 0 && status.Unready == 0 && !slices.ContainsFunc(c.peers, func(p proof.Secret) bool {
			return slices.ContainsFunc(c.handlers[0].Handle(p.Key(), &wire.Heartbeat{VotingKey: c.voting}).(*wire.Lease).Seats, stale)
		})
	}
	return time.Since(start)
}

// BenchmarkFullSize founds a network of 40,000 peers, restarts every one of them,
// and then restores a steward from the others. Run it with -benchtime 1x.
func BenchmarkFullSize(b *testing.B) {
	const peers = 40_000
	for b.Loop() {
		n := newNetwork(b, func(g *proof.Genesis) {
			g.Timing, g.CohortSize, g.Threshold, g.FoundingPeers, g.SeatsPerPeer = proof.PublicTiming(), 7, 5, peers, 12
			g.Timing.Rekey = proof.Duration(time.Second)
		})
		c := &crowd{network: n, handlers: make([]rpc.Handler, 4), voting: proof.Key{1}}
		var served sync.WaitGroup
		for i, d := range n.stewards {
			served.Add(1)
			d.config.WrapHandler = func(h rpc.Handler) rpc.Handler { c.handlers[i] = h; served.Done(); return h }
		}
		n.start(n.stewards...)
		served.Wait()
		for range peers {
			c.peers = append(c.peers, proof.NewSecret())
		}

		before := cpu()
		b.ReportMetric(c.settle().Seconds(), "found-s")
		c.voting = proof.Key{2}
		c.reports.Store(0)
		b.ReportMetric(c.settle().Seconds(), "restart-all-s")
		b.ReportMetric((cpu() - before).Seconds(), "cpu-s")
		b.ReportMetric(float64(c.reports.Load()), "ready-reports")
		b.ReportMetric(float64(n.status(n.stewards[0]).Cohorts), "cohorts")

		before = cpu()
		c.beat()
		b.ReportMetric(float64((cpu()-before).Microseconds())/(4*peers), "cpu-µs/heartbeat")
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc>>20)/4, "live-MiB/steward")
		b.ReportMetric(float64(diskBytes(n.stewards[0].config.Dir)>>20), "disk-MiB")

		lost := n.stewards[3]
		lost.stop()
		n.wipe(lost)
		lost.config.WrapHandler = nil
		wiped := time.Now()
		n.start(lost)
		n.route(lost)
		b.ReportMetric(time.Since(wiped).Seconds(), "restore-s")
	}
}
