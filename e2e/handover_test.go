package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/lab/netem"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// patient gives handovers all the time that they need, where none should end up incomplete.
func patient(p localnet.Plan) localnet.Plan {
	p.Timing.Handover, p.Timing.WriteOff = 30*second, 30*second
	return p
}

// awaitNewKeys waits until peers that have restarted are seated under the keys that they have now.
func (n *network) awaitNewKeys(name string, peers ...*testbed.Node) {
	n.t.Helper()
	n.Eventually("a charter names the new voting keys", func() bool {
		ch := n.charter(name)
		return all(peers, func(p *testbed.Node) bool {
			control, err := p.Control()
			n.Must(err)
			key, err := control.VotingKey(n.t.Context())
			return err == nil && (ch.Seat(p.ID) < 0 || ch.Members[ch.Seat(p.ID)].VotingKey == key.Key())
		})
	})
}

func TestNothingSavedIsLostWhilePeersJoinLeaveCrashAndPause(t *testing.T) {
	slow.EvenIfShort(t)
	n := start(t, patient(plan(7)))
	l, members := n.startLoad(), n.Peers()

	n.join(2)
	n.Must(members[0].Leave(n.within(labtest.Patience)))
	n.awaitUnseated("counter", members[0])
	l.awaitProgress()

	// One is dead for good, while another sleeps through its replacement.
	members[1].Kill()
	n.Must(members[2].Pause())
	n.join(1)
	n.awaitUnseated("counter", members[1], members[2])
	l.awaitProgress()
	n.Must(members[2].Resume())
	n.awaitPresence(record.Live, members[2])
	l.finish()
}

func TestNothingSavedIsLostWhenPeersReturnWithKeptEmptyOrOldDisks(t *testing.T) {
	slow.Test(t)
	n := start(t, patient(plan(7)))
	l, members := n.startLoad(), n.Peers()
	rollBack := n.backUp(members[3:5]...)

	n.kill(members[:2]...)
	l.awaitCalls()
	n.each(members[:2], (*testbed.Node).Start)
	n.awaitNewKeys("counter", members...)
	l.awaitProgress()

	n.wipe(members[1:3]...)
	n.awaitNewKeys("counter", members...)
	l.awaitProgress()

	rollBack()
	n.awaitNewKeys("counter", members...)
	l.finish()
}

func TestNothingSavedIsLostWhenEveryProcessIsKilledAtOnce(t *testing.T) {
	slow.EvenIfShort(t)
	p := patient(plan(8))
	p.Stewards, p.SeatsPerPeer = 4, 4
	n := start(t, p)
	l := n.startLoad()

	n.kill(n.Nodes()...)
	n.each(n.Nodes(), (*testbed.Node).Start)
	l.finish()
}

func TestAPeerThatReturnsGetsItsSeatBack(t *testing.T) {
	slow.EvenIfShort(t)
	n := start(t, patient(plan(8)))
	saved, sleeper := n.save("atlas", "draft"), n.Members("atlas")[3]

	sleeper.Kill()
	n.awaitUnseated("atlas", sleeper)
	missed := n.save("atlas", "final")
	n.Must(sleeper.Start())
	n.Eventually("it is in its own seat again", func() bool { return n.charter("atlas").Seat(sleeper.ID) == 3 })
	n.awaitCopies(saved.Proof, missed.Proof)
	n.read(missed.Proof, client.GetOptions{Strict: true})
}

func TestPrefixesSplitAsPeersJoinAndMergeAsTheyLeave(t *testing.T) {
	if os.Getenv("SLOW_TESTS") == "" {
		t.Skip("waits for four write-off times; set SLOW_TESTS=1 to run it, as .ci/run does")
	}
	p := patient(plan(7))
	p.SeatsPerPeer = 3
	n := start(t, p)
	l := n.startLoad()
	n.awaitStatus("one cohort", func(s *client.Status) bool { return s.Cohorts == 1 })

	n.join(3)
	n.awaitStatus("four cohorts", func(s *client.Status) bool { return s.Cohorts == 4 && s.InHandover == 0 })
	l.awaitCalls()

	n.each(n.Peers()[7:], func(visitor *testbed.Node) error { return visitor.Leave(n.within(labtest.Patience)) })
	n.awaitStatus("two cohorts", func(s *client.Status) bool { return s.Cohorts <= 2 })
	n.awaitStatus("one cohort again", func(s *client.Status) bool { return s.Cohorts == 1 && s.InHandover == 0 })
	l.finish()
}

func TestLedgerCarriesOnWithOneStewardOfFourDead(t *testing.T) {
	slow.Test(t)
	p := patient(plan(7))
	p.Stewards = 4
	n := start(t, p)
	l, lost := n.startLoad(), n.Peers()[0]

	n.Stewards()[0].Kill()
	n.join(1)
	lost.Kill()
	n.awaitUnseated("counter", lost)
	owner := proof.NewSecret()
	n.Must(n.observer.Network().Register(n.within(labtest.Patience), owner, n.Invite(record.ForCollections, "newcomer")))
	n.awaitStatus("what the other three say", func(s *client.Status) bool { return s.Ledger && s.Peers == 7 })
	l.finish()
}

