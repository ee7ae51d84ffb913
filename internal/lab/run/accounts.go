package run

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/lab/fault"
	"lanternpost.org/lanternpost/internal/lab/figures"
	"lanternpost.org/lanternpost/internal/lab/load"
	"lanternpost.org/lanternpost/internal/lab/scenario"
	"lanternpost.org/lanternpost/internal/lab/timeline"
	"lanternpost.org/lanternpost/proof"
)

// accounts keeps what a share learns of where its calls' time went.
type accounts struct {
	world  timeline.World
	stalls stalls

	mu                             sync.Mutex
	smallReads, largeReads, writes timeline.Slowest
}

// stalls are the times at which a probe of the delay line came back late.
type stalls struct {
	mu  sync.Mutex
	all []stall
}

type stall struct {
	ended time.Time
	late  time.Duration
}

func (s *stalls) note(late time.Duration) {
	const usual = 5 * time.Millisecond
	s.mu.Lock()
	defer s.mu.Unlock()
	if late > usual {
		s.all = append(s.all, stall{time.Now(), late})
	}
}

func (s *stalls) longest(since time.Time) (late time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := len(s.all) - 1; i >= 0 && s.all[i].ended.After(since); i-- {
		late = max(late, s.all[i].late)
	}
	return late
}

// world returns what explains a call's time.
func (r *runner) world() timeline.World {
	n := &r.Scenario.Network
	w := timeline.World{
		CohortSize: n.Cohort, Threshold: n.Threshold, Routeless: r.Scenario.Load.Readers == scenario.Routeless,
		Silent: func(id proof.Key) bool { p := r.injector.Plight(id); return p == fault.Silent || p == fault.Dead },
		Lying:  func(id proof.Key) bool { return r.injector.Plight(id) == fault.Lying },
	}
	if n.WAN == nil {
		return w
	}
	w.Congested, w.Stall = r.bed.Congested, r.accounts.stalls.longest
	// The t'th best of n members is at about this quantile of the peers.
	tth := func(count int) int { return int(math.Ceil(float64(n.Threshold*count)/float64(n.Cohort+1))) - 1 }
	regions := n.WAN.RoundTrips()
	for _, trips := range regions {
		trips = slices.Sorted(slices.Values(trips))
		w.Trip += trips[tth(len(trips))] / time.Duration(len(regions))
		w.Nearest += trips[0] / time.Duration(len(regions))
	}
	speeds := slices.Sorted(slices.Values(n.WAN.Mbit))
	for _, mbit := range speeds {
		w.ReadRate += float64(n.Cohort) * mbit * 1e6 / 8 / float64(len(speeds))
	}
	if down := n.WAN.DownMbit; down > 0 {
		w.ReadRate = min(w.ReadRate, down*1e6/8)
	}
	w.WriteRate = speeds[len(speeds)-1-tth(len(speeds))] * 1e6 / 8
	return w
}

// account adds a timed call to the profiles.
func (r *runner) account(call *load.Result) {
	a := call.Timeline.Account(&r.accounts.world, timeline.Call{Write: call.Op.IsWrite(), Missed: call.Missed(), Size: int(call.Size)})
	slowest := &r.accounts.smallReads
	if a.Write {
		slowest = &r.accounts.writes
	} else if a.Size > figures.SmallBytes {
		slowest = &r.accounts.largeReads
	}
	r.accounts.mu.Lock()
	defer r.accounts.mu.Unlock()
	r.part.Profiles.Add(&a)
	slowest.Add(call.Timeline, &a, func() string {
		return fmt.Sprintf("%v %s, %d bytes, due at %.3f s, %v, fresh %v", call.Op, call.Name, call.Size, call.Due.Seconds(), call.Outcome, call.Fresh)
	}, func(id proof.Key) string {
		return r.nameOf(id) + [...]string{fault.Silent: " (silent)", fault.Dead: " (dead)", fault.Lying: " (liar)"}[r.injector.Plight(id)]
	})
}

// saveSlowest leaves the timelines of the slowest calls among the results.
func (r *runner) saveSlowest() error {
	save := func(kind string, lists ...*timeline.Slowest) error {
		var text bytes.Buffer
		for _, list := range lists {
			list.Print(&text)
		}
		return os.WriteFile(filepath.Join(r.Out, fmt.Sprintf("slowest-%s-%d.txt", kind, r.Fleet.I)), text.Bytes(), 0o644)
	}
	if err := save("reads", &r.accounts.smallReads, &r.accounts.largeReads); err != nil {
		return err
	}
	return save("writes", &r.accounts.writes)
}

// refills returns each peer's part in the repair so far.
func (r *runner) refills() figures.Refills {
	all := make(figures.Refills)
	for id, refill := range r.census.Refills() {
		named := figures.Refill{Refill: refill}
		if n := r.bed.Node(id); n != nil {
			named.Mbit = n.Mbit()
		}
		all[r.nameOf(id)] = named
	}
	return all
}
