package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/proof"
)

// These tests go by the timers of a public network, and by the clock. So they need a machine that is not busy.
var (
	// The flag -timed is off because it needs such a machine. It checks that writes are back within 30 s, which took 24.9 s after
	// three members were paused. Give it after a change to leases or handovers, as .ci/run does. See journal/recovery.md.
	timed = flag.Bool("timed", false, "run the tests of how soon a network with public timers recovers")
	lease = flag.Duration("lease", proof.PublicTiming().Lease.Std(), "give those tests another lease, with four heartbeats in it")
)

const recoveryTarget = 30 * time.Second

// writers keeps one write under way to each of some blocks, and notes how each ends.
type writers struct {
	*network
	names []string
	stop  func()

	mu     sync.Mutex
	saved  map[string]*proof.Proof
	began  map[string]time.Time // of the last write that was saved
	failed []error
	stall  time.Duration // the longest that a write took
}

func startPublic(t *testing.T, peers int) *writers {
	if !*timed {
		t.Skip("give -timed")
	}
	p := localnet.DefaultPlan(peers, 4)
	p.Timing, p.SeatsPerPeer = proof.PublicTiming(), 6
	p.Timing.Lease, p.Timing.Heartbeat = proof.Duration(*lease), proof.Duration(*lease/4)
	w := &writers{network: start(t, p), saved: make(map[string]*proof.Proof), began: make(map[string]time.Time)}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	w.stop = func() { cancel(); running.Wait() }
	t.Cleanup(w.stop)
	for i := range 24 {
		name := fmt.Sprint("map-", i)
		w.names, w.saved[name] = append(w.names, name), w.Put(name, nil).Proof
	}
	for _, name := range w.names {
		c := w.NewClient()
		running.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				w.write(c, name, content(fmt.Sprint(name, n)))
				time.Sleep(200 * time.Millisecond)
			}
		})
	}
	w.recovery("the start")
	return w
}

func (w *writers) write(c *client.Client, name string, data []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	began := time.Now()
	saved, err := c.Put(ctx, name, data, client.PutOptions{})
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stall = max(w.stall, time.Since(began)); err != nil {
		w.failed = append(w.failed, err)
	} else {
		w.saved[name], w.began[name] = saved.Proof, began
	}
}

// recovery waits until every block has had a write that began after the call.
func (w *writers) recovery(after string) time.Duration {
	since := time.Now()
	w.Eventually("all writes work after "+after, func() bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		return !slices.ContainsFunc(w.names, func(name string) bool { return w.began[name].Before(since) })
	})
	return time.Since(since)
}

func (w *writers) expectRecovery(after string) {
	w.t.Helper()
	took := w.recovery(after)
	if w.t.Logf("all writes worked %.1f s after %s", took.Seconds(), after); took > recoveryTarget {
		w.t.Errorf("want at most %v", recoveryTarget)
	}
}

// finish checks that a new reader finds each block at least as new as it was last saved.
func (w *writers) finish() {
	w.stop()
	reader := w.NewClient()
	for name, p := range w.saved {
		got, err := reader.Get(w.within(10*time.Second), name, client.GetOptions{Strict: true})
		if err != nil || p.Proposal.Revision.After(got.Revision) {
			w.t.Errorf("%s was saved at %v, and reads as %+v, %v", name, p.Proposal.Revision, got, err)
		}
	}
}

func together(nodes []*testbed.Node, f func(*testbed.Node)) {
	var all sync.WaitGroup
	for _, node := range nodes {
		all.Go(func() { f(node) })
	}
	all.Wait()
}

func TestOrderlyRestartsAndShutdownsCostNoWrite(t *testing.T) {
	w := startPublic(t, 12)
	for range 2 {
		for _, peer := range w.Peers() {
			peer.Stop()
			w.Must(peer.Start())
		}
	}
	w.recovery("each peer has restarted twice")
	together(w.Members(w.names[0])[:3], (*testbed.Node).Stop)
	w.recovery("three members have shut down together")
	for _, peer := range w.Members(w.names[0])[:2] {
		peer.Stop()
	}
	w.recovery("two more have shut down")
	w.finish()
	if t.Logf("the slowest write took %v", w.stall); len(w.failed) > 0 {
		t.Errorf("%d writes failed, the first with: %v", len(w.failed), w.failed[0])
	}
	w.expectNoFinding("incomplete-handover")
}

func TestWritesAreBackWithin30SecondsOfAPowerCutEverywhere(t *testing.T) {
	for _, dead := range []int{0, 2} {
		t.Run(fmt.Sprint(dead, " peers never return"), func(t *testing.T) {
			w := startPublic(t, 12)
			gone := w.Members(w.names[0])[:dead]
			together(w.Nodes(), (*testbed.Node).Kill)
			time.Sleep(3 * time.Second)
			w.each(slices.DeleteFunc(slices.Clone(w.Nodes()), func(n *testbed.Node) bool { return slices.Contains(gone, n) }), (*testbed.Node).Start)
			w.expectRecovery("the machines' return")
			w.finish()
		})
	}
}

