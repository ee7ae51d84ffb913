// Package run plays one machine's share of a scenario, and merges the shares
// into a result.
package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/lab/census"
	"lanternpost.org/lanternpost/internal/lab/fault"
	"lanternpost.org/lanternpost/internal/lab/figures"
	"lanternpost.org/lanternpost/internal/lab/fleet"
	"lanternpost.org/lanternpost/internal/lab/history"
	"lanternpost.org/lanternpost/internal/lab/load"
	"lanternpost.org/lanternpost/internal/lab/mischief"
	"lanternpost.org/lanternpost/internal/lab/scenario"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/lab/watch"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

const (
	// patience is how long a step of setting up may go without progress.
	patience         = 2 * time.Minute
	verifierMemory   = 1 << 18
	progressInterval = 10 * time.Second
)

// wanFounding is the date in the genesis of every run on a WAN. Nothing goes by it, but the genesis's hash decides the seats.
var wanFounding = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)

// Options say what to run, and where. But for Fleet.I and the folders, they are
// the same on every machine.
type Options struct {
	Scenario *scenario.Scenario
	Trace    *load.Trace // replaces the scenario's load
	Seed     uint64
	Cores    int // of one machine, for sizing the scenario
	// Untimed is a flag of "lanternlab run", whose comment says what it gains and when to set it.
	Untimed bool

	Fleet   fleet.Fleet
	Outside []string      // machines that run the nodes under Host, if the fleet only makes the calls
	Start   time.Time     // the load starts once the blocks are stored, and no sooner than this
	Skew    time.Duration // between the machines' clocks, at most
	// HistoryBytes, Outside and Profiles are flags of "lanternlab run", whose comments say what they gain and when to set them.
	HistoryBytes int64 // for all machines; zero keeps every call

	// DiskBytes is a flag of "lanternlab run" too.
	DiskBytes int64

	Dir, Out string // for the nodes, and for the results
	Log      *slog.Logger
	Profiles string // if set, a folder for CPU profiles of every process during the load
	Watch    bool   // a flag of "lanternlab run" too
}

// A runner is one machine's share of a run.
type runner struct {
	Options
	scale    scenario.Scale
	work     workload
	workers  int // for bulk reads and writes
	checkers int // for the census and the final reads
	bed      *testbed.Bed
	driver   *load.Driver
	census   *census.Census
	injector *fault.Injector
	mischief *mischief.Mischief // nil if this machine makes none
	recorder *recorder
	winners  sync.Map // a set of [winner]
	part     *figures.Part
	fill     fill
	filled   []*testbed.Node // whose seats have the fill
	watcher  watcher

	visits      map[*client.Network]*client.Memory  // what each had learned before the load began
	directories map[*client.Network]*client.Network // for each, one that holds the directory for its returning readers
	passless    atomic.Uint64                       // readers that had no pass when they should have
	introduced  chan reader                         // readers that are ready for one read each
	passes      string                              // the folder of the readers' passes, if they are kept
	dialled     atomic.Uint64                       // how many readers have been given one
	accounts    accounts
	routeBytes  highWater // the most that one cold or routeless reader has downloaded to find its way
}

