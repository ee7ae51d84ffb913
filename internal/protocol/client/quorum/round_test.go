package quorum_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// Seats 1 to 4 are honest, but too busy for a publication during two seconds. Seats 5 and 6 lie. Each keeps the first publication
// waiting until the second has come, says to one that it lacks the bytes, acknowledges the other, and does so again when asked once more.
func TestAMembersAcknowledgementCountsOnlyOnce(t *testing.T) {
	c := newLiveCohort(t)
	old := c.save(t, "atlas", []byte("first edition"))

	calmAt := c.now.Add(2 * time.Second)
	for seat := 1; seat <= 4; seat++ {
		c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			if _, ok := request.(*wire.Publish); ok && c.now.Before(calmAt) {
				c.after(500*time.Millisecond, func() { respond(wire.Fail(wire.ErrBusy)) })
			} else {
				respond(honest())
			}
		}
	}
	for seat := 5; seat <= 6; seat++ {
		var answerDraft, answerFirst func(wire.Message)
		publications := 0
		c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			switch request.(type) {
			case *wire.Draft:
				answerDraft = respond // so the writer takes it to be still getting the bytes
			case *wire.Propose:
			case *wire.Publish:
				switch publications++; publications {
				case 1:
					answerFirst = respond
				case 2:
					answerFirst(wire.Fail(wire.ErrMissing))
					respond(ack(c.Cohort, proof.Contact{ID: c.id(seat)}, request))
					answerDraft(wire.Fail(wire.ErrFull))
				default:
					respond(ack(c.Cohort, proof.Contact{ID: c.id(seat)}, request))
				}
			default:
				respond(honest())
			}
		}
	}

	saved, err := c.client().Write(c.link(), c.write("atlas", bytes.Repeat([]byte("second edition "), 1000)))
	if errors.Is(err, quorum.ErrUnknown) {
		return
	} else if err != nil {
		t.Fatal(err)
	}
	c.sleep(3 * time.Second)
	if holders, least := c.holders(saved.Ref()), c.net.Genesis.Threshold-c.net.Genesis.Faults(); holders < least {
		t.Errorf("revision %v is called saved, but %d honest members have its proof, and at least %d must", saved.Revision(), holders, least)
	}

	c.trips[0] = 100 * time.Millisecond
	reading, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas"), Strict: true})
	if err == nil && reading.Ref() != saved.Ref() {
		t.Errorf("after %v was saved, a strict read returns %v (the first edition is %v), fresh %v",
			saved.Revision(), reading.Revision(), old.Revision(), reading.Fresh)
	}
}

// Six members are honest and well. The seventh answers every draft with a failure.
// It is either much nearer than the others, or has the first seat and is as near as most.
func TestOneLiarsAnswerToADraftCannotStopLargeWrites(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		liar  int
		trips []time.Duration
	}{
		{6, []time.Duration{50 * ms, 50 * ms, 50 * ms, 50 * ms, 50 * ms, 50 * ms, 5 * ms}},
		{0, []time.Duration{50 * ms, 40 * ms, 40 * ms, 40 * ms, 60 * ms, 60 * ms, 60 * ms}},
	} {
		for _, reason := range []wire.Reason{wire.ErrFull, wire.ErrMissing} {
			t.Run(fmt.Sprintf("seat %d/%v", test.liar, reason), func(t *testing.T) {
				c := newLiveCohort(t)
				c.trips = test.trips
				drafts := 0
				c.fronts[c.id(test.liar)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
					if _, ok := request.(*wire.Draft); ok {
						drafts++
						respond(wire.Fail(reason))
					} else {
						respond(honest())
					}
				}
				began := c.now
				if _, err := c.client().Write(c.link(), c.write("atlas", bytes.Repeat([]byte("maps"), 5000))); err != nil {
					t.Errorf("after %v, and %d drafts to the liar: %v", c.now.Sub(began), drafts, err)
				}
			})
		}
	}
}

