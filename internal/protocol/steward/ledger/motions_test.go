package ledger

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func nomination(next proof.Council) *record.Vote {
	return &record.Vote{Motion: record.Motion{Action: record.Nominate, Stewards: next}}
}

func voteFor(action record.Action, subject [32]byte) *record.Vote {
	return &record.Vote{Motion: record.Motion{Action: action, Subject: subject}}
}

// move has stewards vote for a motion, and returns their votes.
func (n *network) move(action record.Action, subject [32]byte, voters ...proof.Secret) (votes []*record.Tx) {
	for _, voter := range voters {
		votes = append(votes, n.sign(voter, voteFor(action, subject)))
	}
	n.outbox = append(n.outbox, votes...)
	n.run(0)
	return votes
}

func (n *network) evicted(p *node) bool {
	known, _ := n.Peer(p.id)
	return known.Presence == record.Evicted
}

func TestAPardonedPeerIsSeatedAgainOnceItIsHeard(t *testing.T) {
	n := newNetwork(t, 12)
	p := n.nodes[0]
	n.move(record.Evict, p.id, n.stewards[:3]...)
	if n.move(record.Pardon, p.id, n.stewards[0], n.stewards[1], n.stewards[1]); !n.evicted(p) {
		t.Fatal("two stewards pardoned a peer")
	}
	n.move(record.Pardon, p.id, n.stewards[3])
	if n.run(time.Hour); n.evicted(p) || len(n.Seats(p.id)) > 0 || n.count(record.Pardoned) != 1 {
		t.Fatalf("before it is heard, it has %d seats; %+v", len(n.Seats(p.id)), n.Status())
	}
	n.observe(n.stewards, false, p)
	n.until(time.Hour, "seated again", func() bool { return len(n.Seats(p.id)) > 0 })
}

func TestNeitherVotesNorEvidenceCanBeReplayed(t *testing.T) {
	n := newNetwork(t, 12)
	ch := n.Cohort(atlas)
	fork := &record.Fork{A: *n.commit(ch, "one", 0, 1, 2, 3, 4), B: *n.commit(ch, "other", 2, 3, 4, 5, 6)}
	reporter, p := n.members(ch)[0], n.members(ch)[2]
	n.expect(nil, "a fork", reporter.identity, fork)
	pardons := n.move(record.Pardon, p.id, n.stewards[:3]...)
	n.expect(ErrStale, "the fork that was pardoned", reporter.identity, fork)

	n.move(record.Evict, p.id, n.stewards[1:]...)
	for _, tx := range pardons {
		if err := n.try(tx); !errors.Is(err, ErrStale) {
			t.Errorf("an old vote: %v", err)
		}
	}
	if !n.evicted(p) || len(n.Motions()) > 0 {
		t.Errorf("evicted: %v; open motions: %v", n.evicted(p), n.Motions())
	}
}

func TestVotesLapseWhenWithdrawnOvertakenOrTheirCouncilRetires(t *testing.T) {
	n := newNetwork(t, 12)
	p, first := n.nodes[0], n.stewards[0]
	for what, lapse := range map[string]func(){
		"withdrawn": func() { n.send(first, &record.Vote{Motion: voteFor(record.Evict, p.id).Motion, Withdraw: true}) },
		"overtaken": func() {
			for _, steward := range n.stewards {
				n.send(steward, &record.Convict{Peer: p.id})
			}
			n.run(0)
			n.move(record.Pardon, p.id, n.stewards...)
		},
		"retired": func() { n.elect(3, append(n.stewards[:3:3], prooftest.Secret("newcomer"))...) },
	} {
		if n.move(record.Evict, p.id, first); len(n.Motions()) != 1 {
			t.Fatalf("open motions: %v", n.Motions())
		}
		lapse()
		if n.run(0); len(n.Motions()) > 0 {
			t.Fatalf("a vote that was %s is still open", what)
		}
	}
}

func TestOneStewardCannotFillTheAgenda(t *testing.T) {
	n := newNetwork(t, 7)
	for i := range 3 * record.MaxOpenVotes {
		n.send(n.stewards[0], nomination(proof.Council{{Consensus: fmt.Sprint(i)}}))
		n.move(record.CancelInvitation, proof.Hash{byte(i)}, n.stewards[0])
	}
	nominations := slices.DeleteFunc(n.Motions(), func(m record.OpenMotion) bool { return m.Action != record.Nominate })
	if len(n.Motions()) != record.MaxOpenVotes || len(nominations) != 1 {
		t.Errorf("%d motions are open, %d of them nominations", len(n.Motions()), len(nominations))
	}
	if n.move(record.Evict, n.nodes[0].id, n.stewards[1:]...); !n.evicted(n.nodes[0]) {
		t.Error("the others cannot carry a motion")
	}
}

// admits reports whether a token registers one more collection.
func (n *network) admits(token *record.Token) bool {
	n.serial++
	owner := prooftest.Secret("guest %d", n.serial)
	err := n.try(n.sign(owner, &record.Register{Admission: token.Admit(owner.Key())}))
	if err != nil && !errors.Is(err, record.ErrInvitation) {
		n.t.Fatal(err)
	}
	return err == nil
}

var manyCollections = record.Offer{For: record.ForCollections, Uses: 100}