// Share plays this machine's share, and leaves its history and figures in o.Out.
// A run that goes badly is no error: Merge tells.
func Share(ctx context.Context, o Options) error {
	r := &runner{Options: o, scale: o.scale(), workers: min(16*runtime.GOMAXPROCS(0), 512)}
	if r.checkers = r.workers; o.Fleet.Callers > 0 { // a few machines then count and read back for all, and mostly wait for round trips
		r.checkers *= 4
	}
	if err := r.planFill(); err != nil {
		return err
	}
	r.work = r.workload()
	r.part = r.newPart()
	if err := os.MkdirAll(o.Out, 0o755); err != nil {
		return err
	}
	beacon, err := o.Fleet.Open()
	if err != nil {
		return err
	}
	defer beacon.Close()
	stopWatch, err := r.startWatch(ctx)
	if err != nil {
		return err
	}
	defer stopWatch()
	if err := r.startNetwork(ctx); err != nil {
		return err
	}
	defer r.bed.Close()
	if err := r.preload(ctx); err != nil {
		return errors.Join(append(r.bed.Crashes(), err)...)
	}
	if r.mischief != nil {
		defer r.mischief.Close()
	}

	if len(o.Fleet.Hosts) > 0 {
		o.Log.Info("waiting for the other machines to store their blocks")
		if r.Start, err = beacon.Agree(ctx, r.Start); err != nil {
			return err
		}
	}

	if cores := o.Scenario.Network.Cores; cores > 0 {
		if err := r.bed.Confine(cores); err != nil {
			return err
		}
	}
	file, err := os.Create(filepath.Join(o.Out, fmt.Sprintf(historyName, o.Fleet.I)))
	if err != nil {
		return err
	}
	defer file.Close()
	r.startClock(file)
	r.play(ctx)
	r.readBack(ctx)
	r.noteOfCaller(watch.Checked)
	r.awaitFindings(ctx)
	r.recordEvictions(ctx)
	o.Log.Info("waiting for the other machines to finish")
	beacon.Finish(ctx)
	r.recordFindings(ctx)
	for _, crash := range r.bed.Crashes() {
		r.fail("%v", crash)
	}
	return errors.Join(ctx.Err(), r.recorder.close(), file.Close(),
		r.saveSlowest(),
		r.part.Save(filepath.Join(o.Out, fmt.Sprintf(figuresName, o.Fleet.I))))
}

func (r *runner) newPart() *figures.Part {
	p := &figures.Part{
		Setup:   figures.Setup{Scenario: r.Scenario.Name, Seed: r.Seed, Machines: r.Fleet.N, Cores: r.scale.Cores, Peers: r.scale.Peers, Readers: string(r.Scenario.Load.Readers)},
		Machine: r.Fleet.I, Untimed: r.Untimed, Clients: r.work.clients, Networks: max(r.scale.Of(r.Scenario.Load.Networks)/r.Fleet.Workers().N, 1),
		Calls: figures.Calls{Calm: r.Scenario.Calm(), Slot: figures.Window},
	}
	p.MostBusy = r.Scenario.Expect.MostBusy
	p.ReadsServed, p.Silence = r.Scenario.Expect.ReadsServed, r.Scenario.Network.Timing.Silence.Std()
	if crowd := r.Scenario.Load.Crowd; crowd.Size > 0 {
		p.CrowdSettled, p.CrowdRate = crowd.From+2*time.Second, r.work.mix.Reads
	}
	if p.Calls.Calm == r.Scenario.Duration {
		p.Calls.Calm = r.work.longest
	}
	return p
}

func (r *runner) fail(format string, args ...any) {
	r.part.Failures = append(r.part.Failures, fmt.Sprintf(format, args...))
}

// Host runs this machine's share of the nodes until ctx is done, for a run that has it among Outside.
func Host(ctx context.Context, o Options) error { return testbed.Host(ctx, o.network(), o.Log) }

func (o *Options) scale() scenario.Scale {
	return o.Scenario.Scale(o.Cores * cmp.Or(len(o.Outside), o.Fleet.N))
}

func (o *Options) network() testbed.Config {
	n := &o.Scenario.Network
	config := testbed.Config{Dir: o.Dir, Seed: o.Seed, Fleet: o.Fleet, Outside: o.Outside, Plan: localnet.Plan{
		Peers: o.scale().Peers, Stewards: n.Stewards, CohortSize: n.Cohort, Threshold: n.Threshold,
		SeatsPerPeer: n.SeatsPerPeer, Timing: n.Timing.Timing,
	}}
	config.NoCaches, config.SocketBytes = n.NoCaches, n.SocketBytes
	if w := n.WAN; w != nil {
		config.WAN = &testbed.WAN{RoundTrips: w.RoundTrips(), Jitter: w.Jitter, Mbit: w.Mbit, DownMbit: w.DownMbit, Loss: w.Loss}
		config.Created = wanFounding
	} else if !o.Start.IsZero() {
		config.Created = o.Start.Add(-24 * time.Hour)
	}
	return config
}

