package quorum_test

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/quorum"
	"lanternpost.org/lanternpost/internal/wire"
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
		reading, err := c.client().Read(c.link(), quorum.Read{Block: c.block("atlas")})
		if took := c.now.Sub(began); err != nil || reading.Settled != settles || took > 3*time.Second {
			t.Errorf("with no term for %v, the read took %v, and is settled: %v; %v", closedFor, took, reading.Settled, err)
		}
	}
}
