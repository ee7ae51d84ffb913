package quorum_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/peer/quota"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A write that a revocation cut short is pending at all five honest members, and all five answer.
// Two liars show another, which was signed since. It must not be finished because some of the five are far away.
func TestDistantMembersDoNotLetTwoLiarsPassOffARevokedWritersProposal(t *testing.T) {
	for _, distant := range []int{0, 3} {
		t.Run(fmt.Sprint(distant, " distant"), func(t *testing.T) {
			c, guest := newLiveCohort(t), prooftest.Secret("guest")
			first := c.save(t, "atlas", []byte("first edition"))
			byGuest := func(seq uint64, data []byte) *proof.Proposal {
				p := c.Propose("atlas", first.Revision().Seq+seq, data)
				p.Grant = proof.NewGrant(c.net.Genesis.Network, c.net.Owner, guest.Key())
				p.Sign(guest)
				return p
			}
			inTime, tooLate := []byte("sent in time"), []byte("signed after the revocation")
			for _, m := range c.members {
				m.Handle(proof.Key{}, &wire.Propose{Proposal: *byGuest(1, inTime), Bytes: inTime})
				m.MayWrite = func(bid *proof.Bid, _ *proof.Change) error {
					if bid.Grant != nil {
						return wire.ErrForbidden
					}
					return nil
				}
			}
			for seat := range distant {
				c.trips[seat] = 120 * time.Millisecond
			}
			for _, seat := range []int{5, 6} {
				c.fronts[c.id(seat)] = func(_ wire.Message, honest func() wire.Message, respond func(wire.Message)) {
					reply := honest()
					if promise, ok := reply.(*wire.Promise); ok {
						promise.Pending, promise.Bytes = byGuest(2, tooLate), tooLate
					}
					respond(reply)
				}
			}

			w := c.write("atlas", []byte("second edition"))
			w.Change.Conditional, w.Change.Parent = true, first.Revision()
			_, outcome := c.client().Write(c.link(), w)
			c.sleep(time.Second)
			reading, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas"), Strict: true})
			if err != nil || string(reading.Bytes) == string(tooLate) {
				t.Errorf("a strict read returns %q, %v; the owner's write ended with: %v", reading.Bytes, err, outcome)
			}
		})
	}
}

// writeOff gives all but the first two members empty stores, and opens a term whose gap has been written off.
func (c *liveCohort) writeOff(t *testing.T) {
	empty := newLiveCohort(t)
	for seat := 2; seat < len(c.members); seat++ {
		c.members[seat], c.stages[seat] = empty.members[seat], empty.stages[seat]
	}
	c.renew(t, writtenOff)
}

// renew opens the next term, which takes over from none.
func (c *liveCohort) renew(t *testing.T, gap func(proof.Term) proof.Gap) {
	ch := c.Charter.Charter
	ch.Previous, ch.Term = ch.Hash(), c.net.NextTerm()
	ch.Since, ch.Gap = ch.Term, gap(ch.Term)
	c.Charter = proof.SignedCharter{Charter: ch, Anchor: c.net.Epoch(ch.Hash())[0]}
	for _, m := range c.members {
		if _, err := m.TakeOver(rpctest.NewLink(c.now, time.Minute, nil), c.route(), nil); err != nil {
			t.Fatal(err)
		}
		m.Lease(ch.Prefix, ch.Term, 1000*time.Hour)
	}
}

// Nobody lies. Two members are cut off between their votes on the second edition and its publication, and only they keep
// their disks. The third edition is lost. A write that conflicts has written nothing, so the gap must stay.
func TestAConflictDoesNotEndAGap(t *testing.T) {
	c := newLiveCohort(t)
	first := c.save(t, "atlas", []byte("first edition"))
	for seat := range 2 {
		cutOff := false
		c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			if _, ok := request.(*wire.Publish); ok || cutOff {
				cutOff = true
			} else {
				respond(honest())
			}
		}
	}
	c.save(t, "atlas", []byte("second edition"))
	third := c.save(t, "atlas", []byte("third edition"))
	clear(c.fronts)
	c.writeOff(t)

	if reading, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas")}); err != nil || !reading.Gap || reading.Ref() != first.Ref() {
		t.Fatalf("after the loss, a read returns %q with gap %v; %v", reading.Bytes, reading.Gap, err)
	}
	w := c.write("atlas", []byte("first edition, corrected"))
	w.Change.Conditional, w.Change.Parent = true, first.Revision()
	if _, err := c.client().Write(c.link(), w); !errors.Is(err, quorum.ErrConflict) {
		return
	}
	if reading, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas")}); err == nil && !reading.Gap {
		t.Errorf("the third edition was saved as %v and is lost, and nothing has been saved since. A read returns %q, with no gap, fresh %v",
			third.Revision(), reading.Bytes, reading.Fresh)
	}
}

// A move has found the block absent. It is then written, and lost.
func TestAWriteOnConditionOfNoGapIsRefusedAfterAWriteOff(t *testing.T) {
	c := newLiveCohort(t)
	c.writeOff(t)
	w := c.write("atlas", []byte("an old edition"))
	w.Change.Conditional, w.IfNoGap = true, true
	if _, err := c.client().Write(c.link(), w); !errors.Is(err, quorum.ErrGap) || !errors.Is(err, quorum.ErrRefused) {
		t.Errorf("the write ends with %v", err)
	}
}

