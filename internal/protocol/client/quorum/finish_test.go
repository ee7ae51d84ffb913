package quorum_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/protocol/client/catalogue"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// forbidGuests has some members hear of the guest's revocation.
func (c *liveCohort) forbidGuests(seats ...int) {
	for _, seat := range seats {
		c.members[seat].MayWrite = func(bid *proof.Bid, _ *proof.Change) error {
			if bid.Grant != nil {
				return wire.ErrForbidden
			}
			return nil
		}
	}
}

// settleGuest does what the owner's client does once the ledger has the guest's revocation, and returns the blocks that it has seen to.
func (c *liveCohort) settleGuest() ([]string, error) {
	guest := prooftest.Secret("guest").Key()
	names, err := catalogue.Unsettled(c.link(), c.net.Verifier(), c.route(), catalogue.Revocation{
		Collection: c.net.Owner.Key(),
		Probe:      &proof.Bid{Collection: c.net.Owner.Key(), Grant: proof.NewGrant(c.net.Genesis.Network, c.net.Owner, guest)},
		Stops:      func(writer proof.Key) bool { return writer == guest },
	}, func() {})
	for _, name := range names {
		err = errors.Join(err, c.client().Finish(c.link(), c.write(name, nil)))
	}
	return names, err
}

// hideWrites has some members deny that they have any proposal or name, as liars would.
func (c *liveCohort) hideWrites(seats ...int) {
	for _, seat := range seats {
		c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			switch request.(type) {
			case *wire.ListPending:
				respond(new(wire.Pending))
			case *wire.ListNames:
				respond(&wire.Names{Standing: c.standing()})
			default:
				respond(honest())
			}
		}
	}
}

var allSeats = []int{0, 1, 2, 3, 4, 5, 6}

// The guest has its votes before the members learn of its revocation, and publishes afterwards.
func TestAWriteThatWasProvenBeforeItsRevocationIsNotSavedAfterIt(t *testing.T) {
	for name, s := range map[string]struct {
		voters, told, liars, dead []int // those who are told have had the proof
		isNew, newTerm            bool
	}{
		"all have voted":               {voters: allSeats},
		"the block is new":             {voters: allSeats, isNew: true},
		"two voters deny it":           {voters: allSeats[:5], liars: allSeats[:2]},
		"two voters are dead":          {voters: allSeats[:5], dead: allSeats[:2]},
		"the honest voters have proof": {voters: allSeats[:5], told: allSeats[2:5], liars: allSeats[:2]},
		"a term has passed":            {voters: allSeats[:5], newTerm: true},
	} {
		c := newLiveCohort(t)
		var first proof.Verified
		if !s.isNew {
			first = c.save(t, "atlas", []byte("first edition"))
		}
		late := c.byGuest(first.Revision().Seq+1, "late")
		publish := &wire.Publish{Copy: wire.Copy{Proof: *c.Prove(&late.Proposal), Bytes: late.Bytes}}
		c.plant(t, late, s.voters...)
		for _, seat := range s.told {
			c.handle(seat, proof.Key{}, publish)
		}
		if c.forbidGuests(allSeats...); s.newTerm {
			c.handOver(t)
		}
		c.hideWrites(s.liars...)
		for _, seat := range s.dead {
			c.silence(seat)
		}
		if names, err := c.settleGuest(); err != nil || !slices.Equal(names, []string{"atlas"}) {
			t.Fatalf("%s: it has settled %q: %v", name, names, err)
		}
		top := c.newestAtQuorum("atlas")
		for seat := range c.members {
			c.handle(seat, proof.Key{}, publish)
		}
		got, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas"), Strict: true})
		if err != nil || got.Ref() != top {
			t.Errorf("%s: %v was saved when the revocation ended, and a read then gives %v: %v", name, top.Revision, got.Revision(), err)
		}
	}
}

// An earlier release has handed over only the owner's unfinished write, and not the guest's proven one below it.
func TestARevocationFinishesAnEarlierTermsWriteThatMayCoverItsKeys(t *testing.T) {
	c := newLiveCohort(t)
	first := c.save(t, "atlas", []byte("first edition"))
	late := c.Prove(&c.byGuest(first.Revision().Seq+1, "late").Proposal)
	c.plant(t, &wire.Propose{Proposal: *c.Propose("atlas", first.Revision().Seq+2, []byte("draft")), Bytes: []byte("draft")}, allSeats...)
	c.forbidGuests(allSeats...)
	c.handOver(t)
	if _, err := c.settleGuest(); err != nil {
		t.Fatal(err)
	}
	if top := c.newestAtQuorum("atlas"); late.Proposal.Revision.After(top.Revision) {
		t.Errorf("the block is left at %v, and the guest has a proof of %v", top.Revision, late.Proposal.Revision)
	}
}

// newestAtQuorum returns the revision of a block that t members have as their newest, if there is one.
func (c *liveCohort) newestAtQuorum(name string) proof.Ref {
	count := make(map[proof.Ref]int)
	for _, m := range c.members {
		top, _ := m.Store.Top(c.block(name))
		if count[top.Newest.Ref]++; count[top.Newest.Ref] == c.net.Genesis.Threshold {
			return top.Newest.Ref
		}
	}
	return proof.Ref{}
}

// Two liars list the guest's forgery, and names without end. The owner has an unfinished write of its own.
func TestARevocationFinishesNothingButWhatItsKeyMayHaveProven(t *testing.T) {
	c := newLiveCohort(t)
	first := c.save(t, "atlas", []byte("first edition"))
	c.plant(t, c.byGuest(first.Revision().Seq+1, "forged"), 0, 1)
	c.plant(t, &wire.Propose{Proposal: *c.Propose("letter", 1, []byte("draft")), Bytes: []byte("draft")}, allSeats...)
	c.forbidGuests(allSeats...)
	made := 0
	c.fronts[c.id(0)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
		if !rpc.Is[*wire.ListNames](request) {
			respond(honest())
			return
		}
		page := &wire.Names{Standing: c.standing()}
		for ; len(page.Blocks) < wire.MaxNames; made++ {
			page.Blocks = append(page.Blocks, wire.Named{Name: fmt.Sprintf("%09d", made), Revision: first.Revision()})
		}
		respond(page)
	}
	if names, err := c.settleGuest(); err != nil || len(names) > 0 || c.newestAtQuorum("atlas") != first.Ref() {
		t.Errorf("it has settled %d blocks: %v", len(names), err)
	}
}

func TestARevocationIsNotCalledCompleteWhileAWriteIsInDoubt(t *testing.T) {
	for name, spoil := range map[string]func(*liveCohort){
		"three members are silent":   func(c *liveCohort) { c.forbidGuests(allSeats...); c.silence(4); c.silence(5); c.silence(6) },
		"three have not heard of it": func(c *liveCohort) { c.forbidGuests(allSeats[:4]...) },
		"it may be genuine or forged": func(c *liveCohort) {
			c.forbidGuests(allSeats...)
			c.silence(5)
			c.silence(6)
		},
	} {
		c := newLiveCohort(t)
		first := c.save(t, "atlas", []byte("first edition"))
		c.plant(t, c.byGuest(first.Revision().Seq+1, "late"), 0, 1)
		spoil(c)
		if _, err := c.settleGuest(); err == nil || c.newestAtQuorum("atlas") != first.Ref() {
			t.Errorf("%s: the error is %v, and the block is at %v", name, err, c.newestAtQuorum("atlas").Revision)
		}
	}
}
