package year

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"lanternpost.org/lanternpost/proof"
)

// A world is peers, and what they hold.
type world struct {
	*Plan
	keeper    keeper
	dice      *rand.Rand
	now, tick time.Duration
	seatBytes float64
	// steady says that blocks which are lost are written again, so that a long run always has as much to lose.
	steady bool

	cohorts []*cohort
	present []*peer // who have not departed
	leavers []*peer // who have, in good order, and still run
	busy    []*peer // who may have something to fetch

	untilNext float64 // departures that must be due before the next one happens
	counts    *counts
	trials    *trials // nil in a plain run
}

// A keeper decides who is to hold each cohort's bytes: the ledger, or without it the rule for spare copies.
type keeper interface {
	// step is called once in each tick.
	step() error
	// departed is told of a peer that has stopped, or said that it leaves.
	departed(*peer)
	// stopped is told of a peer that has stopped, while that still lists its holdings.
	stopped(*peer)
	// fetched is called once in each heartbeat for each busy peer, after it has copied.
	fetched(*peer)
}

type peer struct {
	identity            proof.Secret
	id                  proof.Key
	liar, ignorer, dark bool
	leaving, stopped    bool

	holdings []*holding // in order of prefix
	fetcher
	report report
	push   float64 // the hazard that trials add for it in this tick, an hour
}

type cohort struct {
	number  int
	prefix  proof.Prefix
	members []*peer    // by seat; some may have stopped
	holders []*holding // of running peers, with or without seats

	// These are shares of the cohort's bytes, in the order of fetching.
	extent float64 // what some peer has, or pretends to
	intact float64 // what some honest peer has

	vacancies []*vacancy // that are open
	handover  *handover  // nil unless one is under way
	stalled   bool       // a handover could not be finished, so a gap must open

	forcedAt, disturbedAt time.Duration // when trials last took one holder, and two close together
}

// A holding is what one peer has of one cohort. All fetch in order of id, so that is the first so many of its bytes.
// A liar's grows like any other, since that is what it claims.
type holding struct {
	*peer
	cohort *cohort
	fill   float64
	// outlived is how much of it some other holder has had, and has gone with since. If those that are left
	// are all liars, then nobody can have served the rest, and that was lost before this peer could lose it.
	outlived float64

	role   role
	leftAt time.Duration // when it lost its seat
	sweep
}

type role uint8

const (
	former  role = iota // it keeps what it has, and fetches nothing
	standIn             // its seat is bare
	member
	host // of a spare copy
)

func (h *holding) whole() bool  { return h.fill >= h.cohort.extent }
func (h *holding) seated() bool { return h.role == standIn || h.role == member }
func (h *holding) wanted() bool { return (h.role == member || h.role == host) && !h.whole() }

// A vacancy is the time from a member's departure until its seat has a whole copy again.
type vacancy struct {
	seat        int
	began, took time.Duration // the second is zero while it is open
}

func (v *vacancy) lasted(now time.Duration) time.Duration {
	if v.took == 0 {
		return now - v.began
	}
	return v.took
}

// quantile takes the vacancies that are still open to end now.
func quantile(vacancies []*vacancy, now time.Duration, q float64) time.Duration {
	var times []time.Duration
	for _, v := range vacancies {
		times = append(times, v.lasted(now))
	}
	if slices.Sort(times); len(times) == 0 {
		return 0
	}
	return times[int(q*float64(len(times)-1))]
}

// counts are what was seen to happen in one stretch of a run.
type counts struct {
	length       time.Duration
	departures   int
	moves        int     // of a seat to a peer that had nothing of it
	fetched      float64 // bytes
	lost         float64 // cohorts' worth of blocks
	gaps         int     // that the ledger opened
	needlessGaps int     // those of them for which enough old members were there to hand over
	vacancies    []*vacancy
	openings     [levels]int // of terms, by how many of their members were running
}