// The block is deleted, and a second delete was cut short. So it has been absent all along.
func TestAWriteIfAbsentDoesNotConflictWithATombstone(t *testing.T) {
	c := newLiveCohort(t)
	c.save(t, "atlas", []byte("first edition"))
	deletion := c.write("atlas", nil)
	deletion.Change.Deleted = true
	deleted, err := c.client().Write(c.link(), deletion)
	if err != nil {
		t.Fatal(err)
	}
	again := c.Propose("atlas", deleted.Revision().Seq+1, nil)
	again.Deleted = true
	again.Sign(c.net.Owner)
	c.handle(0, proof.Key{}, &wire.Propose{Proposal: *again})
	c.sleep(time.Minute)

	w := c.write("atlas", []byte("second edition"))
	w.Change.Conditional = true
	if _, err := c.client().Write(c.link(), w); err != nil {
		t.Errorf("the block has been deleted since %v, but: %v", deleted.Revision(), err)
	}
}

// One liar sees a change in the request for a permit, has a revoked writer sign it, and shows that as pending.
// It needs the bytes too, so the change is a delete, or has content that is known.
func TestARevokedWriterCannotMakeAFalseConditionHold(t *testing.T) {
	for _, deletes := range []bool{true, false} {
		t.Run(fmt.Sprint("deletes ", deletes), func(t *testing.T) {
			c, guest := newLiveCohort(t), prooftest.Secret("guest")
			for _, m := range c.members {
				m.MayWrite = func(bid *proof.Bid, _ *proof.Change) error {
					if bid.Grant != nil {
						return wire.ErrForbidden
					}
					return nil
				}
			}
			first := c.save(t, "atlas", []byte("first edition"))
			second := c.save(t, "atlas", []byte("second edition"))

			w := c.write("atlas", []byte("first edition"))
			if deletes {
				w = c.write("atlas", nil)
			}
			w.Change.Deleted, w.Change.Conditional, w.Change.Parent = deletes, true, first.Revision()
			forged := c.Propose("atlas", second.Revision().Seq+1, nil)
			forged.Grant = proof.NewGrant(c.net.Genesis.Network, c.net.Owner, guest.Key())
			c.trips[6] = 2 * time.Millisecond
			c.fronts[c.id(6)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
				reply := honest()
				if r, ok := request.(*wire.MayWrite); ok && r.Change != nil {
					forged.Change = *r.Change
					forged.Sign(guest)
				} else if promise, ok := reply.(*wire.Promise); ok {
					promise.Pending, promise.Bytes = forged, w.Bytes
				}
				respond(reply)
			}

			saved, err := c.client().Write(c.link(), w)
			c.sleep(time.Second)
			reading, _ := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas")})
			if err == nil || reading.Ref() != second.Ref() {
				t.Errorf("the block was at %v, and a write only if it is at %v was saved as %v; %v", second.Revision(), first.Revision(), saved.Revision(), err)
			}
		})
	}
}

// All members are honest. The stewards' word that a quota is spent reaches each at its own heartbeat, so the
// write that runs into it gets some votes and not enough. The owner then prunes, which frees far more than it adds.
func TestAPrunePassesAfterAWriteThatRanIntoTheQuota(t *testing.T) {
	c, edition := newLiveCohort(t), func(n byte) []byte { return bytes.Repeat([]byte{n}, 4000) }
	spent := make([]bool, len(c.members))
	for seat, m := range c.members {
		weights := new(quota.Tracker)
		m.MayWrite = func(bid *proof.Bid, change *proof.Change) error {
			if change == nil {
				return nil
			}
			return weights.Check(m.Store, proof.Prefix{}, bid, change, 1<<30, spent[seat])
		}
	}
	client := c.client()
	var newest proof.Verified
	for n := range byte(5) {
		var err error
		if newest, err = client.Write(c.link(), c.write("atlas", edition(n))); err != nil {
			t.Fatal(err)
		}
	}
	spent[4], spent[5], spent[6] = true, true, true
	if _, err := client.Write(c.link(), c.write("atlas", edition(5))); !errors.Is(err, quorum.ErrUnknown) {
		t.Fatalf("the write that ran into the quota: %v", err)
	}
	for seat := range spent {
		spent[seat] = true
	}

	var failures []error
	for range 3 {
		c.sleep(time.Minute)
		reading, err := client.Read(c.link(), quorum.Read{Block: c.block("atlas"), Floor: newest.Revision(), Strict: true})
		if err != nil {
			t.Fatal(err)
		}
		order := c.write("atlas", reading.Bytes) // as client.Prune makes it
		order.Change.Conditional, order.Change.Parent, order.Change.KeepFrom = true, reading.Revision(), reading.Revision()
		if _, err = client.Write(c.link(), order); err == nil {
			return
		}
		failures = append(failures, err)
	}
	t.Errorf("a prune that frees 16,000 bytes and adds 4,000 never passes:\n%v", errors.Join(failures...))
}

