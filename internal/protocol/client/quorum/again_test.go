package quorum_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// nextTerm issues the cohort's next charter, of which no member knows yet. The first seat's member is not named in it, and so is like a newcomer.
func (c *liveCohort) nextTerm(change func(*proof.Charter)) {
	ch := c.Charter.Charter
	ch.Term, ch.Previous, ch.Since, ch.Members = c.net.NextTerm(), c.Charter.Hash(), c.Charter.Term, slices.Clone(ch.Members)
	ch.Members[0].VotingKey = proof.Key{'n', 'e', 'w'}
	if change != nil {
		change(&ch)
	}
	c.Charter = proof.SignedCharter{Charter: ch, Anchor: c.net.Epoch(ch.Hash())[0]}
}

func (c *liveCohort) tell(t *testing.T, seats ...int) {
	for _, seat := range seats {
		if err := c.members[seat].Learn(c.route()); err != nil {
			t.Fatal(err)
		}
	}
}

func (c *liveCohort) disown(t *testing.T, seats ...int) {
	for _, seat := range seats {
		if err := c.members[seat].Store.Disown(); err != nil {
			t.Fatal(err)
		}
	}
}

var everySeat = []int{0, 1, 2, 3, 4, 5, 6}

func TestAReadIsFreshThroughAHandoverOnlyByMembersWhoHaveStayed(t *testing.T) {
	next := func(change func(*proof.Charter)) func(*testing.T, *liveCohort) {
		return func(t *testing.T, c *liveCohort) { c.nextTerm(change); c.tell(t, everySeat...) }
	}
	for name, test := range map[string]struct {
		happen func(*testing.T, *liveCohort)
		fresh  bool
	}{
		"one seat changes hands": {next(nil), true},
		"two terms in a row":     {func(t *testing.T, c *liveCohort) { next(nil)(t, c); next(nil)(t, c) }, true},
		"some hear of it late": {func(t *testing.T, c *liveCohort) {
			c.nextTerm(nil)
			c.tell(t, 0, 1, 2, 3)
			c.after(10*time.Millisecond, func() { c.tell(t, 4, 5, 6) })
		}, true},
		"some never hear of it":     {func(t *testing.T, c *liveCohort) { c.nextTerm(nil); c.tell(t, 0, 1, 2, 3) }, false},
		"a term between is unseen":  {func(t *testing.T, c *liveCohort) { c.nextTerm(nil); next(nil)(t, c) }, false},
		"only four stay":            {next(func(ch *proof.Charter) { ch.Members[1].VotingKey[0]++; ch.Members[2].Store[0]++ }), false},
		"the prefix is another":     {next(func(ch *proof.Charter) { ch.Prefix, _ = ch.Prefix.Halves() }), false},
		"the gap is another":        {next(func(ch *proof.Charter) { ch.Gap = proof.Gap{To: 1} }), false},
		"the old leases have ended": {func(t *testing.T, c *liveCohort) { next(nil)(t, c); c.sleep(1000 * time.Hour) }, false},
		"they were never ready since": {func(t *testing.T, c *liveCohort) {
			c.nextTerm(nil)
			next(nil)(t, c)
			for _, m := range c.members {
				m.Lease(c.Charter.Prefix, c.Charter.Term, 1000*time.Hour)
			}
			next(nil)(t, c)
		}, false},
		"they know of a split": {func(t *testing.T, c *liveCohort) {
			next(nil)(t, c)
			whole := c.Charter
			next(func(ch *proof.Charter) { _, ch.Prefix = ch.Prefix.Halves() })(t, c)
			c.Charter = whole
		}, false},
		"two have new stores before": {func(t *testing.T, c *liveCohort) {
			c.disown(t, 1, 2)
			next(func(ch *proof.Charter) {
				ch.Members[1].Store, ch.Members[2].Store = c.members[1].Store.ID(), c.members[2].Store.ID()
			})(t, c)
		}, false},
		"two have new stores after": {func(t *testing.T, c *liveCohort) { next(nil)(t, c); c.disown(t, 1, 2) }, false},
		"two have lost the record": {func(t *testing.T, c *liveCohort) {
			next(nil)(t, c)
			for seat := 1; seat <= 2; seat++ {
				s := c.members[seat].Store
				entries, _ := s.Scan(proof.Prefix{}, proof.Ref{}, 1)
				p, _ := s.Proof(entries[0].Ref)
				c.disks[seat].Corrupt(p.Votes.Signatures[0][:])
				if _, err := s.Proof(entries[0].Ref); err == nil {
					t.Fatal("the proof is still there")
				}
			}
		}, false},
		"the members have stopped": {func(t *testing.T, c *liveCohort) {
			next(nil)(t, c)
			_, _ = c.members[1].Stop(), c.members[2].Stop()
		}, false},
		"they were not in the last": {func(t *testing.T, c *liveCohort) {
			members := c.Charter.Members
			next(func(ch *proof.Charter) { ch.Members[1].VotingKey[0]++; ch.Members[2].VotingKey[0]++ })(t, c)
			next(func(ch *proof.Charter) { copy(ch.Members[1:], members[1:]) })(t, c)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c, block := newLiveCohort(t), "atlas"
			for low, _ := (proof.Prefix{}).Halves(); !low.Contains(c.block(block)); {
				block += "+"
			}
			saved := c.save(t, block, []byte("maps"))
			test.happen(t, c)
			got, err := c.client().Read(c.link(), quorum.Read{Block: c.block(block)})
			if err != nil || got.Ref() != saved.Ref() || got.Fresh != test.fresh || (got.Caveat().Err() == nil) != test.fresh {
				t.Errorf("read %v with %+v, %v; want %v, and fresh: %v", got.Revision(), got.Marks, err, saved.Revision(), test.fresh)
			}
		})
	}
}

