package quorum_test

import (
	"errors"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/internal/protocol/quorum"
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