// The condition is false, so the write can only conflict. One liar shows a proposal that it has kept from before the loss.
func TestALiarsOldProposalCannotEndAGap(t *testing.T) {
	c := newLiveCohort(t)
	first := c.save(t, "atlas", []byte("first edition"))
	kept := c.Propose("atlas", first.Revision().Seq+1, nil)
	c.writeOff(t)
	c.showPending(0, func() *proof.Proposal { return kept }, nil)

	w := c.write("atlas", []byte("maps"))
	w.Change.Conditional = true
	if _, err := c.client().Write(c.link(), w); !errors.Is(err, quorum.ErrConflict) || !errors.Is(err, quorum.ErrGap) {
		t.Errorf("want a conflict with a gap, have %v", err)
	}
	if reading, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas")}); err != nil || !reading.Gap {
		t.Errorf("a read returns %v with gap %v; %v", reading.Revision(), reading.Gap, err)
	}
}

// showPending has a seat answer first, and put a proposal in each of its promises.
func (c *liveCohort) showPending(seat int, proposal func() *proof.Proposal, bytes []byte) {
	c.trips[seat] = 2 * time.Millisecond
	c.fronts[c.id(seat)] = func(_ wire.Message, honest func() wire.Message, respond func(wire.Message)) {
		reply := honest()
		if promise, ok := reply.(*wire.Promise); ok {
			promise.Pending, promise.Bytes = proposal(), bytes
		}
		respond(reply)
	}
}

// The write's condition holds at first, but it loses the race to a second edition. A writer that is still
// allowed then signs the write's change above that, and has it pending or proven.
func TestAWritersCopyOfALostWriteIsNotTakenForItsSuccess(t *testing.T) {
	for _, proven := range []bool{false, true} {
		c, guest := newLiveCohort(t), prooftest.Secret("guest")
		first := c.save(t, "atlas", []byte("first edition"))
		raced := false
		for seat := range c.members {
			c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
				if r, ok := request.(*wire.Propose); ok && !raced {
					raced = true
					second, copied := c.Commit("atlas", r.Proposal.Revision.Seq+1, nil), &wire.Propose{Proposal: r.Proposal, Bytes: r.Bytes}
					copied.Proposal.Revision.Seq += 2
					copied.Proposal.Grant = proof.NewGrant(c.net.Genesis.Network, c.net.Owner, guest.Key())
					copied.Proposal.Sign(guest)
					for _, m := range c.members {
						m.Handle(proof.Key{}, &wire.Publish{Copy: wire.Copy{Proof: *second}})
						if m.Handle(proof.Key{}, copied); proven {
							m.Handle(proof.Key{}, &wire.Publish{Copy: wire.Copy{Proof: *c.Prove(&copied.Proposal)}})
						}
					}
				}
				respond(honest())
			}
		}
		w := c.write("atlas", []byte("first edition, corrected"))
		w.Change.Conditional, w.Change.Parent = true, first.Revision()
		if saved, err := c.client().Write(c.link(), w); !errors.Is(err, quorum.ErrUnknown) {
			t.Errorf("the copy is proven: %v; the write was saved as %v, over the second edition; %v", proven, saved.Revision(), err)
		}
	}
}

// The write loses the race to a second edition, which gets its votes and is never published, so a liar could show its proof
// to a reader. A writer that is still allowed then signs the write's change above that. With no rival, that only finishes the write.
func TestAWritersCopyCannotHideARivalThatWasProvenAndNotPublished(t *testing.T) {
	for _, k := range []struct{ rival, proven, renewed bool }{
		{}, {proven: true}, {rival: true}, {rival: true, proven: true}, {rival: true, renewed: true},
	} {
		c, guest := newLiveCohort(t), prooftest.Secret("guest")
		first := c.save(t, "atlas", []byte("first edition"))
		race := func(r *wire.Propose) {
			second, copied := c.Propose("atlas", r.Proposal.Revision.Seq+1, nil), &wire.Propose{Proposal: r.Proposal, Bytes: r.Bytes}
			copied.Proposal.Revision.Seq += 2
			copied.Proposal.Grant = proof.NewGrant(c.net.Genesis.Network, c.net.Owner, guest.Key())
			copied.Proposal.Sign(guest)
			for _, m := range c.members {
				if k.rival && !k.renewed { // a handover carries only the highest
					m.Handle(proof.Key{}, &wire.Propose{Proposal: *second})
				}
				if m.Handle(proof.Key{}, copied); k.proven {
					m.Handle(proof.Key{}, &wire.Publish{Copy: wire.Copy{Proof: *c.Prove(&copied.Proposal)}})
				}
			}
			if k.renewed {
				c.renew(t, noGap)
			}
		}
		raced := false
		for seat := range c.members {
			c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
				if r, ok := request.(*wire.Propose); ok && !raced {
					raced = true
					race(r)
				}
				respond(honest())
			}
		}
		w := c.write("atlas", []byte("first edition, corrected"))
		w.Change.Conditional, w.Change.Parent = true, first.Revision()
		if saved, err := c.client().Write(c.link(), w); k.rival && !errors.Is(err, quorum.ErrUnknown) || !k.rival && err != nil {
			t.Errorf("%+v: the write was saved as %v; %v", k, saved.Revision(), err)
		}
	}
}

