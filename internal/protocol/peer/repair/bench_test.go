package repair_test

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// BenchmarkReconcileAMillion measures what two peers with a million revisions
// in common exchange, when one has some more. Making them takes a minute or so.
func BenchmarkReconcileAMillion(b *testing.B) {
	w, peers := NewWorld(b)
	a, source := peers[0], peers[1]

	// The common revisions never travel, so a cheaper cohort can sign them.
	cheap := prooftest.New(1, 1)
	cohort, verifier := cheap.Seat(proof.Prefix{}), cheap.Verifier()
	var next atomic.Int64
	var makers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		makers.Go(func() {
			for i := next.Add(1); i <= 1_000_000; i = next.Add(1) {
				Must(a.Store.AddProof(Must(verifier.Verify(cohort.Commit(fmt.Sprint(i/4), uint64(i), nil), cheap.Now)), nil))
			}
		})
	}
	makers.Wait()
	Must(0, a.Store.Sync())
	source.Disk = a.Disk.Snapshot()
	source.Boot()
	Must(0, a.PullFrom([]*Peer{source}))

	for _, more := range []int{0, 1, 100, 10_000} {
		b.Run(fmt.Sprint("differ=", more), func(b *testing.B) {
			w.Calls, w.Bytes, w.Traffic = 0, 0, map[string]int{}
			start := w.Clock
			for range b.N {
				if more > 0 {
					b.StopTimer()
					w.Fill(fmt.Sprint("more", next.Add(1), "/"), more, 0, source)
					b.StartTimer()
				}
				Must(0, a.PullFrom([]*Peer{source}))
			}
			n := float64(b.N)
			b.ReportMetric(float64(w.Bytes-w.Traffic["*wire.Proofs"])/n, "B-to-find")
			b.ReportMetric(float64(w.Traffic["*wire.Proofs"])/n, "B-of-proofs")
			b.ReportMetric(float64(w.Clock.Sub(start)/w.RoundTrip)/n, "round-trips")
		})
	}
}

// BenchmarkCatchUp measures all that crosses the network, proofs and surveys
// too, when a peer lacks some of its cohort's blocks. The round trip is 50 ms,
// and its seconds are made of round trips alone.
func BenchmarkCatchUp(b *testing.B) {
	for _, c := range []struct{ size, kept, lost int }{
		{4 << 10, 0, 20_000}, {64 << 10, 0, 500}, {1 << 20, 0, 30}, {64 << 10, 450, 50},
	} {
		b.Run(fmt.Sprintf("size=%d/kept=%d/lost=%d", c.size, c.kept, c.lost), func(b *testing.B) {
			w, peers := NewWorld(b)
			w.RoundTrip = 50 * time.Millisecond
			p := peers[0]
			w.Fill("kept", c.kept, c.size, peers[:2]...)
			w.Fill("lost", c.lost, c.size, peers[1])
			for _, other := range peers[2:] {
				other.Disk = peers[1].Disk.Snapshot()
				other.Boot()
			}
			old := p.Disk.Snapshot()
			var proofs, bytes time.Duration
			for b.Loop() {
				p.Disk, w.Bytes = old.Snapshot(), 0
				p.Boot()
				start := w.Clock
				Must(0, p.PullFrom(peers[1:]))
				proofs, bytes = w.Clock.Sub(start), p.Drain()
			}
			b.ReportMetric(float64(w.Bytes)/float64(c.lost*c.size), "moved/lost")
			b.ReportMetric(proofs.Seconds(), "s-for-proofs")
			b.ReportMetric(bytes.Seconds(), "s-for-bytes")
		})
	}
}

// BenchmarkReadsDuringRepair runs on the real clock and disk. Five members fetch
// 10,000 blocks each from the other two, while those serve 2,000 reads a second,
// open-loop, each checked afresh. Try it with -cpu 2.
func BenchmarkReadsDuringRepair(b *testing.B) {
	w, peers := NewWorld(b)
	revisions := w.Fill("block", 10_000, 4<<10)
	var proofs []proof.Verified
	for _, r := range revisions {
		proofs = append(proofs, Must(peers[0].Config.Verifier.Verify(r.Proof, w.Network.Now)))
	}
	onDisk := func(b *testing.B, p *Peer, withBytes bool) {
		s := Must(store.Open(b.TempDir(), store.Options{}))
		b.Cleanup(func() { s.Close() })
		for i, v := range proofs {
			if Must(s.AddProof(v, nil)); withBytes {
				Must(s.AddBytes(v.Ref(), revisions[i].Bytes))
			}
		}
		Must(0, s.Sync())
		p.Boot()
		p.Store, p.Config.Store = s, s
	}

	var hours atomic.Int64
	racing := func() time.Time { return time.Now().Add(time.Duration(hours.Add(1)) * time.Hour) } // no debt lasts
	for _, mode := range []string{"calm", "unpaced", "paced"} {
		b.Run(mode, func(b *testing.B) {
			var latencies []time.Duration
			for b.Loop() {
				b.StopTimer()
				for i, p := range peers {
					onDisk(b, p, i < 2)
					if p.Config.Now = time.Now; mode == "unpaced" {
						p.Config.Now = racing
					}
				}
				b.StartTimer()
				ctx, repaired := context.WithCancel(b.Context())
				go func() {
					defer repaired()
					if mode == "calm" {
						time.Sleep(3 * time.Second)
						return
					}
					fetchAll(ctx, peers[2:])
				}()
				latencies = append(latencies, readUntil(ctx, w, revisions)...)
			}
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

func fetchAll(ctx context.Context, peers []*Peer) {
	var fetching sync.WaitGroup
	for _, p := range peers {
		fetching.Go(func() {
			for p.Backlog().Copies > 0 {
				Must(p.Fetch(rpc.NewLink(ctx, direct{p})))
			}
		})
	}
	fetching.Wait()
}

// readUntil returns the latency of each read, from when it was due.
func readUntil(ctx context.Context, w *World, revisions []Revision) (latencies []time.Duration) {
	var mu sync.Mutex
	var reading sync.WaitGroup
	verifier := w.Verifier()
	for i, due := 0, time.Now(); ctx.Err() == nil; i, due = i+1, due.Add(500*time.Microsecond) {
		time.Sleep(time.Until(due))
		reading.Go(func() {
			for _, p := range w.Peers {
				p.Config.Pacer.Waited(time.Since(due))
			}
			c := w.Peers[i%2].Served(revisions[i%len(revisions)].Ref(), proof.MaxBlockBytes)
			Must(verifier.Verify(&c.Proof, w.Network.Now))
			mu.Lock()
			defer mu.Unlock()
			latencies = append(latencies, time.Since(due))
		})
	}
	reading.Wait()
	return latencies
}
