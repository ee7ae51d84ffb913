// Package year works out what a year of churn costs a large network: blocks lost, gaps opened, and the time and traffic of repair.
// journal/year.md has the reasons for its method, and what it was checked against.
//
// The ledger that ships decides every seat, term and gap of a scale model, whose seats have their true size. Peers are modelled:
// they come and go, report their handovers, and copy a page at a time over a line of limited speed.
//
// Losses are far too rare to count. So a run measures how long cohorts spend with each number of holders, and multiplies
// by the chance that the last honest one goes just then. That takes three steps:
//
//   - Liars look like any other peer to the ledger, so the chance that the other holders are all liars is calculated.
//   - States that a plain run meets often are timed in one.
//   - Rarer states are reached by importance sampling; see [trial].
package year

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"lanternpost.org/lanternpost/internal/lab/forecast"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

const (
	year = 365 * 24 * time.Hour

	// batches is how many parts a plain run has. Their spread gives the uncertainty of its figures.
	batches = 10
	// outagePasses is how often an outage is lived through plainly, and how often again with trials.
	outagePasses = 5

	// With so many departures in each stage, a run takes a few minutes.
	usualDepartures      = 5000
	minLength, maxLength = 4 * time.Hour, 10_000 * time.Hour
	minSample, maxOutage = 50, 48 * time.Hour
)

// A Plan is a network, and how much of it to simulate. Its shares are from 0 to 1.
type Plan struct {
	Peers         int
	Blocks, Bytes float64

	CohortSize, Threshold, SeatsPerPeer int
	Timing                              proof.Timing

	Rotation float64       // the share of peers that depart in an hour, each as another joins
	Abrupt   float64       // the share of those that vanish with their disks
	Linger   time.Duration // for how long the others run on after saying that they leave, on average
	Liars    float64       // keep nothing, and pass for honest
	Ignorers float64       // hand no term over
	Line     float64       // the bytes a second that repair may fetch, at each peer
	Disk     int64         // each peer's, which bounds its spare copies

	Dark      float64       // the share of peers with one ISP, which is cut off once
	DarkNamed bool          // their invitations name it as their region
	Outage    time.Duration // for which the stewards are down, once

	Sample int           // about how many peers to simulate
	Length time.Duration // of the plain run, and again of the trials; zero to choose one
	Seed   uint64
}

// Target returns the network that Lanternpost is designed for, as the manual would have it set up.
func Target() Plan {
	n := forecast.Target
	return Plan{
		Peers: int(n.Peers), Blocks: n.Blocks, Bytes: n.Bytes,
		CohortSize: 16, Threshold: 10, SeatsPerPeer: 27, Timing: proof.PublicTiming(),
		Rotation: n.Rotation, Abrupt: 1, Linger: time.Hour, Liars: 0.01, Ignorers: 0.01, Line: n.RepairBytesPerSecond, Disk: 300e9,
		Dark: 0.3, Sample: 1250, Seed: 1,
	}
}

// Resize gives the plan cohorts of n, with the threshold that suits them and seats as large as before.
// That is over two thirds, but for the largest cohorts, which can spare six members only with a lower one.
func (p *Plan) Resize(n int) {
	cohorts := math.Exp2(math.Floor(math.Log2(float64(p.Peers * p.SeatsPerPeer / p.CohortSize))))
	p.CohortSize, p.Threshold, p.SeatsPerPeer = n, n-(n-1)/3, int(math.Ceil(cohorts*float64(n)/float64(p.Peers)))
	if n == proof.MaxSigners {
		p.Threshold--
	}
}