// The whole cohort has been rolled back, with no gap, to before a revision that the client has seen.
func TestAConditionIsNotJudgedByARevisionBelowTheFloor(t *testing.T) {
	c := newLiveCohort(t)
	first := c.save(t, "atlas", []byte("first edition"))
	floor := proof.Revision{Term: first.Revision().Term, Seq: first.Revision().Seq + 1}
	write := func(name string, parent proof.Revision) error {
		w := c.write(name, []byte("maps"))
		w.Change.Conditional, w.Change.Parent, w.Floor = true, parent, floor
		_, err := c.client().Write(c.link(), w)
		return err
	}
	for _, err := range []error{write("atlas", first.Revision()), write("folio", proof.Revision{})} {
		if !errors.Is(err, quorum.ErrRefused) {
			t.Errorf("want a refusal, have %v", err)
		}
	}
	c.writeOff(t)
	if err := errors.Join(write("atlas", first.Revision()), write("folio", proof.Revision{})); err != nil {
		t.Errorf("after a write-off: %v", err)
	}
}

// One honest member has a write that a revocation cut short in an earlier term. It is needed, because two others are silent.
func TestARevokedWritersProposalFromAnEarlierTermHoldsUpNoWrite(t *testing.T) {
	c, guest := newLiveCohort(t), prooftest.Secret("guest")
	left := c.Propose("atlas", 1, nil)
	left.Grant = proof.NewGrant(c.net.Genesis.Network, c.net.Owner, guest.Key())
	left.Sign(guest)
	c.renew(t, noGap)
	c.showPending(0, func() *proof.Proposal { return left }, nil)
	c.revoke()
	c.silence(5, 6)

	w := c.write("atlas", []byte("first edition"))
	w.Change.Conditional = true
	if _, err := c.client().Write(c.link(), w); err != nil {
		t.Error(err)
	}
}

// A revoked writer's proposal was proven in an earlier term, so every honest member has it or a higher one.
// Two liars show nothing, and the first three honest members to answer do not all show the same.
func TestLiarsAloneCannotSpeakForAnEarlierTerm(t *testing.T) {
	c, guest := newLiveCohort(t), prooftest.Secret("guest")
	for seat, seq := range map[int]uint64{2: 2, 3: 2, 4: 1, 5: 1, 6: 1} {
		left := &wire.Propose{Proposal: *c.Propose("atlas", seq, nil)}
		left.Proposal.Grant = proof.NewGrant(c.net.Genesis.Network, c.net.Owner, guest.Key())
		left.Proposal.Sign(guest)
		c.handle(seat, proof.Key{}, left)
	}
	c.renew(t, noGap)
	c.revoke()
	c.trips[5], c.trips[6] = 120*time.Millisecond, 120*time.Millisecond

	w := c.write("atlas", []byte("first edition"))
	w.Change.Conditional = true
	if _, err := c.client().Write(c.link(), w); !errors.Is(err, quorum.ErrConflict) {
		t.Errorf("want a conflict, have %v", err)
	}
}

// revoke has every member refuse all writers but the owner.
func (c *liveCohort) revoke() {
	for _, m := range c.members {
		m.MayWrite = func(bid *proof.Bid, _ *proof.Change) error {
			if bid.Grant != nil {
				return wire.ErrForbidden
			}
			return nil
		}
	}
}

func (c *liveCohort) silence(seats ...int) {
	for _, seat := range seats {
		c.fronts[c.id(seat)] = func(wire.Message, func() wire.Message, func(wire.Message)) {}
	}
}

// Two honest members have a write that a revocation cut short in this term, and one liar is silent.
func TestASilentLiarCannotHoldUpAWriteBehindARevokedWritersProposal(t *testing.T) {
	if knownbug.Open(t, "writes-5", "a revoked writer's unfinished write") {
		return
	}
	c, guest := newLiveCohort(t), prooftest.Secret("guest")
	left := &wire.Propose{Proposal: *c.Propose("atlas", 1, nil)}
	left.Proposal.Grant = proof.NewGrant(c.net.Genesis.Network, c.net.Owner, guest.Key())
	left.Proposal.Sign(guest)
	for seat := range 2 {
		c.handle(seat, proof.Key{}, left)
	}
	c.revoke()
	c.silence(6)

	w := c.write("atlas", []byte("first edition"))
	w.Change.Conditional = true
	if _, err := c.client().Write(c.link(), w); err != nil && !errors.Is(err, quorum.ErrConflict) {
		t.Error(err)
	}
}

// To the writer this is just like the case above, so it must not come to believe two members for the silence of a third.
func TestASilentMemberDoesNotLetTwoLiarsPassOffARevokedWritersProposal(t *testing.T) {
	c, guest := newLiveCohort(t), prooftest.Secret("guest")
	forged := c.Propose("atlas", 1, nil)
	forged.Grant = proof.NewGrant(c.net.Genesis.Network, c.net.Owner, guest.Key())
	forged.Sign(guest)
	for seat := range 2 {
		c.showPending(seat, func() *proof.Proposal { return forged }, nil)
	}
	c.revoke()
	c.silence(6)

	w := c.write("atlas", []byte("first edition"))
	w.Change.Conditional = true
	if _, err := c.client().Write(c.link(), w); err != nil && !errors.Is(err, quorum.ErrRefused) {
		t.Errorf("the forgery has been proposed: %v", err)
	}
}

