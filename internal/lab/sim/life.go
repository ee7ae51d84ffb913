package sim

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/lab/check"
	"lanternpost.org/lanternpost/internal/lab/history"
	"lanternpost.org/lanternpost/internal/lab/latency"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

const day = 24 * time.Hour

// A Life describes a long run of volunteers' comings and goings, with the public timers.
//
// It has the same peers, stewards and clients as a seeded run. Its faults are those of
// everyday life, and it is judged from outside, by the checker of histories.
type Life struct {
	Seed   uint64
	Peers  int
	Length time.Duration

	Rotation     float64 // the share of the peers that go for good in an hour
	Sleepers     float64 // the share that sleep at night
	Liars        float64 // the share that lie; as many again withhold
	WritesAnHour float64

	Progress io.Writer // if set, is told of each day as it ends
	Trace    io.Writer // if set, is told the story

	adjust func(*proof.Genesis) // if set
}

// A LifeResult is what a [Life] came to. Scripts rely on its JSON form, which docs/lab.md describes.
type LifeResult struct {
	Violations int      `json:"violations"`
	Details    []string `json:"details"`

	Reads             latency.Summary `json:"reads"`
	Writes            latency.Summary `json:"writes"`
	ConditionalWrites latency.Summary `json:"conditional_writes"`
	SavedShare        float64         `json:"saved_share"`
	UnconfirmedShare  float64         `json:"unconfirmed_share"`

	RepairPerLostByte float64 `json:"repair_bytes_per_lost_byte"`
	Traffic

	Events map[string]int `json:"events"`
	Check  *check.Result  `json:"check"`
}

// A model is a Life under way.
type model struct {
	*world
	Life
	fate       *rand.Rand // draws what volunteers do, so that a change to the protocol meets the same week
	volunteers map[proof.Key]*volunteer
	present    []*volunteer // who have not gone for good
	ended      bool         // nobody comes or goes any more

	workload
	council
	traffic Traffic
	history history.History
}

// Run lives it.
func (l Life) Run() *LifeResult {
	defer debug.SetGCPercent(debug.SetGCPercent(200))
	m := l.found()
	defer m.end()
	m.live(time.Minute) // in which the first cohorts are seated
	m.storeArchive()

	start := m.now
	m.traffic, m.result.Events = Traffic{}, make(map[string]int)
	m.startLoad()
	m.after(time.Duration((0.25+m.fate.Float64()/2)*float64(l.Length)), m.storm)
	for began := time.Now(); m.now < start+l.Length; {
		m.live(min(day, start+l.Length-m.now))
		if l.Progress != nil {
			fmt.Fprintf(l.Progress, "day %.1f after %v: %d of %d writes missed, %.2f bytes moved for each that was lost\n",
				float64(m.now-start)/float64(day), time.Since(began).Round(time.Second),
				m.result.Events["missed write"], m.result.Events["write"], m.traffic.perLostByte())
		}
	}
	m.settle()
	m.readEverything()
	return m.conclude()
}

func (l Life) found() *model {
	w := &world{seed: l.Seed, rand: rand.New(rand.NewPCG(l.Seed, 1)), trace: l.Trace, truth: newTruth(), keys: prooftest.New(5, 7)}
	w.byID, w.callers, w.result.Events = make(map[proof.Key]*peer), make(map[proof.Key]*client), make(map[string]int)
	w.genesis, w.origin = w.keys.Genesis, w.keys.Now.Std()
	w.genesis.Name, w.genesis.Timing, w.genesis.FoundingPeers = fmt.Sprint("life ", l.Seed), proof.PublicTiming(), l.Peers
	if l.adjust != nil {
		l.adjust(w.genesis)
	}
	if err := w.genesis.Seal(); err != nil {
		panic(err)
	}
	w.verifier = proof.NewVerifier(w.genesis, 1<<18)
	w.conditions.delay = 50 * time.Millisecond // each way, so that the mean round trip is as long

	m := &model{world: w, Life: l, fate: rand.New(rand.NewPCG(l.Seed, 2)), volunteers: make(map[proof.Key]*volunteer)}
	m.history.Header = history.Header{Scenario: "life", Seed: l.Seed, N: w.genesis.CohortSize, T: w.genesis.Threshold, F: w.genesis.Faults()}
	w.model, w.ledger = m, w.newConsensus()
	for seat := range w.genesis.Stewards {
		w.stewards = append(w.stewards, w.newSteward(seat))
	}
	m.openCouncil()
	w.register(false)
	m.populate()
	return m
}