func TestWritesAreBackWithin30SecondsOfThreeMembersGoingSilent(t *testing.T) {
	for _, stewards := range []int{0, 1} {
		t.Run(fmt.Sprint("with ", stewards, " of the stewards"), func(t *testing.T) {
			w := startPublic(t, 12)
			w.each(slices.Concat(w.Members(w.names[0])[:3], w.Stewards()[:stewards]), (*testbed.Node).Pause)
			w.expectRecovery("three members were paused")
			w.finish()
		})
	}
}

// This is the other side of a short lease.
func TestWritesOutlastTheStewardsByMostOfALeaseAndReturnWithThem(t *testing.T) {
	w := startPublic(t, 12)
	together(w.Stewards(), (*testbed.Node).Kill)
	killed := time.Now()
	time.Sleep(*lease + time.Second)
	w.mu.Lock()
	lasted := slices.MinFunc(slices.Collect(maps.Values(w.began)), time.Time.Compare).Sub(killed)
	w.mu.Unlock()
	if t.Logf("all writes worked for %.1f s without the stewards", lasted.Seconds()); lasted < *lease*2/3 {
		t.Errorf("want most of a lease of %v", *lease)
	}
	w.each(w.Stewards(), (*testbed.Node).Start)
	w.expectRecovery("the stewards' return")
	w.finish()
}

func TestThreeMembersThatAreRolledBackTogetherHoldUpNoWriteForLong(t *testing.T) {
	w := startPublic(t, 12)
	rollBack := w.backUp(w.Members(w.names[0])[:3]...)
	w.recovery("the backup")
	time.Sleep(2 * time.Second) // in which the peers note how far their stores have got
	rollBack()
	w.expectRecovery("three members came back from backups")
	w.awaitFinding("write-off", byLedger) // since nothing more can come back
	w.recovery("the write-off")
	w.finish()
}

func TestADamagedProofCostsThatProofAndNoOtherBlock(t *testing.T) {
	slow.EvenIfShort(t)
	n := start(t, plan(7))
	damaged, other := n.save("atlas", "final"), n.save("folio", "leaves")
	before, members := n.charter("atlas"), n.Members("atlas")
	flip := func(p *testbed.Node) error { return p.FlipBit(damaged.Proof.Votes.Signatures[0][:]) }

	// Two find the damage as they run. Two find it in the part of the log that they replay after a crash.
	n.each(members[:2], (*testbed.Node).Pause)
	n.kill(members[2:4]...)
	n.each(members[:4], flip)
	n.each(members[:2], (*testbed.Node).Resume)
	n.each(members[2:4], (*testbed.Node).Start)
	n.awaitFinding("corruption", func(f client.Finding) bool { return about(damaged.Proof)(f) && f.Reporters == 4 && f.Resolved })

	n.awaitNewKeys("atlas", members...)
	n.read(damaged.Proof, client.GetOptions{Strict: true})
	n.read(other.Proof, client.GetOptions{Strict: true})
	after := n.charter("atlas")
	if !slices.EqualFunc(before.Members, after.Members, func(a, b proof.Member) bool { return a.Store == b.Store }) || after.Gap != (proof.Gap{}) {
		t.Errorf("the charter was %+v, and is %+v", before.Charter, after.Charter)
	}
}

func TestConditionalWritesAreRefusedAcrossAGapUntilItHeals(t *testing.T) {
	slow.EvenIfShort(t)
	p := plan(10)
	p.Timing.Handover, p.Timing.WriteOff = 4*second, never
	n := start(t, p)
	saved, other, sleepers := n.save("atlas", "draft"), n.save("folio", "leaves"), n.Members("atlas")[:3]
	n.each(sleepers, (*testbed.Node).Pause)
	writer := n.NewClient()
	amend := func() error {
		_, err := writer.Put(n.within(5*time.Second), "atlas", content("final"), client.PutOptions{IfRevision: saved.Revision})
		return err
	}
	n.Eventually("a conditional write is refused for the gap", func() bool {
		err := amend()
		if err == nil {
			t.Fatal("a conditional write was saved across the gap")
		}
		return errors.Is(err, client.ErrRefused) && errors.Is(err, client.ErrGap)
	})
	patient := n.within(time.Minute)
	if _, err := writer.Get(patient, "unused", client.GetOptions{}); !errors.Is(err, client.ErrGap) || patient.Err() != nil {
		t.Errorf("reading an unused name gives %v, and its time is up: %v", err, patient.Err())
	}
	if _, err := writer.Put(n.within(5*time.Second), "folio", nil, client.PutOptions{IfAbsent: true}); !errors.Is(err, client.ErrRefused) || !errors.Is(err, client.ErrGap) {
		t.Errorf("creating a block from before the gap gives %v", err)
	}
	if page, err := writer.List(patient, client.ListOptions{Prefix: "unused"}); err != nil || !page.Caveat.Gap {
		t.Errorf("listing an unused prefix gives %+v, %v", page, err)
	}
	n.each(sleepers, (*testbed.Node).Resume)
	n.read(other.Proof, client.GetOptions{Strict: true})
	n.Eventually("the conditional write is saved", func() bool { return amend() == nil })
	n.expectNoFinding("write-off", "clash")
}
