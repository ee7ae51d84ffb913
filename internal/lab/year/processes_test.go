package year

import (
	crand "crypto/rand"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

var (
	processes = flag.Bool("processes", false, "compare the model with real processes; it needs root, a new network namespace and two idle cores")
	deathSeed = flag.Uint64("death-seed", 1, "draws the times and the victims of that comparison")
)

func TestMain(m *testing.M) { labtest.Main(m) }

// The small network has the short timers of `up`. As at full size, a seat takes about as long to copy as a death does to be acted on.
const (
	smallPeers, smallSeats, smallDepth, smallMbit = 14, 4, 3, 8
	seatBlocks, blockBytes                        = 20, 256 << 10
	deaths, meanGap, atOnce                       = 16, 15 * time.Second, 3
)

// An outcome is what some deaths led to.
type outcome struct {
	vacancies []*vacancy
	fetched   float64
	gaps      int
}

// Real peers and the model live through deaths at the same moments, the last few together. Their victims and seats differ, so the model does so often.
func TestTheModelAgreesWithRealProcesses(t *testing.T) {
	if !*processes {
		t.Skip("it takes five minutes and goes by the clock; give -processes to run it")
	}
	dice, times := rand.New(rand.NewPCG(*deathSeed, 0)), []time.Duration{time.Second}
	for i := 1; i < deaths; i++ {
		if times = append(times, times[i-1]); i <= deaths-atOnce {
			times[i] += time.Duration(dice.ExpFloat64() * float64(meanGap))
		}
	}
	var modelled []outcome
	for seed := range uint64(40) {
		modelled = append(modelled, dieInTheModel(t, times, seed))
	}
	real := dieForReal(t, times, dice)
	for _, figure := range []struct {
		name string
		of   func(outcome) float64
	}{
		{"seats vacated", func(o outcome) float64 { return float64(len(o.vacancies)) }},
		{"median seconds until whole", func(o outcome) float64 { return quantile(o.vacancies, 0, 0.5).Seconds() }},
		{"90th centile", func(o outcome) float64 { return quantile(o.vacancies, 0, 0.9).Seconds() }},
		{"seats' worth of bytes moved", func(o outcome) float64 { return o.fetched / (seatBlocks * blockBytes) }},
		{"gaps", func(o outcome) float64 { return float64(o.gaps) }},
	} {
		var all []float64
		for _, o := range modelled {
			all = append(all, figure.of(o))
		}
		slices.Sort(all)
		got, least, most := figure.of(real), all[0], all[len(all)-1]
		t.Logf("%s: real %.1f; model %.1f, from %.1f to %.1f", figure.name, got, all[len(all)/2], least, most)
		if got < 0.75*least || got > 1.25*most { // repair does not get quite all of a real line
			t.Errorf("%s: the model is wrong by over a quarter", figure.name)
		}
	}
}

func dieInTheModel(t *testing.T, times []time.Duration, seed uint64) outcome {
	p := Target()
	p.CohortSize, p.Threshold, p.Disk = 7, 5, 50e9
	p.Peers, p.Sample, p.Bytes, p.Line = smallPeers, smallPeers, seatBlocks*blockBytes<<smallDepth, smallMbit*1e6/8
	p.SeatsPerPeer, p.Timing, p.Rotation, p.Ignorers, p.Seed = smallSeats, proof.LocalTiming(), 0, 0, seed
	s, err := found(&p)
	must(t, err)
	began := s.now
	for _, at := range times {
		must(t, s.live(t.Context(), began+at-s.now))
		s.depart(s.present[s.dice.IntN(len(s.present))], true)
	}
	for slices.ContainsFunc(s.counts.vacancies, isOpen) {
		must(t, s.live(t.Context(), time.Second))
	}
	return outcome{s.counts.vacancies, s.counts.fetched, s.counts.gaps}
}

func isOpen(v *vacancy) bool { return v.took == 0 }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A realCohort is watched from outside: its charter at a steward, and its members' own disks.
type realCohort struct {
	names     []string
	revisions [seatBlocks]proof.Revision
	members   []*testbed.Node
	gapTo     proof.Term
	vacancies []*vacancy
}

func dieForReal(t *testing.T, times []time.Duration, dice *rand.Rand) (o outcome) {
	plan := localnet.DefaultPlan(smallPeers, 1)
	plan.SeatsPerPeer, plan.Timing.Audit = smallSeats, proof.PublicTiming().Audit // or audits would take much of so slow a line
	n := labtest.StartOn(t, plan, &testbed.WAN{RoundTrips: [][]time.Duration{{20 * time.Millisecond}}, Mbit: []float64{smallMbit}})
	cohorts := fillSeats(n)
	moved := func(p *testbed.Node) float64 {
		status, err := testbed.Ask[*wire.Status](t.Context(), n.Bed, p.Contact, new(wire.AskStatus))
		if err != nil {
			t.Logf("%s: %v", p, err)
			return 0
		}
		return float64(status.Backlog.Moved)
	}
	present := slices.Clone(n.Peers())
	for _, p := range present {
		o.fetched -= moved(p)
	}
	for began := time.Now(); len(times) > 0 || slices.ContainsFunc(o.vacancies, isOpen); time.Sleep(200 * time.Millisecond) {
		for _, c := range cohorts {
			o.gaps += c.look(t, n, began)
		}
		for ; len(times) > 0 && times[0] <= time.Since(began); times = times[1:] {
			i := dice.IntN(len(present))
			o.fetched += moved(present[i])
			present[i].Kill()
			for _, c := range cohorts {
				if seat := slices.Index(c.members, present[i]); seat >= 0 {
					v := &vacancy{seat: seat, began: time.Since(began)}
					c.vacancies, o.vacancies = append(c.vacancies, v), append(o.vacancies, v)
				}
			}
			newcomer, err := n.AddPeer()
			n.Must(err, newcomer.Start())
			present[i] = newcomer
		}
		if v := o.vacancies; len(times) == 0 && time.Since(began)-v[len(v)-1].began > labtest.Patience {
			t.Errorf("%d seats were not refilled", countIf(v, isOpen))
			for _, open := range v {
				open.took = open.lasted(time.Since(began))
			}
			break
		}
	}
	for _, p := range present {
		o.fetched += moved(p)
	}
	return o
}

// fillSeats stores as many blocks in every cohort, and returns once every member has them.
func fillSeats(n *labtest.Network) []*realCohort {
	cohorts := make([]*realCohort, 1<<smallDepth)
	for i := range cohorts {
		cohorts[i] = new(realCohort)
	}
	for i, left := 0, seatBlocks*len(cohorts); left > 0; i++ {
		if c := cohorts[n.Block(fmt.Sprint(i)).Prefix(smallDepth).Bits>>(64-smallDepth)]; len(c.names) < seatBlocks {
			c.names, left = append(c.names, fmt.Sprint(i)), left-1
		}
	}
	defer n.WidenDownlinks()()
	for some := range slices.Chunk(cohorts, 4) {
		var writers sync.WaitGroup
		for _, c := range some {
			writers.Go(func() {
				for i, name := range c.names {
					data := make([]byte, blockBytes)
					crand.Read(data)
					c.revisions[i] = n.Put(name, data).Revision
				}
			})
		}
		writers.Wait()
	}
	for _, c := range cohorts {
		n.Eventually("every member has its seat", func() bool {
			return !slices.ContainsFunc(n.Members(c.names[0]), func(p *testbed.Node) bool { return !c.isWholeAt(n, p) })
		})
	}
	return cohorts
}

func (c *realCohort) isWholeAt(n *labtest.Network, p *testbed.Node) bool {
	for i, name := range c.names {
		if !n.Holds(p, name, c.revisions[i]) {
			return false
		}
	}
	return true
}

// look brings a cohort up to date, and returns 1 if it has a new gap.
func (c *realCohort) look(t *testing.T, n *labtest.Network, began time.Time) (gaps int) {
	route, err := n.Locate(t.Context(), n.Block(c.names[0]))
	if err != nil {
		return 0
	}
	c.members = nil
	for _, m := range route.Charter.Members {
		c.members = append(c.members, n.Node(m.ID))
	}
	c.vacancies = slices.DeleteFunc(c.vacancies, func(v *vacancy) bool {
		if c.isWholeAt(n, c.members[v.seat]) {
			v.took = time.Since(began) - v.began
		}
		return !isOpen(v)
	})
	if to := route.Charter.Gap.To; to != c.gapTo {
		c.gapTo, gaps = to, 1
	}
	return gaps
}
