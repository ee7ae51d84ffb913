package quorum_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// deny has some members sign whatever they are asked to, and show nothing that they have been asked about.
func (c *liveCohort) deny(seats ...int) {
	for _, seat := range seats {
		c.trips[seat] = time.Millisecond
		c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			switch r := request.(type) {
			case *wire.Recall:
				respond(&wire.Recalled{Standing: c.standing(), Superseded: true})
			case *wire.AskErasure:
				respond(&wire.Erasure{Standing: c.standing()})
			case *wire.Log:
				respond(&wire.Proofs{Standing: c.standing()})
			case *wire.Seal:
				respond(&wire.Proofs{Standing: c.standing(), Proofs: []proof.Proof{r.Newest}})
			case *wire.Publish:
				if reply := honest(); r.Settle {
					respond(reply)
				} else {
					respond(&wire.Ack{Standing: c.standing(), Signature: c.Ack(seat, r.Proof.Proposal.Ref())})
				}
			default:
				respond(honest())
			}
		}
	}
}

// An interlude is a link that stops for something else to happen, just before it first sends a request of some kind.
type interlude struct {
	*liveLink
	before func(wire.Message) bool
	run    func(wire.Message)
	lose   bool // that request, to all members
	first  wire.Message
}

func (l *interlude) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	if l.first == nil && l.before(request) {
		l.first = request
		began := l.c.now
		l.run(request)
		l.end = l.end.Add(l.c.now.Sub(began))
	}
	if request == l.first && l.lose {
		to.Addrs = liveClosed
	}
	l.liveLink.Ask(to, request, timeout)
}

func (c *liveCohort) newest(t *testing.T) string {
	t.Helper()
	c.sleep(time.Second)
	reading, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas"), Strict: true})
	if err != nil {
		t.Fatal(err)
	}
	return string(reading.Bytes)
}

func (c *liveCohort) saveOn(t *testing.T, change proof.Change, data string) proof.Verified {
	t.Helper()
	w := c.write("atlas", []byte(data))
	w.Change.Conditional, w.Change.Parent, w.Change.KeepFrom, w.Change.Cancels = true, change.Parent, change.KeepFrom, change.Cancels
	saved, err := c.client().Write(c.link(), w)
	if err != nil {
		t.Fatal(err)
	}
	c.sleep(time.Second)
	return saved
}

// A write's line goes down when some members have voted. A rival finishes it, it is read and replaced, and the line comes back.
func TestAWriteThatARivalHasFinishedIsNotSignedAgain(t *testing.T) {
	for name, s := range map[string]struct {
		liars, handover, erased, level7, unknown bool
		more                                     int
	}{
		"all are honest":                {},
		"two lie":                       {liars: true},
		"a long history":                {liars: true, more: wire.MaxProofs},
		"in the next term":              {liars: true, handover: true, unknown: true},
		"it has been erased":            {liars: true, erased: true, unknown: true},
		"erased, and in the next term":  {erased: true, handover: true, unknown: true},
		"at level 7":                    {liars: true, level7: true},
		"at level 7, of a long history": {liars: true, level7: true, more: wire.MaxProofs},
	} {
		t.Run(name, func(t *testing.T) {
			c := newLiveCohort(t)
			first := c.save(t, "atlas", []byte("first"))
			if s.level7 {
				c.net.Genesis.Rules = 7
			}
			link := &interlude{liveLink: c.link(), before: rpc.Is[*wire.Propose], lose: true, run: func(attempt wire.Message) {
				c.plant(t, attempt.(*wire.Propose), 0, 1, 2)
				if found, err := c.writeOn(t, first, "rival"); !errors.Is(err, quorum.ErrConflict) || found != "once" {
					t.Fatalf("the rival was to finish the write, and found %q: %v", found, err)
				}
				for range s.more {
					c.save(t, "atlas", []byte("more"))
				}
				last := c.save(t, "atlas", []byte("replacement")).Revision()
				if s.erased {
					c.saveOn(t, proof.Change{Parent: last, KeepFrom: last}, "replacement")
				}
				if s.handover {
					c.handOver(t)
				}
				if s.liars {
					c.deny(5, 6)
				}
			}}
			_, err := c.client().Write(link, c.write("atlas", []byte("once")))
			if found := c.newest(t); found != "replacement" || errors.Is(err, quorum.ErrUnknown) != s.unknown || err != nil && !s.unknown {
				t.Errorf("the block has %q, and the write has ended with %v", found, err)
			}
		})
	}
}

