package e2e

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

func TestMain(m *testing.M) {
	// The tests mostly wait on timers, so the number of cores is no guide.
	flag.Set("test.parallel", "6")
	labtest.Main(m)
}

const (
	second = proof.Duration(time.Second)
	never  = 3600 * second
)

// plan seats one cohort, 5 of 7, and leaves the other peers spare. It has one
// steward, and the shortest timings that a busy machine keeps up with.
func plan(peers int) localnet.Plan {
	p := localnet.DefaultPlan(peers, 1)
	p.SeatsPerPeer = 1
	p.Timing = proof.Timing{
		Heartbeat: second / 2, Lease: 3 * second, Silence: 5 * second, Outage: 20 * second, Rekey: second,
		Handover: 6 * second, WriteOff: 6 * second, Charter: never, Tenure: never,
		Stamp: second, Reconcile: 2 * second, Audit: second, Release: 4 * second,
	}
	return p
}

type network struct {
	*labtest.Network
	t        *testing.T
	observer *client.Client // never reads, so it triggers no read-repair
}

func start(t *testing.T, p localnet.Plan) *network {
	t.Helper()
	t.Parallel()
	n := labtest.Start(t, p)
	return &network{n, t, n.NewClient()}
}

// within returns the context of one call.
func (n *network) within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(n.t.Context(), d)
	n.t.Cleanup(cancel)
	return ctx
}

// content returns bytes that are found nowhere else on a disk.
func content(label string) []byte { return bytes.Repeat([]byte("<"+label+">"), 200) }

// save writes a revision, and waits until every member holds it.
func (n *network) save(name, label string) *client.Block {
	n.t.Helper()
	saved := n.Put(name, content(label))
	n.awaitCopies(saved.Proof)
	return saved
}

// awaitCopies waits until these revisions are on the disk of everyone seated for them.
func (n *network) awaitCopies(proofs ...*proof.Proof) {
	n.t.Helper()
	for _, p := range proofs {
		n.Eventually(fmt.Sprintf("every member holds %s at %v", p.Proposal.Name, p.Proposal.Revision), func() bool {
			return all(n.Members(p.Proposal.Name), func(m *testbed.Node) bool { return n.entry(m, p).Held })
		})
	}
}

// entry returns what a peer's store has of a proof, whatever the peer tells others.
func (n *network) entry(peer *testbed.Node, p *proof.Proof) store.Entry {
	if control, err := peer.Control(); err == nil {
		entries, _ := control.Revisions(n.within(5*time.Second), p.Proposal.Block())
		if i := slices.IndexFunc(entries, func(e store.Entry) bool { return e.Ref == p.Proposal.Ref() }); i >= 0 {
			return entries[i]
		}
	}
	return store.Entry{}
}

// read has a new reader try until it gets an answer, which must be want.
func (n *network) read(want *proof.Proof, o client.GetOptions) (got *client.Block) {
	n.t.Helper()
	reader, name := n.NewClient(), want.Proposal.Name
	n.Eventually(name+" is read", func() bool {
		var err error
		if got, err = reader.Get(n.within(5*time.Second), name, o); err != nil {
			n.t.Log(err)
		}
		return err == nil
	})
	n.expect(got, want)
	return got
}

// readAfterLoss stands in for a strict read where more than f disks were lost or rolled back.
// It waits until the one cohort has stopped looking for them. A strict read must then succeed,
// unless the ledger has written the revision's term off. In that case every read must say so.
func (n *network) readAfterLoss(want *proof.Proof) {
	n.t.Helper()
	reader := n.NewClient()
	n.Eventually("the cohort calls an unused name absent", func() bool {
		_, err := reader.Get(n.within(time.Second), "unused", client.GetOptions{})
		return errors.Is(err, client.ErrAbsent)
	})
	if !n.charter(want.Proposal.Name).Gap.Hides(want.Proposal.Revision) {
		n.read(want, client.GetOptions{Strict: true})
		return
	}
	n.awaitFinding("write-off", byLedger)
	if got := n.read(want, client.GetOptions{}); !got.Gap || got.Fresh {
		n.t.Errorf("its term was written off, yet gap is %v and fresh is %v", got.Gap, got.Fresh)
	}
	if _, err := reader.Get(n.within(5*time.Second), want.Proposal.Name, client.GetOptions{Strict: true}); !errors.Is(err, client.ErrRefused) || !errors.Is(err, client.ErrGap) {
		n.t.Errorf("its term was written off, yet a strict read gives %v", err)
	}
}

func (n *network) expect(got *client.Block, want *proof.Proof) {
	n.t.Helper()
	if p := &want.Proposal; got.Revision != p.Revision || p.CheckContent(got.Data) != nil {
		n.t.Fatalf("read %s at %v (%.20q), want %v", p.Name, got.Revision, got.Data, p.Revision)
	}
}

// charter returns the newest for a name.
func (n *network) charter(name string) (ch *proof.SignedCharter) {
	n.t.Helper()
	n.Eventually("a steward shows the charter", func() bool {
		route, err := n.Locate(n.t.Context(), n.Block(name))
		if err == nil {
			ch = &route.Charter
		}
		return err == nil
	})
	return ch
}

// awaitUnseated waits until none of peers is seated for a name.
func (n *network) awaitUnseated(name string, peers ...*testbed.Node) {
	n.t.Helper()
	n.Eventually(fmt.Sprint(peers, " are replaced"), func() bool {
		ch := n.charter(name)
		return all(peers, func(p *testbed.Node) bool { return ch.Seat(p.ID) < 0 })
	})
}

