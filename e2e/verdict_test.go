package e2e

import (
	"fmt"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

// Every member has found the proof of the newest revision damaged, and has reported that. Nobody has the revision any more.
func TestANetworkWhoseMembersHaveAllLostAProofIsNotOK(t *testing.T) {
	slow.Test(t)
	n := start(t, plan(7))
	n.save("letter", "draft")
	final := n.save("letter", "fair copy")
	members := n.Members("letter")
	n.each(members, (*testbed.Node).Pause)
	n.each(members, func(m *testbed.Node) error { return m.FlipBit(final.Proof.Proposal.Signature[:]) })
	n.each(members, (*testbed.Node).Resume)
	n.awaitFinding("corruption", func(f client.Finding) bool { return about(final.Proof)(f) && f.Reporters == len(members) })

	time.Sleep(3 * n.Genesis.Timing.Handover.Std())
	if _, err := n.NewClient().Get(n.within(5*time.Second), "letter", client.GetOptions{Revision: final.Revision}); err == nil {
		return // somebody has mended it
	}
	status, err := n.observer.Network().Status(t.Context())
	n.Must(err)
	if status.State != client.Damaged {
		t.Errorf("the saved revision %v cannot be read, and the verdict is %+v", final.Revision, status.Verdict)
	}
	if w, err := n.observer.Where(t.Context(), "letter"); err == nil && len(w.Missing) == 0 && !w.Gap {
		t.Errorf("where says that all %d members hold the newest revision, which it takes to be %v", len(w.Holders), w.Revision)
	}
}

// A writer, with nothing but its own key, collects the votes for a revision and keeps them. It publishes the proof without
// the bytes once the members have dropped those. Every peer is honest, and nothing that was saved is lost.
//
// It takes twelve minutes, since members keep a superseded proposal for ten.
func TestAWriterAloneCannotMakeANetworkDamaged(t *testing.T) {
	slow.Test(t)
	n := start(t, plan(7))
	first := n.save("atlas", "draft")
	ch, data := n.charter("atlas"), content("withheld")
	kept := proof.Proof{Proposal: n.propose(ch, "atlas", first.Revision.Seq+1, data), Charter: *ch}
	kept.Proposal.Sign(n.Owner)
	members := n.Members("atlas")
	for seat, m := range members[:n.Genesis.Threshold] {
		vote, err := testbed.Ask[*wire.Vote](t.Context(), n.Bed, m.Contact, &wire.Propose{Proposal: kept.Proposal, Bytes: data})
		n.Must(err)
		kept.Votes.Add(seat, vote.Signature)
	}
	n.save("atlas", "final")
	time.Sleep(11*time.Minute + 30*time.Second)

	for _, m := range members {
		_, err := testbed.Ask[*wire.Ack](t.Context(), n.Bed, m.Contact, &wire.Publish{Copy: wire.Copy{Proof: kept}})
		t.Logf("%s answers the proof with: %v", m, err)
	}
	for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(time.Second) {
		if s, err := n.observer.Network().Status(t.Context()); err == nil && s.State == client.Damaged {
			t.Fatalf("the network is called damaged: %q", s.Reasons)
		}
	}
}

// Six members' copies of 300 blocks rot while the seventh sleeps. It wakes, and every copy is repaired.
func TestANetworkIsNotDamagedOnceEveryLostRevisionIsBack(t *testing.T) {
	slow.Test(t)
	p := plan(7)
	p.Timing.Silence, p.Timing.Outage, p.Timing.WriteOff = never, never, never
	n := start(t, p)
	const mark = "every page begins so"
	for i := range 300 {
		n.Put(fmt.Sprint("page", i), fmt.Append(nil, mark, i))
	}
	n.awaitStatus("ok", func(s *client.Status) bool { return s.State == client.OK })
	members := n.Members("page0")
	n.kill(members[0])
	n.each(members[1:], func(m *testbed.Node) error { return m.FlipBit([]byte(mark)) })
	n.awaitStatus("the losses", func(s *client.Status) bool { return s.Lost > findings.MaxPerKind })

	n.Must(members[0].Start())
	n.awaitStatus("that every copy is back", func(s *client.Status) bool { return s.Backlog == 0 && s.Unanswered == 0 })
	var status *client.Status
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		if status, _ = n.observer.Network().Status(t.Context()); status != nil && status.State == client.OK {
			return
		}
	}
	t.Errorf("all is repaired, and the verdict is %+v", status.Verdict)
}

func TestADeadCohortIsDamageToANewReaderWithTheStewardsDown(t *testing.T) {
	slow.Test(t)
	p := plan(14)
	p.SeatsPerPeer = 2
	n := start(t, p)
	var cohorts int
	n.awaitStatus("several cohorts, and ok", func(s *client.Status) bool { cohorts = s.Cohorts; return cohorts > 1 && s.State == client.OK })
	members := n.Members("letter")
	time.Sleep(2 * n.Genesis.Timing.Lease.Std()) // for the directory to spread
	n.kill(n.Stewards()...)
	n.kill(members...)

	status, err := n.NewClient().Network().Status(t.Context())
	n.Must(err)
	if status.State != client.Damaged || status.Cohorts < cohorts {
		t.Errorf("%+v, on %d of %d cohorts", status.Verdict, status.Cohorts, cohorts)
	}
}

// The proof is of an older revision, so nothing holds up a handover, and new members do not know that there was one.
func TestALostProofIsDamageAfterItsMembersHaveGone(t *testing.T) {
	slow.Test(t)
	n := start(t, plan(7))
	draft := n.save("letter", "draft")
	n.save("letter", "fair copy")
	members := n.Members("letter")
	n.each(members, (*testbed.Node).Pause)
	n.each(members, func(m *testbed.Node) error { return m.FlipBit(draft.Proof.Proposal.Signature[:]) })
	n.each(members, (*testbed.Node).Resume)
	n.awaitFinding("loss", func(f client.Finding) bool { return about(draft.Proof)(f) && f.Ledger && !f.Resolved })

	n.join(7)
	n.each(members, func(m *testbed.Node) error {
		if m.Leave(n.within(time.Minute)) == nil {
			t.Errorf("%s has left, and says nothing of the damaged proof on its disk", m)
		}
		return nil
	})
	n.awaitStatus("the loss", func(s *client.Status) bool { return s.State == client.Damaged && s.Lost == 1 && s.Unproven == 0 })
}