func TestWithTheLedgerDownWritesGoOnWhileTheLeasesLast(t *testing.T) {
	slow.EvenIfShort(t)
	p := plan(8)
	p.SeatsPerPeer, p.Timing.Lease, p.Timing.Handover, p.Timing.Release = 4, never, 2*never, 2*never
	n := start(t, p)
	l := n.startLoad()

	n.kill(n.Stewards()...)
	l.awaitCalls()
	n.read(n.Put("atlas", content("final")).Proof, client.GetOptions{Strict: true}) // by a reader who knows no route
}

func TestWithTheLedgerDownReadsAndRepairGoOnAndWritesRefuseAfterTheLease(t *testing.T) {
	slow.EvenIfShort(t)
	p := patient(plan(8))
	p.Stewards, p.SeatsPerPeer = 4, 4
	n := start(t, p)
	saved, members := n.save("atlas", "final"), n.Members("atlas")

	n.kill(n.Stewards()...)
	time.Sleep(n.Genesis.Timing.LeaseWait())
	writer := n.NewClient()
	if _, err := writer.Put(n.within(2*time.Second), "atlas", content("too late"), client.PutOptions{}); !errors.Is(err, client.ErrRefused) {
		t.Errorf("a write after the leases ended: %v", err)
	}
	if n.read(saved.Proof, client.GetOptions{}).Fresh {
		t.Error("a read is fresh though no member has a lease")
	}

	n.rot("final", members[0])
	n.awaitFinding("corruption", func(f client.Finding) bool { return about(saved.Proof)(f) && f.Resolved })
	n.awaitWhere("atlas", "seven holders", func(w *client.Whereabouts) bool { return len(w.Holders) == 7 })
	n.awaitStatus("the peers alone", func(s *client.Status) bool { return !s.Ledger && s.Peers == 8 && s.Epoch > 0 })

	n.each(n.Stewards(), (*testbed.Node).Start)
	n.read(saved.Proof, client.GetOptions{Strict: true}) // the refused write has left no trace
	n.save("atlas", "sequel")
	if !slices.Equal(n.Members("atlas"), members) {
		t.Error("peers lost their seats for not reaching a ledger that was down")
	}
}

func TestAPeerWhoseDiskIsFullGivesItsSeatToOneWithRoom(t *testing.T) {
	slow.EvenIfShort(t)
	n := start(t, plan(8))
	full := n.Members("atlas")[0]
	full.Stop()
	full.LimitDisk(16 << 20)
	n.Must(full.Start())
	var last *client.Block
	for i := range 16 {
		last = n.Put("atlas", bytes.Repeat([]byte{byte(i)}, proof.MaxBlockBytes))
	}
	n.awaitUnseated("atlas", full)
	n.awaitCopies(last.Proof)
	n.awaitPresence(record.Live, full)
}

// A writer leaves empty proposals at three members. Then one other member restarts, which starts a term.
// No peer lies or is lost, so the cohort should soon write again, and should have no gap.
func TestAWritersUnfinishedProposalsDoNotStopItsCohort(t *testing.T) {
	slow.Test(t)
	for _, pile := range []int{0, 1000} {
		t.Run(fmt.Sprint(pile, " proposals"), func(t *testing.T) {
			p := plan(7)
			p.Timing.Audit, p.Timing.Handover, p.Timing.WriteOff = never, 30*second, never
			n := start(t, p)
			n.save("atlas", "first")
			route, err := n.Locate(n.within(10*time.Second), n.Block("atlas"))
			n.Must(err)
			ch := &route.Charter

			var sending sync.WaitGroup
			for seat := range 3 {
				sending.Go(func() {
					for i := range pile {
						request := &wire.Propose{Proposal: proof.Proposal{Bid: proof.Bid{
							Network: ch.Network, Collection: n.Owner.Key(), Name: fmt.Sprint("junk ", i),
							Revision: proof.Revision{Term: ch.Term, Seq: 1}, Charter: ch.Hash(),
						}, Change: proof.Change{Content: proof.ContentRoot(nil)}}}
						request.Proposal.Sign(n.Owner)
						_, _ = testbed.Ask[*wire.Vote](t.Context(), n.Bed, route.Contact(seat), request)
					}
				})
			}
			sending.Wait()

			for seat := range 3 {
				n.Impair(t.Context(), netem.Condition{ID: 1 + seat, Nodes: []proof.Key{ch.Members[seat].ID}, RoundTrip: 80 * time.Millisecond})
			}
			restarted := n.Node(ch.Members[6].ID)
			restarted.Stop()
			n.Must(restarted.Start())
			n.Eventually("a new term", func() bool {
				now, err := n.Locate(n.within(5*time.Second), n.Block("atlas"))
				return err == nil && now.Charter.Term > ch.Term
			})

			began := time.Now()
			n.Put("folio", content("another block"))
			if took := time.Since(began); took > 15*time.Second {
				t.Errorf("the cohort saved no write for %v", took.Round(time.Second))
			}
			if _, err := n.NewClient().Get(n.within(5*time.Second), "atlas", client.GetOptions{Strict: true}); errors.Is(err, client.ErrGap) {
				t.Errorf("with every member up: %v", err)
			}
		})
	}
}