func (r *runner) startNetwork(ctx context.Context) (err error) {
	r.Log.Info("starting the network", "peers", r.scale.Peers, "stewards", r.Scenario.Network.Stewards, "dir", r.Dir)
	ctx, cancel := context.WithTimeout(ctx, patience+time.Duration(r.scale.Peers)*time.Second/4)
	defer cancel()
	config := r.network()
	config.Watch, config.Made = r.watcher.path, r.watcher.bed.Store
	if r.bed, err = testbed.Start(ctx, config); err != nil {
		return err
	}
	r.recorder = newRecorder(r)
	r.census = census.New(census.Config{
		Locate: r.bed.Locate, Caller: r.bed.Caller, Seen: r.recorder.seated,
		Duty: func(peer proof.Key) census.Duty {
			if r.injector == nil { // nothing has been broken yet
				return census.Hold
			}
			return r.injector.Duty(peer)
		},
		Dead: func(peer proof.Key) bool { return r.injector.Plight(peer) == fault.Dead },
	})
	r.accounts.world = r.world()
	return nil
}

func (r *runner) preload(ctx context.Context) error {
	r.driver = &load.Driver{
		Owner: r.bed.Owner, Verifier: proof.NewVerifier(r.bed.Genesis, verifierMemory), Timeout: r.Scenario.Load.Timeout,
		Origin: r.recorder.origin, Damaged: r.census.Damaged, Report: r.report,
		Quorumless: func(block proof.BlockID, gap bool) bool {
			return r.census.Quorumless(block, r.bed.Genesis.CohortSize-r.bed.Genesis.Threshold, gap)
		},
	}
	for range r.part.Networks {
		network, err := r.bed.Dial()
		if err != nil {
			return err
		}
		r.driver.Networks = append(r.driver.Networks, network)
	}
	if err := r.startMischief(ctx); err != nil {
		return err
	}
	if mbit := r.Scenario.Load.Crowd.CohortMbit; mbit > 0 { // before the members have measured their lines
		members, err := r.bed.Cohort(ctx, load.Name(0))
		if err != nil {
			return err
		}
		for _, member := range members {
			member.CapUplink(mbit)
		}
	}
	var beside errgroup.Group // what mostly waits for round trips
	besideCtx, cancel := context.WithCancel(ctx)
	defer func() { cancel(); _ = beside.Wait() }()
	beside.Go(func() error { return r.obtainPasses(besideCtx) })
	r.Log.Info("storing the first blocks")
	defer every(ctx, progressInterval, r.progress)()
	r.noteOfCaller(watch.Storing)
	stored := r.gaugeRate("preload_writes_per_s")
	founding := time.Duration(r.scale.Peers) * 10 * time.Millisecond // in which every peer fetches its seats from the same stewards
	if err := r.driver.Preload(ctx, r.work.preload, r.workers, patience+founding); err != nil {
		return err
	}
	stored()
	beside.Go(func() error { return r.openGateway(besideCtx) })
	if err := errors.Join(r.fillSeats(ctx), r.fillDoomed(ctx), beside.Wait()); err != nil {
		return err
	}
	if r.Fleet.N == 1 {
		r.part.Seats = r.census.Seating()
	}
	r.noteOfCaller(watch.Stored)
	r.driver.Warm(ctx, slices.Values(r.census.Landmarks()), r.workers)
	r.gaugeFirstReads(ctx)
	if r.ownReaders() {
		r.driver.NewReader, r.visits = r.newReader, make(map[*client.Network]*client.Memory)
		for _, network := range r.driver.Networks {
			memory, err := r.visit(ctx, network)
			if err != nil {
				return err
			}
			r.visits[network] = memory
		}
		if r.Fleet.Callers > 0 {
			r.driver.MaxNewReaders = maxNewReaders
		}
		return r.holdDirectories(ctx)
	}
	return nil
}

func (r *runner) report(result *load.Result) {
	if result.Op.IsWrite() && result.Verified && !result.Aside {
		r.census.Saved(result.Name, result.Proof)
	}
	if named := load.LostTo(result.Err); !named.IsZero() && !result.Aside && r.recorder.header.Keeps(result.Block) {
		r.winners.Store(winner{result.Name, named}, nil)
	}
	if result.Timeline != nil {
		r.account(result)
	}
	r.recorder.call(result)
	r.watcher.count(result)
}

