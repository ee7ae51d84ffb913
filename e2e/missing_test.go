package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A client writes, and is closed at once, as a command's is.
func TestEveryMemberHasTheCertificateOfAWriteWhoseClientHasGone(t *testing.T) {
	slow.EvenIfShort(t)
	n := start(t, plan(7))
	network, err := client.Dial(client.Config{Genesis: n.Genesis})
	n.Must(err)
	saved, err := network.Client(n.Owner, nil).Put(t.Context(), "atlas", content("final"), client.PutOptions{})
	n.Must(err)
	n.Must(network.Close())
	certified := 0
	for _, m := range n.Members("atlas") {
		reply, err := testbed.Ask[*wire.Proofs](t.Context(), n.Bed, m.Contact, &wire.FetchProofs{Refs: []proof.Ref{saved.Proof.Proposal.Ref()}})
		if err == nil && len(reply.Certificates) == 1 && proof.NewVerifier(n.Genesis, 8).CheckCertificate(&reply.Certificates[0], saved.Proof) == nil {
			certified++
		}
	}
	if certified < n.Genesis.Threshold {
		t.Errorf("%d members have it", certified)
	}
}

// The members are shown a true proof of bytes that none of them has, as when a writer has held it back until its voters have gone.
func TestAProofThatWasNeverSavedIsUnbackedAndNamesItsCollection(t *testing.T) {
	slow.EvenIfShort(t)
	n := start(t, plan(7))
	first := n.save("atlas", "draft")
	withheld := n.conspire("atlas").prove("almanac", first.Revision.Seq, "withheld", 0)
	for _, m := range n.Members("atlas") {
		_, _ = testbed.Ask[*wire.Ack](t.Context(), n.Bed, m.Contact, &wire.Publish{Copy: wire.Copy{Proof: withheld.Proof}})
	}
	n.awaitFinding("unbacked", func(f client.Finding) bool {
		return about(&withheld.Proof)(f) && f.Name == "almanac" && f.Reporters == 7
	})
	n.awaitStatus("its collection", func(s *client.Status) bool {
		return s.State == client.Degraded && s.Unbacked == 1 && strings.Contains(strings.Join(s.Reasons, " "), n.Owner.Key().String())
	})
	n.expectNoFinding("loss")

	n.hand(n.Members("atlas")[0], withheld)
	n.awaitStatus("ok", func(s *client.Status) bool { return s.State == client.OK })
}

// Six members' copies of more blocks than the ledger can name rot while the seventh sleeps. It wakes, and every copy is repaired.
func TestALossTooLargeForTheLedgerIsNamedInFullAndEnds(t *testing.T) {
	slow.Test(t)
	const blocks, mark = 1100, "every page begins so"
	p := plan(7)
	p.Timing.Silence, p.Timing.Outage, p.Timing.WriteOff = never, never, never
	n := start(t, p)
	for i := range blocks {
		n.Put(fmt.Sprint("page", i), fmt.Append(nil, mark, i))
	}
	n.awaitStatus("ok", func(s *client.Status) bool { return s.State == client.OK })
	members := n.Members("page0")
	n.kill(members[0])
	n.each(members[1:], (*testbed.Node).Pause) // or one might mend a copy from another that has yet to rot
	n.each(members[1:], func(m *testbed.Node) error { return m.FlipBit([]byte(mark)) })
	n.each(members[1:], (*testbed.Node).Resume)

	await := func(what string, holds func(*client.Status) bool) (s *client.Status) {
		for end := time.Now().Add(2 * time.Minute); time.Now().Before(end); time.Sleep(time.Second) {
			if s, _ = n.observer.Network().Status(t.Context()); s != nil && holds(s) {
				return s
			}
		}
		t.Fatalf("status has not shown %s: %+v", what, s.Verdict)
		return nil
	}
	status := await("every loss, and some that have made way", func(s *client.Status) bool { return s.Lost == blocks && s.Spilled > 0 })
	named := slices.DeleteFunc(status.Findings, func(f client.Finding) bool { return f.Kind != "loss" || f.Name == "" || f.Resolved })
	if len(named) != blocks {
		t.Errorf("%d of %d are named", len(named), blocks)
	}
	n.Must(members[0].Start())
	await("ok", func(s *client.Status) bool { return s.State == client.OK })
}
