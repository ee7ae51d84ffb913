package load

import (
	"iter"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"lanternpost.org/lanternpost/internal/lab/fleet"
	"lanternpost.org/lanternpost/internal/lab/scenario"
)

// A Verb is what an Op does.
type Verb uint8

const (
	Get   Verb = iota
	Put        // unconditional
	PutIf      // on the newest revision that this machine has saved, or that the client has seen
)

// An Op is one call to make.
type Op struct {
	Due    time.Duration
	Client uint32
	Verb   Verb
	Name   string
	Size   int
}

// Name returns the name of a generated load's i'th block. Block 0 is the busiest.
func Name(i int) string { return "block-" + strconv.Itoa(i) }

// A Mix describes a generated load, over all machines.
type Mix struct {
	Seed          uint64
	Blocks        int
	Reads, Writes float64 // a second
	Conditional   float64
	Zipf          float64
	Sizes         []int
	Resize        bool // each write draws its size anew
	WritesApart   bool // the blocks that are read most are written least
	Clients       int
	Surges        []scenario.Surge
}

// surge returns by how much the rates are multiplied at some time.
func (m Mix) surge(at time.Duration) (times float64) {
	times = 1
	for _, s := range m.Surges {
		if s.At <= at {
			times = s.Times
		}
	}
	return times
}

// PlainSeconds returns how long the plain rates would take to make the calls of a load of some length.
func (m Mix) PlainSeconds(length time.Duration) float64 {
	seconds := length.Seconds()
	for _, s := range m.Surges {
		seconds += (s.Times - m.surge(s.At-1)) * (length - s.At).Seconds()
	}
	return seconds
}

// size is a property of the block, so that a rewrite does not change the mix on disk.
func (m Mix) size(block int) int {
	return m.Sizes[rand.NewPCG(m.Seed, uint64(block)).Uint64()%uint64(len(m.Sizes))]
}

// written returns the block that has the given rank among those written, from 0.
func (m Mix) written(rank int) int {
	if m.WritesApart {
		return m.Blocks - 1 - rank
	}
	return rank
}

// client returns the n'th client of a share, which has at least one.
func (m Mix) client(share fleet.Share, n int) uint32 {
	return uint32(n%max(m.Clients/share.N, 1)*share.N + share.I)
}

// Preload returns the writes that store a share's blocks before the clock starts.
func (m Mix) Preload(share fleet.Share) iter.Seq[Op] {
	return func(yield func(Op) bool) {
		for block := share.I; block < m.Blocks; block += share.N {
			if !yield(Op{Client: m.client(share, block/share.N), Verb: Put, Name: Name(block), Size: m.size(block)}) {
				return
			}
		}
	}
}

// Ops returns a share's calls, without end. They arrive as a Poisson process,
// like those of many readers who know nothing of each other.
func (m Mix) Ops(share fleet.Share) iter.Seq[Op] {
	return func(yield func(Op) bool) {
		random := rand.New(rand.NewPCG(m.Seed, ^uint64(share.I)))
		keys := newZipf(m.Blocks, m.Zipf)
		rate := (m.Reads + m.Writes) / float64(share.N)
		for due := time.Duration(0); rate > 0; {
			due += time.Duration(random.ExpFloat64() / (rate * m.surge(due)) * float64(time.Second))
			block := keys.draw(random.Float64())
			op := Op{Due: due, Client: m.client(share, random.Int()), Name: Name(block)}
			if random.Float64()*(m.Reads+m.Writes) < m.Writes {
				block = m.written(block)
				op.Verb, op.Name, op.Size = Put, Name(block), m.size(block)
				if m.Resize {
					op.Size = m.Sizes[random.IntN(len(m.Sizes))]
				}
				if random.Float64() < m.Conditional {
					op.Verb = PutIf
				}
			}
			if !yield(op) {
				return
			}
		}
	}
}

// Weights returns, by block, the share of all calls that goes to the n that are read most and the n
// that are written most. A write counts as so many calls.
func (m Mix) Weights(n int, callsPerWrite float64) map[int]float64 {
	zeta, writes := newZipf(m.Blocks, m.Zipf).zeta, 0.0
	if m.Writes > 0 {
		writes = callsPerWrite * m.Writes / (m.Reads + callsPerWrite*m.Writes)
	}
	weights := make(map[int]float64)
	for rank := range min(n, m.Blocks) {
		weight := math.Pow(float64(rank+1), -m.Zipf) / zeta
		weights[rank] += weight * (1 - writes)
		weights[m.written(rank)] += weight * writes
	}
	return weights
}

// zipf draws ranks in constant time, by the method of Gray et al., "Quickly
// generating billion-record synthetic databases" (1994). The standard library's
// generator cannot do a skew below 1.
type zipf struct {
	n, skew, zeta, eta float64
}

func newZipf(n int, skew float64) zipf {
	z := zipf{n: float64(n), skew: skew}
	for rank := range n {
		z.zeta += math.Pow(float64(rank+1), -skew)
	}
	z.eta = (1 - math.Pow(2/z.n, 1-skew)) / (1 - (1+math.Pow(2, -skew))/z.zeta)
	return z
}

// draw maps u, which is uniform in [0, 1), to a rank from 0.
func (z zipf) draw(u float64) int {
	switch {
	case u*z.zeta < 1:
		return 0
	case u*z.zeta < 1+math.Pow(2, -z.skew):
		return 1
	}
	return int(min(z.n*math.Pow(z.eta*u-z.eta+1, 1/(1-z.skew)), z.n-1))
}
