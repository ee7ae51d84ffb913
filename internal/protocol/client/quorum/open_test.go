package quorum_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// leaveUnfinished has every member vote for a write of 1 MiB on top of parent, whose proof is never published.
func (c *liveCohort) leaveUnfinished(t *testing.T, parent proof.Verified) {
	data := bytes.Repeat([]byte("x"), proof.MaxBlockBytes)
	left := &wire.Propose{Proposal: *c.Propose("atlas", parent.Revision().Seq+1, data), Bytes: data}
	for seat := range c.members {
		if reply := c.handle(seat, proof.Key{}, left); !rpc.Is[*wire.Vote](reply) {
			t.Fatalf("seat %d did not vote: %v", seat, reply)
		}
	}
}

// writeBehind makes a small conditional write. A conflict is no error, since it shows that the unfinished write is out of the way.
func (c *liveCohort) writeBehind(parent proof.Verified) error {
	w := c.write("atlas", []byte("new"))
	w.Change.Conditional, w.Change.Parent = true, parent.Revision()
	if _, err := c.client().Write(c.link(), w); !errors.Is(err, quorum.ErrConflict) {
		return err
	}
	return nil
}

func (c *liveCohort) saveTombstone(t *testing.T) {
	deletion := c.write("atlas", nil)
	deletion.Change.Deleted = true
	if _, err := c.client().Write(c.link(), deletion); err != nil {
		t.Fatal(err)
	}
	c.sleep(time.Second)
}

func TestAnUnfinishedWriteDoesNotBlockOneThatFitsTheQuota(t *testing.T) {
	if knownbug.Open(t, "writes-464", "three bytes are refused: .*quota") {
		return
	}
	c := newLiveCohort(t)
	first := c.save(t, "atlas", []byte("first edition"))
	c.leaveUnfinished(t, first)
	for _, m := range c.members {
		m.MayWrite = func(_ *proof.Bid, change *proof.Change) error {
			if change != nil && change.Size > 500_000 { // which is what the quota has left
				return wire.ErrQuota
			}
			return nil
		}
	}
	if err := c.writeBehind(first); err != nil {
		t.Errorf("three bytes are refused: %v", err)
	}
}

func TestAnUnfinishedWriteIsFetchedAboutOnce(t *testing.T) {
	if knownbug.Open(t, "writes-465", "MiB were downloaded") {
		return
	}
	c, downloaded := newLiveCohort(t), 0
	first := c.save(t, "atlas", []byte("first edition"))
	c.leaveUnfinished(t, first)
	for seat := range c.members {
		c.fronts[c.id(seat)] = func(_ wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			reply := honest()
			downloaded += len(wire.Append(nil, reply))
			respond(reply)
		}
	}
	if err := c.writeBehind(first); err != nil {
		t.Fatal(err)
	}
	if downloaded > 3*proof.MaxBlockBytes {
		t.Errorf("%d MiB were downloaded to get past a write of one", downloaded>>20)
	}
}

// The near writer saves the block twenty times a second, each time with a revision from its clock.
func TestANearWriterDoesNotStarveADistantOne(t *testing.T) {
	c := newLiveCohort(t)
	for seat := range c.trips {
		c.trips[seat] = 300 * time.Millisecond
	}
	var writeNearby func()
	writeNearby = func() {
		p := c.Propose("atlas", uint64(c.now.Sub(c.Charter.Anchor.Epoch.Time.Std()).Microseconds()), nil)
		votes := 0
		for seat := range c.members {
			if rpc.Is[*wire.Vote](c.handle(seat, proof.Key{}, &wire.Propose{Proposal: *p})) {
				votes++
			}
		}
		if votes >= c.net.Genesis.Threshold {
			proven := c.Prove(p)
			for _, r := range c.repairers {
				if _, err := r.Accept(proven, nil); err != nil {
					t.Fatal(err)
				}
			}
		}
		c.after(50*time.Millisecond, writeNearby)
	}
	writeNearby()
	if _, err := c.client().Write(c.link(), c.write("atlas", []byte("from afar"))); err != nil {
		t.Errorf("the distant write failed: %v", err)
	}
}

