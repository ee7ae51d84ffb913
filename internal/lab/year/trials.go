package year

import (
	"context"
	"math"
	"slices"
	"time"
)

// A trial is one sample of what a cohort is like at a moment that was chosen beforehand.
//
// For a while before that moment, the peers that have whole copies are made far likelier to depart. The ledger and the
// other peers answer as they would to any departures. What the trial sees is then weighted by how much less likely its
// departures were than it made them, which leaves the mean over many trials unbiased.
//
// How hard to push, and for how long, is drawn from a few bursts. The weight allows for all of them, so one that is a poor fit costs little.
type trial struct {
	*cohort
	at        time.Duration // when it ends
	standsFor time.Duration // the time between it and the next
	burst     burst
	// logOdds is, for each burst, how much likelier the holders' history would be under it than under the plan.
	logOdds []float64
	seen    exposure
}

// A burst is a hazard, an hour, that is added for the last part of a trial.
type burst struct {
	length time.Duration
	hazard float64
}

const (
	// forcedShare is about how many of all departures the trials cause. As many of the natural ones
	// are called off among the other peers, so that heirs are no busier than in a plain run.
	forcedShare = 0.6
	// picks bounds the search for a cohort that other trials have left alone.
	picks = 100
)

// trials are those of one world. A nil *trials does nothing.
type trials struct {
	*world
	bursts  []burst       // equally likely; the first adds nothing, which bounds every weight
	horizon time.Duration // the longest of them
	window  time.Duration // for which each trial looks, up to its end
	lasting bool          // the world is not in a steady state, so every moment counts, and what a trial does is never mended
	kills   float64       // the share of a cohort that a trial takes, on average

	next, end time.Duration // of the next trial to begin, and of the last
	running   []*trial
	done      []*trial
	pushed    []*peer
	excuses   int // natural departures that are yet to be called off
}

// newTrials returns trials for a world in which a seat usually takes so long to refill.
func newTrials(w *world, refill time.Duration, lasting bool) *trials {
	refill = max(refill, 30*w.tick)
	t := &trials{world: w, bursts: []burst{{}}, window: refill / 6, lasting: lasting}
	for length := refill / 3; length < 3*refill; length *= 2 {
		for _, share := range []float64{0.5, 0.8} {
			t.bursts, t.kills = append(t.bursts, burst{length, -math.Log(1-share) / length.Hours()}), t.kills+share
		}
		t.horizon = length
	}
	t.window = max(t.window/w.tick, 1) * w.tick
	t.kills /= float64(len(t.bursts))
	return t
}

// try lets some time pass with trials, and adds them to e.
func (w *world) try(ctx context.Context, t *trials, d time.Duration, e *evidence) error {
	if t.next, t.end = w.now+t.horizon, w.now+d; t.lasting {
		t.next = w.now + t.window
	}
	w.trials = t
	err := w.live(ctx, d+w.tick)
	w.trials, e.trials = nil, append(e.trials, t.done...)
	return err
}

func (t *trials) step() {
	if t == nil {
		return
	}
	t.running = slices.DeleteFunc(t.running, t.look)
	for t.next-t.horizon <= t.now && t.next <= t.end && len(t.present) > 0 {
		gap := time.Duration(t.kills * float64(t.CohortSize) / forcedShare / float64(len(t.present)) * float64(t.lifetime()))
		if c := t.pick(); c != nil {
			t.running = append(t.running, &trial{
				cohort: c, at: t.next / t.tick * t.tick, standsFor: gap, burst: t.bursts[t.dice.IntN(len(t.bursts))], logOdds: make([]float64, len(t.bursts)),
			})
		}
		t.next += gap
	}
	t.push()
}

// pick returns a cohort that shares no holder with another trial, and has got over any that took several of its holders.
func (t *trials) pick() *cohort {
	for range picks {
		c := t.cohorts[t.dice.IntN(len(t.cohorts))]
		rested := c.disturbedAt == 0 || !t.lasting && t.now-c.disturbedAt > t.horizon
		if rested && !slices.ContainsFunc(c.holders, func(h *holding) bool { return t.involves(h.peer) }) {
			return c
		}
	}
	return nil
}