// A writer who has been revoked can still sign. One liar shows its reservation at a seq that no member would
// take. Two honest members are busy for one request, so the first round fails. After that all six are well.
func TestOneLiarCannotPushAWriteBeyondTheLastSeq(t *testing.T) {
	for _, seq := range []uint64{1 << 40, 1 << 63} {
		t.Run(fmt.Sprint("seq ", seq), func(t *testing.T) {
			c, guest := newLiveCohort(t), prooftest.Secret("guest")
			high := &proof.Reservation{Bid: c.Propose("any other name", seq, nil).Bid}
			high.Grant = proof.NewGrant(c.net.Genesis.Network, c.net.Owner, guest.Key())
			high.Sign(guest)
			c.fronts[c.id(6)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
				if _, ok := request.(*wire.Propose); ok {
					respond(&wire.Outbid{Reservation: high})
				} else {
					respond(honest())
				}
			}
			for seat := range 2 {
				refused := false
				c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
					if _, ok := request.(*wire.Propose); ok && !refused {
						refused = true
						respond(wire.Fail(wire.ErrBusy))
					} else {
						respond(honest())
					}
				}
			}
			began := c.now
			if _, err := c.client().Write(c.link(), c.write("atlas", []byte("maps"))); err != nil {
				t.Errorf("after %v: %v", c.now.Sub(began), err)
			}
		})
	}
}

// Four honest members are 10 ms away, and two are on another continent. The seventh lies: it refuses each
// bid, and shows as the reason that very bid. Six honest members are up and well, so the write should be saved.
func TestOneLiarCannotMakeAWriterGiveUpOnDistantMembersForEver(t *testing.T) {
	for _, conditional := range []bool{false, true} {
		for _, lie := range []string{"silence", "not open", "outbid"} {
			t.Run(fmt.Sprintf("conditional %v/%s", conditional, lie), func(t *testing.T) {
				c := newLiveCohort(t)
				c.trips[4], c.trips[5] = 120*time.Millisecond, 120*time.Millisecond
				bids := 0
				c.fronts[c.id(6)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
					echo := new(wire.Outbid)
					switch r := request.(type) {
					case *wire.Propose:
						echo.Proposal = &r.Proposal
					case *wire.Reserve:
						echo.Reservation = &r.Reservation
					default:
						respond(honest())
						return
					}
					switch bids++; lie {
					case "not open":
						respond(new(wire.NotOpen))
					case "outbid":
						respond(echo)
					}
				}
				w, began := c.write("atlas", []byte("maps")), c.now
				w.Change.Conditional = conditional
				if _, err := c.client().Write(c.link(), w); err != nil {
					t.Errorf("after %v and %d bids, with %d proposals left at an honest member: %v",
						c.now.Sub(began), bids, c.members[0].Store.Usage().Pendings, err)
				}
			})
		}
	}
}

// One liar has two reservations from a revoked writer: at a seq that members will take only in a minute, and at the last of all.
// It shows the owner one and then the other, and keeps what the owner signs between them. Two honest members are far away.
func TestASavedWriteCannotComeBackAboveALaterOne(t *testing.T) {
	c, guest := newLiveCohort(t), prooftest.Secret("guest")
	c.trips[4], c.trips[5] = 120*time.Millisecond, 120*time.Millisecond
	seqs := []uint64{1<<62 + uint64(time.Minute.Microseconds()), math.MaxUint64}
	var kept *wire.Propose
	c.fronts[c.id(6)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
		r, ok := request.(*wire.Propose)
		if !ok || len(seqs) == 0 {
			respond(honest())
			return
		}
		high := &proof.Reservation{Bid: c.Propose("any other name", seqs[0], nil).Bid}
		high.Grant = proof.NewGrant(c.net.Genesis.Network, c.net.Owner, guest.Key())
		high.Sign(guest)
		kept, seqs = r, seqs[1:]
		respond(&wire.Outbid{Reservation: high})
	}
	first := c.save(t, "atlas", []byte("first edition"))
	second := c.save(t, "atlas", []byte("second edition"))

	c.sleep(time.Minute)
	replayed := &wire.Publish{Copy: wire.Copy{Proof: proof.Proof{Proposal: kept.Proposal, Charter: c.Charter}}}
	for seat := range c.net.Genesis.Threshold {
		if vote, ok := c.handle(seat, c.id(6), kept).(*wire.Vote); ok {
			replayed.Proof.Votes.Add(seat, vote.Signature)
		}
	}
	for seat := range c.members {
		c.handle(seat, c.id(6), replayed)
	}

	reading, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas"), Strict: true})
	if err != nil || reading.Ref() != second.Ref() {
		t.Errorf("the first edition was saved as %v, and then the second as %v. A strict read returns %q, as %v; %v",
			first.Revision(), second.Revision(), reading.Bytes, reading.Revision(), err)
	}
}

