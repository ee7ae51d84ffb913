package run

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/lab/census"
	"lanternpost.org/lanternpost/internal/lab/history"
	"lanternpost.org/lanternpost/internal/lab/load"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/lab/watch"
	"lanternpost.org/lanternpost/proof"
)

const (
	sampleInterval = 2 * time.Second
	// A watch profiles the lab, the stewards and so many peers of each machine, in slices short enough to tell phases apart.
	profiledPeers = 2
	profileSlice  = 30 * time.Second
)

// A watcher records what package watch needs to know of this machine. Its Log is nil if the run is not watched.
type watcher struct {
	*watch.Log
	path string
	bed  atomic.Pointer[testbed.Bed] // from before its nodes start

	mu    sync.Mutex
	calls watch.Record // those that have ended since the last sample
}

// startWatch samples the machine until stop is called, if the run is to be watched.
func (r *runner) startWatch(ctx context.Context) (stop func(), err error) {
	if !r.Watch {
		return func() {}, nil
	}
	w := &r.watcher
	if w.path, err = filepath.Abs(filepath.Join(r.Out, fmt.Sprintf(watch.FileName, r.Fleet.I))); err != nil {
		return nil, err
	}
	_ = os.Remove(w.path) // an earlier run's
	if w.Log, err = watch.Open(w.path); err != nil {
		return nil, err
	}
	w.Add(watch.Record{Event: watch.Began, Role: r.Fleet.Role(), Cores: runtime.NumCPU(), Peers: r.scale.Peers, Threshold: r.Scenario.Network.Threshold})
	machine := new(watch.Machine)
	w.sample(ctx, machine)
	stopSampling := every(ctx, sampleInterval, func() { w.sample(ctx, machine) })
	stopProfiling := r.keepProfiling(ctx)
	return func() {
		stopProfiling()
		stopSampling()
		w.sample(ctx, machine)
		w.Close()
	}, nil
}

func (w *watcher) sample(ctx context.Context, machine *watch.Machine) {
	pids, metrics := make(map[int]bool), make(map[string]float64)
	if bed := w.bed.Load(); bed != nil {
		for _, n := range bed.Stewards() {
			if n.Running() {
				if pids[n.PID()] = true; len(pids) == 1 { // the first speaks for the machine
					metrics = metricsOf(ctx, n)
				}
			}
		}
	}
	w.mu.Lock()
	record := w.calls
	w.calls = watch.Record{}
	w.mu.Unlock()
	record.Event = watch.Sampled
	record.Counters, record.Levels = machine.Sample(pids)
	for name, value := range metrics {
		if name = strings.Replace(name, "lanternpost_steward_", "steward/", 1); value != 0 && strings.Contains(name, "_total") {
			record.Counters[name] = value
		} else if value != 0 {
			record.Levels[name] = value
		}
	}
	w.Add(record)
}

// keepProfiling leaves profiles in folders that are named for the Unix times at which they began.
func (r *runner) keepProfiling(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	wg.Go(func() {
		for ; ctx.Err() == nil && r.Profiles == ""; sleep(ctx, time.Second/10) {
			bed := r.watcher.bed.Load()
			if bed == nil {
				continue
			}
			peers := slices.DeleteFunc(slices.Clone(bed.Peers()[:r.scale.Peers]), func(n *testbed.Node) bool { return !n.Local })
			nodes := slices.Concat(bed.Stewards(), peers[max(len(peers)-profiledPeers, 0):])            // the first are seeds, and have more to do
			asking, done := context.WithTimeout(context.WithoutCancel(ctx), profileSlice+5*time.Second) // a node may be paused
			finish, err := bed.Profile(asking, filepath.Join(r.Out, "profiles", fmt.Sprint(time.Now().Unix())), nodes)
			sleep(ctx, time.Until(time.Now().Truncate(profileSlice).Add(profileSlice)))
			if err == nil {
				err = finish()
			}
			if done(); err != nil {
				r.Log.Warn("no profile", "err", err)
			}
		}
	})
	return func() {
		cancel()
		wg.Wait()
	}
}

// count takes note of a call of the load.
func (w *watcher) count(result *load.Result) {
	if w.Log == nil || result.Aside || result.Op == history.Final {
		return
	}
	var call watch.Tally
	kinds, took, missed := []string{"other blocks"}, result.End-result.Due, result.Missed()
	if slices.Contains(busiestBlocks, result.Name) {
		kinds[0] = "the ten busiest blocks"
	}
	if result.Damaged {
		kinds = append(kinds, "damaged blocks")
	}
	switch {
	case result.Op.IsWrite():
		call.Writes.Add(took, missed)
	case result.ByGateway:
		call.Reads.Add(took, missed)
		kinds = append(kinds, "gateways")
	default:
		call.Reads.Add(took, missed)
		kinds = append(kinds, "other readers")
	}
	if !result.Op.IsWrite() && !missed && result.Outcome == history.OK && !result.Fresh {
		call.Unconfirmed++
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.calls.Count(call, kinds...)
}

var busiestBlocks = func() (names []string) {
	for i := range 10 {
		names = append(names, load.Name(i))
	}
	return names
}()

// noteOfCaller records a step that only the machines which make calls take.
func (r *runner) noteOfCaller(e watch.Event) {
	if r.Fleet.Workers().I >= 0 {
		r.watcher.Note(e)
	}
}

// noteSchedule records when the load is to start and to surge.
func (r *runner) noteSchedule() {
	r.watcher.Add(watch.Record{Event: watch.LoadBegan, At: watch.At(r.Start)})
	for _, surge := range r.Scenario.Load.Surges {
		r.watcher.Add(watch.Record{Event: watch.Surged, At: watch.At(r.Start.Add(surge.At))})
	}
}

// lose tells the census of lost copies, and records those who are gone for good.
func (r *runner) lose(peers []proof.Key, since time.Time) {
	timing := &r.bed.Genesis.Timing // it counts from their last heartbeats
	died := watch.Record{Event: watch.Died, Due: watch.At(time.Now().Add(timing.Silence.Std() - timing.Heartbeat.Std()))}
	for _, id := range peers {
		if r.injector.Duty(id) == census.Vacate {
			died.IDs = append(died.IDs, id.Short())
		}
	}
	if len(died.IDs) > 0 {
		r.watcher.Add(died)
	}
	r.census.Lose(peers, since)
}
