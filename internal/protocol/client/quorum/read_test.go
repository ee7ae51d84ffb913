package quorum_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// interruptedWrite leaves what a writer does that is stopped between its two rounds: every member has
// voted and has the bytes, and none has the proof. Seat 6, the only liar and the nearest member, has put the proof together
// by sending the proposal round again. It shows that in the requests for which shows is true, and never sends the bytes.
func interruptedWrite(t *testing.T, c *liveCohort, name string, shows func(wire.Message) bool) {
	data := []byte("cut short")
	proposal := c.Propose(name, uint64(c.now.Sub(c.net.Now.Std()).Microseconds()), data)
	p := &proof.Proof{Proposal: *proposal, Charter: c.Charter}
	for seat := range c.members {
		vote, ok := c.handle(seat, proof.Key{}, &wire.Propose{Proposal: *proposal, Bytes: data}).(*wire.Vote)
		if !ok {
			t.Fatal("no vote")
		}
		if seat < c.net.Genesis.Threshold {
			p.Votes.Add(seat, vote.Signature)
		}
	}
	c.trips[6] = 2 * time.Millisecond
	c.fronts[c.id(6)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
		if !shows(request) {
			respond(honest())
			return
		}
		switch r := request.(type) {
		case *wire.Query:
			respond(&wire.Head{Standing: c.standing(), Revision: proposal.Revision, Hash: proposal.Hash(), Size: proposal.Size})
		case *wire.Fetch:
			if r.Ref == proposal.Ref() {
				respond(&wire.Copy{Proof: *p})
			} else {
				respond(honest())
			}
		case *wire.Log:
			respond(&wire.Proofs{Proofs: []proof.Proof{*p}})
		default:
			respond(honest())
		}
	}
	c.sleep(time.Second)
}

func always(wire.Message) bool { return true }

// thrice makes a call three times, a minute apart, and fails the test unless one of them succeeds.
func thrice(t *testing.T, c *liveCohort, call func() error) {
	t.Helper()
	var failures []error
	for range 3 {
		err := call()
		if err == nil {
			return
		}
		failures = append(failures, err)
		c.sleep(time.Minute)
	}
	t.Errorf("six honest members are up, and have the bytes, but every try fails:\n%v", errors.Join(failures...))
}

// A prune begins with a strict read.
func TestOneLiarWithTheProofOfAnInterruptedWriteCannotStopStrictReads(t *testing.T) {
	c := newLiveCohort(t)
	c.save(t, "atlas", []byte("first edition"))
	interruptedWrite(t, c, "atlas", always)
	thrice(t, c, func() error {
		_, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas"), Strict: true})
		return err
	})
}

func TestOneLiarWithTheProofOfAnInterruptedFirstWriteCannotStopAllReads(t *testing.T) {
	c := newLiveCohort(t)
	interruptedWrite(t, c, "atlas", always)
	thrice(t, c, func() error {
		if _, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas")}); !errors.Is(err, quorum.ErrAbsent) {
			return err
		}
		return nil
	})
}

// The package client raises its floor to the first revision in a log.
func TestOneLiarsLogCannotRaiseAFloorBeyondAllThatTheCohortServes(t *testing.T) {
	c := newLiveCohort(t)
	c.save(t, "atlas", []byte("first edition"))
	interruptedWrite(t, c, "atlas", func(request wire.Message) bool {
		_, isLog := request.(*wire.Log)
		return isLog
	})
	client := c.client()
	log, _, err := client.Log(c.link(), c.block("atlas"), proof.Revision{})
	if err != nil {
		t.Fatal(err)
	}
	thrice(t, c, func() error {
		_, err := client.Read(c.link(), quorum.Read{Block: c.block("atlas"), Floor: log[0].Revision()})
		return err
	})
}

// Fresh means at least as new as every write saved before the read began.
func TestAReadOfAReplacedRevisionIsNotFresh(t *testing.T) {
	c := newLiveCohort(t)
	old := c.save(t, "atlas", []byte("first edition"))
	newest := c.save(t, "atlas", []byte("second edition"))
	for _, strict := range []bool{false, true} {
		reading, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas"), Revision: old.Revision(), Strict: strict})
		if err == nil && reading.Fresh {
			t.Errorf("strict %v: revision %v is called fresh, though %v was saved before the read", strict, reading.Revision(), newest.Revision())
		}
	}
}

func TestAStrictReadOfARevisionSucceedsOnlyWhileItIsTheNewest(t *testing.T) {
	c := newLiveCohort(t)
	q := quorum.Read{Block: c.block("atlas"), Revision: c.save(t, "atlas", []byte("first edition")).Revision(), Strict: true}
	if reading, err := c.client().Read(c.link(), q); err != nil || !reading.Fresh || string(reading.Bytes) != "first edition" {
		t.Errorf("the newest revision is %q, fresh %v: %v", reading.Bytes, reading.Fresh, err)
	}
	c.save(t, "atlas", []byte("second edition"))
	if _, err := c.client().Read(c.link(), q); !errors.Is(err, quorum.ErrRefused) {
		t.Errorf("once it has been replaced: %v", err)
	}
}

func TestARevisionThatAClientHasSeenIsAbsentOnlyOnceItIsPruned(t *testing.T) {
	c := newLiveCohort(t)
	first := c.save(t, "atlas", []byte("first edition")).Revision()
	lost, never := proof.Revision{Term: first.Term, Seq: first.Seq + 2}, proof.Revision{Term: first.Term, Seq: first.Seq + 1}
	expect := func(asked, floor proof.Revision, want error) {
		t.Helper()
		if _, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas"), Revision: asked, Floor: floor}); !errors.Is(err, want) {
			t.Errorf("revision %v, with the floor %v: %v; want %v", asked, floor, err, want)
		}
	}
	write := func(change func(*proof.Change)) proof.Revision {
		w := c.write("atlas", []byte("a later edition"))
		change(&w.Change)
		saved, err := c.client().Write(c.link(), w)
		if c.sleep(time.Second); err != nil {
			t.Fatal(err)
		}
		return saved.Revision()
	}
	expect(first, lost, nil)
	expect(lost, lost, quorum.ErrRefused)
	expect(never, lost, quorum.ErrRefused)

	later := write(func(change *proof.Change) { change.Parent = lost })
	expect(lost, lost, quorum.ErrRefused)
	expect(lost, later, quorum.ErrRefused)
	expect(never, later, quorum.ErrNoRevision)

	write(func(change *proof.Change) { change.Conditional, change.Parent, change.KeepFrom = true, later, later })
	expect(lost, lost, quorum.ErrNoRevision)
}

func TestAReadThatRunsOutOfTimeInAFetchDoesNotSayThatNobodyServesTheBytes(t *testing.T) {
	for _, size := range []int{100, 900_000} {
		c := newLiveCohort(t)
		c.save(t, "atlas", make([]byte, size))
		for seat := range c.members {
			c.fronts[c.id(seat)] = func(_ wire.Message, honest func() wire.Message, respond func(wire.Message)) {
				if reply := honest(); wire.ContentBytes(reply) > 0 {
					c.after(2*time.Second, func() { respond(reply) })
				} else {
					respond(reply)
				}
			}
		}
		_, err := c.client().Read(&liveLink{c: c, end: c.now.Add(time.Second)}, quorum.Read{Block: c.block("atlas")})
		if !errors.Is(err, quorum.ErrRefused) || !strings.Contains(err.Error(), "still being fetched") {
			t.Errorf("%d bytes: %v", size, err)
		}
	}
}
