// Package fault carries out a scenario's faults on a testbed, and makes sure
// that they really happened.
//
// Victims are drawn by the seed and the schedule, not by how things went. So
// every machine of a fleet draws the same ones, and acts on those that it runs.
package fault

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/lab/census"
	"lanternpost.org/lanternpost/internal/lab/history"
	"lanternpost.org/lanternpost/internal/lab/node"
	"lanternpost.org/lanternpost/internal/lab/scenario"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/proof"
)

const never = time.Duration(math.MaxInt64)

// Config says what to break, and whom to tell.
type Config struct {
	Bed    *testbed.Bed
	Scale  scenario.Scale
	Seed   uint64
	Origin time.Time                                // when the load starts
	Record func(history.Record)                     // called concurrently
	Lost   func(peers []proof.Key, since time.Time) // told of lost copies
	Log    *slog.Logger

	// Filled are the peers that are kept for a fault with [scenario.Fault.Filled].
	Filled []*testbed.Node

	// AwaitAudits says that the run lasts until every peer that omits copies for good has been reported.
	AwaitAudits bool
}

// An Outcome is what this machine's faults came to.
type Outcome struct {
	Fired    int      // counted by the machine that runs a fault's first victim
	Flooded  uint64   // proofs that reached their victims
	Failures []string // faults that did not fire
}

// An Injector runs one schedule.
type Injector struct {
	Config
	strikes sync.WaitGroup
	over    chan struct{} // closed when the load ends

	drawing      sync.Mutex
	random       *rand.Rand
	busyUntil    map[*testbed.Node]time.Duration // by the schedule
	standingLies map[proof.Key]*scenario.Fault   // of the peers that lie for good, until they are replaced

	plights atomic.Pointer[map[proof.Key]Plight] // replaced under mu, and never changed

	mu       sync.Mutex
	duties   map[proof.Key]census.Duty
	omitters []*testbed.Node
	flooders []proof.Key
	outcome  Outcome
}

// New returns an injector that has broken nothing yet.
func New(c Config) *Injector {
	return &Injector{
		Config: c, random: rand.New(rand.NewPCG(c.Seed, 0xfa017)), over: make(chan struct{}),
		busyUntil: make(map[*testbed.Node]time.Duration), duties: make(map[proof.Key]census.Duty),
		standingLies: make(map[proof.Key]*scenario.Fault),
	}
}

// Run sets off each fault at its time, and returns after the last.
func (in *Injector) Run(ctx context.Context, schedule []scenario.Fault) {
	for id, f := range schedule {
		if !in.sleep(ctx, f.Begins()) {
			return
		}
		s := &strike{Injector: in, Fault: f, id: id}
		if err := s.draw(ctx); err != nil {
			in.fail(f, err)
			continue
		}
		in.strikes.Go(func() { s.run(ctx) })
	}
}

// Heal undoes every fault but deaths and lies that were for good, and waits for
// leavers to finish. Call it after Run.
func (in *Injector) Heal() Outcome {
	close(in.over)
	in.strikes.Wait()
	return in.outcome
}

// Duty says what can be expected of a peer now.
func (in *Injector) Duty(peer proof.Key) census.Duty {
	peers := len(in.Bed.Peers())
	in.mu.Lock()
	defer in.mu.Unlock()
	if spare := peers-len(in.duties) >= in.Bed.Genesis.CohortSize; in.duties[peer] == census.Vacate && !spare {
		return census.Excuse
	}
	return in.duties[peer]
}

// Honest reports whether a peer is expected to hold its copies, and has flooded nobody.
func (in *Injector) Honest(peer proof.Key) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.duties[peer] == census.Hold && !slices.Contains(in.flooders, peer)
}

// Omitters returns this machine's peers that have kept copies from those who asked, and still do.
func (in *Injector) Omitters() []*testbed.Node {
	in.mu.Lock()
	defer in.mu.Unlock()
	return slices.Clone(in.omitters)
}

func (in *Injector) turns(f *scenario.Fault) node.Turns {
	return node.Turns{From: in.Origin.Add(f.At), Each: f.InTurn}
}

func (in *Injector) now() time.Duration { return time.Since(in.Origin) }

// sleep waits until a time, and reports false if ctx or the load ended first.
func (in *Injector) sleep(ctx context.Context, until time.Duration) bool {
	select {
	case <-time.After(time.Until(in.Origin.Add(until))):
		return true
	case <-in.over:
	case <-ctx.Done():
	}
	return false
}

func (in *Injector) fail(f scenario.Fault, err error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.outcome.Failures = append(in.outcome.Failures, fmt.Sprintf("fault %v did not fire: %v", &f, err))
}