// A writer whose clock was an hour ahead has left a proposal at one honest member. The write needs that member,
// because both liars refuse, and what they show is far lower.
func TestLiarsLowBidsCannotHideAnHonestMembersHighOne(t *testing.T) {
	c := newLiveCohort(t)
	c.handle(0, proof.Key{}, &wire.Propose{Proposal: *c.Propose("atlas", uint64(time.Hour.Microseconds()), nil)})
	for seat := 5; seat <= 6; seat++ {
		c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			if _, ok := request.(*wire.Propose); ok {
				respond(&wire.Outbid{Proposal: c.Propose("atlas", 1, nil)})
			} else {
				respond(honest())
			}
		}
	}
	c.save(t, "atlas", []byte("maps"))
}

// Two liars take the draft, and then say for ever that they are still gathering. One honest member's first proposal is lost.
func TestLiarsThatNeverFinishGatheringCannotKeepAWriteFromTryingAgain(t *testing.T) {
	c := newLiveCohort(t)
	for seat := 5; seat <= 6; seat++ {
		c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			switch request.(type) {
			case *wire.Propose:
				respond(wire.Fail(wire.ErrMissing))
			case *wire.Supply, *wire.Deliver:
			case *wire.Gather:
				c.after(100*time.Millisecond, func() { respond(new(wire.Staged)) })
			case *wire.Draft:
				reply := honest()
				reply.(*wire.Staged).Backlog = 1000
				respond(reply)
			default:
				respond(honest())
			}
		}
	}
	lost := false
	c.fronts[c.id(0)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
		if _, ok := request.(*wire.Propose); ok && !lost {
			lost = true
		} else {
			respond(honest())
		}
	}
	link := c.link()
	link.end = link.end.Add(time.Minute)
	if _, err := c.client().Write(link, c.write("atlas", bytes.Repeat([]byte("maps"), 5000))); err != nil {
		t.Error(err)
	}
}

// Two honest members are near and four are far. One liar gives another reason than theirs, which loses
// the round before more than f have given the true one. The writer must hear that all the same.
func TestOneLiarCannotKeepAWriterFromHearingWhyItIsRefused(t *testing.T) {
	c := newLiveCohort(t)
	for seat, m := range c.members {
		m.MayWrite = func(*proof.Bid, *proof.Change) error { return wire.ErrQuota }
		if seat >= 2 && seat < 6 {
			c.trips[seat] = 240 * time.Millisecond
		}
	}
	c.members[6].MayWrite = func(*proof.Bid, *proof.Change) error { return wire.ErrInvalid }
	began := c.now
	if _, err := c.client().Write(c.link(), c.write("atlas", []byte("maps"))); !errors.Is(err, wire.ErrQuota) {
		t.Errorf("after %v, a writer whom six members refuse for its quota is told: %v", c.now.Sub(began), err)
	}
}

// Here only one honest member is near, and the two liars give no reason at all.
func TestTwoLiarsCannotKeepAWriterFromHearingWhyItIsRefused(t *testing.T) {
	c := newLiveCohort(t)
	for seat, m := range c.members {
		m.MayWrite = func(*proof.Bid, *proof.Change) error { return wire.ErrQuota }
		if seat >= 5 {
			c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
				if rpc.Is[*wire.MayWrite](request) {
					respond(new(wire.NotOpen))
				} else {
					respond(honest())
				}
			}
		} else if seat > 0 {
			c.trips[seat] = 240 * time.Millisecond
		}
	}
	if _, err := c.client().Write(c.link(), c.write("atlas", []byte("maps"))); !errors.Is(err, wire.ErrQuota) {
		t.Errorf("a writer whom five members refuse for its quota is told: %v", err)
	}
}

// Two liars show a seq that every honest member but one would take, since that one has known the term for less long.
// They give their permits, and no votes. Two honest members are far away, so the first rounds end without them.
func TestLiarsCannotLureAWriteToASeqThatOneHonestMemberRefuses(t *testing.T) {
	c := newLiveCohort(t)
	c.trips[3], c.trips[4] = 120*time.Millisecond, 120*time.Millisecond
	c.sleep(time.Second)
	writeAmidLures(t, c)
}

