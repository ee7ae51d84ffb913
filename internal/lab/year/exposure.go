package year

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"lanternpost.org/lanternpost/proof"
)

// A measure is something that is timed or counted for each level, which is a number of peers. Rates are for one cohort and one hour.
type measure int

const (
	held     measure = iota // the share of blocks with so many holders
	lit                     // the same, counting only holders that would not go dark
	losing                  // the rate at which one of so many holders stops, times the share of blocks that they hold
	thinning                // the rate at which one of so many running members stops, in a term that has yet to be handed over
	opening                 // the rate at which terms open with so many running members
	measures
)

const levels = 2*proof.MaxSigners + 1

// An exposure is the mean of each measure over some cohorts and some time.
type exposure [measures][levels]float64

// add looks at a cohort as it is now.
func (e *exposure) add(w *world, c *cohort, weight float64) {
	var room [levels - 1]*holding
	holders := append(room[:0], c.holders...)
	slices.SortFunc(holders, func(a, b *holding) int { return cmp.Compare(b.fill, a.fill) })
	// The blocks between two fills are held by all who come before the lower.
	upper, notDark := c.extent, 0
	for k := 0; k <= len(holders); k++ {
		lower := 0.0
		if k < len(holders) {
			lower = holders[k].fill
		}
		if lower < upper {
			level := min(k, levels-1)
			e[held][level] += weight * (upper - lower)
			e[lit][min(notDark, levels-1)] += weight * (upper - lower)
			for _, h := range holders[:k] {
				e[losing][level] += weight * w.hazard(h.peer, true) * max(min(h.outlived, upper)-lower, 0)
			}
		}
		if upper = lower; k < len(holders) && !holders[k].dark {
			notDark++
		}
	}
	running, hazard := w.running(c.members)
	if c.handover != nil && !c.stalled {
		for _, members := range c.handover.from {
			if n, h := w.running(members); n < running {
				running, hazard = n, h
			}
		}
	}
	e[thinning][running] += weight * hazard
}

// running returns how many of some peers have not stopped, and the rate at which one of those will.
func (w *world) running(peers []*peer) (n int, hazard float64) {
	for _, p := range peers {
		if !p.stopped {
			n, hazard = n+1, hazard+w.hazard(p, true)
		}
	}
	return n, hazard
}

// opened notes that a cohort's members have got ready in a term.
func (w *world) opened(c *cohort) {
	running, _ := w.running(c.members)
	w.counts.openings[running]++
	w.trials.opened(c, running)
}

// evidence is two estimates of the same exposure. Each is the mean of its parts.
type evidence struct {
	plain  []*exposure // one for each batch
	trials []*trial

	cohortHours float64 // of the plain run
}

// looksPerSilence is how often a plain run looks at every cohort. States that are over sooner are seen in proportion.
const looksPerSilence = 20

// count lets some time pass, and adds what it has seen to e as one batch.
func (w *world) count(ctx context.Context, d time.Duration, e *evidence) (*counts, error) {
	c, x, began := new(counts), new(exposure), w.now
	w.counts = c
	defer func() { w.counts = new(counts) }()
	gap := w.Timing.Silence.Std() / looksPerSilence
	if !w.steady {
		gap *= 4 // with no ledger to replace anybody, nothing is over in seconds
	}
	looks := max(d/gap, 1)
	for range looks {
		if err := w.live(ctx, d/looks); err != nil {
			return nil, err
		}
		for _, co := range w.cohorts {
			x.add(w, co, 1/float64(looks)/float64(len(w.cohorts)))
		}
	}
	c.length = w.now - began
	for running, n := range c.openings {
		x[opening][running] = float64(n) / c.length.Hours() / float64(len(w.cohorts))
	}
	e.plain, e.cohortHours = append(e.plain, x), e.cohortHours+c.length.Hours()*float64(len(w.cohorts))
	return c, nil
}

// An estimate is a figure with what is known of its error.
type estimate struct {
	mean, variance float64
	unseen         float64 // the most that states which never came up could add
}

func (a estimate) plus(b estimate) estimate {
	return estimate{a.mean + b.mean, a.variance + b.variance, a.unseen + b.unseen}
}

func (a estimate) times(x float64) estimate {
	return estimate{a.mean * x, a.variance * x * x, a.unseen * x}
}

// roughness is the standard error as a share of the mean.
func (a estimate) roughness() float64 {
	if a.mean == 0 {
		return math.Inf(1)
	}
	return math.Sqrt(a.variance) / a.mean
}

// value is never zero for want of sightings: it is then the bound.
func (a estimate) value() float64 { return cmp.Or(a.mean, a.unseen) }