// The write's clock is behind an erasure, which might have taken a copy. The members remember that they have had none.
func TestAWriteThatIsOutbidBeneathAnErasureIsSaved(t *testing.T) {
	c := newLiveCohort(t)
	c.plant(t, &wire.Propose{Proposal: *c.Propose("atlas", 1<<40, nil)}, 0, 1, 2, 3, 4, 5, 6)
	ahead := c.save(t, "atlas", []byte("ahead")).Revision()
	link := &interlude{liveLink: c.link(), before: rpc.Is[*wire.Propose], run: func(wire.Message) {
		c.saveOn(t, proof.Change{Parent: ahead, KeepFrom: ahead}, "ahead")
	}}
	if _, err := c.client().Write(link, c.write("atlas", []byte("behind"))); err != nil || c.newest(t) != "behind" {
		t.Error(err)
	}
}

// Liars can make a proof of an attempt that its writer has seen fail, and hold it back.
func TestAnAttemptIsNotSavedOnceItsWriteHasBeenSignedAgain(t *testing.T) {
	c := newLiveCohort(t)
	var held *wire.Publish
	link := &interlude{liveLink: c.link(), before: rpc.Is[*wire.Propose], lose: true, run: func(request wire.Message) {
		attempt := request.(*wire.Propose)
		held = &wire.Publish{Copy: wire.Copy{Proof: *c.Prove(&attempt.Proposal), Bytes: attempt.Bytes}}
		c.sleep(time.Millisecond)
		c.save(t, "atlas", []byte("between"))
	}}
	if _, err := c.client().Write(link, c.write("atlas", []byte("once"))); err != nil {
		t.Fatal(err)
	}
	c.sleep(time.Second)
	for seat, m := range c.members {
		bare := &wire.Publish{Copy: wire.Copy{Proof: held.Proof}}
		if reply := m.Handle(proof.Key{}, bare); !rpc.Is[*wire.Outbid](reply) || c.holders(held.Proof.Proposal.Ref()) > seat {
			t.Errorf("seat %d has taken the first attempt's proof: %T", seat, reply)
		}
		if ack, ok := m.Handle(proof.Key{}, held).(*wire.Ack); !ok || ack.Signature != (proof.Signature{}) || c.holders(held.Proof.Proposal.Ref()) != seat+1 {
			t.Errorf("seat %d was to keep a whole copy, and not to sign for it: %+v", seat, ack)
		}
	}
}

// Nothing is proven above the attempt, so the copy could still be read when the write has asked. Whoever then replaces it must come out on top.
func TestAWriteThatFindsNoRivalReservesBeforeItAsks(t *testing.T) {
	c := newLiveCohort(t)
	var attempt *wire.Propose
	retried := func(request wire.Message) bool {
		p, ok := request.(*wire.Propose)
		return ok && attempt != nil && p.Proposal.Revision != attempt.Proposal.Revision
	}
	first := &interlude{liveLink: c.link(), before: rpc.Is[*wire.Propose], lose: true, run: func(request wire.Message) {
		attempt = request.(*wire.Propose)
	}}
	link := &twoInterludes{first, retried, func() {
		for _, m := range c.members {
			m.Handle(proof.Key{}, &wire.Publish{Copy: wire.Copy{Proof: *c.Prove(&attempt.Proposal), Bytes: attempt.Bytes}})
		}
		c.now = c.net.Now.Std().Add(time.Duration(attempt.Proposal.Revision.Seq+1) * time.Microsecond) // the reader's clock is behind
		c.events = nil
		w := c.write("atlas", []byte("replacement"))
		w.Change.Parent = attempt.Proposal.Revision
		if _, err := c.client().Write(c.link(), w); err != nil {
			t.Fatal(err)
		}
	}}
	_, err := c.client().Write(link, c.write("atlas", []byte("once")))
	if found := c.newest(t); found != "replacement" || link.run != nil {
		t.Errorf("the block has %q, and the write has ended with %v", found, err)
	}
}

