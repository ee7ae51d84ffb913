package quorum_test

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// An unconfirmed tombstone ends in a refusal, so every orderly restart of a member would otherwise cost some reads.
func TestAReadOfADeletedBlockWaitsOutAShortHandover(t *testing.T) {
	for closedFor, settles := range map[time.Duration]bool{300 * time.Millisecond: true, time.Hour: false} {
		c := newLiveCohort(t)
		deletion := c.write("atlas", nil)
		deletion.Change.Deleted = true
		if _, err := c.client().Write(c.link(), deletion); err != nil {
			t.Fatal(err)
		}
		began := c.now
		for seat := range c.members {
			c.fronts[c.id(seat)] = func(_ wire.Message, honest func() wire.Message, respond func(wire.Message)) {
				reply := honest()
				if head, ok := reply.(*wire.Head); ok {
					head.Open = c.now.Sub(began) >= closedFor
				}
				respond(reply)
			}
		}
		link := c.link()
		reading, err := c.client().Read(link, quorum.Read{Block: c.block("atlas")})
		if took := c.now.Sub(began); err != nil || reading.Settled != settles || settles && took > 3*time.Second || !settles && !c.now.Equal(link.end) {
			t.Errorf("with no term for %v, the read took %v, and is settled: %v; %v", closedFor, took, reading.Settled, err)
		}
	}
}

// A log begins with a read, which must leave it some time.
func TestTheLogOfADeletedBlockIsListedWhileNoTermIsOpen(t *testing.T) {
	c := newLiveCohort(t)
	c.saveTombstone(t)
	for seat := range c.members {
		c.fronts[c.id(seat)] = func(_ wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			reply := honest()
			if head, ok := reply.(*wire.Head); ok {
				head.Open = false
			}
			respond(reply)
		}
	}
	began := c.now
	if log, _, err := c.client().Log(c.link(), c.block("atlas"), proof.Revision{}); len(log) == 0 || c.now.Sub(began) > 3*time.Second {
		t.Errorf("%d revisions after %v: %v", len(log), c.now.Sub(began), err)
	}
}

func TestAReadOfADeletedBlockWaitsLongOnlyIfAHandoverCanEnd(t *testing.T) {
	for _, want := range []struct {
		closedFor, within     time.Duration
		stewardsDown, settles bool
	}{
		{time.Hour, 3 * time.Second, true, false},
		{1500 * time.Millisecond, 3 * time.Second, true, true},
		{25 * time.Second, 28 * time.Second, false, true},
	} {
		c := newLiveCohort(t)
		c.saveTombstone(t)
		began := c.now
		for seat := range c.members {
			c.fronts[c.id(seat)] = func(_ wire.Message, honest func() wire.Message, respond func(wire.Message)) {
				reply := honest()
				if head, ok := reply.(*wire.Head); ok {
					head.Open = c.now.Sub(began) >= want.closedFor
				}
				respond(reply)
			}
		}
		link := &liveLink{c: c, end: began.Add(time.Minute)}
		reading, err := c.client().Read(link, quorum.Read{Block: c.block("atlas"), StewardsDown: func() bool { return want.stewardsDown }})
		if took := c.now.Sub(began); err != nil || reading.Settled != want.settles || took > want.within {
			t.Errorf("%+v: the read took %v, and is settled: %v; %v", want, took, reading.Settled, err)
		}
	}
}