// The same, but the first round is lost because some honest members have voted for a writer whose clock is ahead.
func TestLiarsCannotLureAWriteThatHonestMembersHaveOutbid(t *testing.T) {
	for voters := 1; voters <= 5; voters++ {
		c := newLiveCohort(t)
		c.sleep(time.Second)
		for seat := range voters {
			if reply := c.handle(seat, proof.Key{}, &wire.Propose{Proposal: *c.Propose("atlas", 1<<40, nil)}); !rpc.Is[*wire.Vote](reply) {
				t.Fatalf("the member was to vote: %v", reply)
			}
		}
		writeAmidLures(t, c)
	}
}

// The same, but the farther an honest member is, the higher is the seq that it has voted for. So each round is lost to another.
func TestLiarsCannotLureAWriteThatHonestMembersOutbidInTurn(t *testing.T) {
	c := newLiveCohort(t)
	c.sleep(time.Second)
	for seat := range 5 {
		c.trips[seat] = time.Duration(seat+1) * 50 * time.Millisecond
		c.handle(seat, proof.Key{}, &wire.Propose{Proposal: *c.Propose("atlas", 1<<40+1000*uint64(seat), nil)})
	}
	writeAmidLures(t, c)
}

func writeAmidLures(t *testing.T, c *liveCohort) {
	guest := prooftest.Secret("guest")
	high := &proof.Reservation{Bid: c.Propose("any other name", wire.PlainSeq+1, nil).Bid}
	high.Grant = proof.NewGrant(c.net.Genesis.Network, c.net.Owner, guest.Key())
	high.Sign(guest)
	c.fronts[c.id(0)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
		propose, _ := request.(*wire.Propose)
		ask, _ := request.(*wire.MayWrite)
		if propose != nil && propose.Proposal.Revision.Seq > wire.PlainSeq || ask != nil && ask.Bid.Revision.Seq > wire.PlainSeq {
			respond(&wire.NotOpen{Standing: c.standing()})
		} else {
			respond(honest())
		}
	}
	for seat := 5; seat <= 6; seat++ {
		c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			if _, ok := request.(*wire.Propose); ok {
				respond(&wire.Outbid{Reservation: high})
			} else {
				respond(honest())
			}
		}
	}
	if _, err := c.client().Write(c.link(), c.write("atlas", []byte("maps"))); err != nil {
		t.Error(err)
	}
}

// The write needs the one honest member with such a seq, since two liars outbid it with a plain one every time.
func TestLiarsCannotKeepAWriteBelowAHighSeqOfAMemberThatItNeeds(t *testing.T) {
	c := newLiveCohort(t)
	c.sleep(time.Second)
	if reply := c.handle(0, proof.Key{}, &wire.Propose{Proposal: *c.Propose("atlas", wire.PlainSeq+1, nil)}); !rpc.Is[*wire.Vote](reply) {
		t.Fatalf("the member was to vote: %v", reply)
	}
	for seat := 5; seat <= 6; seat++ {
		c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			if _, ok := request.(*wire.Propose); ok {
				respond(&wire.Outbid{Proposal: c.Propose("atlas", 1<<40, nil)})
			} else {
				respond(honest())
			}
		}
	}
	if _, err := c.client().Write(c.link(), c.write("atlas", []byte("maps"))); err != nil {
		t.Error(err)
	}
}

// A writer has left such a seq at one honest member, and two others are down. The write needs that member.
func TestAWriteGoesAboveAHighSeqOfAMemberThatItNeeds(t *testing.T) {
	c := newLiveCohort(t)
	c.sleep(time.Second)
	if reply := c.handle(0, proof.Key{}, &wire.Propose{Proposal: *c.Propose("atlas", wire.PlainSeq+1, nil)}); !rpc.Is[*wire.Vote](reply) {
		t.Fatalf("the member was to vote: %v", reply)
	}
	down := func(wire.Message, func() wire.Message, func(wire.Message)) {}
	c.fronts[c.id(5)], c.fronts[c.id(6)] = down, down
	if _, err := c.client().Write(c.link(), c.write("atlas", []byte("maps"))); err != nil {
		t.Error(err)
	}
}