// A winner is a revision that a conflict has named.
type winner struct {
	name     string
	revision proof.Revision
}

// settled yields every revision that was saved, and then the other winners. Were those not read,
// a conflict could pass on the mere chance that a write of unknown outcome had taken effect.
func (r *runner) settled(yield func(string, proof.Revision) bool) {
	for name, revision := range r.census.Revisions() {
		if r.winners.Delete(winner{name, revision}); !yield(name, revision) {
			return
		}
	}
	r.winners.Range(func(w, _ any) bool { return yield(w.(winner).name, w.(winner).revision) })
}

// play runs the load and the faults, and then waits for repair.
func (r *runner) play(ctx context.Context) {
	r.injector = fault.New(fault.Config{
		Bed: r.bed, Scale: r.scale, Seed: r.Seed, Origin: r.Start, Record: r.recorder.add, Lost: r.lose, Log: r.Log,
		AwaitAudits: r.Scenario.Network.AwaitAudits, Filled: r.filled,
	})
	defer r.introduceReaders(ctx)()
	r.noteSchedule()
	r.Log.Info("the load starts", "in", time.Until(r.Start).Round(time.Second))
	sleep(ctx, time.Until(r.Start)-time.Second/2)
	stopCensus := every(ctx, r.censusInterval(), func() { r.countCopies(ctx, r.censusWorkers()) })
	stopProgress := every(ctx, progressInterval, r.progress)
	defer stopProgress()
	defer r.watchPresence(ctx)()
	meter := r.startMeter(ctx)

	var faults sync.WaitGroup
	faults.Go(func() { r.injector.Run(ctx, r.Scenario.Schedule(r.scale)) })
	stopReplacing := r.replaceEvicted(ctx)
	awaitMischief := r.makeMischief(ctx)
	r.driver.Run(ctx, r.work.ops, r.loadEnds)
	stopReplacing()
	faults.Wait()
	sleep(ctx, time.Until(r.Start.Add(r.Scenario.Duration)))
	r.part.Seconds = time.Since(r.Start).Seconds()
	r.watcher.Note(watch.LoadEnded)
	r.part.CPU, r.part.PSS = meter.stop()
	r.part.RouteBytes, r.part.Passless = r.routeBytes.Load(), r.passless.Load()

	r.Log.Info("the load has ended; waiting for every seat to show every copy")
	outcome := r.injector.Heal()
	r.part.FaultsFired, r.part.Flooded = outcome.Fired, outcome.Flooded
	r.part.Failures = append(r.part.Failures, outcome.Failures...)
	awaitMischief()
	stopCensus()
	r.settle(ctx)
}

// loadEnds reports whether a call that is due then comes too late.
func (r *runner) loadEnds(due time.Duration) bool {
	if due < r.work.shortest {
		return false
	}
	return due >= r.work.longest || r.recorder.whole.Load()
}

// censusInterval grows with the fleet, since every machine puts its questions to the same stewards.
func (r *runner) censusInterval() time.Duration {
	return max(500*time.Millisecond, time.Duration(r.Fleet.N)*40*time.Millisecond)
}

// censusWorkers is how many cohorts the census can visit at a time without disturbing the load.
func (r *runner) censusWorkers() int { return max(r.checkers/8, 8) }

// countCopies does a round of the census, and reports whether it found the network whole.
func (r *runner) countCopies(ctx context.Context, workers int) bool {
	r.census.Round(ctx, workers)
	repair, whole := r.census.Repair()
	r.recorder.backlog(repair.Left, whole)
	return whole
}

