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

// Two members are full, which is no more than can be lying, and one is dead.
func TestAWriteThatFailsNamesTheMembersWhoseDisksAreFull(t *testing.T) {
	for _, size := range []int{100, proof.MaxBlockBytes} {
		c := newLiveCohort(t)
		members := c.Charter.Members
		for _, m := range members[:2] {
			c.fronts[m.ID] = func(_ wire.Message, _ func() wire.Message, respond func(wire.Message)) {
				respond(wire.Fail(wire.ErrFull))
			}
		}
		c.fronts[members[2].ID] = func(wire.Message, func() wire.Message, func(wire.Message)) {}
		_, err := c.client().Write(c.link(), c.write("atlas", make([]byte, size)))
		if !errors.Is(err, quorum.ErrRefused) || errors.Is(err, quorum.ErrForbidden) {
			t.Fatalf("%d bytes: %v", size, err)
		}
		_, named, _ := strings.Cut(err.Error(), "disks are full")
		for seat, m := range members {
			if strings.Contains(named, m.ID.Short()) != (seat < 2) {
				t.Errorf("%d bytes, seat %d: %v", size, seat, err)
			}
		}
	}
}

// The honest members have refused a proposal as too large for the quota. The nearest member shows it as pending all the same.
func TestOneLiarWithAProposalOverTheQuotaCannotStopAConditionalWriteThatFits(t *testing.T) {
	for _, size := range []int{2000, 200_000} {
		c := newLiveCohort(t)
		parent, large := c.save(t, "atlas", []byte("first edition")).Revision(), make([]byte, size)
		for _, m := range c.members {
			m.MayWrite = func(_ *proof.Bid, change *proof.Change) error {
				if change != nil && change.Size > 1000 {
					return wire.ErrQuota
				}
				return nil
			}
		}
		c.trips[6] = 2 * time.Millisecond
		c.fronts[c.id(6)] = func(_ wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			reply := honest()
			if promise, ok := reply.(*wire.Promise); ok {
				promise.Pending, promise.Bytes = c.Propose("atlas", parent.Seq+1, large), large
			}
			respond(reply)
		}
		q := c.write("atlas", []byte("second edition"))
		q.Change.Conditional, q.Change.Parent = true, parent
		if _, err := c.client().Write(c.link(), q); err != nil {
			t.Errorf("%d bytes: %v", size, err)
		}
	}
}
