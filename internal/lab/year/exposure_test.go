package year

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/proof"
)

// frail founds a network of small cohorts and quick rotation, in which losses and gaps are common enough to count.
func frail(t *testing.T, adjust func(*Plan)) (*seating, *observations) {
	slow.Test(t)
	t.Parallel()
	p := Target()
	p.CohortSize, p.Threshold, p.SeatsPerPeer, p.Rotation, p.Liars, p.Ignorers = 3, 2, 5, 0.3, 0, 0
	p.Bytes, p.Sample, p.Disk = 75e12, 312, 50e9
	adjust(&p)
	s, err := found(&p)
	must(t, err)
	return s, &observations{Plan: &p, cohorts: len(s.cohorts)}
}

func lost(c *counts) float64 { return c.lost }
func gaps(c *counts) float64 { return float64(c.gaps) }

// agree allows three standard errors, and fails if those are so wide that they would show nothing.
func agree(t *testing.T, what string, estimated, counted estimate) {
	t.Helper()
	spread := math.Sqrt(estimated.variance + counted.variance)
	t.Logf("%s: estimated %.3g, counted %.3g, with a standard error of %.0f%%", what, estimated.mean, counted.mean, 100*spread/counted.mean)
	if !(math.Abs(estimated.mean-counted.mean) <= 3*spread && spread < counted.mean/3) {
		t.Errorf("%s: they do not agree, or are too rough to tell", what)
	}
}

func TestCalculatedChancesAgreeWithCounts(t *testing.T) {
	s, o := frail(t, func(p *Plan) {
		p.Liars, p.Ignorers = 0.1, 0.05
		p.Timing.Handover = proof.Duration(time.Minute) // the ledger makes one gap of all that a cohort earns in this time
	})
	// The marks that so few peers happen to draw are far from their shares, and stay so for hours.
	const stretches = 15
	var liars, ignorers, dark float64
	for range stretches {
		c, err := s.count(t.Context(), time.Hour, &o.steady)
		must(t, err)
		o.batches = append(o.batches, c)
		share := func(is func(*peer) bool) float64 {
			return float64(countIf(s.present, is)) / float64(len(s.present)) / stretches
		}
		liars += share(func(p *peer) bool { return p.liar })
		ignorers += share(func(p *peer) bool { return p.ignorer })
		dark += share(func(p *peer) bool { return p.dark })
	}
	agree(t, "losses", o.steady.losses(liars), o.counted(o.batches, lost))
	agree(t, "gaps", o.steady.gaps(o.Threshold, ignorers), o.counted(o.batches, gaps))
	agree(t, "in the dark", o.steady.unreadable(0, dark, false), o.steady.plainly(lit, only(0)))
	if needless := o.counted(o.batches, func(c *counts) float64 { return float64(c.needlessGaps) }); needless.mean > 0 {
		t.Errorf("gaps were taken for needless: %v", needless)
	}
}

func TestTrialsAgreeWithAPlainRunOfTheLedger(t *testing.T) {
	s, o := frail(t, func(p *Plan) { p.Sample = 625 })
	must(t, s.live(t.Context(), time.Hour))
	must(t, o.countPlainly(t.Context(), s.world, 3*time.Hour))
	must(t, s.try(t.Context(), newTrials(s.world, 15*time.Minute, false), 6*time.Hour, &o.steady))
	for holders := 1; holders <= o.CohortSize; holders++ {
		agree(t, fmt.Sprint("blocks with holders: ", holders), o.steady.byTrials(held, only(holders)), o.steady.plainly(held, only(holders)))
	}
}

// With no ledger to sign for, there is time for thousands of trials.
func TestTrialsAgreeWithCountsInAnOutage(t *testing.T) {
	for name, abrupt := range map[string]float64{"all vanish": 1, "most leave": 0.3} {
		t.Run(name, func(t *testing.T) {
			s, o := frail(t, func(p *Plan) {
				p.Sample, p.Rotation, p.Abrupt, p.Linger, p.Outage = 1250, 0.15, abrupt, 10*time.Minute, 5*time.Hour
			})
			for o.Seed = 1; o.Seed <= 4; o.Seed++ {
				must(t, o.loseStewards(t.Context(), s, 15*time.Minute))
			}
			agree(t, "losses", o.outage.losses(0), o.counted(o.passes, lost))
			agree(t, "losses, by trials alone", o.outage.byTrials(losing, only(1)), o.counted(o.passes, lost))
		})
	}
}

func TestEachBlockIsCountedByItsOwnHolders(t *testing.T) {
	p := Target()
	w, c := &world{Plan: &p, counts: new(counts), steady: true}, &cohort{extent: 1}
	for _, fill := range []float64{1, 1, 0.25} {
		c.members = append(c.members, new(peer))
		c.hold(c.members[len(c.members)-1]).fill = fill
	}
	w.drop(c.holders[0])
	c.holders[1].fill = 0.75 // of which it has had a half only from the peer that is left
	var e exposure
	e.add(w, c, 1)
	if got := e[held][:3]; !slices.Equal(got, []float64{0, 0.25, 0.75}) {
		t.Errorf("the shares by holders are %v", got)
	}
	if one, two := e[losing][1]/p.Rotation, e[losing][2]/p.Rotation; math.Abs(one-0.25)+math.Abs(two-(0.75+0.25)) > 1e-9 {
		t.Errorf("a stop takes %v of the blocks from one holder, and %v from two", one, two)
	}
}

// This is the network of the simulator's TestNothingIsLostInADayWithoutStewards, which runs the shipped peers. Its liars
// are left out, since roll calls catch those. There, too, no block is lost, or is short of t+1 holders for an hour.
func TestADayWithoutStewardsGoesAsInTheSimulator(t *testing.T) {
	p := Target()
	p.CohortSize, p.Threshold, p.Disk = 7, 5, 50e9
	p.Peers, p.Sample, p.SeatsPerPeer, p.Bytes, p.Liars = 40, 40, 3, 40*4096, 0
	s, err := found(&p)
	must(t, err)
	for seed := range uint64(10) {
		w := withoutStewards(s.world, s.hosts(), rand.New(rand.NewPCG(seed, 0)))
		fewest, enoughAt := p.CohortSize, make([]time.Duration, len(w.cohorts))
		for w.now < 24*time.Hour {
			must(t, w.live(t.Context(), 5*time.Minute))
			for i, c := range w.cohorts {
				holders := countIf(c.holders, (*holding).whole)
				if fewest = min(fewest, holders); holders >= min(p.Threshold+1, len(w.present)) {
					enoughAt[i] = w.now
				} else if w.now-enoughAt[i] > time.Hour {
					t.Fatalf("seed %d: a cohort has had under %d holders for an hour", seed, p.Threshold+1)
				}
			}
		}
		copies, orphans := 0, 0
		for _, c := range w.cohorts {
			if copies += len(c.holders); !slices.ContainsFunc(c.holders, (*holding).seated) {
				orphans++
			}
		}
		ratio := float64(copies) / float64(p.CohortSize*len(w.cohorts))
		t.Logf("%d peers are left, with %.2f times the bytes; no block had under %d holders; %d of %d cohorts have outlived their members",
			len(w.present), ratio, fewest, orphans, len(w.cohorts))
		if fewest < 3 || ratio > 0.95 || w.counts.lost > 0 {
			t.Errorf("seed %d: too few holders, too many, or a loss", seed)
		}
	}
}