// spend has every member refuse all changes but orders to prune.
func (c *liveCohort) spend() {
	for _, m := range c.members {
		m.MayWrite = func(_ *proof.Bid, change *proof.Change) error {
			if change != nil && change.KeepFrom.IsZero() {
				return wire.ErrQuota
			}
			return nil
		}
	}
}

func TestAPrunePassesHoweverManyMembersHaveTheWriteThatRanIntoTheQuota(t *testing.T) {
	for holders := 1; holders <= 7; holders++ {
		for _, size := range []int{100, 100_000} {
			c, data := newLiveCohort(t), bytes.Repeat([]byte("x"), size)
			first := c.save(t, "atlas", []byte("first edition"))
			for seat := range holders {
				c.handle(seat, proof.Key{}, &wire.Propose{Proposal: *c.Propose("atlas", first.Revision().Seq+1, data), Bytes: data})
			}
			c.spend()
			prune := func() error {
				reading, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas"), Strict: true})
				if err == nil {
					order := c.write("atlas", reading.Bytes)
					order.Change.Conditional, order.Change.Parent, order.Change.KeepFrom = true, reading.Revision(), reading.Revision()
					_, err = c.client().Write(c.link(), order)
				}
				return err
			}
			err := prune()
			if errors.Is(err, quorum.ErrConflict) { // it has finished the write
				err = prune()
			}
			if err != nil {
				t.Errorf("%d members have %d bytes pending: %v", holders, size, err)
			}
		}
	}
}

// The write that ran into the quota is pending at two members, and a third is silent. Nobody lies.
func TestASilentMemberCannotHoldUpAPruneBehindAWriteThatRanIntoTheQuota(t *testing.T) {
	if knownbug.Open(t, "writes-12", "too few members could take part") {
		return
	}
	c, data := newLiveCohort(t), []byte("first edition")
	first := c.save(t, "atlas", data)
	for seat := range 2 {
		c.handle(seat, proof.Key{}, &wire.Propose{Proposal: *c.Propose("atlas", first.Revision().Seq+1, nil)})
	}
	c.spend()
	c.silence(6)

	order := c.write("atlas", data)
	order.Change.Conditional, order.Change.Parent, order.Change.KeepFrom = true, first.Revision(), first.Revision()
	if _, err := c.client().Write(c.link(), order); err != nil && !errors.Is(err, quorum.ErrConflict) {
		t.Error(err)
	}
}

func TestFinishingIsNoWayRoundAQuota(t *testing.T) {
	c, data := newLiveCohort(t), []byte("maps")
	c.handle(0, proof.Key{}, &wire.Propose{Proposal: *c.Propose("atlas", 1, data), Bytes: data})
	c.spend()
	votes := func(seat int, seq uint64, seconders ...int) bool {
		r := &wire.Propose{Proposal: *c.Propose("atlas", seq, data), Bytes: data, Reserved: new(proof.Signature), Finishing: new(proof.Quorum)}
		for _, seconder := range seconders {
			r.Finishing.Add(seconder, c.VotingKeys[seconder].Sign(proof.VoteDigest(r.Proposal.Hash())))
		}
		return rpc.Is[*wire.Vote](c.handle(seat, proof.Key{}, r))
	}
	if votes(1, 2) || votes(1, 2, 5, 6) || !votes(1, 2, 0, 5, 6) {
		t.Error("a member that lacks the write must vote on the word of three others, and of no fewer")
	}
	for seq := range uint64(100) {
		votes(0, 2+seq)
	}
	if copies := c.members[0].Store.Usage().Pendings; copies < 2 || copies > 6 {
		t.Errorf("a member that has the write keeps %d copies of it", copies)
	}
}

// Three members are full, so the last write got four votes.
func TestAPrunePassesAfterAWriteThatFoundMembersFull(t *testing.T) {
	c, data := newLiveCohort(t), bytes.Repeat([]byte("x"), 8000)
	for _, m := range c.members[4:] {
		full, err := storetest.NewDisk(proof.StoreID{}).OpenWith(store.Options{MaxBytes: 16e6})
		if err != nil {
			t.Fatal(err)
		}
		r := repair.New(repair.Config{Self: m.ID, Store: full, Verifier: m.Verifier, Seats: m, Now: func() time.Time { return c.now }})
		m.Store, m.Accept, m.Bytes = full, r.Accept, r.Bytes
	}
	var newest proof.Verified
	for range 5 {
		newest = c.save(t, "atlas", data)
	}
	for _, m := range c.members[4:] {
		for _, filler := range [][]byte{make([]byte, 500_000), data} {
			for i := 0; m.Store.AddPending(c.Propose(fmt.Sprint("filler ", len(filler), i), 1, filler), filler) == nil; {
				i++
			}
		}
	}
	last := bytes.Repeat([]byte("y"), 8000)
	for seat := range c.members {
		c.handle(seat, proof.Key{}, &wire.Propose{Proposal: *c.Propose("atlas", newest.Revision().Seq+1, last), Bytes: last})
	}

	for _, want := range []error{quorum.ErrConflict, nil} {
		reading, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas"), Strict: true})
		if err != nil {
			t.Fatal(err)
		}
		order := c.write("atlas", reading.Bytes)
		order.Change.Conditional, order.Change.Parent, order.Change.KeepFrom = true, reading.Revision(), reading.Revision()
		if _, err = c.client().Write(c.link(), order); !errors.Is(err, want) {
			t.Fatalf("want %v, have %v", want, err)
		}
	}
}