// Check says what is wrong with a plan, if anything.
func (p Plan) Check() error {
	within := func(x, low, high float64) bool { return x >= low && x <= high } // and so no NaN
	switch {
	case p.Sample < min(minSample, p.Peers) || p.Sample > p.Peers:
		return fmt.Errorf("want from %d to %d peers", minSample, p.Peers)
	case p.CohortSize > proof.MaxSigners || p.Threshold > p.CohortSize || 2*p.Threshold <= p.CohortSize:
		return fmt.Errorf("want a threshold that is a majority of the cohort, and a cohort of at most %d", proof.MaxSigners)
	case p.SeatsPerPeer < 1 || p.SeatsPerPeer > 100:
		return errors.New("want from 1 to 100 seats for each peer")
	case !within(p.Rotation, 0.001, 1):
		return errors.New("want from 0.1 to 100% of the peers to rotate in an hour")
	case !within(p.Abrupt, 0, 1) || !within(p.Dark, 0, 1):
		return errors.New("want percentages from 0 to 100")
	case !within(p.Liars, 0, 0.5) || !within(p.Ignorers, 0, 0.5):
		return errors.New("want from 0 to 50% of liars, and of peers that ignore handovers")
	case !within(p.Line, 1e6/8, 10e9/8):
		return errors.New("want lines of from 1 to 10,000 Mbit/s")
	case float64(p.Disk) < p.Bytes*float64(p.CohortSize)/float64(p.Peers):
		return fmt.Errorf("want disks of over %.1f GB, which is what each peer's seats take", p.Bytes*float64(p.CohortSize)/float64(p.Peers)/1e9)
	case p.Outage != 0 && (p.Outage < time.Hour || p.Outage > maxOutage):
		return fmt.Errorf("want an outage of from 1 to %.0f hours", maxOutage.Hours())
	case p.Length != 0 && (p.Length < minLength || p.Length > maxLength):
		return fmt.Errorf("want a run of from %.0f to %.0f hours", minLength.Hours(), maxLength.Hours())
	}
	return nil
}

// scale returns how many times larger the network is than its model. The number of cohorts is
// a power of two, so only another leaves each peer with seats of the same size and number.
func (p *Plan) scale() float64 {
	return math.Exp2(math.Round(math.Log2(float64(p.Peers) / float64(p.Sample))))
}

func (p *Plan) modelPeers() int { return int(math.Ceil(float64(p.Peers) / p.scale())) }

// lifetime returns for how long a peer stays, on average.
func (p *Plan) lifetime() time.Duration { return time.Duration(float64(time.Hour) / p.Rotation) }

func (p *Plan) length() time.Duration {
	if p.Length != 0 {
		return p.Length
	}
	lifetimes := min(usualDepartures/float64(p.modelPeers()), 2)
	return max(time.Duration(lifetimes*float64(p.lifetime())), minLength)
}

// Run carries out a plan that has passed its Check.
func (p Plan) Run(ctx context.Context) (*Result, error) {
	o, err := p.observe(ctx)
	if err != nil {
		return nil, err
	}
	return o.result(), nil
}

// observations are all that a run has seen.
type observations struct {
	*Plan
	cohorts int
	copies  int // the most seats of one cohort that were to hold its bytes

	churn   record.Churn // as the ledger had measured it by the end of the plain run
	batches []*counts
	steady  evidence
	passes  []*counts // through the outage
	outage  evidence
}

func (p *Plan) observe(ctx context.Context) (*observations, error) {
	s, err := found(p)
	if err != nil {
		return nil, err
	}
	w, length := s.world, p.length()
	if err := w.live(ctx, p.lifetime()); err != nil { // founders have even loads, and nothing to copy
		return nil, err
	}
	o := &observations{Plan: p, cohorts: len(w.cohorts)}
	if err := o.countPlainly(ctx, w, length); err != nil {
		return nil, err
	}
	o.copies, o.churn = w.mostCopies(), s.ledger.Status().Churn
	var vacancies []*vacancy
	for _, c := range o.batches {
		vacancies = append(vacancies, c.vacancies...)
	}
	refill := min(quantile(vacancies, w.now, 0.5), length/8)
	if p.Outage > 0 {
		if err := o.loseStewards(ctx, s, refill); err != nil {
			return nil, err
		}
	}
	// Vacancies that are still open go on being timed meanwhile.
	err = w.try(ctx, newTrials(w, refill, false), length, &o.steady)
	for _, v := range vacancies {
		v.took = v.lasted(w.now)
	}
	return o, err
}

func (o *observations) countPlainly(ctx context.Context, w *world, length time.Duration) error {
	for range batches {
		c, err := w.count(ctx, length/batches, &o.steady)
		if err != nil {
			return err
		}
		o.batches = append(o.batches, c)
	}
	return nil
}

// loseStewards lives through the outage several times, on copies of the world.
func (o *observations) loseStewards(ctx context.Context, s *seating, refill time.Duration) error {
	hosts := s.hosts()
	for pass := range uint64(outagePasses) {
		c, err := withoutStewards(s.world, hosts, rand.New(rand.NewPCG(o.Seed, 1+2*pass))).count(ctx, o.Outage, &o.outage)
		if err != nil {
			return err
		}
		o.passes = append(o.passes, c)
		w := withoutStewards(s.world, hosts, rand.New(rand.NewPCG(o.Seed, 2+2*pass)))
		if err := w.try(ctx, newTrials(w, refill, true), o.Outage, &o.outage); err != nil {
			return err
		}
	}
	return nil
}
