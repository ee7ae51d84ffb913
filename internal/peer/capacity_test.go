package peer

import "testing"

func TestAPeerClaimsNoMoreThanItsDiskHoldsOrItsLineCanRefill(t *testing.T) {
	const slow, refill = 1e6, 21_600e6
	for disk, want := range map[int64]int64{0: refill, 1 << 40: refill, 1 << 30: 1 << 30} {
		p := &Peer{config: Config{MaxDiskBytes: disk}}
		if p.line.sample(1); p.capacity() != disk {
			t.Errorf("one slow second took a disk of %d to %d", disk, p.capacity())
		}
		p.line = lineMeter{}
		for range meterWarmUp {
			p.line.sample(slow)
			p.line.sample(0)
		}
		if got := p.capacity(); got != want {
			t.Errorf("with a disk of %d it claims %d, want %d", disk, got, want)
		}
	}
}