func TestAQuorumAddsAndRemovesInviters(t *testing.T) {
	n := newNetwork(t, 7)
	heir := prooftest.Secret("heir")
	founders, heirs := n.invite(manyCollections), record.Invite(n.g.Network, heir, proof.NewSecret(), manyCollections)
	n.move(record.AddInviter, heir.Key(), n.stewards[:2]...)
	if n.move(record.RemoveInviter, n.inviter.Key(), n.stewards[:2]...); !n.admits(founders) || n.admits(heirs) {
		t.Fatal("two stewards changed the inviters")
	}
	n.move(record.AddInviter, heir.Key(), n.stewards[3])
	if n.move(record.RemoveInviter, n.inviter.Key(), n.stewards[2]); n.admits(founders) || !n.admits(heirs) {
		t.Fatalf("the inviters are %v", n.Inviters())
	}
	restored, err := Restore(n.g, n.Snapshot())
	if err != nil || !slices.Equal(restored.Inviters(), []proof.Key{heir.Key()}) || n.g.Inviters[0] != n.inviter.Key() {
		t.Fatalf("after a restart the inviters are not the heir alone, or the genesis has changed: %v", err)
	}
}

func TestOnlyItsInviterOrAQuorumCancelsAnInvitation(t *testing.T) {
	n := newNetwork(t, 7)
	rival := prooftest.Secret("another inviter")
	n.move(record.AddInviter, rival.Key(), n.stewards...)
	for _, used := range []bool{false, true} {
		for who, cancels := range map[*proof.Secret]bool{&n.inviter: true, nil: true, &rival: false, &n.stewards[0]: false} {
			token := n.invite(manyCollections)
			if used && !n.admits(token) {
				t.Fatal("a new invitation admits nobody")
			}
			if id := token.Hash(n.g.Network); who == nil {
				n.move(record.CancelInvitation, id, n.stewards[1:]...)
			} else {
				_ = n.try(n.sign(*who, &record.Cancel{Invitation: id})) // judged by its effect
			}
			if n.admits(token) == cancels {
				t.Errorf("used before: %v; should have been cancelled: %v", used, cancels)
			}
		}
	}
}

// There is no spare peer, so the convict keeps its seat until it is pardoned.
func TestAPardonedPeerThatKeptItsSeatAnswersForItsNextFork(t *testing.T) {
	n := newNetwork(t, 7)
	p := n.members(n.Cohort(atlas))[2]
	n.move(record.Evict, p.id, n.stewards[:3]...)
	n.move(record.Pardon, p.id, n.stewards[:3]...)
	n.observe(n.stewards, false, p)
	n.run(time.Second)
	ch := n.Cohort(atlas)
	n.expect(nil, "a fork", n.members(ch)[0].identity, &record.Fork{A: *n.commit(ch, "one", 0, 1, 2, 3, 4), B: *n.commit(ch, "other", 2, 3, 4, 5, 6)})
	if !n.evicted(p) {
		t.Error("it has signed both sides of a fork after its pardon, and is not evicted")
	}
}

func TestAnInviterCannotGrowTheLedgerByFalseCancellations(t *testing.T) {
	n := newNetwork(t, 7)
	used := n.invite(record.Offer{For: record.ForPeers, Uses: 2})
	n.joinWith(used, 0)
	n.run(0)
	known := len(n.invitations.known)
	for i := range 2 * maxUnseen {
		_ = n.try(n.sign(n.inviter, &record.Cancel{Invitation: proof.Hash{byte(i), byte(i >> 8)}}))
	}
	if grown := len(n.invitations.known) - known; grown != maxUnseen {
		t.Errorf("the ledger keeps %d cancellations of invitations that do not exist", grown)
	}
	n.expect(nil, "the cancellation of one that has been used", n.inviter, &record.Cancel{Invitation: used.Hash(n.g.Network)})
}

func TestFromLevel7ADecisionHasAnEpochInItsOwnBlock(t *testing.T) {
	for level, made := range map[record.Level]proof.Term{record.Level6: 0, record.Level7: 1} {
		n := newNetwork(t, 7, atLevel(level))
		block := func(what string, decides bool, tx *record.Tx) {
			before, want := n.Status().Epoch, proof.Term(0)
			if decides {
				want = made
			}
			n.Begin(n.Now())
			err := n.Apply(n.checked(tx))
			if out := n.End(); err != nil || out.Decides != decides || n.Status().Epoch != before+want {
				t.Errorf("at level %d, %s decides: %v, and makes %d epochs: %v", level, what, out.Decides, n.Status().Epoch-before, err)
			}
		}
		inviter := proof.NewSecret()
		for i, steward := range n.stewards[:3] {
			block(fmt.Sprint("vote ", i+1), i == 2, n.sign(steward, voteFor(record.AddInviter, inviter.Key())))
		}
		block("a cancellation", true, n.sign(inviter, &record.Cancel{Invitation: proof.Hash{1}}))
		for _, steward := range n.stewards[:3] {
			block("a vote for a later raise", false, n.sign(steward, &record.Vote{Motion: record.Motion{Action: record.RaiseLevel, Level: level + 1, Through: n.Status().Epoch + 5}}))
		}
	}
}