type twoInterludes struct {
	*interlude
	before func(wire.Message) bool
	run    func()
}

func (l *twoInterludes) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	if run := l.run; run != nil && l.before(request) {
		l.c.sleep(time.Second)
		l.run = nil
		run()
	}
	l.interlude.Ask(to, request, timeout)
}

// The seals have died with their term. The late proof has come to the new members by repair.
func TestNothingIsSavedBeneathALogThatAnEarlierTermHasSealed(t *testing.T) {
	for _, repaired := range []bool{false, true} {
		c := newLiveCohort(t)
		c.save(t, "atlas", []byte("first"))
		var judged []proof.Verified
		link := &interlude{liveLink: c.link(), before: rpc.Is[*wire.Publish], run: func(late wire.Message) {
			c.save(t, "atlas", []byte("above"))
			c.deny(5, 6)
			var err error
			if judged, _, err = c.client().SealedLog(c.link(), c.block("atlas"), proof.Revision{}, quorum.Sealer{Writer: c.net.Owner}); err != nil || len(judged) != 2 {
				t.Fatalf("the judge has %d revisions: %v", len(judged), err)
			}
			c.handOver(t)
			for seat := 0; repaired && seat < 7; seat++ {
				_, _ = c.members[seat].Accept(&late.(*wire.Publish).Proof, nil)
			}
		}}
		saved, err := c.client().Write(link, c.write("atlas", []byte("late")))
		if repaired && !errors.Is(err, quorum.ErrUnknown) || !repaired && (err != nil || !saved.Revision().After(judged[0].Revision())) {
			t.Errorf("repaired %v: saved as %v, where the judge saw %v: %v", repaired, saved.Revision(), judged[0].Revision(), err)
		}
	}
}

func TestOnlyAWriterCanSealALogOrAWrite(t *testing.T) {
	c := newLiveCohort(t)
	newest := c.save(t, "atlas", []byte("first")).Proof()
	for _, forged := range []wire.Message{
		&wire.Seal{Newest: *newest},
		&wire.AskErasure{Seal: wire.Seal{Newest: *newest}},
		&wire.Recall{Bid: newest.Proposal.Bid, Attempts: []proof.Revision{{Term: 1, Seq: 1}}},
		&wire.Recall{Bid: newest.Proposal.Bid},
	} {
		if f, ok := c.members[0].Handle(proof.Key{}, overTheWire(forged)).(*wire.Failure); !ok || !errors.Is(f, wire.ErrInvalid) {
			t.Errorf("a member has taken an unsigned %T", forged)
		}
	}
}

func TestABlockIsConfirmedOnlyIfNoWriteCanStillReplaceIt(t *testing.T) {
	for _, written := range []bool{false, true} {
		for name, s := range map[string]struct {
			voters, silent []int
			want           error
		}{
			"nothing has begun":           {},
			"a write has its votes":       {voters: []int{0, 1, 2, 3, 4}, want: quorum.ErrConflict},
			"the slowest member has one":  {voters: []int{6}, want: quorum.ErrConflict},
			"a silent member may have it": {voters: []int{6}, silent: []int{6}, want: quorum.ErrConflict},
		} {
			c := newLiveCohort(t)
			var newest proof.Revision
			if written {
				newest = c.save(t, "atlas", []byte("first")).Revision()
			}
			aborted := &wire.Propose{Proposal: *c.Propose("atlas", newest.Seq+1, nil)}
			c.plant(t, aborted, s.voters...)
			c.trips[6] = 200 * time.Millisecond
			for _, seat := range s.silent {
				c.fronts[c.id(seat)] = func(wire.Message, func() wire.Message, func(wire.Message)) {}
			}
			err := c.client().Confirm(c.link(), c.write("atlas", nil), newest)
			if !errors.Is(err, s.want) {
				t.Errorf("written %v, %s: %v", written, name, err)
			}
			if err == nil && slices.ContainsFunc([]int{0, 1, 2, 3, 4, 5, 6}, func(seat int) bool { return rpc.Is[*wire.Vote](c.handle(seat, proof.Key{}, aborted)) }) {
				t.Errorf("written %v, %s: a proposal that was on its way has got a vote", written, name)
			}
		}
	}
}

