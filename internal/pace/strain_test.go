package pace

import (
	"net/netip"
	"testing"
	"time"
)

func TestWritesGiveWayOnlyWhileMostReadsWait(t *testing.T) {
	var s Strain
	now := time.Unix(1e9, 0)
	// admitted returns how many of 100 writes are taken on after two seconds of reads, every n'th of which is late.
	admitted := func(gap time.Duration, n int) (writes int) {
		for i := range int(2 * time.Second / gap) {
			now = now.Add(gap)
			if i%n == 0 {
				s.Read(now, time.Second, netip.Prefix{})
			} else {
				s.Read(now, 0, netip.Prefix{})
			}
		}
		for seq := range uint64(100) {
			if s.Admit(now, seq) {
				writes++
			}
		}
		return writes
	}
	if n := admitted(time.Millisecond, 3); n != 100 {
		t.Errorf("%d while a third of the reads wait", n)
	}
	if n := admitted(10*time.Millisecond, 1); n != 100 {
		t.Errorf("%d on a slow machine with few readers", n)
	}
	if n := admitted(time.Millisecond, 1); n == 0 || n > 5 {
		t.Errorf("%d while all reads wait", n)
	}
	if !s.Admit(now.Add(3*time.Second), 0) {
		t.Error("writes did not come back when the reads stopped")
	}
}

func TestAFewAddressesCannotMakeWritesGiveWay(t *testing.T) {
	for sites, want := range map[int]bool{1: true, leastReads - 1: true, 100: false} {
		var s Strain
		now := time.Unix(1e9, 0)
		for i := range 2000 {
			now = now.Add(time.Millisecond)
			s.Read(now, time.Second, netip.PrefixFrom(netip.AddrFrom4([4]byte{8, 8, 8, byte(i % sites)}), 32))
		}
		if admitted := s.Admit(now, 0); admitted != want {
			t.Errorf("with late reads from %d addresses, a write was taken on: %v", sites, admitted)
		}
	}
}
