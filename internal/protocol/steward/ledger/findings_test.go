package ledger

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

func loss(seq int) findings.Finding {
	return findings.Finding{Kind: findings.Loss, Ref: proof.Ref{Revision: proof.Revision{Term: 1, Seq: uint64(seq)}}}
}

// tell has each peer file the findings, and returns the last refusal.
func (n *network) tell(peers []*node, list ...findings.Finding) (refusal error) {
	return n.tellAsOf(n.Status().Epoch, peers, list...)
}

// tellAsOf is tell, with the very transactions that the peers would have signed at an epoch.
func (n *network) tellAsOf(epoch proof.Term, peers []*node, list ...findings.Finding) (refusal error) {
	body := record.NewFindings(list)
	body.Epoch = epoch
	for _, p := range peers {
		refusal = n.try(record.Sign(n.g.Network, p.identity, body))
	}
	return refusal
}

func (n *network) expectFiled(when string, f findings.Finding, confirmed, resolved bool) {
	n.t.Helper()
	if g := n.cases.find(f.Subject()); g == nil || g.Confirmed != confirmed || g.Resolved != resolved {
		n.t.Fatalf("%s, the ledger has %+v", when, g)
	}
}

func (n *network) openLosses() []record.Filed {
	return slices.DeleteFunc(n.UnresolvedLosses(), func(f record.Filed) bool { return f.Acknowledged })
}

func TestOnlyMoreThanFMembersConfirmOrResolveAFinding(t *testing.T) {
	n := newNetwork(t, 12)
	members := n.members(n.first())
	strangers := slices.DeleteFunc(slices.Clone(n.nodes), func(p *node) bool { return slices.Contains(members, p) })
	lost, found := loss(1), loss(1)
	found.Resolved = true

	if err := n.tell(strangers, lost); !errors.Is(err, ErrSender) || n.Status().Filed != 0 {
		t.Fatalf("peers without a seat filed a finding: %v", err)
	}
	n.tell(members[:2], lost, lost)
	if err := n.tell(members[:2], lost); !errors.Is(err, ErrStale) {
		t.Errorf("a repeat: %v", err)
	}
	n.tell(members[1:2], found)
	n.expectFiled("after two members", lost, false, false)
	n.tell(members[2:3], lost)
	n.tell(members[:2], found)
	n.expectFiled("after three, of whom two take it back", lost, true, false)
	before := n.Status().Epoch
	n.tell(members[6:], found)
	n.tellAsOf(before, members, lost) // anyone can send their old transactions again
	n.expectFiled("after three have resolved it", lost, true, true)

	restored, err := Restore(n.g, n.Snapshot())
	if err != nil || !slices.Equal(restored.Filed(0, 10), n.Filed(0, 10)) || !bytes.Equal(restored.Snapshot(), n.Snapshot()) {
		t.Errorf("the finding does not survive a snapshot: %v", err)
	}
}

func TestLiarsCanNeitherFloodTheFindingsNorPushOutAnothers(t *testing.T) {
	n := newNetwork(t, 7)
	liars, honest := n.nodes[:2], n.nodes[2:]
	n.tell(honest[:1], loss(1))
	n.tell(honest, loss(2))
	n.tell([]*node{liars[0], honest[0]}, loss(3)) // the liar gets in first, to have it on its own account
	for seq := 4; seq < 2*maxCases; seq++ {
		if n.tell(liars[seq%2:][:1], loss(seq)); seq%256 == 0 {
			n.run(n.g.Timing.Handover.Std())
		}
	}
	n.expectFiled("after a flood", loss(1), false, false)
	n.expectFiled("after a flood", loss(2), true, false)
	n.expectFiled("after a flood", loss(3), false, false)
	if filed := n.Status().Filed; filed > 2+len(liars)*maxAllegations {
		t.Errorf("two liars have left %d findings", filed)
	}

	// A cohort with more than f liars can confirm anything, but only at its own cost.
	elsewhere := n.cases.find(findings.Subject{Kind: findings.Loss, Ref: loss(2).Ref})
	elsewhere.account.prefix = proof.Prefix{Bits: 1 << 63, Len: 8}
	for seq := range maxCases + 10 {
		n.tell(honest[1:4], loss(10*maxCases+seq))
	}
	n.expectFiled("after a flood by a whole cohort", loss(2), true, false)
	if kept := len(n.cases.confirmed[findings.Loss]); kept != maxCases {
		t.Errorf("%d confirmed losses are kept", kept)
	}
}