// Three honest members and the liars have voted for an erasure, and a plain write has been saved above it.
func TestAnErasureThatMayHaveItsVotesIsShownAfterItHasBeenSuperseded(t *testing.T) {
	c := newLiveCohort(t)
	c.save(t, "atlas", []byte("first"))
	kept := c.save(t, "atlas", []byte("second")).Revision()
	erasure := c.Propose("atlas", kept.Seq+1, []byte("second"))
	erasure.Conditional, erasure.Parent, erasure.KeepFrom = true, kept, kept
	erasure.Sign(c.net.Owner)
	expect := func(when string, want proof.Revision) {
		t.Helper()
		if reach, err := c.client().BegunErasure(c.link(), c.block("atlas"), proof.Revision{}, proof.Revision{}, quorum.Sealer{Writer: c.net.Owner}); err != nil || reach != want {
			t.Errorf("%s, an erasure reaches to %v, want %v: %v", when, reach, want, err)
		}
	}
	expect("at first", proof.Revision{})
	c.plant(t, &wire.Propose{Proposal: *erasure, Bytes: []byte("second")}, 0, 1, 2)
	third := c.save(t, "atlas", []byte("third"))
	c.deny(5, 6)
	expect("once it has been superseded", kept)

	expire := func(seats ...int) {
		for _, seat := range seats {
			if err := c.members[seat].Store.Expire(erasure.Ref()); err != nil {
				t.Fatal(err)
			}
		}
	}
	expire(0, 1, 2)
	expect("when other proposals would have expired", kept)

	c.handOver(t)
	for seat := range 3 { // as if the voters had left
		if err := c.members[seat].Store.Remove(erasure.Ref()); err != nil {
			t.Fatal(err)
		}
	}
	c.trips[0], c.trips[1] = time.Second, time.Second
	c.fronts[c.id(0)] = func(wire.Message, func() wire.Message, func(wire.Message)) {}
	expect("in the next term", kept)

	c.saveOn(t, proof.Change{Parent: third.Revision(), Cancels: true}, "third")
	delete(c.fronts, c.id(0))
	expire(3, 4)
	expect("beneath a cancel", proof.Revision{})
	if _, err := c.members[3].Store.Proposal(erasure.Ref()); err == nil {
		t.Error("beneath a cancel, it does not expire")
	}
}

// A liar has made a proof of the first attempt, and lists it.
func TestALogShowsNoAttemptThatCanNeverBeSaved(t *testing.T) {
	if knownbug.Open(t, "writes-6005", "the log has the write 2 times") {
		return
	}
	c := newLiveCohort(t)
	link := &interlude{liveLink: c.link(), before: rpc.Is[*wire.Propose], lose: true, run: func(request wire.Message) {
		c.sleep(time.Millisecond)
		c.save(t, "atlas", []byte("between"))
		c.fronts[c.id(6)] = func(asked wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			reply := honest()
			if page, ok := reply.(*wire.Proofs); ok {
				page.Proofs = append(page.Proofs, *c.Prove(&request.(*wire.Propose).Proposal))
			}
			respond(reply)
		}
	}}
	w := c.write("atlas", []byte("once"))
	if _, err := c.client().Write(link, w); err != nil {
		t.Fatal(err)
	}
	log, _, err := c.client().Log(c.link(), c.block("atlas"), proof.Revision{})
	if log = slices.DeleteFunc(log, func(v proof.Verified) bool { return v.Proof().Proposal.ID != w.Change.ID }); err != nil || len(log) != 1 {
		t.Errorf("the log has the write %d times: %v", len(log), err)
	}
}
