package quorum_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// byGuest returns a proposal for the atlas by the writer whom revoke stops.
func (c *liveCohort) byGuest(seq uint64, data string) *wire.Propose {
	guest, p := prooftest.Secret("guest"), c.Propose("atlas", seq, []byte(data))
	p.Grant = proof.NewGrant(c.net.Genesis.Network, c.net.Owner, guest.Key())
	p.Sign(guest)
	return &wire.Propose{Proposal: *p, Bytes: []byte(data)}
}

// plant gives some members a pending proposal, whether or not they would vote for it.
func (c *liveCohort) plant(t *testing.T, r *wire.Propose, seats ...int) {
	for _, seat := range seats {
		if err := c.members[seat].Store.AddPending(&r.Proposal, r.Bytes); err != nil {
			t.Fatal(err)
		}
	}
}

// handOver opens the next term. Each member takes over from the others as they were before any had, and some of those do not answer.
func (c *liveCohort) handOver(t *testing.T, dead ...int) {
	old, ch := *c.route(), c.Charter.Charter
	ch.Previous, ch.Since, ch.Term = ch.Hash(), ch.Term, c.net.NextTerm()
	c.Charter = proof.SignedCharter{Charter: ch, Anchor: c.net.Epoch(ch.Hash())[0]}
	var lists []wire.Message
	for _, m := range c.members {
		lists = append(lists, overTheWire(m.Handle(proof.Key{}, &wire.ListPending{Before: ch.Term})))
	}
	for _, m := range c.members {
		link := rpctest.NewLink(c.now, time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			seat := ch.Seat(to.ID)
			if seat < 0 || slices.Contains(dead, seat) {
				return nil, rpctest.Never
			}
			switch r := request.(type) {
			case *wire.ListPending:
				return lists[seat], time.Millisecond
			case *wire.Urgent: // all have the same proofs
				return &wire.Compared{Differences: make([]wire.Difference, len(r.Compare.Spans))}, time.Millisecond
			}
			return c.handle(seat, m.ID, request), time.Millisecond
		})
		if _, err := m.TakeOver(link, c.route(), []wire.Route{old}); err != nil {
			t.Fatal(err)
		}
		m.Lease(ch.Prefix, ch.Term, 1000*time.Hour)
	}
}

// writeOn writes the atlas if it is at a revision, and returns what a strict read finds afterwards.
func (c *liveCohort) writeOn(t *testing.T, parent proof.Verified, data string) (found string, err error) {
	w := c.write("atlas", []byte(data))
	w.Change.Conditional, w.Change.Parent = true, parent.Revision()
	_, outcome := c.client().Write(c.link(), w)
	c.sleep(time.Second)
	reading, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas"), Strict: true})
	if err != nil {
		t.Fatal(err)
	}
	return string(reading.Bytes), outcome
}

// One member has the proposal, and two others miss the handover. It is a liar's forgery, or
// else an honest member's vote for what two liars have made a proof of. Nobody can tell which.
func TestAProposalInDoubtIsNeitherFinishedNorPassedOver(t *testing.T) {
	c := newLiveCohort(t)
	first := c.save(t, "atlas", []byte("first edition"))
	c.revoke()
	c.plant(t, c.byGuest(first.Revision().Seq+1, "in doubt"), 0)
	for _, dead := range [][]int{{5, 6}, nil, nil} {
		c.handOver(t, dead...)
		if found, err := c.writeOn(t, first, "second edition"); !errors.Is(err, quorum.ErrRefused) || found != "first edition" {
			t.Fatalf("in term %d the block has %q; %v", c.Charter.Term, found, err)
		}
	}
	if found, err := c.writeOn(t, c.save(t, "atlas", []byte("second edition")), "third edition"); err != nil {
		t.Errorf("after a write without a condition, the block has %q; %v", found, err)
	}
}

// Seats 0 and 1 lie, and each shows a forgery. Honest members have what a revocation cut short, listed by seq.
func TestAWriteThatWasCutShortIsNoCoverForAForgery(t *testing.T) {
	for name, k := range map[string]struct {
		holders map[uint64][]int
		want    string
		refused bool // after a handover, when too few lack them all (writes-5)
	}{
		"at one member":             {map[uint64][]int{1: {2}}, "second edition", false},
		"three tries at a few each": {map[uint64][]int{1: {2, 3}, 2: {3, 4}, 3: {5}}, "second edition", true},
		"proven, and a later try":   {map[uint64][]int{1: {2, 3, 4}, 2: {3, 4}}, "in time", false},
	} {
		for _, handsOver := range []bool{false, true} {
			c := newLiveCohort(t)
			first := c.save(t, "atlas", []byte("first edition"))
			for seq, seats := range k.holders {
				c.plant(t, c.byGuest(first.Revision().Seq+seq, "in time"), seats...)
			}
			c.revoke()
			for seat := range 2 {
				c.plant(t, c.byGuest(first.Revision().Seq+8+uint64(seat), "forged"), seat)
			}
			if handsOver {
				c.handOver(t)
			}
			if found, err := c.writeOn(t, first, "second edition"); found != k.want && !(handsOver && k.refused && found == "first edition") {
				t.Errorf("%s, with a handover %v: the block has %q; %v", name, handsOver, found, err)
			}
		}
	}
}