// No honest member has anything pending. Two liars answer first, show a present writer's proposal that there is no room for, and refuse to vote.
func TestLiarsCannotHoldUpAPruneWithEverNewWritesThatThereIsNoRoomFor(t *testing.T) {
	c, data := newLiveCohort(t), []byte("first edition")
	first := c.save(t, "atlas", data)
	c.spend()
	for seat := range 2 {
		c.trips[seat] = 2 * time.Millisecond
		c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			reply := honest()
			if r, ok := request.(*wire.Reserve); ok {
				shown := c.Propose("atlas", r.Reservation.Revision.Seq-1, nil)
				shown.ID = proof.WriteID(fmt.Appendf(nil, "%016d", shown.Revision.Seq))
				shown.Sign(c.net.Owner)
				reply = &wire.Promise{Pending: shown}
			} else if rpc.Is[*wire.Propose](request) {
				reply = wire.Fail(wire.ErrQuota)
			}
			respond(reply)
		}
	}
	order := c.write("atlas", data)
	order.Change.Conditional, order.Change.Parent, order.Change.KeepFrom = true, first.Revision(), first.Revision()
	if _, err := c.client().Write(c.link(), order); err != nil {
		t.Error(err)
	}
}

// afterVotesAreLost has the write's first proposal reach some members, loses their votes, and then calls next.
func (c *liveCohort) afterVotesAreLost(voters int, next func(first *proof.Proposal)) {
	var first *proof.Proposal
	for seat := range c.members {
		c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			r, ok := request.(*wire.Propose)
			if ok && first == nil {
				first = &r.Proposal
				for voter := range voters {
					c.handle(voter, proof.Key{}, r)
				}
				next(first)
			}
			if ok && r.Proposal.Revision == first.Revision {
				respond(wire.Fail(wire.ErrInternal))
			} else {
				respond(honest())
			}
		}
	}
}

// A rival with the same condition lands above the write. If five members had voted for the write, a liar can
// have fetched their votes and made a proof, and the rival's writer has signed a condition that it never tried.
func TestARivalsClaimToTheSameConditionDoesNotShowThatTheWriteFailed(t *testing.T) {
	for _, k := range []struct {
		voters             int
		published, renewed bool
		want               error
	}{
		{voters: 0, want: quorum.ErrConflict}, {voters: 2, want: quorum.ErrConflict},
		{voters: 5, want: quorum.ErrUnknown}, {voters: 5, published: true, want: quorum.ErrUnknown},
		{voters: 0, renewed: true, want: quorum.ErrUnknown}, // the voters may have left
	} {
		c := newLiveCohort(t)
		first := c.save(t, "atlas", []byte("first edition"))
		c.trips[6] = 300 * time.Millisecond
		c.afterVotesAreLost(k.voters, func(ours *proof.Proposal) {
			rival := c.Propose("atlas", ours.Revision.Seq+1, nil)
			rival.Conditional, rival.Parent = true, first.Revision()
			rival.Sign(c.net.Owner)
			for _, m := range c.members {
				if k.published {
					m.Handle(proof.Key{}, &wire.Publish{Copy: wire.Copy{Proof: *c.Prove(ours)}})
				}
				m.Handle(proof.Key{}, &wire.Publish{Copy: wire.Copy{Proof: *c.Prove(rival)}})
			}
			if k.renewed {
				c.renew(t, noGap)
			}
		})
		w := c.write("atlas", []byte("second edition"))
		w.Change.Conditional, w.Change.Parent = true, first.Revision()
		if _, err := c.client().Write(c.link(), w); !errors.Is(err, k.want) {
			t.Errorf("%+v: %v", k, err)
		}
	}
}

// Nobody lies. The second edition was lost and written off, and a copy comes back while a write on the first is pending at one far member.
func TestAWriteThatMeetsAReturningCopyIsNotCalledAConflictWhileItIsPending(t *testing.T) {
	c := newLiveCohort(t)
	first := c.save(t, "atlas", []byte("first edition"))
	lost := c.Commit("atlas", first.Revision().Seq+1, nil)
	c.renew(t, writtenOff)
	c.trips[0] = 300 * time.Millisecond
	c.afterVotesAreLost(1, func(*proof.Proposal) {
		for _, m := range c.members {
			m.Handle(proof.Key{}, &wire.Publish{Copy: wire.Copy{Proof: *lost}})
		}
	})
	w := c.write("atlas", []byte("first edition, corrected"))
	w.Change.Conditional, w.Change.Parent = true, first.Revision()
	_, outcome := c.client().Write(c.link(), w)

	c.trips[0] = 2 * time.Millisecond
	if found, _ := c.writeOn(t, first, "third edition"); found == string(w.Bytes) && errors.Is(outcome, quorum.ErrConflict) {
		t.Errorf("the next write has finished one that ended with: %v", outcome)
	}
}