// spares returns the peers that are not seated for a name.
func (n *network) spares(name string) []*testbed.Node {
	ch := n.charter(name)
	return slices.DeleteFunc(slices.Clone(n.Peers()), func(p *testbed.Node) bool { return ch.Seat(p.ID) >= 0 })
}

// join starts new peers, and waits until the ledger has them.
func (n *network) join(count int) (joined []*testbed.Node) {
	n.t.Helper()
	for range count {
		peer, err := n.AddPeer()
		n.Must(err)
		n.Must(peer.Start())
		joined = append(joined, peer)
	}
	n.awaitPresence(record.Live, joined...)
	return joined
}

// roster returns how the ledger regards each admitted peer.
func (n *network) roster() map[proof.Key]record.Presence {
	n.t.Helper()
	roster := make(map[proof.Key]record.Presence)
	n.Eventually("a steward lists the peers", func() bool {
		page, err := testbed.AskStewards[*wire.Peers](n.t.Context(), n.Bed, new(wire.ListPeers))
		for i := 0; err == nil && i < len(page.Peers); i++ {
			roster[page.Peers[i].ID] = page.Peers[i].Presence
		}
		return err == nil
	})
	return roster
}

func (n *network) awaitPresence(want record.Presence, peers ...*testbed.Node) {
	n.t.Helper()
	n.Eventually(fmt.Sprint(peers, " are ", want), func() bool {
		roster := n.roster()
		return all(peers, func(p *testbed.Node) bool { got, ok := roster[p.ID]; return ok && got == want })
	})
}

// awaitEvicted waits until the guilty are evicted, and fails if anyone else is.
func (n *network) awaitEvicted(guilty ...*testbed.Node) {
	n.t.Helper()
	n.awaitPresence(record.Evicted, guilty...)
	for id, presence := range n.roster() {
		if peer := n.Node(id); presence == record.Evicted && !slices.Contains(guilty, peer) {
			n.t.Errorf("%s is honest, and was evicted", peer)
		}
	}
}

// findings returns those of one kind, from a survey that every running peer answered.
func (n *network) findings(kind string) (list []client.Finding) {
	n.t.Helper()
	n.Eventually("the running peers give their findings", func() bool {
		found, err := n.observer.Network().Findings(n.t.Context())
		if err != nil {
			return false
		}
		list = slices.DeleteFunc(found.List, func(f client.Finding) bool { return f.Kind != kind })
		dead := slices.DeleteFunc(slices.Clone(n.Peers()), (*testbed.Node).Running)
		return found.Unanswered <= len(dead)
	})
	return list
}

func (n *network) awaitFinding(kind string, match func(client.Finding) bool) {
	n.t.Helper()
	n.Eventually("there is a finding of "+kind, func() bool { return slices.ContainsFunc(n.findings(kind), match) })
}

func (n *network) expectNoFinding(kinds ...string) {
	n.t.Helper()
	for _, kind := range kinds {
		if list := n.findings(kind); len(list) > 0 {
			n.t.Errorf("unexpected findings: %+v", list)
		}
	}
}

func byLedger(f client.Finding) bool { return f.Ledger }

func naming(peer *testbed.Node) func(client.Finding) bool {
	return func(f client.Finding) bool { return f.Peer == peer.ID.String() }
}

func about(p *proof.Proof) func(client.Finding) bool {
	return func(f client.Finding) bool {
		return f.Block == p.Proposal.Block().String() && f.Revision == p.Proposal.Revision.String()
	}
}

func (n *network) awaitStatus(what string, match func(*client.Status) bool) {
	n.t.Helper()
	n.Eventually("status shows "+what, func() bool {
		status, err := n.observer.Network().Status(n.t.Context())
		return err == nil && match(status)
	})
}

func (n *network) awaitWhere(name, what string, match func(*client.Whereabouts) bool) {
	n.t.Helper()
	n.Eventually("where shows "+what, func() bool {
		w, err := n.observer.Where(n.t.Context(), name)
		return err == nil && match(w)
	})
}

// each does something to nodes, one after another.
func (n *network) each(nodes []*testbed.Node, do func(*testbed.Node) error) {
	n.t.Helper()
	for _, node := range nodes {
		n.Must(do(node))
	}
}

// kill ends nodes at one moment: none gets to notice the death of another.
func (n *network) kill(nodes ...*testbed.Node) {
	n.each(nodes, (*testbed.Node).Pause)
	for _, node := range nodes {
		node.Kill()
	}
}

// wipe restarts peers with empty disks. None is back before all have lost their copies.
func (n *network) wipe(peers ...*testbed.Node) {
	n.kill(peers...)
	n.each(peers, (*testbed.Node).Wipe)
	n.each(peers, (*testbed.Node).Start)
}

// backUp returns a function that restarts peers with their disks as they are now.
func (n *network) backUp(peers ...*testbed.Node) (rollBack func()) {
	var backups []testbed.Backup
	for _, peer := range peers {
		backup, err := peer.BackUp()
		n.Must(err)
		backups = append(backups, backup)
	}
	return func() {
		n.kill(peers...)
		for _, backup := range backups {
			n.Must(backup.Restore())
		}
		n.each(peers, (*testbed.Node).Start)
	}
}

func all[T any](items []T, ok func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !ok(item) })
}
