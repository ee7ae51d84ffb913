package quorum_test

import (
	"fmt"
	"testing"
	"time"

	"lanternpost.org/lanternpost/proof"
)

func TestAWriterWhoseClockIsBehindDoesNotGiveAllBlocksOneNumber(t *testing.T) {
	c, taken := newLiveCohort(t), make(map[proof.Revision]bool)
	for i := range 20 {
		saved, err := c.client().Write(skewedLink{c.link(), -time.Hour}, c.write(fmt.Sprint("maps/", i), []byte("peru")))
		if err != nil {
			t.Fatal(err)
		} else if taken[saved.Revision()] {
			t.Fatalf("two blocks have the revision %v", saved.Revision())
		}
		taken[saved.Revision()] = true
	}
}