func TestMembersWhoHaveStayedTakeNoWriteAndVouchForNoNamedRevision(t *testing.T) {
	c := newLiveCohort(t)
	client := c.client()
	saved, err := client.Write(c.link(), c.write("atlas", []byte("maps")))
	if err != nil {
		t.Fatal(err)
	}
	c.nextTerm(nil)
	c.tell(t, everySeat...)
	if _, err := client.Read(c.link(), quorum.Read{Block: c.block("globe")}); !errors.Is(err, quorum.ErrAbsent) {
		t.Errorf("a block that was never written: %v, want absent", err)
	}
	if _, err := client.Write(c.link(), c.write("atlas", []byte("charts"))); !errors.Is(err, quorum.ErrRefused) {
		t.Errorf("a write after that read: %v, want it refused with nothing signed", err)
	}
	if _, err := client.Read(c.link(), quorum.Read{Block: c.block("atlas"), Revision: saved.Revision().Next()}); !errors.Is(err, quorum.ErrRefused) {
		t.Errorf("a revision that was never written: %v, want a refusal", err)
	}
}

// showProof has a member answer for a proof with another, or with none.
func (c *liveCohort) showProof(seat int, shown func(proof.Proof) *proof.Proof, claim func(*wire.Head, *proof.Proof)) {
	c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
		q, isQuery := request.(*wire.Query)
		if !isQuery {
			respond(wire.Fail(wire.ErrMissing))
			return
		}
		head := overTheWire(c.members[seat].Handle(proof.Key{}, &wire.Query{Block: q.Block, WithProof: true})).(*wire.Head)
		p := shown(head.Copy.Proof)
		if head.Copy = nil; claim != nil {
			claim(head, p)
		}
		if q.WithProof && p != nil {
			head.Copy = &wire.Copy{Proof: *p}
		} else if q.WithProof && claim == nil {
			respond(wire.Fail(wire.ErrMissing))
			return
		}
		respond(head)
	}
}

func (c *liveCohort) forge(seat int) {
	c.showProof(seat, func(p proof.Proof) *proof.Proof { p.Proposal.Revision.Seq++; return &p },
		func(h *wire.Head, p *proof.Proof) { h.Revision, h.Hash = p.Proposal.Revision, p.Proposal.Hash() })
}

func (c *liveCohort) inflate(seat int) {
	c.showProof(seat, func(proof.Proof) *proof.Proof { return nil }, func(h *wire.Head, _ *proof.Proof) { h.Revision.Seq++ })
}

func TestALiarThatIsCaughtCannotKeepAReadFromBeingFresh(t *testing.T) {
	for name, test := range map[string]struct {
		happen func(*liveCohort)
		fresh  bool
	}{
		"two are dead, and one forges":   {func(c *liveCohort) { c.silence(0, 1); c.forge(2) }, true},
		"two are dead, and one inflates": {func(c *liveCohort) { c.silence(0, 1); c.inflate(2) }, true},
		"two are dead, and two lie":      {func(c *liveCohort) { c.silence(0, 1); c.forge(2); c.inflate(3) }, true},
		"in a handover":                  {func(c *liveCohort) { c.nextTerm(nil); c.tell(t, everySeat...); c.silence(1); c.forge(2) }, true},
		"three are dead":                 {func(c *liveCohort) { c.silence(0, 1, 2); c.forge(3) }, false},
		"more lie than may":              {func(c *liveCohort) { c.forge(0); c.forge(1); c.inflate(2) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newLiveCohort(t)
			saved := c.save(t, "atlas", []byte("maps"))
			test.happen(c)
			for range 7 { // each asks others for the bytes
				got, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas")})
				if err != nil || got.Ref() != saved.Ref() || got.Fresh != test.fresh || (got.Caveat().Err() == nil) != test.fresh {
					t.Fatalf("read %v with %+v, %v; want %v, and fresh: %v", got.Revision(), got.Marks, err, saved.Revision(), test.fresh)
				}
				c.sleep(time.Second + time.Microsecond)
			}
		})
	}
}