func (m *model) live(d time.Duration) {
	for end := m.now + d; m.now < end; m.reap() {
		m.runFor(min(10*time.Minute, end-m.now))
	}
}

// often runs f at random moments, so many times an hour on average, until the comings and goings end.
func (m *model) often(dice *rand.Rand, timesAnHour float64, f func()) {
	if timesAnHour <= 0 {
		return
	}
	m.after(time.Duration(dice.ExpFloat64()/timesAnHour*float64(time.Hour)), func() {
		if !m.ended {
			f()
			m.often(dice, timesAnHour, f)
		}
	})
}

func (m *model) issued(ch *proof.Charter) {
	seen := history.Cohort{At: m.now, Prefix: history.Block(ch.Prefix.Bits), Bits: int(ch.Prefix.Len), Term: uint64(ch.Term)}
	for _, member := range ch.Members {
		seen.Members = append(seen.Members, m.byID[member.ID].name)
	}
	m.history.Cohorts = append(m.history.Cohorts, seen)
	m.note("charter", ch.Prefix, ch.Term, "since", ch.Since, "gap", ch.Gap, seen.Members)
}

// settle ends the comings and goings, wakes the sleepers, and gives repair time to replace the last of the dead.
func (m *model) settle() {
	m.ended = true
	for _, v := range m.present {
		v.wake()
	}
	m.live((m.genesis.Timing.Silence + m.genesis.Timing.Handover).Std())
	m.traffic.Owed = m.missingBytes()
}

// conclude has the checker judge the history. It is told who lied, but not who died or lost a disk, so those excuse nothing.
func (m *model) conclude() *LifeResult {
	h := &m.history
	h.Parts, h.Ends = 1, []history.End{{At: m.now}}
	slices.SortStableFunc(h.Calls, func(a, b history.Call) int { return cmp.Compare(a.Start, b.Start) })
	r := &LifeResult{Check: check.Run(h), Details: []string{}, Events: m.result.Events, Traffic: m.traffic, RepairPerLostByte: m.traffic.perLostByte()}
	r.Violations = r.Check.Count() + len(m.result.Violations)
	for _, v := range m.result.Violations {
		r.Details = append(r.Details, v.Detail)
	}

	var reads, writes, conditional latency.Histogram
	unconfirmed := 0
	for i, c := range h.Calls {
		switch took, missed := c.End-c.Due, r.Check.Missed[i] || c.Outcome == history.Conflict; {
		case !c.Timed():
		case c.Op == history.PutIf:
			conditional.Add(took, missed)
			fallthrough
		case c.Op == history.Put:
			writes.Add(took, missed)
		default:
			reads.Add(took, missed)
			if missed || c.Outcome == history.OK && !c.Fresh {
				unconfirmed++
			}
		}
	}
	r.Reads, r.Writes, r.ConditionalWrites = reads.Summary(), writes.Summary(), conditional.Summary()
	r.SavedShare = 1 - float64(r.Writes.Misses)/float64(max(r.Writes.Count, 1))
	r.UnconfirmedShare = float64(unconfirmed) / float64(max(r.Reads.Count, 1))
	return r
}

// Print writes r for people.
func (r *LifeResult) Print(w io.Writer) {
	for _, event := range slices.Sorted(maps.Keys(r.Events)) {
		fmt.Fprintf(w, "%10d  %s\n", r.Events[event], event)
	}
	fmt.Fprintf(w, "\nwrites  %.3f%% of %d saved within %v; %d missed, of which %d were conditional\n",
		100*r.SavedShare, r.Writes.Count, callLimit, r.Writes.Misses, r.ConditionalWrites.Misses)
	fmt.Fprintf(w, "reads   %.3f%% of %d unconfirmed or missed; %d missed; p99 %.0f ms\n", 100*r.UnconfirmedShare, r.Reads.Count, r.Reads.Misses, r.Reads.P99)
	fmt.Fprintf(w, "repair  %.2f bytes for each that was lost: %d moved and %d still owed, for %d lost\n",
		r.RepairPerLostByte, r.Moved, r.Owed, r.Lost)
	fmt.Fprintf(w, "        sleepers that woke were sent %d bytes for their own seats, and had missed %d\n\n", r.Resent, r.Missed)
	r.Check.Print(w)
	for _, detail := range r.Details {
		fmt.Fprintln(w, "VIOLATION", detail)
	}
	fmt.Fprintf(w, "%d violations\n", r.Violations)
}