func TestAQuorumAcknowledgesOnlyTheLossesThatWereConfirmedByThen(t *testing.T) {
	n := newNetwork(t, 7)
	n.tell(n.nodes[:3], loss(1))
	n.tell(n.nodes[:2], loss(2))
	seen := n.Status().Epoch
	n.restart(n.nodes...)
	n.run(time.Second)
	n.tell(n.nodes[:3], loss(2))
	if err := n.carry(record.Motion{Action: record.Acknowledge, Through: seen}); err != nil {
		t.Fatal(err)
	}
	if filed := n.Filed(0, 10); len(filed) != 2 || !filed[0].Acknowledged || filed[0].Resolved || filed[1].Acknowledged {
		t.Errorf("the ledger has %+v", filed)
	}
}

// A revision is lost, comes back with a returning holder, and is lost again for good.
// The members report that as news, and the ledger must keep it for when they have gone.
func TestALossThatWasResolvedCanBeFiledAgain(t *testing.T) {
	n := newNetwork(t, 12)
	lost, found := loss(1), loss(1)
	found.Resolved = true
	members := n.members(n.first())
	n.tell(members, lost)
	n.tell(members, found)
	n.expectFiled("after its return", lost, true, true)

	n.run(24 * time.Hour)
	n.restart(n.nodes...)
	n.run(time.Minute)
	if err := n.tell(n.members(n.first()), lost); err != nil {
		t.Logf("the ledger answers: %v", err)
	}
	n.expectFiled("after all seven members of a later term have reported it lost again", lost, true, false)
}

// "Nothing later is covered." A quiet ledger issues no epochs, and people take hours to vote.
func TestALossThatComesWhileVotesAreCollectedIsNotAcknowledged(t *testing.T) {
	n := newNetwork(t, 7, public)
	n.tell(n.nodes[:3], loss(1))
	vote := &record.Vote{Motion: record.Motion{Action: record.Acknowledge, Through: n.Status().Epoch}}
	n.send(n.stewards[0], vote)
	n.send(n.stewards[1], vote)
	n.run(24 * time.Hour)
	n.tell(n.nodes[:3], loss(2))
	n.send(n.stewards[2], vote)
	n.run(time.Second)
	if filed := n.Filed(0, 10); len(filed) != 2 || filed[1].Acknowledged {
		t.Errorf("a loss that two of the three voters cannot have seen is acknowledged")
	}
}

func TestOnlyNewWordsOfMoreThanFMembersReopenAFindingOrResolveItAgain(t *testing.T) {
	n := newNetwork(t, 7)
	lost, found := loss(1), loss(1)
	found.Resolved = true
	n.tell(n.nodes, lost)
	n.carry(record.Motion{Action: record.Acknowledge, Through: n.Status().Epoch})
	n.tell(n.nodes, found)

	late := n.Status().Epoch
	n.tell(n.nodes[2:3], lost)
	n.tell(n.nodes[2:3], found)
	n.tell(n.nodes[:2], lost)
	n.tellAsOf(late, n.nodes[2:3], lost)
	n.expectFiled("after two liars, and a word that was taken back", lost, true, true)

	before := n.Status().Epoch
	n.tell(n.nodes[3:4], lost)
	n.tellAsOf(before, n.nodes, found)
	n.tell(n.nodes[:2], found)
	n.expectFiled("after a third member, and the old words that it was found", lost, true, false)
	if n.carry(record.Motion{Action: record.Acknowledge, Through: before}); n.Filed(0, 1)[0].Acknowledged {
		t.Error("the second loss is covered by a vote on the first")
	}
	var err error
	if n.State, err = Restore(n.g, n.Snapshot()); err != nil {
		t.Fatal(err)
	}
	n.tell(n.nodes[3:4], found)
	n.expectFiled("after three have found it again", lost, true, true)
}

