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

// The members are busy at first. Then they show a rival's proposal, whose proof follows a little later.
func TestALoserWaitsOutBusyMembersAndDoesNotSaveTheWinnerAgain(t *testing.T) {
	net := prooftest.New(3, 4)
	cohort := net.Seat(proof.Prefix{})
	winner := cohort.Commit("baton", 1, nil)
	var link *rpctest.Link
	var shown time.Time
	reserves := 0
	link = rpctest.NewLink(net.Now.Std().Add(time.Second), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		switch request.(type) {
		case *wire.Reserve:
			if reserves++; reserves <= 8 {
				return wire.Fail(wire.ErrBusy), hop
			}
			if shown.IsZero() {
				shown = link.Now()
			}
			if link.Now().Sub(shown) < 5*hop {
				return &wire.Promise{Pending: &winner.Proposal}, hop
			}
			return &wire.Promise{Newest: winner}, hop
		case *wire.Propose:
			t.Error("the loser asked for votes")
		case *wire.Publish:
			return ack(cohort, to, request), hop
		}
		return serving(cohort, winner, request), hop
	})
	_, err := quorum.NewClient(net.Verifier(), 8, func(proof.BlockID) []proof.Contact { return nil }).Write(link, quorum.Write{
		Collection: winner.Proposal.Collection, Name: "baton", Writer: net.Owner, Change: proof.Change{Conditional: true},
	})
	if !errors.Is(err, quorum.ErrConflict) {
		t.Errorf("want a conflict, have %v", err)
	}
}

// replaced returns a cohort of four of which two are silent, and a script in which it has a successor from some time on.
func replaced(net *prooftest.Network, since func() bool) (*prooftest.Cohort, rpctest.Script) {
	old, next := net.Seat(proof.Prefix{}), net.Seat(proof.Prefix{})
	return old, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		cohort := old
		if since() {
			cohort = next
		}
		if seat := old.Charter.Seat(to.ID); seat == 0 || seat == 1 {
			return nil, rpctest.Never
		}
		seat := cohort.Charter.Seat(to.ID)
		standing := wire.Standing{Term: cohort.Charter.Term, Open: seat >= 0}
		switch r := request.(type) {
		case *wire.Locate:
			return &wire.Located{Route: routeTo(cohort)}, hop
		case *wire.Propose:
			return &wire.Vote{Signature: cohort.VotingKeys[seat].Sign(proof.VoteDigest(r.Proposal.Hash()))}, hop
		case *wire.Publish:
			return ack(cohort, to, request), hop
		}
		return &wire.Permit{Standing: standing}, hop
	}
}

func TestAWriteDoesNotWaitForSilentMembersWhoHaveBeenReplaced(t *testing.T) {
	const after = time.Second
	net := prooftest.New(3, 4)
	var link *rpctest.Link
	old, script := replaced(net, func() bool { return link.Now().Sub(net.Now.Std()) > after })
	link = rpctest.NewLink(net.Now.Std(), time.Minute, script)
	client := quorum.NewClient(net.Verifier(), 8, nil)
	_, _ = client.Learn(routeTo(old))
	_, err := client.Write(link, quorum.Write{Collection: net.Owner.Key(), Name: "atlas", Writer: net.Owner})
	if took := link.Now().Sub(net.Now.Std()); err != nil || took > after+time.Second/2 {
		t.Errorf("took %v: %v", took, err)
	}
}

// The writes run one after another, but each on a clock that starts at the same moment.
func TestWritesThatWaitForOneTermTakeTurnsToAsk(t *testing.T) {
	net := prooftest.New(3, 4)
	cohort := net.Seat(proof.Prefix{})
	client := quorum.NewClient(net.Verifier(), 8, nil)
	_, _ = client.Learn(routeTo(cohort))
	var rounds [10]int
	for i := range rounds {
		link := rpctest.NewLink(net.Now.Std(), 5*time.Second, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			if _, ok := request.(*wire.MayWrite); ok && cohort.Charter.Seat(to.ID) == 0 {
				rounds[i]++
			}
			return &wire.NotOpen{Standing: wire.Standing{Term: cohort.Charter.Term}}, hop
		})
		if _, err := client.Write(link, quorum.Write{Collection: net.Owner.Key(), Name: "atlas", Writer: net.Owner}); !errors.Is(err, quorum.ErrRefused) {
			t.Fatal(err)
		}
	}
	if rounds[0] < 10 || slices.Max(rounds[1:]) > 2 {
		t.Errorf("the writes asked this often: %v", rounds)
	}
}

