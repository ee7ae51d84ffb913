package peer

import (
	"cmp"
	"math"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
)

func TestAPeerClaimsNoMoreThanItsDiskHoldsOrItsLineCanServe(t *testing.T) {
	const line, tb, day = 1e6, 1e12, 24 * time.Hour
	for name, c := range map[string]struct {
		disk, stored int64
		perTB        float64 // the bytes a second that the seats for a terabyte are asked for
		lasting      time.Duration
		want         float64
	}{
		"a quiet network":                {disk: 20 * tb, stored: tb, perTB: 1e4, lasting: 30 * day, want: 20 * tb},
		"a busier one":                   {disk: 20 * tb, stored: tb / 10, perTB: 1e5, lasting: 30 * day, want: 10 * tb / 3},
		"the same, with no stated disk":  {stored: tb / 10, perTB: 1e5, lasting: 30 * day, want: 10 * tb / 3},
		"a small disk there":             {disk: 1 << 30, perTB: 1e5, lasting: day, want: 1 << 30},
		"one too busy for any line":      {disk: 20 * tb, perTB: 1e9, lasting: day, want: 10_800e6},
		"a day's rush on a full archive": {disk: 2 * tb, stored: tb, perTB: 1e9, lasting: day, want: 2 * tb},
	} {
		p := &Peer{config: Config{MaxDiskBytes: c.disk}}
		second := func(speed float64) {
			worth := wire.Worth{SeatsBytes: cmp.Or(p.capacity(), 20*tb), VouchedBytes: 20 * tb}
			p.line.sampleSpeed(speed)
			p.line.sampleDemand(min(c.perTB*float64(worth.SeatsBytes)/tb, line), c.stored, worth, 0)
		}
		if second(1); p.capacity() != c.disk {
			t.Errorf("%s: one slow second took the claim to %d", name, p.capacity())
		}
		p.line = lineMeter{}
		for i := range c.lasting / time.Second {
			second(line * float64(i%2))
		}
		if got := float64(p.capacity()); math.Abs(got-c.want) > c.want/100 {
			t.Errorf("%s: it claims %.3g, want %.3g", name, got, c.want)
		}
	}
}
