package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/liar"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func TestPeersThatDropOrWithholdAreFoundReportedAndReplaced(t *testing.T) {
	slow.EvenIfShort(t)
	p := plan(9)
	p.Stewards = 4
	n := start(t, p)
	cheats := n.Members("atlas")[:2]
	n.Must(cheats[0].Lie(t.Context(), liar.Drop), cheats[1].Lie(t.Context(), liar.Withhold))
	saved := []*proof.Proof{n.Put("atlas", content("draft")).Proof, n.Put("atlas", content("final")).Proof}

	for _, cheat := range cheats {
		n.awaitFinding("omission", naming(cheat))
		n.awaitFinding("eviction", naming(cheat))
	}
	n.awaitEvicted(cheats...)
	n.awaitUnseated("atlas", cheats...)
	n.awaitCopies(saved...)
	n.awaitWhere("atlas", "seven holders", func(w *client.Whereabouts) bool { return len(w.Holders) == 7 })
	n.awaitStatus("no backlog", func(s *client.Status) bool { return s.Backlog == 0 && s.Peers == 7 && s.Evicted == 2 })
}

func TestFalseAccusationsEvictNobody(t *testing.T) {
	slow.EvenIfShort(t)
	p := plan(8)
	p.Stewards = 4
	n := start(t, p)
	saved, c := n.save("atlas", "final"), n.conspire("atlas")
	accuser, link := n.turn(n.spares("atlas")[0])

	// One member is accused over a block that it serves, and one over a block that nobody was ever given.
	unseen := c.prove("almanac", 1, "unseen", 0)
	for i, evidence := range []*proof.Proof{saved.Proof, &unseen.Proof} {
		accused := c.members[i]
		for _, steward := range n.Stewards() {
			n.Eventually(steward.Name+" has heard the case of "+accused.Name, func() bool {
				rpc.Call[*wire.Done](link, steward.Contact, &wire.Accuse{Peer: accused.ID, Proof: *evidence}, 5*time.Second)
				return n.logged(steward, "msg=audited peer="+accused.ID.Short())
			})
		}
	}

	// One commit with two sets of signers is no fork, and nor is one with a doctored copy.
	twin, doctored := unseen.Proof, unseen.Proof
	twin.Votes, doctored.Proposal.Content = proof.Quorum{}, proof.ContentRoot(content("other"))
	for seat := 2; seat < 7; seat++ {
		twin.Votes.Add(seat, c.keys[seat].Sign(proof.VoteDigest(twin.Proposal.Hash())))
	}
	doctored.Proposal.Sign(n.Owner)
	for _, other := range []proof.Proof{twin, doctored} {
		tx := record.Sign(n.Genesis.Network, accuser, &record.Fork{A: unseen.Proof, B: other})
		n.Eventually("the stewards refuse the evidence", func() bool {
			return errors.Is(council.Submit(link, proof.NewVerifier(n.Genesis, 1), tx, true), wire.ErrInvalid)
		})
	}

	n.join(1) // any conviction would be in the ledger before this
	n.awaitEvicted()
	n.expectNoFinding("eviction", "omission", "fork")
}

// The owner has a friend keep a revision that the victim was told to prune. It buries that order under
// many later revisions, and prunes those too at the moment when a steward might be looking through them.
func TestAnOwnerWhoPrunesDuringAHearingEvictsNobody(t *testing.T) {
	slow.EvenIfShort(t)
	const later = 900
	p := plan(8)
	p.Timing.Reconcile, p.Timing.Audit = never, never // so that the friend does not learn of the order
	n := start(t, p)
	c, steward := n.conspire("atlas"), n.Stewards()[0]
	_, accuser := n.turn(n.spares("atlas")[0])
	victim, friend, pruned := c.members[0], c.members[1], c.prove("atlas", 1, "pruned", 0)
	n.hand(friend, pruned)
	n.hand(victim, c.prune("atlas", 2))
	for seq := range uint64(later) {
		n.hand(victim, c.prove("atlas", 3+seq, "later", 0))
	}

	n.Eventually("the steward takes the accusation", func() bool {
		_, err := rpc.Call[*wire.Done](accuser, steward.Contact, &wire.Accuse{Peer: victim.ID, Proof: pruned.Proof}, 5*time.Second)
		return err == nil
	})
	time.Sleep(p.Timing.Heartbeat.Std()*3/2 + 50*time.Millisecond)
	n.hand(victim, c.prune("atlas", 3+later))
	n.Eventually("the steward has heard the case", func() bool { return n.logged(steward, "msg=audited peer="+victim.ID.Short()) })

	n.join(1) // any conviction would be in the ledger before this
	n.awaitEvicted()
}

