package run

import (
	"iter"
	"maps"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/lab/history"
	"lanternpost.org/lanternpost/internal/lab/load"
)

// A workload is this machine's calls, generated or from a trace.
type workload struct {
	mix               load.Mix // zero for a trace
	preload, ops      iter.Seq[load.Op]
	clients           int
	shortest, longest time.Duration // between these, it ends once repair has
}

func (r *runner) workload() workload {
	s, share := r.Scenario, r.Fleet.Workers()
	if r.Trace != nil {
		part, clients := r.Trace.Part(share), make(map[uint32]bool)
		for _, op := range slices.Concat(part.Preload, part.Ops) {
			clients[op.Client] = true
		}
		// A few blocks for every cohort, or a small trace would leave the liars nothing to lie about.
		filler := load.Mix{Blocks: 8 * r.scale.Peers, Sizes: []int{4096}}
		part.Preload = slices.AppendSeq(part.Preload, filler.Preload(share))
		length := r.Trace.Length() + 1
		return workload{
			preload: slices.Values(part.Preload), ops: slices.Values(part.Ops),
			clients: len(clients), shortest: length, longest: length,
		}
	}
	mix := load.Mix{
		Seed: r.Seed, Blocks: r.scale.Of(s.Load.Blocks), Clients: r.scale.Of(s.Load.Clients),
		Reads: s.Reads(r.scale), Writes: float64(r.scale.Of(s.Load.Writes)),
		Conditional: s.Load.Conditional, Zipf: s.Load.Zipf, Sizes: s.Load.Sizes, Resize: s.Load.Resize, WritesApart: s.Load.WritesApart,
		Surges: s.Load.Surges,
	}
	w := workload{mix, mix.Preload(share), mix.Ops(share), max(mix.Clients/share.N, 1), s.Duration, s.Duration}
	if c := s.Load.Crowd; c.Size > 0 {
		crowd := load.Crowd{Size: c.Size, From: c.From, Ramp: c.Ramp, RewriteEvery: c.RewriteEvery}
		w.preload, w.ops = crowd.Resize(w.preload), crowd.Ops(mix, share)
	}
	if share.I < 0 {
		none := slices.Values([]load.Op(nil))
		w.preload, w.ops, w.clients = none, none, 0
	}
	if s.Load.UntilRepaired {
		w.longest += s.Settle
	}
	return w
}

// sample returns the densest sample of blocks whose calls should fit in
// HistoryBytes. The busiest blocks are weighed one by one, since any of them
// that falls in the sample can outweigh all the rest.
func (r *runner) sample() uint64 {
	const bytesPerCall, busiest = 70, 4096
	const callsPerWrite = 4 // itself, its reading back, and a charter, which takes the room of two
	if r.HistoryBytes == 0 {
		return 1
	}
	mix := r.work.mix
	if r.Trace != nil {
		return uint64(int64(len(r.Trace.Ops)+len(r.Trace.Preload))*callsPerWrite*bytesPerCall/r.HistoryBytes) + 1
	}
	byBlock := mix.Weights(busiest, callsPerWrite)
	var blocks []history.Block
	var weights []float64
	for _, i := range slices.Sorted(maps.Keys(byBlock)) { // so that every machine rounds alike
		id := r.bed.Block(load.Name(i))
		blocks, weights = append(blocks, history.BlockOf(id[:])), append(weights, byBlock[i])
	}
	timed, preloaded := (mix.Reads+callsPerWrite*mix.Writes)*mix.PlainSeconds(r.work.longest), callsPerWrite*float64(mix.Blocks)
	for oneIn := uint64(1); ; oneIn += 1 + oneIn/16 {
		kept, rest := 0.0, 1.0
		for i, weight := range weights {
			rest -= weight
			if (history.Header{SampleOneIn: oneIn}).Keeps(blocks[i]) {
				kept += weight
			}
		}
		if calls := timed*kept + (timed*rest+preloaded)/float64(oneIn); calls*bytesPerCall <= float64(r.HistoryBytes) {
			return oneIn
		}
	}
}