// The proposal has been proven by three honest members and two liars. Each of the three has
// since voted for other tries of that writer's, so many that the last does not list them all.
func TestAProvenProposalBeneathOthersIsNotPassedOver(t *testing.T) {
	for _, tries := range []uint64{1, wire.MaxBeneath + 4} {
		for _, handsOver := range []bool{false, true} {
			c := newLiveCohort(t)
			first := c.save(t, "atlas", []byte("first edition"))
			c.plant(t, c.byGuest(first.Revision().Seq+1, "in time"), 2, 3, 4)
			for seat := 2; seat <= 4; seat++ {
				for try := range tries {
					c.plant(t, c.byGuest(first.Revision().Seq+100*uint64(seat)+try, "in time"), seat)
				}
			}
			if c.revoke(); handsOver {
				c.handOver(t)
			}
			if found, err := c.writeOn(t, first, "second edition"); err == nil || found == "second edition" {
				t.Errorf("%d tries, with a handover %v: the condition held", tries, handsOver)
			}
		}
	}
}

// Two liars show a forgery, so the write needs all five honest members, and two of those are far away.
func TestAForgeryDoesNotMakeAWriteGiveUpOnFarMembers(t *testing.T) {
	for far := 200 * time.Millisecond; far <= 2*time.Second; far += 200 * time.Millisecond {
		c := newLiveCohort(t)
		first := c.save(t, "atlas", []byte("first edition"))
		c.revoke()
		c.plant(t, c.byGuest(first.Revision().Seq+1, "forged"), 0, 1)
		c.trips[5], c.trips[6] = far, far
		if found, err := c.writeOn(t, first, "second edition"); err != nil {
			t.Errorf("at a distance of %v, the block has %q; %v", far, found, err)
		}
	}
}

// publishThenRevoke has all vote for a guest's write, and gets its proof to some members before they learn of the revocation.
func (c *liveCohort) publishThenRevoke(t *testing.T, seats ...int) proof.Verified {
	first := c.save(t, "atlas", []byte("first edition"))
	guests := c.byGuest(first.Revision().Seq+1, "the guest's edition")
	c.plant(t, guests, 0, 1, 2, 3, 4, 5, 6)
	proven, err := c.net.Verifier().Verify(c.Prove(&guests.Proposal), c.net.Now)
	if err != nil {
		t.Fatal(err)
	}
	for _, seat := range seats {
		if reply := c.handle(seat, proof.Key{}, &wire.Publish{Copy: wire.Copy{Proof: *proven.Proof()}}); !rpc.Is[*wire.Ack](reply) {
			t.Fatalf("seat %d did not acknowledge: %v", seat, reply)
		}
	}
	c.revoke()
	return proven
}

// The two members that missed the write must take its proof from the owner, since two that have it are down.
func TestAWriteThatWasSavedBeforeItsRevocationCanBeBuiltOn(t *testing.T) {
	c := newLiveCohort(t)
	saved := c.publishThenRevoke(t, 0, 1, 2, 3, 4)
	c.silence(0, 1)
	w := c.write("atlas", []byte("new"))
	w.Change.Conditional = true
	if _, err := c.client().Write(c.link(), w); !errors.Is(err, quorum.ErrConflict) {
		t.Errorf("a write on condition of absence gives %v", err)
	}
	if found, err := c.writeOn(t, saved, "third edition"); err != nil || found != "third edition" {
		t.Errorf("the block has %q; %v", found, err)
	}
}

func TestAFreshReadOfARevokedWritersRevisionIsNotTakenBack(t *testing.T) {
	c := newLiveCohort(t)
	proven := c.publishThenRevoke(t, 0)
	for _, when := range []string{"with its first holder", "without it"} {
		reading, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas"), Strict: true})
		if err != nil || reading.Ref() != proven.Ref() {
			t.Fatalf("%s, a strict read gives %q; %v", when, reading.Bytes, err)
		}
		c.silence(0)
	}
}