// loseRaces has a rival get ahead of the write at some members, so many times.
func loseRaces(c *liveCohort, races int, seats ...int) {
	for _, seat := range seats {
		lost := 0
		c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			if propose, ok := request.(*wire.Propose); ok && lost < races {
				lost++
				c.handle(seat, proof.Key{}, &wire.Propose{Proposal: *c.Propose("atlas", propose.Proposal.Revision.Seq+1, nil)})
			}
			respond(honest())
		}
	}
}

// The block is busy, so the write loses several races in a row at most honest members. Each time the liars have answered first.
func TestLiarsCannotLureAWriteThatKeepsLosingRaces(t *testing.T) {
	c := newLiveCohort(t)
	c.sleep(time.Second)
	c.trips[5], c.trips[6] = time.Millisecond, time.Millisecond
	loseRaces(c, 8, 1, 2, 3, 4)
	writeAmidLures(t, c)
}

// The same, but all except one of the members at which it loses are far away.
func TestLiarsCannotLureAWriteThatKeepsLosingRacesAtDistantMembers(t *testing.T) {
	c := newLiveCohort(t)
	c.sleep(time.Second)
	c.trips[5], c.trips[6] = time.Millisecond, time.Millisecond
	c.trips[2], c.trips[3], c.trips[4] = 120*time.Millisecond, 120*time.Millisecond, 220*time.Millisecond
	loseRaces(c, 8, 1, 2, 3, 4)
	writeAmidLures(t, c)
}

// The same, but the rival gets ahead at one member only, which might as well be a liar.
func TestLiarsCannotLureAWriteThatKeepsLosingRacesAtOneMember(t *testing.T) {
	if knownbug.Open(t, "writes-43", "other writers kept getting ahead") {
		return
	}
	c := newLiveCohort(t)
	c.sleep(time.Second)
	loseRaces(c, 8, 1)
	writeAmidLures(t, c)
}

// Seat 0 is honest, and fails only its first draft. Seats 5 and 6 take the draft, and then ignore the upload.
func TestLiarsCannotHoldUpAnUploadThatAnHonestMemberHasRefusedOnce(t *testing.T) {
	for name, refuses := range map[string]bool{"control": false, "one refusal": true} {
		t.Run(name, func(t *testing.T) {
			c := newLiveCohort(t)
			c.save(t, "atlas", []byte("first edition"))
			c.fronts[c.id(0)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
				if refuses && rpc.Is[*wire.Draft](request) {
					delete(c.fronts, c.id(0))
					respond(wire.Fail(wire.ErrInternal))
				} else {
					respond(honest())
				}
			}
			for _, liar := range []int{5, 6} {
				c.fronts[c.id(liar)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
					if !movesPieces(request) {
						respond(honest())
					}
				}
			}
			if _, err := c.client().Write(c.link(), c.write("atlas", make([]byte, 150_000))); err != nil {
				t.Error(err)
			}
		})
	}
}

// The same at other sizes, and with other failures of the honest member.
func TestLiarsCannotHoldUpAnUploadThatAnHonestMemberHasDroppedOutOf(t *testing.T) {
	for name, c := range map[string]struct {
		fails func(wire.Message) bool
		times int
		with  error
	}{
		"two drafts": {rpc.Is[*wire.Draft], 2, wire.ErrInternal},
		"busy":       {rpc.Is[*wire.Draft], 1, wire.ErrBusy},
		"a piece":    {rpc.Is[*wire.Supply], 1, wire.ErrBusy},
		"an order":   {rpc.Is[*wire.Gather], 1, wire.ErrMissing},
	} {
		for _, size := range []int{10_000, 150_000, proof.MaxBlockBytes} {
			cohort, failed := newLiveCohort(t), 0
			cohort.save(t, "atlas", []byte("first edition"))
			cohort.fronts[cohort.id(0)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
				if failed < c.times && c.fails(request) {
					failed++
					respond(wire.Fail(c.with))
				} else {
					respond(honest())
				}
			}
			for _, liar := range []int{5, 6} {
				cohort.fronts[cohort.id(liar)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
					if !movesPieces(request) {
						respond(honest())
					}
				}
			}
			if _, err := cohort.client().Write(cohort.link(), cohort.write("atlas", make([]byte, size))); err != nil {
				t.Errorf("%s, %d bytes: %v", name, size, err)
			}
		}
	}
}