func (r *runner) settle(ctx context.Context) {
	ended := time.Now()
	r.census.CountAll()
	defer every(ctx, progressInterval, func() {
		for _, line := range r.census.Explain(ctx, r.nameOf, 3) {
			r.Log.Info(line)
		}
	})()
	r.awaitRepair(ctx, ended.Add(r.Scenario.Settle))
	r.part.SettleSeconds, r.part.Refills = time.Since(ended).Seconds(), r.refills()
	var whole bool
	if r.part.Repair, whole = r.census.Repair(); whole {
		return
	}
	short, later := strings.Join(r.census.Explain(ctx, r.nameOf, 5), "; "), ""
	// The run has failed. What follows only tells a repair that the load has held up from one that is stuck.
	if r.Scenario.Load.UntilRepaired && r.awaitRepair(ctx, time.Now().Add(r.Scenario.Settle)) {
		later = fmt.Sprintf(", but did after %v", time.Since(ended).Round(time.Second))
	}
	r.fail("repair had not finished %v after the faults%s: %s", r.Scenario.Settle, later, short)
}

// awaitRepair reports whether the network becomes whole in time.
func (r *runner) awaitRepair(ctx context.Context, deadline time.Time) bool {
	workers := r.censusWorkers()
	if r.Fleet.N > 1 {
		workers *= 4 // each of thousands of cohorts takes eight round trips between machines, and the load has ended
	}
	for !r.countCopies(ctx, workers) {
		if ctx.Err() != nil || !time.Now().Before(deadline) && !r.onlyLateSeatsAreShort(ctx) {
			return false
		}
		sleep(ctx, r.censusInterval())
	}
	return true
}

// onlyLateSeatsAreShort reports whether every seat that lacks a copy was left by a liar so lately that it still has time.
func (r *runner) onlyLateSeatsAreShort(ctx context.Context) bool {
	evictions, _ := r.evictions(ctx) // one that is not known earns no time
	late := latelyEvicted(r.Scenario, r.Start, time.Now(), evictions)
	return r.census.WholeBut(func(predecessor proof.Key) bool { return late[predecessor] })
}

// latelyEvicted returns the liars whose seats may still lack copies, in a run whose load began at start. If it does not await audits, chance
// decides whether and when a liar is evicted. The seats of one that is evicted after Duration have as long as those of a fault at its end.
func latelyEvicted(s *scenario.Scenario, start, now time.Time, evictions []record.Report) map[proof.Key]bool {
	late, allowed := make(map[proof.Key]bool), s.Settle
	if s.Load.UntilRepaired {
		allowed += s.Settle // for which the load may go on
	}
	for _, e := range evictions {
		if at := e.Time.Std(); !s.Network.AwaitAudits && at.Sub(start) > s.Duration && now.Sub(at) < allowed {
			late[e.Peer] = true
		}
	}
	return late
}

func (r *runner) progress() {
	repair, _ := r.census.Repair()
	r.Log.Info("progress", "calls", r.recorder.calls.Load(), "misses", r.recorder.misses.Load(), "copies_unseen", repair.Left)
	if r.Fleet.I != 0 || len(r.Fleet.Hosts)+len(r.Outside) == 0 {
		return
	}
	if ledger, err := testbed.AskStewards[*wire.Ledger](context.Background(), r.bed, &wire.AskLedger{AfterReport: math.MaxUint64}); err == nil {
		s := &ledger.Status
		r.Log.Info("ledger", "epoch", s.Epoch, "peers_by_presence", s.Peers, "outage", s.Outage,
			"cohorts", s.Cohorts, "unready", s.Unready, "incomplete", s.Incomplete)
	}
}

// nameOf returns the name by which the history knows a node.
func (r *runner) nameOf(id proof.Key) string {
	if n := r.bed.Node(id); n != nil {
		return n.Name
	}
	if id == (proof.Key{}) {
		return ""
	}
	return id.Short()
}

func (r *runner) header() history.Header {
	g := r.bed.Genesis
	return history.Header{
		Scenario: r.Scenario.Name, Seed: r.Seed, N: g.CohortSize, T: g.Threshold, F: g.Faults(),
		Machine: uint16(r.Fleet.I), Skew: r.Skew, WriteOff: g.Timing.WriteOff.Std(), SampleOneIn: r.sample(),
	}
}

// every calls f at intervals until stop is called, which waits for it.
func every(ctx context.Context, interval time.Duration, f func()) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	wg.Go(func() {
		for sleep(ctx, interval); ctx.Err() == nil; sleep(ctx, interval) {
			f()
		}
	})
	return func() {
		cancel()
		wg.Wait()
	}
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
