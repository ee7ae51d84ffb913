// Package sim runs the shipped protocol in one goroutine's worth of virtual
// time, against liars and faults drawn from a seed, and checks what must hold.
//
// Peers and clients run the real protocol, with real signatures: dispatch, membership,
// cohorts, repair, the store and floors. Each of four stewards has a copy of the real
// ledger, and answers peers with the real code. Time, the network and the disks are
// simulated, and so is the stewards' consensus. The same seed always gives the same run.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

const (
	turmoil      = 30 * time.Second  // of faults and load
	recovery     = 150 * time.Second // at most, of watching for shortfalls afterwards
	maxShortfall = 100 * time.Second // for any one thing to be put right
)

// maxNames is how many blocks a run writes to, at most. Few blocks make calls collide.
const maxNames = 2

// A Violation is a broken promise, and the seed that replays it.
type Violation struct {
	Seed   uint64 `json:"seed"`
	Detail string `json:"detail"`
}

// A Result sums up some runs.
type Result struct {
	Runs       int
	Violations []Violation
	Events     map[string]int // how often each thing of interest happened
}

// Replay simulates one seed, and tells the story to trace unless that is nil.
func Replay(seed uint64, trace io.Writer) Result {
	w := newWorld(seed, trace)
	defer w.end()
	w.found()
	w.plan()
	w.runFor(turmoil)
	w.heal()
	w.judge()
	return w.result
}

// A world is one run.
type world struct {
	scheduler
	seed   uint64
	rand   *rand.Rand
	trace  io.Writer
	result Result

	keys        *prooftest.Network
	genesis     *proof.Genesis
	verifier    *proof.Verifier // shared, which spares signature checks and changes no verdict
	conditions  conditions
	scratch     []byte // for encoding messages
	sleepy      bool   // there are few calls, so that later ones do not cover up for earlier
	pruning     bool   // some writes order older revisions dropped
	bluffing    bool   // cohorts tell former holders that their copies are pruned
	granting    bool   // one client writes by the owner's grant, which may be revoked
	overloading bool   // processors and uplinks have limits, and a crowd comes
	quiet       bool   // they have those limits even in the calm
	starving    bool   // repair fetches no bytes until the faults are over, so new members have proofs alone
	rotting     bool   // proofs and votes are damaged on disk
	thronged    bool   // readers are sent to proxies
	calm        bool   // the faults are over

	ledger   *consensus
	stewards []*steward
	peers    []*peer
	byID     map[proof.Key]*peer
	clients  []*client // that last the whole run
	callers  map[proof.Key]*client
	names    []string
	blocks   []proof.BlockID // of the names
	truth    truth

	proxyReplies []*wire.ProxyReply // all that honest proxies have given, for lying ones to use

	gang      *gang           // in a contest, it answers for the liars,
	distances []time.Duration // and each peer is at one of these
	quota     int64           // of the collection, or zero for none
	retention proof.Duration  // of the collection; with none, a prune erases at once

	model *model // of volunteers' lives, which then takes the place of the faults and the judge
}

func emptyWorld(seed uint64, trace io.Writer) *world {
	w := &world{seed: seed, rand: rand.New(rand.NewPCG(seed, 1)), trace: trace}
	w.byID, w.callers = make(map[proof.Key]*peer), make(map[proof.Key]*client)
	w.result = Result{Runs: 1, Events: make(map[string]int)}
	return w
}

func newWorld(seed uint64, trace io.Writer) *world {
	w := emptyWorld(seed, trace)
	w.keys = prooftest.New(3, 4)
	if seed%3 == 0 {
		w.keys = prooftest.New(5, 7)
	}
	w.bluffing, w.granting = seed%8 == 5, seed%5 == 2
	w.overloading, w.starving, w.rotting = seed%23 == 9, seed%10 == 8, seed%7 == 3
	w.thronged = seed%11 == 6
	w.genesis, w.origin = w.keys.Genesis, w.keys.Now.Std()

	// Short lives make charters expire, tenures end and copies be released within a run.
	timing := &w.genesis.Timing
	timing.Charter, timing.Tenure = pick(w, seconds(24), seconds(60)), pick(w, seconds(40), timing.Tenure)
	timing.Silence, timing.Handover, timing.WriteOff = seconds(6), seconds(8), pick(w, seconds(8), seconds(25))
	timing.Reconcile, timing.Audit, timing.Release = seconds(4), seconds(10), seconds(7)
	w.genesis.SeatsPerPeer = 1
	if err := w.genesis.Seal(); err != nil {
		panic(err)
	}
	w.verifier = w.keys.Verifier()
	w.names = []string{"atlas", fmt.Sprint("folio ", seed)}[:pick(w, 1, maxNames)]
	for _, name := range w.names {
		w.blocks = append(w.blocks, w.block(name))
	}
	w.conditions = conditions{
		delay: pick(w, time.Millisecond, 10*time.Millisecond, 40*time.Millisecond),
		loss:  pick(w, 0, 0.01, 0.1), late: pick(w, 0, 0.02, 0.1),
	}
	return w
}

func seconds(n time.Duration) proof.Duration { return proof.Duration(n * time.Second) }

func pick[T any](w *world, from ...T) T { return from[w.rand.IntN(len(from))] }

func (w *world) chance(p float64) bool { return w.rand.Float64() < p }

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.rand.Int64N(int64(d))) }

// note counts an event, and adds it to the story.
func (w *world) note(event string, about ...any) {
	w.result.Events[event]++
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%8.3f %-20s %s", w.now.Seconds(), event, fmt.Sprintln(about...))
	}
}

func (w *world) violate(format string, args ...any) {
	detail := fmt.Sprintf(format, args...)
	w.note("VIOLATION", detail)
	w.result.Violations = append(w.result.Violations, Violation{w.seed, detail})
}