// bounds are two standard errors each way, and what was not seen.
func (a estimate) bounds() Range {
	spread := 2 * math.Sqrt(a.variance)
	return Range{max(a.mean-spread, 0), a.mean + spread + a.unseen}
}

// meanOf takes the value of each part to be independent of the others.
func meanOf[T any](parts []T, value func(T) float64) (e estimate) {
	n := float64(len(parts))
	for _, part := range parts {
		e.mean += value(part) / n
	}
	for _, part := range parts {
		d := value(part) - e.mean
		e.variance += d * d / n / max(n-1, 1)
	}
	return e
}

// sum returns the sum over all levels of a measure, times the chance that a level does harm.
//
// Levels are taken from the plain run down to the lowest that every batch has seen, and below that from whichever is surer of them.
// One below the lowest that either has seen is bounded by taking it to be as common as that.
func (e *evidence) sum(m measure, chance func(level int) float64) estimate {
	var byPlain, byTrials [levels]float64 // the chances of the levels that each gives
	var unseen, lowest float64
	common := false
	for level := range levels {
		plain, tried := e.plainly(m, only(level)), e.byTrials(m, only(level))
		common = common || !slices.ContainsFunc(e.plain, func(x *exposure) bool { return x[m][level] == 0 })
		switch {
		case common || plain.roughness() < tried.roughness():
			byPlain[level], lowest = chance(level), cmp.Or(lowest, plain.mean)
		case tried.mean > 0:
			byTrials[level], lowest = chance(level), cmp.Or(lowest, tried.mean)
		case lowest == 0:
			unseen += chance(level)
		}
	}
	if m == opening { // those are counted one by one, so the rule of three holds too
		lowest = min(lowest, 3/e.cohortHours)
	}
	return e.plainly(m, byPlain).plus(e.byTrials(m, byTrials)).plus(estimate{unseen: unseen * lowest})
}

func only(level int) (factors [levels]float64) {
	factors[level] = 1
	return factors
}

func (x *exposure) dot(m measure, factors *[levels]float64) (sum float64) {
	for level, factor := range factors {
		sum += factor * x[m][level]
	}
	return sum
}

func (e *evidence) plainly(m measure, factors [levels]float64) estimate {
	return meanOf(e.plain, func(x *exposure) float64 { return x.dot(m, &factors) })
}

func (e *evidence) byTrials(m measure, factors [levels]float64) estimate {
	usual := meanOf(e.trials, func(t *trial) float64 { return t.standsFor.Hours() }).mean
	return meanOf(e.trials, func(t *trial) float64 { return t.seen.dot(m, &factors) * t.standsFor.Hours() / usual })
}

// losses returns the share of all blocks that are lost in an hour: the holder that stops is honest, and the others are not.
func (e *evidence) losses(liars float64) estimate {
	return e.sum(losing, func(holders int) float64 {
		if holders == 0 {
			return 0
		}
		return (1 - liars) * math.Pow(liars, float64(holders-1))
	})
}

// gaps returns the rate, for a cohort and an hour, at which a term comes to have fewer than t members who would hand it over.
// Nobody comes back, so the ledger must then open a gap.
func (e *evidence) gaps(t int, ignorers float64) estimate {
	tipped := e.sum(thinning, func(running int) float64 {
		return (1 - ignorers) * binomial(running-1, running-t, ignorers)
	})
	return tipped.plus(e.sum(opening, func(running int) (chance float64) {
		for bad := running - t + 1; running >= t && bad <= running; bad++ {
			chance += binomial(running, bad, ignorers)
		}
		return chance
	}))
}

// unreadable returns the share of blocks that have an honest holder, and none once some peers have gone dark.
// If the ledger cannot tell which those are, that too can be calculated from the number of holders.
func (e *evidence) unreadable(liars, dark float64, named bool) estimate {
	if named {
		return e.sum(lit, func(holders int) float64 { return math.Pow(liars, float64(holders)) })
	}
	return e.sum(held, func(holders int) float64 {
		return math.Pow(1-(1-liars)*(1-dark), float64(holders)) - math.Pow(liars, float64(holders))
	})
}

// binomial returns the chance that exactly k of n trials succeed.
func binomial(n, k int, p float64) float64 {
	if k < 0 || k > n {
		return 0
	}
	ways := math.Gamma(float64(n+1)) / math.Gamma(float64(k+1)) / math.Gamma(float64(n-k+1))
	return ways * math.Pow(p, float64(k)) * math.Pow(1-p, float64(n-k))
}