// Members forget a loss that the ledger has, so the ledger must not forget that it has had no room for it.
func TestALossThatIsPushedOutStillCountsUntilItIsAcknowledged(t *testing.T) {
	n := newNetwork(t, 7)
	tell := func(from, to int, resolved bool) {
		for ; from < to; from += record.MaxFindings {
			var batch []findings.Finding
			for seq := from; seq < min(from+record.MaxFindings, to); seq++ {
				batch = append(batch, findings.Finding{Kind: findings.Loss, Ref: loss(seq).Ref, Resolved: resolved})
			}
			n.tell(n.nodes[:3], batch...)
		}
	}
	acknowledge := func() {
		n.run(time.Second)
		if err := n.carry(record.Motion{Action: record.Acknowledge, Through: n.Status().Epoch}); err != nil || len(n.openLosses()) > 0 {
			t.Fatalf("%d losses are open after the vote, which gave %v", len(n.openLosses()), err)
		}
	}
	for round := range 2 {
		first := 1 + round*2*maxCases
		tell(first, first+maxCases+100, false)
		tell(first+1, first+maxCases+100, true)
		n.tell(n.nodes, findings.Finding{Kind: findings.Loss, Resolved: true})
		if open := n.openLosses(); len(open) != 1 || len(n.cases.confirmed[findings.Loss]) > maxCases {
			t.Fatalf("in round %d one loss has not ended, and %d are open", round, len(open))
		}
		acknowledge()
	}
}

func TestALossThatHasEndedMakesWayBeforeAnOpenOneOfAnotherCohort(t *testing.T) {
	n := newNetwork(t, 7)
	ended := loss(1)
	n.tell(n.nodes[:3], ended)
	ended.Resolved = true
	n.tell(n.nodes[:3], ended)
	n.cases.find(ended.Subject()).account.prefix = proof.Prefix{Bits: 1 << 63, Len: 8}
	for seq := range maxCases {
		n.tell(n.nodes[:3], loss(2+seq))
	}
	n.expectFiled("with the list just full of open losses", loss(2), true, false)
}

// Its members still report it, and do not file it again, so no later vote could cover it.
func TestAnAcknowledgedLossDoesNotMakeWayForThoseOfAnotherCohort(t *testing.T) {
	n := newNetwork(t, 7)
	n.tell(n.nodes[:3], loss(1))
	accepted := n.cases.find(findings.Subject{Kind: findings.Loss, Ref: loss(1).Ref})
	accepted.Acknowledged, accepted.account.prefix = true, proof.Prefix{Bits: 1 << 63, Len: 8}
	for seq := range maxCases + 1 {
		n.tell(n.nodes[:3], loss(2+seq))
	}
	n.expectFiled("after a large loss elsewhere", loss(1), true, false)
}

func TestAnAcknowledgedLossThatMakesWayStaysAcknowledged(t *testing.T) {
	n := newNetwork(t, 7)
	for seq := range maxCases {
		n.tell(n.nodes[:3], loss(1+seq))
	}
	n.run(time.Second)
	if err := n.carry(record.Motion{Action: record.Acknowledge, Through: n.Status().Epoch}); err != nil {
		t.Fatal(err)
	}
	n.tell(n.nodes[:3], loss(1+maxCases))
	if rest := n.cases.find(unnamedLosses.Subject()); rest == nil || !rest.Acknowledged || rest.Last != n.Date() || len(n.openLosses()) != 1 {
		t.Errorf("%d losses are open, and for the rest there is %+v", len(n.openLosses()), rest)
	}
}

// Those who filed it have forgotten it, so members resolve only what the ledger lists for them.
func TestAnAcknowledgedLossThatEndsDoesNotHideTheNext(t *testing.T) {
	n := newNetwork(t, 7)
	n.tell(n.nodes[:3], loss(1))
	n.run(time.Second)
	if err := n.carry(record.Motion{Action: record.Acknowledge, Through: n.Status().Epoch}); err != nil {
		t.Fatal(err)
	}
	for _, f := range n.UnresolvedLosses() {
		n.tell(n.nodes[3:6], findings.Finding{Kind: findings.Loss, Ref: f.Ref, Resolved: true})
	}
	if n.tell(n.nodes[:3], loss(1)); len(n.openLosses()) != 1 {
		t.Errorf("after the second loss, the ledger has %+v", n.Filed(0, 1))
	}
}

func TestAPeerIsRemindedOfItsOwnAllegationsUntilItEndsThem(t *testing.T) {
	n := newNetwork(t, 12)
	members, lost, found := n.members(n.first()), loss(1), loss(1)
	found.Resolved = true
	reminders := func(p *node) int { return len(n.LossesFor(p.identity.Key(), 10)) }
	if n.tell(members[:1], lost); reminders(members[0]) != 1 || reminders(members[1]) != 0 {
		t.Errorf("the member that alleged it has %d reminders, and another %d", reminders(members[0]), reminders(members[1]))
	}
	if n.tell(members[:1], found); reminders(members[0]) != 0 {
		t.Error("it is reminded of a loss that it has ended")
	}
	n.expectFiled("after its one reporter has ended it", lost, false, true)
}
