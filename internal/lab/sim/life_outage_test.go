package sim

import (
	"flag"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/proof"
)

var outage = flag.Duration("outage", time.Hour, "how long the stewards stay down while peers move")

// In each twelfth of the outage, a third of the peers sleep and wake at new addresses. One seed of the genesis
// keeps its own, as one with a host name would, but loses its disk half way.
// After each twelfth, every block is read by a reader who has only that genesis.
func TestWithTheStewardsDownNewReadersFindEveryBlockWhilePeersSleepAndMove(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	m := Life{Seed: 1, Peers: 18, Length: 2 * *outage}.found()
	defer m.end()
	m.live(time.Minute)
	m.storeArchive()
	for _, v := range m.present[:3] {
		m.genesis.Seeds = append(m.genesis.Seeds, proof.Contact{ID: v.id, Addrs: v.addrs})
	}
	for _, s := range m.stewards {
		s.crash()
	}
	for round := range 12 {
		if seed := m.present[0]; round == 6 {
			seed.switchOff(false)
			seed.mount(seed.newDisk(), 0)
			seed.switchOn()
		}
		for i, v := range m.present {
			if i > 0 && i%3 == round%3 {
				v.sleep(*outage / 24)
			}
		}
		m.live(*outage / 12)
		for !m.present[0].up { // no design could help a reader for whom no address works
			m.live(5 * time.Minute)
		}
		m.live(time.Minute)
		found := 0
		for _, saved := range m.saved {
			c := m.newClient()
			c.spawn(callLimit, func(task *task) {
				if reading, err := c.quorum.Read(task, quorum.Read{Block: saved.Block}); err == nil && reading.Ref() == saved.Ref {
					found++
				}
			})
		}
		if m.live(callLimit); found != len(m.saved) || found == 0 {
			t.Fatalf("round %d: %d of %d blocks were found", round, found, len(m.saved))
		}
	}
	for _, v := range m.present {
		for _, other := range m.present {
			if v.up && other.up && !other.isAt(v.directory.Correct(m.ledger.state.Contact(other.id)).Addrs) {
				t.Errorf("%v does not know where %v is", v, other)
			}
		}
	}
}