// The writer and t members can prove what no honest cohort would vote for, and can fill the victim's disk.
func TestNoRevisionHoweverOddMakesAnHonestPeerContradictItself(t *testing.T) {
	slow.EvenIfShort(t)
	p := plan(8)
	p.Timing.Reconcile, p.Timing.Handover = never, never // so that the victim lacks each revision, and stays seated when full
	n := start(t, p)
	victim, steward := n.Members("atlas")[0], n.Stewards()[0]
	victim.Stop()
	victim.LimitDisk(16 << 20)
	n.Must(victim.Start())
	n.save("atlas", "first")
	c := n.conspire("atlas")
	friend := c.members[1]
	_, accuser := n.turn(n.spares("atlas")[0])
	accuse := func(evidence *wire.Copy) {
		t.Helper()
		n.hand(friend, evidence)
		heard := fmt.Sprintf("msg=audited peer=%s item=%v verdict=", victim.ID.Short(), evidence.Proof.Proposal.Ref())
		n.Eventually("the steward has heard the case", func() bool {
			rpc.Call[*wire.Done](accuser, steward.Contact, &wire.Accuse{Peer: victim.ID, Proof: evidence.Proof}, 5*time.Second)
			return n.logged(steward, heard)
		})
		if n.logged(steward, heard+"guilty") {
			t.Errorf("convicted over %v of %.20s", evidence.Proof.Proposal.Revision, evidence.Proof.Proposal.Name)
		}
	}

	tombstone := c.propose(c.charter, "deleted", 1, nil)
	tombstone.Deleted = true
	accuse(c.commit(tombstone, nil, 1))
	accuse(c.prove("the last seq", math.MaxUint64, "last", 1))
	accuse(c.prove(strings.Repeat("x", proof.MaxNameBytes), 1, "long", 1))

	// The newest revision has no bytes anywhere, or none that could match it.
	bare, impossible := c.prove("bare", 2, "withheld", 1), c.propose(c.charter, "impossible", 2, nil)
	bare.Bytes, impossible.Content = nil, proof.Hash{1}
	for _, newest := range []*wire.Copy{bare, c.commit(impossible, nil, 1)} {
		testbed.Ask[*wire.Ack](t.Context(), n.Bed, victim.Contact, &wire.Publish{Copy: *newest})
		accuse(c.prove(newest.Proof.Proposal.Name, 1, "older", 1))
	}

	large := func(name string, seq uint64) *wire.Copy {
		data := bytes.Repeat([]byte{byte(seq)}, proof.MaxBlockBytes)
		return c.commit(c.propose(c.charter, name, seq, data), data, 1)
	}
	seq := uint64(0)
	n.Eventually("the victim's disk is full", func() bool {
		seq++
		_, err := testbed.Ask[*wire.Ack](t.Context(), n.Bed, victim.Contact, &wire.Publish{Copy: *large("filler", seq)})
		return errors.Is(err, wire.ErrFull)
	})
	accuse(large("too much", 1))
}

// A steward cannot tell these two from honest members under a flood, and so must leave them their seats.
func TestMembersThatAreTooBusyToAnswerAreReportedAndKeepTheirSeats(t *testing.T) {
	slow.EvenIfShort(t)
	n := start(t, plan(9))
	saved, swamped, steward := n.save("atlas", "final"), n.Members("atlas")[:2], n.Stewards()[0]
	n.Must(swamped[0].Lie(t.Context(), liar.Busy), swamped[1].Lie(t.Context(), liar.Stall))
	_, accuser := n.turn(n.spares("atlas")[0])
	for _, member := range swamped {
		n.Eventually("the steward has heard the case of "+member.Name, func() bool {
			rpc.Call[*wire.Done](accuser, steward.Contact, &wire.Accuse{Peer: member.ID, Proof: *saved.Proof}, 5*time.Second)
			return n.logged(steward, "msg=audited peer="+member.ID.Short())
		})
	}
	n.awaitFinding("omission", naming(swamped[0]))

	n.join(1) // any conviction would be in the ledger before this
	n.awaitEvicted()
	if members := n.Members("atlas"); !slices.Contains(members, swamped[0]) || !slices.Contains(members, swamped[1]) {
		t.Errorf("the members are now %v", members)
	}
}

