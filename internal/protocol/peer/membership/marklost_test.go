package membership

import (
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/steward/stewardship"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

func TestAStoreWhoseMarkIsLostKeepsItsIDOnlyIfTheStewardsVouchForIt(t *testing.T) {
	for name, c := range map[string]struct {
		remembered bool
		forgotten  uint64
		keeps      bool
	}{
		"whole":                         {true, 0, true},
		"from a backup":                 {true, 1, false},
		"the stewards have lost theirs": {false, 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			disk, marks := storetest.NewDisk(proof.StoreID{1}).Open(), stewardship.LoadMarks(nil)
			last := markOf(disk)
			if last.Mark += c.forgotten; c.remembered {
				marks.Note(proof.Key{}, last)
			}
			s := newStageOn(t, disk, func(c *Config) { c.MarkLost = true })
			s.say(time.Minute)
			for range 3 {
				lease := &wire.Lease{Peer: enrolledWith(last.Store), Reached: marks.Note(proof.Key{}, s.trail.highest())}
				s.say(time.Minute, lease, lease, lease, lease)
			}
			if keeps := disk.ID() == last.Store; !s.StoreChecked() || keeps != c.keeps {
				t.Errorf("%s: checked is %v, and that it keeps its id is %v", name, s.StoreChecked(), keeps)
			}
		})
	}
}