// Five members have voted for the write, so a liar can have its proof. A rival signs the same condition
// above it, and the members forget the write before its writer hears from them again.
func TestMembersThatHaveForgottenAWriteDoNotShowThatItFailed(t *testing.T) {
	for _, how := range []string{"expired", "pruned"} {
		c := newLiveCohort(t)
		first := c.save(t, "atlas", []byte("first edition"))
		c.afterVotesAreLost(5, func(ours *proof.Proposal) {
			order, rival := c.Propose("atlas", ours.Revision.Seq+2, nil), c.Propose("atlas", ours.Revision.Seq+3, nil)
			order.Conditional, order.Parent = true, proof.Revision{Term: ours.Revision.Term, Seq: ours.Revision.Seq + 1}
			order.KeepFrom, rival.Conditional, rival.Parent = order.Parent, true, first.Revision()
			history := map[string][]*proof.Proposal{"expired": {rival}, "pruned": {ours, order, rival}}[how]
			for _, m := range c.members {
				for _, p := range history {
					p.Sign(c.net.Owner)
					m.Handle(proof.Key{}, &wire.Publish{Copy: wire.Copy{Proof: *c.Prove(p)}})
				}
			}
			if how == "expired" {
				c.silence(0, 1, 2, 3, 4, 5, 6)
				c.after(12*time.Minute, func() { clear(c.fronts) })
			}
			for minute := range time.Duration(12) {
				c.after(minute*time.Minute, func() {
					for _, m := range c.members {
						_ = m.Store.Maintain(c.now)
					}
				})
			}
		})
		w := c.write("atlas", []byte("second edition"))
		w.Change.Conditional, w.Change.Parent = true, first.Revision()
		if _, err := c.client().Write(&liveLink{c: c, end: c.now.Add(15 * time.Minute)}, w); !errors.Is(err, quorum.ErrUnknown) {
			t.Errorf("%s: %v", how, err)
		}
	}
}

// hideFromWriter has the first two members show a reservation nothing but the newest proof.
func (c *liveCohort) hideFromWriter() {
	for seat := range 2 {
		c.trips[seat] = 2 * time.Millisecond
		c.fronts[c.id(seat)] = func(_ wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			reply := honest()
			if promise, ok := reply.(*wire.Promise); ok {
				reply = &wire.Promise{Newest: promise.Newest}
			}
			respond(reply)
		}
	}
}

// damage has a member find that its record of a proposal has rotted.
func (c *liveCohort) damage(t *testing.T, seat int, p *proof.Proposal) {
	c.disks[seat].Corrupt(p.Signature[:])
	if _, err := c.members[seat].Store.Proposal(p.Ref()); !errors.Is(err, store.ErrCorrupt) {
		t.Fatalf("the record is not damaged: %v", err)
	}
}

// Two liars and three honest members have voted for the write, and a rival signs the same condition above it.
// One of the three then finds its record of the write damaged.
func TestAMemberThatHasLostItsRecordOfAWriteDoesNotShowThatItFailed(t *testing.T) {
	for _, published := range []bool{false, true} {
		c := newLiveCohort(t)
		first := c.save(t, "atlas", []byte("first edition"))
		c.afterVotesAreLost(5, func(ours *proof.Proposal) {
			rival := c.Propose("atlas", ours.Revision.Seq+1, nil)
			rival.Conditional, rival.Parent = true, first.Revision()
			rival.Sign(c.net.Owner)
			for seat, m := range c.members {
				if published && seat < 5 {
					m.Handle(proof.Key{}, &wire.Publish{Copy: wire.Copy{Proof: *c.Prove(ours)}})
				}
				m.Handle(proof.Key{}, &wire.Publish{Copy: wire.Copy{Proof: *c.Prove(rival)}})
			}
			c.damage(t, 2, ours)
			c.hideFromWriter()
		})
		w := c.write("atlas", []byte("second edition"))
		w.Change.Conditional, w.Change.Parent = true, first.Revision()
		if _, err := c.client().Write(c.link(), w); !errors.Is(err, quorum.ErrUnknown) {
			t.Errorf("the write was published: %v; %v", published, err)
		}
	}
}