// A handover that needs a member that has crashed waits out a lease.
func TestAReadOfADeletedBlockWaitsForAHandoverAsLongAsItsCallerAllows(t *testing.T) {
	c := newLiveCohort(t)
	c.saveTombstone(t)
	began := c.now
	for seat := range c.members {
		c.fronts[c.id(seat)] = func(_ wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			reply := honest()
			if head, ok := reply.(*wire.Head); ok {
				head.Open = c.now.Sub(began) >= 25*time.Second
			}
			respond(reply)
		}
	}
	link := &liveLink{c: c, end: began.Add(time.Minute)}
	if reading, err := c.client().Read(link, quorum.Read{Block: c.block("atlas")}); err != nil || !reading.Settled {
		t.Errorf("the read had a minute, and gave up after %v: %v", c.now.Sub(began), err)
	}
}

// All the old members have left, and still run. Their successors have the proof, and have yet to fetch the bytes.
func TestABlockIsReadWhileOnlyItsLeaversHaveTheBytes(t *testing.T) {
	net, data := prooftest.New(5, 7), []byte("first edition")
	old, now := net.Seat(proof.Prefix{}), net.Seat(proof.Prefix{})
	p := old.Commit("atlas", 1, data)
	link := rpctest.NewLink(net.Now.Std(), 30*time.Second, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		served, left := &wire.Copy{Proof: *p}, old.Charter.Seat(to.ID) >= 0
		if left {
			served.Bytes = data
		}
		switch request.(type) {
		case *wire.Locate:
			return &wire.Located{Route: routeTo(now)}, hop
		case *wire.Query:
			standing := wire.Standing{Term: now.Charter.Term, Open: !left}
			return &wire.Head{Standing: standing, Revision: p.Proposal.Revision, Hash: p.Proposal.Hash(), Size: p.Proposal.Size, Held: left, Copy: served}, hop
		case *wire.Fetch:
			return served, hop
		case *wire.AskSample:
			return &wire.Sample{Former: routeTo(old).Contacts()}, hop
		}
		return wire.Fail(wire.ErrMissing), hop
	})
	reader := quorum.NewClient(net.Verifier(), 8, nil)
	_, _ = reader.Learn(routeTo(now))
	if reading, err := reader.Read(link, quorum.Read{Block: p.Proposal.Block()}); err != nil || !bytes.Equal(reading.Bytes, data) {
		t.Errorf("seven leavers have the bytes, and the read gives %v", err)
	}
}

// The two honest members are out of reach during the write.
func TestAWriteThatFiveBadMembersAcknowledgeIsNotLost(t *testing.T) {
	if knownbug.Limit(t, "writes-470", "is called saved, and no honest member has it") {
		return
	}
	c := newLiveCohort(t)
	c.silence(5, 6)
	saved, err := c.client().Write(c.link(), c.write("atlas", []byte("first edition")))
	if err != nil {
		return // nothing was promised
	}
	for _, m := range c.members[:5] {
		if err := m.Store.Remove(saved.Ref()); err != nil {
			t.Fatal(err)
		}
	}
	clear(c.fronts)
	if c.sleep(time.Minute); c.holders(saved.Ref()) == 0 {
		t.Error("the write is called saved, and no honest member has it")
	}
}

// The reader still has the route of a term that has closed. Five of its members lie with the writer's help, and the other two are gone.
func TestFormerMembersCannotPassOffAForgeryAsFresh(t *testing.T) {
	if knownbug.Limit(t, "reads-482", "the forgery is read as fresh") {
		return
	}
	net := prooftest.New(5, 7)
	net.Closes = true
	old, now := net.Seat(proof.Prefix{}), net.Seat(proof.Prefix{})
	net.Horizon.From = now.Charter.Term
	saved, forged := now.Commit("atlas", 1, nil), old.Commit("atlas", 9, nil)
	link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		switch seat := old.Charter.Seat(to.ID); {
		case seat < 0:
			return serving(now, saved, request), hop
		case seat >= 5:
			return nil, rpctest.Never
		}
		reply := serving(old, forged, request)
		if head, ok := reply.(*wire.Head); ok {
			head.Horizon = old.Charter.Term
		}
		return reply, hop
	})
	reader := quorum.NewClient(net.Verifier(), 8, nil)
	_, _ = reader.Learn(routeTo(old))
	reading, err := reader.Read(link, quorum.Read{Block: forged.Proposal.Block()})
	if err == nil && reading.Ref() == forged.Proposal.Ref() && reading.Fresh && !reading.Unsure && reading.Verdict() != proof.Unanchored {
		t.Errorf("the forgery is read as fresh and %v", reading.Verdict())
	}
}
