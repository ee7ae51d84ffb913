package quota

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

// In each of eight cohorts, a writer has sent half a quota of proposals to four members.
func TestProposalsThatAreSentToFourMembersAreCounted(t *testing.T) {
	if knownbug.Open(t, "store-481", "members keep four quotas, and 0 bytes are counted") {
		return
	}
	const cohorts, limit = 8, 64 * mib
	collection := proof.Key{1}
	link := rpctest.NewLink(time.Unix(0, 0), time.Hour, func(to proof.Contact, _ wire.Message) (wire.Message, time.Duration) {
		if to.ID[0] < 4 {
			return &wire.Weights{Weights: []wire.Weight{{Collection: collection, Bytes: limit / 2}}}, time.Millisecond
		}
		return new(wire.Weights), time.Millisecond
	})
	c := NewCensus(5, cohorts, map[proof.Key]int64{collection: limit})
	for i := range byte(cohorts) {
		cohort := Cohort{Prefix: proof.Prefix{Bits: uint64(i) << 61, Len: 3}}
		for seat := range byte(7) {
			cohort.Members = append(cohort.Members, proof.Contact{ID: proof.Key{seat, i}})
		}
		c.Visit(link, []Cohort{cohort})
	}
	if len(c.Spent()) == 0 {
		t.Errorf("members keep four quotas, and %d bytes are counted", c.Bytes(collection))
	}
}