// Two members have missed a saved write, two deny it and two are dead. So all rests on the one who names it.
func TestAnHonestMemberThatCannotProveItsHeadIsNeverCountedAgainstIt(t *testing.T) {
	spoil := func(change func(*proof.Proof)) func(*testing.T, *liveCohort, proof.Ref) {
		return func(_ *testing.T, c *liveCohort, _ proof.Ref) {
			c.showProof(4, func(p proof.Proof) *proof.Proof { change(&p); return &p }, nil)
		}
	}
	for name, trouble := range map[string]func(*testing.T, *liveCohort, proof.Ref){
		"it cannot find the proof": func(_ *testing.T, c *liveCohort, _ proof.Ref) {
			c.showProof(4, func(proof.Proof) *proof.Proof { return nil }, nil)
		},
		"it is slow with the proof": func(_ *testing.T, c *liveCohort, _ proof.Ref) {
			c.fronts[c.id(4)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
				if q, ok := request.(*wire.Query); ok && !q.WithProof {
					respond(honest())
				}
			}
		},
		"its disk has spoiled the proof": func(t *testing.T, c *liveCohort, ref proof.Ref) {
			p, err := c.members[4].Store.Proof(ref)
			if err != nil || !c.disks[4].Corrupt(p.Votes.Signatures[0][:]) {
				t.Fatal("the proof was not found:", err)
			}
			c.fronts[c.id(4)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
				if q, ok := request.(*wire.Query); ok && !q.WithProof { // as if that came before the damage was found
					respond(&wire.Head{Standing: c.standing(), Revision: ref.Revision, Hash: ref.Hash, Size: p.Proposal.Size, Held: true})
				} else if ok && !q.TakesCaches {
					respond(honest())
				}
			}
		},
		"it leaves the proof to caches": func(_ *testing.T, c *liveCohort, _ proof.Ref) {
			c.fronts[c.id(4)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
				if q, ok := request.(*wire.Query); ok && q.TakesCaches {
					q.WithProof = false
					respond(honest())
				} else {
					respond(wire.Fail(wire.ErrBusy))
				}
			}
		},
		"its index points at an older proof": func(_ *testing.T, c *liveCohort, ref proof.Ref) {
			older := c.members[5].Handle(proof.Key{}, &wire.Query{Block: ref.Block, WithProof: true}).(*wire.Head).Copy.Proof
			c.showProof(4, func(proof.Proof) *proof.Proof { return &older }, nil)
		},
		"it knows newer stewards":  spoil(func(p *proof.Proof) { p.Charter.Anchor.Epoch.Council++ }),
		"its stamp is of no use":   spoil(func(p *proof.Proof) { p.Stamp = new(proof.Stamp) }),
		"two votes are damaged":    spoil(func(p *proof.Proof) { p.Votes.Signatures[0][0]++; p.Votes.Signatures[1][0]++ }),
		"the signers are damaged":  spoil(func(p *proof.Proof) { p.Votes.Signers ^= 1 }),
		"the proposal is damaged":  spoil(func(p *proof.Proof) { p.Proposal.Size++ }),
		"it has the wrong charter": spoil(func(p *proof.Proof) { slices.Reverse(p.Charter.Members) }),
	} {
		t.Run(name, func(t *testing.T) {
			c := newLiveCohort(t)
			old := c.save(t, "atlas", []byte("draft"))
			c.silence(5, 6)
			saved := c.save(t, "atlas", []byte("final"))
			clear(c.fronts)
			for seat := range 2 {
				c.fronts[c.id(seat)] = func(request wire.Message, _ func() wire.Message, respond func(wire.Message)) {
					respond(c.handle(5, proof.Key{}, request))
				}
			}
			c.silence(2, 3)
			trouble(t, c, saved.Ref())
			askedAgain, front := false, c.fronts[c.id(4)]
			c.fronts[c.id(4)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
				askedAgain = askedAgain || rpc.Is[*wire.Query](request) && request.(*wire.Query).WithProof && !request.(*wire.Query).TakesCaches
				front(request, honest, respond)
			}
			got, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas")})
			if err != nil || got.Ref() != old.Ref() || got.Fresh || !askedAgain {
				t.Errorf("read %v with %+v, %v; want %v, unconfirmed; the member was asked again: %v", got.Revision(), got.Marks, err, old.Revision(), askedAgain)
			}
		})
	}
}
