package ledger

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/record"
)

// churn replaces 5% of the present peers in each of some hours, a second at a
// time. Half of them say goodbye, and half fall silent.
func (n *network) churn(dice *rand.Rand, present []*node, hours int) {
	replaced := 0
	for second := range hours * 3600 {
		for ; replaced < (second+1)*len(present)/20/3600; replaced++ {
			i := dice.IntN(len(present))
			if p := present[i]; replaced%2 == 0 {
				n.leave(p)
			} else {
				p.down = true
				n.observe(n.stewards, true, p)
			}
			present[i] = n.join("", 0)
		}
		n.run(time.Second)
	}
}

func heapBytes() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

// BenchmarkFortyThousandPeers simulates the target network at its public timing.
// Its CPU figures count the ledger and its signature checks, not the simulation.
func BenchmarkFortyThousandPeers(b *testing.B) {
	const peers, warmHours, hours = 40_000, 4, 2
	for b.Loop() {
		n := newNetwork(b, peers, public)
		n.lag, n.grain = 2*time.Second, 1000
		b.ReportMetric(n.cost.slowest.Seconds(), "founding-s")
		dice, present := rand.New(rand.NewPCG(1, 1)), slices.Clone(n.nodes)
		n.churn(dice, present, warmHours)

		var txBytes, txs, blocks int
		n.watch = func(block []*record.Tx, _ Outcome) {
			blocks, txs = blocks+1, txs+len(block)
			for _, tx := range block {
				txBytes += len(codec.Encode(tx))
			}
		}
		terms, epochs := n.terms, len(n.epochs)
		n.cost = cost{}
		n.churn(dice, present, hours)
		b.ReportMetric(n.cost.applying.Seconds()/hours, "apply-s/h")
		b.ReportMetric(n.cost.checking.Seconds()/hours, "signatures-s/h")
		b.ReportMetric(float64(blocks)/hours, "blocks/h")
		b.ReportMetric(float64(txs)/hours, "txs/h")
		b.ReportMetric(float64(len(n.epochs)-epochs)/hours, "epochs/h")
		b.ReportMetric(float64(n.terms-terms)/hours/(peers/20), "terms/rotated-peer")
		b.ReportMetric(float64(txBytes)/hours*365*24/1e9, "extrapolated-tx-GB/year")

		var seats []int
		for _, p := range present {
			seats = append(seats, len(n.Seats(p.id)))
		}
		slices.Sort(seats)
		b.ReportMetric(float64(seats[peers/10]), "p10-seats")
		b.ReportMetric(float64(seats[peers-1]), "max-seats")
		b.ReportMetric(float64(n.Status().Cohorts), "cohorts")

		n.run(time.Hour)
		terms, n.cost = n.terms, cost{}
		lost := present[:200]
		n.kill(lost...)
		n.until(20*time.Minute, "the lost are replaced", func() bool {
			return n.Status().Unready == 0 && !slices.ContainsFunc(lost, func(p *node) bool { return len(n.Seats(p.id)) > 0 })
		})
		b.ReportMetric(float64(n.terms-terms), "loss-terms")
		b.ReportMetric(n.cost.slowest.Seconds()*1000, "loss-slowest-block-ms")

		began := time.Now()
		snapshot := n.Snapshot()
		b.ReportMetric(time.Since(began).Seconds(), "snapshot-s")
		b.ReportMetric(float64(len(snapshot))/1e6, "snapshot-MB")
		with := heapBytes()
		n.State = nil
		b.ReportMetric((with-heapBytes())/1e6, "state-MB")
		began = time.Now()
		if _, err := Restore(n.g, snapshot); err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(time.Since(began).Seconds(), "restore-s")
		runtime.KeepAlive(n)
	}
}
