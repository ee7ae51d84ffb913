package quorum_test

import (
	"testing"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/protocol/quorum"
	"lanternpost.org/lanternpost/internal/wire"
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
	if knownbug.Open(t, "reads-742", "a fresh read goes back") {
		return
	}
	readTwiceAfterAWriterDies(t, true)
}