// The write loses the race to a second edition, for which two liars and three honest members vote. A writer then saves a copy
// of the write above that. The second edition expires before the writer hears from the members again, or rots at the nearest of the three.
func TestAWritersCopyCannotHideARivalThatMembersHaveForgotten(t *testing.T) {
	for _, how := range []string{"expired", "damaged"} {
		c, guest := newLiveCohort(t), prooftest.Secret("guest")
		first := c.save(t, "atlas", []byte("first edition"))
		w := c.write("atlas", []byte("first edition, corrected"))
		w.Change.Conditional, w.Change.Parent = true, first.Revision()
		c.afterVotesAreLost(0, func(ours *proof.Proposal) {
			second, copied := c.Propose("atlas", ours.Revision.Seq+1, nil), *ours
			copied.Revision.Seq += 2
			copied.Grant = proof.NewGrant(c.net.Genesis.Network, c.net.Owner, guest.Key())
			copied.Sign(guest)
			for seat, m := range c.members {
				if seat < 5 {
					m.Handle(proof.Key{}, &wire.Propose{Proposal: *second})
				}
				m.Handle(proof.Key{}, &wire.Publish{Copy: wire.Copy{Proof: *c.Prove(&copied), Bytes: w.Bytes}})
			}
			if how == "damaged" {
				c.trips[3], c.trips[4] = 30*time.Millisecond, 30*time.Millisecond
				c.damage(t, 2, second)
				c.hideFromWriter()
				return
			}
			c.silence(0, 1, 2, 3, 4, 5, 6)
			c.after(12*time.Minute, func() { clear(c.fronts) })
			for minute := range time.Duration(12) {
				c.after(minute*time.Minute, func() {
					for _, m := range c.members {
						_ = m.Store.Maintain(c.now)
					}
				})
			}
		})
		if saved, err := c.client().Write(&liveLink{c: c, end: c.now.Add(15 * time.Minute)}, w); !errors.Is(err, quorum.ErrUnknown) {
			t.Errorf("%s: the write was saved as %v, over the second edition; %v", how, saved.Revision(), err)
		}
	}
}

// A write on condition of absence loses the race to another tombstone, and begins anew. A writer then leaves a copy of its first proposal pending.
func TestAWriteThatHasBegunAnewDoesNotSaveItsOwnCopyAndReportAConflict(t *testing.T) {
	c := newLiveCohort(t)
	deletion := c.write("atlas", nil)
	deletion.Change.Deleted = true
	if _, err := c.client().Write(c.link(), deletion); err != nil {
		t.Fatal(err)
	}
	w := c.write("atlas", []byte("first edition"))
	w.Change.Conditional = true
	c.afterVotesAreLost(0, func(ours *proof.Proposal) {
		rival := c.Propose("atlas", ours.Revision.Seq+1, nil)
		rival.Deleted, rival.Conditional, rival.Parent = true, true, ours.Parent
		rival.Sign(c.net.Owner)
		copied := *ours
		copied.Revision.Seq += 2
		copied.Sign(c.net.Owner)
		for seat, m := range c.members {
			m.Handle(proof.Key{}, &wire.Publish{Copy: wire.Copy{Proof: *c.Prove(rival)}})
			accept := m.Accept
			m.Accept = func(p *proof.Proof, bytes []byte) (store.Entry, error) { // the write is publishing the rival
				defer c.plant(t, &wire.Propose{Proposal: copied, Bytes: w.Bytes}, seat)
				return accept(p, bytes)
			}
		}
	})
	_, outcome := c.client().Write(c.link(), w)
	reading, _ := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas")})
	if !errors.Is(outcome, quorum.ErrUnknown) {
		t.Errorf("the block holds %q, and the write has ended with: %v", reading.Bytes, outcome)
	}
}

// proveWhilePromising gives seat 2 a proof while it reads its highest pending proposal for a promise. Seats 3 and 4 are far away.
func (c *liveCohort) proveWhilePromising(p *proof.Proposal) {
	m, read := c.members[2], c.members[2].Bytes
	m.Bytes = func(ref proof.Ref) ([]byte, error) {
		_, _ = m.Accept(c.Prove(p), nil)
		return read(ref)
	}
	c.trips[3], c.trips[4] = 30*time.Millisecond, 30*time.Millisecond
	c.hideFromWriter()
}

// The write loses the race to a second edition, for which two liars and three honest members vote. A writer leaves a copy of the write
// pending above that, and perhaps saves one between. The liars publish the second edition just as the nearest of the three is promising.
func TestAPromiseDoesNotMissARivalThatIsProvenMeanwhile(t *testing.T) {
	for _, between := range []bool{false, true} {
		c := newLiveCohort(t)
		first := c.save(t, "atlas", []byte("first edition"))
		w := c.write("atlas", []byte("first edition, corrected"))
		w.Change.Conditional, w.Change.Parent = true, first.Revision()
		c.afterVotesAreLost(0, func(ours *proof.Proposal) {
			second, saved, pending := c.Propose("atlas", ours.Revision.Seq+1, nil), *ours, *ours
			saved.Revision.Seq, pending.Revision.Seq = ours.Revision.Seq+2, ours.Revision.Seq+3
			saved.Sign(c.net.Owner)
			pending.Sign(c.net.Owner)
			c.plant(t, &wire.Propose{Proposal: *second}, 2, 3, 4)
			for _, m := range c.members {
				if between {
					m.Handle(proof.Key{}, &wire.Publish{Copy: wire.Copy{Proof: *c.Prove(&saved), Bytes: w.Bytes}})
				}
				m.Handle(proof.Key{}, &wire.Propose{Proposal: pending, Bytes: w.Bytes})
			}
			c.proveWhilePromising(second)
		})
		if saved, err := c.client().Write(c.link(), w); !errors.Is(err, quorum.ErrUnknown) {
			t.Errorf("with a copy between: %v; the write was saved as %v, over the second edition; %v", between, saved.Revision(), err)
		}
	}
}