func (t *trials) involves(p *peer) bool {
	return slices.ContainsFunc(t.running, func(tr *trial) bool { return tr.holding(p) != nil })
}

// look adds a cohort's state to its trial if that is nearly over, and reports whether it is.
func (t *trials) look(tr *trial) (over bool) {
	if tr.at-t.now < t.window {
		tr.seen.add(t.world, tr.cohort, tr.weight()*float64(t.tick)/float64(t.window))
	}
	if t.now >= tr.at {
		t.done = append(t.done, tr)
	}
	return t.now >= tr.at
}

func (t *trials) opened(c *cohort, running int) {
	if t == nil {
		return
	}
	for _, tr := range t.running {
		if tr.cohort == c && tr.at-t.now <= t.window {
			tr.seen[opening][running] += tr.weight() / t.window.Hours()
		}
	}
}

// weight is the chance of the holders' history under the plan, over its chance under the mixture of bursts.
func (tr *trial) weight() float64 {
	sum := 0.0
	for _, odds := range tr.logOdds {
		sum += math.Exp(odds)
	}
	return float64(len(tr.logOdds)) / sum
}

// added returns the hazard that a burst would add for one of a trial's holders now.
func (t *trials) added(tr *trial, b burst, h *holding) float64 {
	if tr.at-t.now > b.length || !h.whole() {
		return 0
	}
	return b.hazard
}

// pushUnder returns the whole hazard that would be added for a holder if its trial had drawn b. Other trials may add some too.
func (t *trials) pushUnder(tr *trial, b burst, h *holding) float64 {
	return max(h.push-t.added(tr, tr.burst, h), 0) + t.added(tr, b, h)
}

// push has the bursts take their toll of one tick.
func (t *trials) push() {
	for _, p := range t.pushed {
		p.push = 0
	}
	t.pushed = t.pushed[:0]
	for _, tr := range t.running {
		for _, h := range tr.holders {
			if hazard := t.added(tr, tr.burst, h); hazard > 0 {
				if h.push == 0 {
					t.pushed = append(t.pushed, h.peer)
				}
				h.push += hazard
			}
		}
	}
	for _, tr := range t.running {
		for i, b := range t.bursts {
			for _, h := range tr.holders {
				tr.logOdds[i] -= t.pushUnder(tr, b, h) * t.tick.Hours()
			}
		}
	}
	for _, p := range t.pushed {
		if t.dice.Float64() < -math.Expm1(-p.push*t.tick.Hours()) {
			t.force(p)
		}
	}
}

// stopShare returns how much of the added hazard goes to stopping, and not to leaving in good order. Stops do more harm, so they are favoured.
func (t *trials) stopShare(p *peer) float64 {
	if p.leaving {
		return 1
	}
	return math.Sqrt(t.Abrupt)
}

func (t *trials) force(p *peer) {
	if !p.leaving {
		t.excuses++
	}
	for _, h := range p.holdings {
		c := h.cohort
		if c.forcedAt != 0 && t.now-c.forcedAt <= t.horizon {
			c.disturbedAt = t.now
		}
		c.forcedAt = t.now
	}
	t.depart(p, t.dice.Float64() < t.stopShare(p))
}

// excuse reports whether a natural departure is called off.
func (t *trials) excuse(p *peer) bool {
	if t == nil || t.excuses == 0 || t.involves(p) {
		return false
	}
	t.excuses--
	return true
}

// note weighs a departure that is about to happen, whatever has caused it.
func (t *trials) note(p *peer, stops bool) {
	if t == nil {
		return
	}
	share := t.stopShare(p)
	if !stops {
		share = 1 - share
	}
	for _, tr := range t.running {
		if h := tr.holding(p); h != nil {
			for i, b := range t.bursts {
				tr.logOdds[i] += math.Log1p(share * t.pushUnder(tr, b, h) / t.hazard(p, stops))
			}
		}
	}
}