func (n *network) logged(node *testbed.Node, text string) bool {
	log, err := os.ReadFile(node.LogPath())
	n.Must(err)
	return bytes.Contains(log, []byte(text))
}

// rot flips a bit of some content on the disks of peers, with none able to heal meanwhile.
func (n *network) rot(label string, peers ...*testbed.Node) {
	n.t.Helper()
	n.each(peers, (*testbed.Node).Pause)
	n.each(peers, func(p *testbed.Node) error { return p.FlipBit(content(label)) })
	n.each(peers, (*testbed.Node).Resume)
}

// serves reports whether a peer sends a revision's bytes, and fails if it sends others.
func (n *network) serves(peer *testbed.Node, p *proof.Proof) bool {
	n.t.Helper()
	reply, err := testbed.Ask[*wire.Bytes](n.t.Context(), n.Bed, peer.Contact, &wire.FetchBytes{Ref: p.Proposal.Ref()})
	if err == nil && p.Proposal.CheckContent(reply.Bytes) != nil {
		n.t.Fatalf("%s served damaged bytes", peer)
	}
	return err == nil
}

func TestFlippedBitsAreFoundHealedAndNeverSpread(t *testing.T) {
	slow.EvenIfShort(t)
	n := start(t, plan(7))
	draft, final := n.save("atlas", "draft"), n.save("atlas", "final")
	members := n.Members("atlas")
	healed := func(p *proof.Proof, reporters int) {
		n.awaitFinding("corruption", func(f client.Finding) bool { return about(p)(f) && f.Reporters == reporters && f.Resolved })
		n.Eventually("every member serves it", func() bool {
			return all(members, func(m *testbed.Node) bool { return n.serves(m, p) })
		})
	}

	// Nobody reads the draft.
	n.rot("draft", members[1:]...)
	healed(draft.Proof, 6)

	// An empty member copies from six others, five of which have rotten bytes.
	n.Must(members[6].Wipe())
	n.rot("final", members[1:6]...)
	n.Must(members[6].Start())
	n.read(final.Proof, client.GetOptions{})
	healed(final.Proof, 5)

	n.expectNoFinding("bad-proof", "loss", "unbacked") // the first is what bad bytes from a neighbour would be
	n.awaitEvicted()
}

func TestWhereSaysWhyEachSeatDoesNotHold(t *testing.T) {
	slow.EvenIfShort(t)
	p := plan(7)
	p.Timing.Audit = never // or the liars are evicted half way through
	n := start(t, p)
	n.save("atlas", "draft")
	final, members := n.save("atlas", "final"), n.Members("atlas")

	want := map[proof.Key]string{members[1].ID: "does not answer"}
	members[1].Kill()
	for i, seat := range []struct {
		lie    liar.Lie
		reason string
	}{
		{liar.Deny, "no revision"}, {liar.Stale, "older revision"}, {liar.Forge, "bad proof"},
		{liar.Corrupt, "do not match"}, {liar.Withhold, "does not send"},
	} {
		n.Must(members[2+i].Lie(t.Context(), seat.lie))
		want[members[2+i].ID] = seat.reason
	}
	n.awaitWhere("atlas", "one holder and six reasons", func(w *client.Whereabouts) bool {
		return w.Revision == final.Revision && len(w.Cohort) == 7 && slices.Equal(w.Holders, []proof.Key{members[0].ID}) &&
			all(w.Missing, func(m client.Missing) bool { return strings.Contains(m.Reason, want[m.Peer]) })
	})
	n.awaitStatus("the dead member's copies", func(s *client.Status) bool { return s.Backlog == 2 && s.Unanswered == 1 })
}

// On loopback the second knows its auditors only by their ids.
func TestMembersThatDropBytesOrServeOnlyThoseTheyKnowAreReported(t *testing.T) {
	slow.EvenIfShort(t)
	n := start(t, plan(7))
	n.save("atlas", "draft")
	n.save("atlas", "final")
	cheats := n.Members("atlas")[:2]
	n.Must(cheats[0].Lie(t.Context(), liar.Hollow), cheats[1].Lie(t.Context(), liar.TwoFaced))
	for _, cheat := range cheats {
		n.awaitFinding("omission", naming(cheat))
	}
}