// live lets some time pass.
func (w *world) live(ctx context.Context, d time.Duration) error {
	for end := w.now + d; w.now < end; {
		if err := w.step(); err != nil {
			return err
		}
		if w.every(w.Timing.Reconcile) && ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

// every reports true once in each period.
func (w *world) every(period proof.Duration) bool { return w.now%period.Std() < w.tick }

func (w *world) step() error {
	w.now += w.tick
	w.trials.step()
	for w.untilNext -= w.Rotation * w.tick.Hours() * float64(len(w.present)); w.untilNext < 0 && len(w.present) > 0; w.untilNext += w.dice.ExpFloat64() {
		if p := w.present[w.dice.IntN(len(w.present))]; !w.trials.excuse(p) {
			w.depart(p, w.dice.Float64() < w.Abrupt)
		}
	}
	for i := len(w.leavers) - 1; i >= 0; i-- {
		if w.dice.Float64() < float64(w.tick)/float64(w.Linger) {
			w.depart(w.leavers[i], true)
		}
	}
	if w.every(w.Timing.Heartbeat) {
		w.fetch(w.Timing.Heartbeat.Std())
	}
	return w.keeper.step()
}

// hazard returns the rate, an hour, at which a peer stops, or else says that it leaves.
func (w *world) hazard(p *peer, stops bool) float64 {
	switch {
	case p.leaving:
		return 1 / w.Linger.Hours()
	case stops:
		return w.Rotation * w.Abrupt
	}
	return w.Rotation * (1 - w.Abrupt)
}

// depart has a peer stop, or else say that it leaves.
func (w *world) depart(p *peer, stops bool) {
	w.trials.note(p, stops)
	if p.leaving {
		w.leavers = remove(w.leavers, p)
		w.stop(p)
		return
	}
	w.counts.departures++
	for _, h := range p.holdings {
		if c := h.cohort; h.role == member {
			v := &vacancy{seat: slices.Index(c.members, p), began: w.now}
			c.vacancies, w.counts.vacancies = append(c.vacancies, v), append(w.counts.vacancies, v)
		}
	}
	if w.present = remove(w.present, p); stops {
		w.stop(p)
	} else {
		p.leaving, w.leavers = true, append(w.leavers, p)
	}
	w.keeper.departed(p)
}

func (w *world) stop(p *peer) {
	p.stopped = true
	w.keeper.stopped(p)
	for len(p.holdings) > 0 {
		w.drop(p.holdings[0])
	}
}

// holding returns what p has of c, or nil.
func (c *cohort) holding(p *peer) *holding {
	for _, h := range c.holders {
		if h.peer == p {
			return h
		}
	}
	return nil
}

// hold gives p an empty holding in c.
func (c *cohort) hold(p *peer) *holding {
	h := &holding{peer: p, cohort: c, sweep: sweep{turn: p.rounds}}
	i, _ := slices.BinarySearchFunc(p.holdings, c.number, func(h *holding, number int) int { return h.cohort.number - number })
	p.holdings, c.holders = slices.Insert(p.holdings, i, h), append(c.holders, h)
	return h
}

func (w *world) drop(gone *holding) {
	c := gone.cohort
	gone.role, gone.holdings, c.holders = former, remove(gone.holdings, gone), remove(c.holders, gone)
	var most, mostHonest float64
	for _, h := range c.holders {
		if h.outlived, most = max(h.outlived, min(h.fill, gone.fill)), max(most, h.fill); !h.liar {
			mostHonest = max(mostHonest, h.fill)
		}
	}
	w.counts.lost += max(c.intact-mostHonest, 0)
	if c.intact = min(c.intact, mostHonest); !w.steady {
		c.extent = most
	}
}

// completed is called when a member has the whole of its seat.
func (w *world) completed(h *holding) {
	c := h.cohort
	c.vacancies = slices.DeleteFunc(c.vacancies, func(v *vacancy) bool {
		if c.members[v.seat] == h.peer && !h.leaving {
			v.took = max(w.now-v.began, 1)
		}
		return v.took != 0
	})
	// Were lost blocks written again to the first honest peer alone, they would be far easier to lose than any others.
	if w.steady && c.intact < 1 && countIf(c.holders, func(h *holding) bool { return h.whole() && !h.liar }) > 1 {
		c.intact = 1
	}
}

func (w *world) mostCopies() (most int) {
	for _, c := range w.cohorts {
		most = max(most, countIf(c.holders, func(h *holding) bool { return h.role == member }))
	}
	return most
}

// clone returns a world with the same peers and holdings, and no keeper. Its cohorts have the same
// numbers, and twin gives its peers. Handovers and vacancies are left behind.
func (w *world) clone(dice *rand.Rand) (c *world, twin func(*peer) *peer) {
	c = &world{Plan: w.Plan, dice: dice, tick: w.tick, seatBytes: w.seatBytes, untilNext: dice.ExpFloat64(), counts: new(counts)}
	twins := make(map[*peer]*peer)
	twin = func(p *peer) *peer {
		if twins[p] == nil {
			twins[p] = &peer{id: p.id, liar: p.liar, ignorer: p.ignorer, dark: p.dark, leaving: p.leaving, stopped: p.stopped}
		}
		return twins[p]
	}
	all := func(peers []*peer) (copies []*peer) {
		for _, p := range peers {
			copies = append(copies, twin(p))
		}
		return copies
	}
	c.present, c.leavers = all(w.present), all(w.leavers)
	for _, old := range w.cohorts {
		next := &cohort{number: old.number, prefix: old.prefix, members: all(old.members), extent: 1, intact: old.intact}
		for _, h := range old.holders {
			same := next.hold(twin(h.peer))
			same.fill, same.outlived, same.role = h.fill, h.outlived, h.role
			c.wake(same.peer)
		}
		c.cohorts = append(c.cohorts, next)
	}
	return c, twin
}

func remove[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(list, func(other T) bool { return other == item })
}

func countIf[T any](list []T, is func(T) bool) (n int) {
	for _, item := range list {
		if is(item) {
			n++
		}
	}
	return n
}
