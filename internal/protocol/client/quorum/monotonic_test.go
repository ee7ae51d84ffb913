package quorum_test

import (
	"errors"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// readTwiceAfterAWriterDies has a proof reach one member, which falls silent between two fresh reads.
// If the others stay deaf, they get that proof from no reader either.
func readTwiceAfterAWriterDies(t *testing.T, stayDeaf bool) {
	c := newLiveCohort(t)
	c.save(t, "atlas", []byte("first edition"))
	for seat := 1; seat < len(c.members); seat++ {
		c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			if _, isProof := request.(*wire.Publish); !isProof {
				respond(honest())
			}
		}
	}
	if _, err := c.client().Write(c.link(), c.write("atlas", []byte("second edition"))); err == nil {
		t.Fatal("the write is saved")
	}
	if !stayDeaf {
		clear(c.fronts)
	}
	first, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas")})
	if err != nil || string(first.Bytes) != "second edition" || !first.Fresh && !stayDeaf {
		t.Fatalf("the first read gives %q, fresh %v: %v", first.Bytes, first.Fresh, err)
	}
	c.silence(0)
	second, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas")})
	if err != nil {
		t.Fatal(err)
	}
	if first.Fresh && second.Fresh && first.Revision().After(second.Revision()) {
		t.Errorf("a fresh read goes back from %v to %v", first.Revision(), second.Revision())
	}
}

func TestAFreshReadIsNoOlderThanTheOneBefore(t *testing.T) { readTwiceAfterAWriterDies(t, false) }

func TestAFreshReadIsNoOlderThanOneThatCouldNotHandOnItsProof(t *testing.T) {
	readTwiceAfterAWriterDies(t, true)
}

// answerPublishes has some members give one reply to every proof that they are sent.
func (c *liveCohort) answerPublishes(reply wire.Message, seats ...int) {
	for _, seat := range seats {
		c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			if rpc.Is[*wire.Publish](request) {
				respond(reply)
			} else {
				respond(honest())
			}
		}
	}
}

// Five members have saved the write. One of them is down, and the other two can store nothing.
func TestACertificateMakesAReadFreshThoughItsProofCannotBeHandedOn(t *testing.T) {
	c := newLiveCohort(t)
	c.answerPublishes(wire.Fail(wire.ErrFull), 5, 6)
	saved := c.save(t, "atlas", []byte("first edition"))
	c.silence(0)
	began := c.now
	got, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas"), Strict: true})
	if took := c.now.Sub(began); err != nil || got.Ref() != saved.Ref() || c.holders(saved.Ref()) != 5 || took > time.Second {
		t.Errorf("read %v after %v, with %d holders: %v", got.Revision(), took, c.holders(saved.Ref()), err)
	}
}

// Two liars show a proof that the others cannot take, and vouch for it with the certificate of another revision.
func TestNoReadOrLogIsConfirmedOnTheWordOfLiars(t *testing.T) {
	for _, deleted := range []bool{false, true} {
		c := newLiveCohort(t)
		certificate, err := c.members[0].Store.Certificate(c.save(t, "atlas", []byte("first edition")).Ref())
		if err != nil {
			t.Fatal(err)
		}
		c.answerPublishes(wire.Fail(wire.ErrFull), 2, 3, 4, 5, 6)
		w := c.write("atlas", nil)
		w.Change.Deleted = deleted
		if _, err := c.client().Write(c.link(), w); err == nil {
			t.Fatal("the write is saved")
		}
		top, _ := c.members[0].Store.Top(c.block("atlas"))
		certificate.Ref = top.Newest.Ref
		c.answerPublishes(&wire.Settled{Standing: c.standing(), Keeps: true, Certificate: certificate}, 0, 1)

		q := quorum.Read{Block: c.block("atlas")}
		if got, err := c.client().Read(c.link(), q); err != nil || got.Ref() != top.Newest.Ref || got.Fresh || got.Settled {
			t.Errorf("deleted %v: read %v, fresh %v, settled %v: %v", deleted, got.Revision(), got.Fresh, got.Settled, err)
		}
		q.Strict = true
		if got, err := c.client().Read(c.link(), q); !errors.Is(err, quorum.ErrRefused) {
			t.Errorf("deleted %v: a strict read gives %v: %v", deleted, got.Revision(), err)
		}
		if log, _, err := c.client().Log(c.link(), q.Block, proof.Revision{}); len(log) != 2 || !errors.Is(err, quorum.ErrUnconfirmed) {
			t.Errorf("deleted %v: the log has %d revisions: %v", deleted, len(log), err)
		}
	}
}

// Every member shows the proof, and none has synced it.
func TestWhatAFreshReadHasReturnedOutlastsAPowerCut(t *testing.T) {
	c := newLiveCohort(t)
	content := []byte("first edition")
	p := c.Commit("atlas", 1, content)
	for _, m := range c.members {
		if _, err := m.Accept(p, content); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := c.client().Read(c.link(), quorum.Read{Block: p.Proposal.Block()}); err != nil || !got.Fresh {
		t.Fatalf("read %v, fresh %v: %v", got.Revision(), got.Fresh, err)
	}
	kept := 0
	for _, disk := range c.disks {
		disk.Crash()
		if _, err := disk.Open().Entry(p.Proposal.Ref()); err == nil {
			kept++
		}
	}
	if kept < c.net.Genesis.Threshold {
		t.Errorf("%d members have kept it", kept)
	}
}

func TestTheBareProofOfASupersededRevisionIsNotSaidToBeKept(t *testing.T) {
	c := newLiveCohort(t)
	m, older, newer := c.members[0], c.Commit("atlas", 1, []byte("first")), c.Commit("atlas", 2, []byte("second"))
	keeps := func(p *proof.Proof) bool {
		settled, ok := m.Handle(proof.Key{}, &wire.Publish{Copy: wire.Copy{Proof: *p}, Settle: true}).(*wire.Settled)
		return ok && settled.Keeps && settled.Standing == c.standing()
	}
	if !keeps(older) || !keeps(newer) {
		t.Error("it does not keep the proof of its newest revision")
	}
	if keeps(older) {
		t.Error("it is said to be kept, though its bytes may have expired")
	}
	if _, err := m.Accept(older, []byte("first")); err != nil || !keeps(older) {
		t.Errorf("it is not said to be kept with its bytes: %v", err)
	}
}

func TestAReadOfASavedRevisionHandsNothingOn(t *testing.T) {
	c := newLiveCohort(t)
	c.save(t, "atlas", []byte("first edition"))
	c.answerPublishes(wire.Fail(wire.ErrInternal), 0, 1, 2, 3, 4, 5, 6)
	if got, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas")}); err != nil || !got.Fresh {
		t.Errorf("read %v, fresh %v: %v", got.Revision(), got.Fresh, err)
	}
}