// The write has looked for a newer charter in vain, and then gets one that another call has found.
func TestAWriteHearsTheNewMembersOfARouteThatItDidNotFindItself(t *testing.T) {
	net := prooftest.New(3, 4)
	old, next := net.Seat(proof.Prefix{}), net.Seat(proof.Prefix{})
	client := quorum.NewClient(net.Verifier(), 8, nil)
	_, _ = client.Learn(routeTo(old))
	link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		seat, standing := next.Charter.Seat(to.ID), wire.Standing{Term: next.Charter.Term, Open: true}
		switch r := request.(type) {
		case *wire.MayWrite:
			return &wire.Permit{Standing: wire.Standing{Term: old.Charter.Term, Open: true}}, hop
		case *wire.Locate:
			return new(wire.Located), hop
		case *wire.Query:
			if seat < 0 {
				_, _ = client.Learn(routeTo(next))
			}
			return &wire.Head{Standing: standing}, hop
		case *wire.Propose:
			if seat < 0 {
				return &wire.NotOpen{Standing: standing}, hop
			}
			return &wire.Vote{Signature: next.VotingKeys[seat].Sign(proof.VoteDigest(r.Proposal.Hash()))}, hop
		case *wire.Certify:
			return new(wire.Done), hop
		case *wire.Reserve:
			return new(wire.Promise), hop
		case *wire.Recall:
			return &wire.Recalled{Standing: standing}, hop
		}
		return ack(next, to, request), hop
	})
	_, err := client.Write(link, quorum.Write{Collection: net.Owner.Key(), Name: "atlas", Writer: net.Owner, Change: proof.Change{Content: proof.ContentRoot(nil)}})
	if took := link.Now().Sub(net.Now.Std()); err != nil || took > time.Second {
		t.Errorf("took %v: %v", took, err)
	}
}

// Nobody lies. Another process with the same floors has read a revision of the next term, whose writer's clock is an hour ahead.
func TestAWriteWithAnOldRouteGoesAboveItsFloor(t *testing.T) {
	c := newLiveCohort(t)
	client := c.client()
	if _, err := client.Write(c.link(), c.write("atlas", []byte("first edition"))); err != nil {
		t.Fatal(err)
	}
	c.sleep(time.Second)
	c.handOver(t)
	second := c.Propose("atlas", uint64(time.Hour.Microseconds()), nil)
	for _, m := range c.members {
		m.Handle(proof.Key{}, &wire.Publish{Copy: wire.Copy{Proof: *c.Prove(second)}})
	}

	w := c.write("atlas", []byte("third edition"))
	w.Floor, w.Change.Parent = second.Revision, second.Revision
	if saved, err := client.Write(c.link(), w); err != nil || !saved.Revision().After(second.Revision) {
		t.Errorf("with floor %v, the write was saved as %v: %v", second.Revision, saved.Revision(), err)
	}
}

// Nobody lies. Two members are down and a third cannot write for a while, so every try gets four votes.
// What the four keep of those tries is charged to the collection.
func TestAWriteThatLacksOnlyMembersDoesNotSpendAQuota(t *testing.T) {
	for _, size := range []int{0, 8000, 200_000} {
		for _, conditional := range []bool{false, true} {
			for _, outage := range []time.Duration{5 * time.Second, time.Minute} {
				c := newLiveCohort(t)
				first := c.save(t, "atlas", []byte("first edition"))
				c.silence(0, 1)
				c.fronts[c.id(2)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
					if rpc.Is[*wire.Propose](request) {
						respond(wire.Fail(wire.ErrInternal))
					} else {
						respond(honest())
					}
				}
				c.after(outage, func() { delete(c.fronts, c.id(2)) })

				w := c.write("atlas", make([]byte, size))
				w.Change.Conditional, w.Change.Parent = conditional, first.Revision()
				_, err := c.client().Write(c.link(), w)
				want, kept := quorum.ErrUnknown, int64(1)
				if outage < 10*time.Second {
					want, kept = nil, 0
				}
				if pending := c.members[6].Store.Usage().Pendings; !errors.Is(err, want) || pending != kept {
					t.Errorf("%d bytes, conditional %v, outage of %v: a member keeps %d tries; %v", size, conditional, outage, pending, err)
				}
			}
		}
	}
}

// The term has changed between a write's votes and its acknowledgements. Four members have opened the new one, and two
// are far behind. They hurry only once they are asked as a writer asks, and a query does not tell them that one is waiting.
func TestAProvenWriteThatWaitsForATermHasTheMembersThatAreBehindHurry(t *testing.T) {
	net := prooftest.New(5, 7)
	old, next := net.Seat(proof.Prefix{}), net.Seat(proof.Prefix{})
	client := quorum.NewClient(net.Verifier(), 8, nil)
	_, _ = client.Learn(routeTo(old))
	hurried := make(map[int]bool)
	link := rpctest.NewLink(net.Now.Std(), 10*time.Second, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		seat := next.Charter.Seat(to.ID)
		standing := wire.Standing{Term: next.Charter.Term, Open: seat < 4 || seat < 6 && hurried[seat]}
		switch r := request.(type) {
		case *wire.MayWrite:
			if seat < 0 {
				return &wire.Permit{Standing: wire.Standing{Term: old.Charter.Term, Open: true}}, hop
			}
			hurried[seat] = true
			return &wire.NotOpen{Standing: standing}, hop
		case *wire.Propose:
			return &wire.Vote{Signature: old.VotingKeys[old.Charter.Seat(to.ID)].Sign(proof.VoteDigest(r.Proposal.Hash()))}, hop
		case *wire.Publish:
			if seat < 0 {
				_, _ = client.Learn(routeTo(next))
				return &wire.NotOpen{Standing: wire.Standing{Term: next.Charter.Term}}, hop
			}
			return &wire.Ack{Standing: standing, Signature: next.Ack(seat, r.Proof.Proposal.Ref())}, hop
		case *wire.Locate:
			return &wire.Located{Route: routeTo(next)}, hop
		}
		return &wire.Head{Standing: standing}, hop
	})
	if _, err := client.Write(link, quorum.Write{Collection: net.Owner.Key(), Name: "atlas", Writer: net.Owner}); err != nil {
		t.Error(err)
	}
}
