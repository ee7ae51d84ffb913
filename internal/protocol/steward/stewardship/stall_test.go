package stewardship

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
)

func TestFromLevel8ALeaseSaysThatNoBlockHasComeForLong(t *testing.T) {
	for _, level := range []record.Level{record.Level7, record.Level8} {
		s, peers, now := seatedAt(t, level)
		before, last, lease := s.beatAs(t, peers[0], level).Spent, *now, s.timing.Lease.Std()
		s.LastBlock = func() time.Time { return last }
		if *now = last.Add(2 * lease); s.beatAs(t, peers[0], level).Spent != before {
			t.Errorf("at level %d, an idle ledger passes for stalled", level)
		}
		if level == record.Level8 {
			before ^= wire.InStall
		}
		if *now = last.Add(time.Hour); s.beatAs(t, peers[0], level).Spent != before {
			t.Errorf("at level %d, the editions are wrong after an hour without a block", level)
		}
	}
}
