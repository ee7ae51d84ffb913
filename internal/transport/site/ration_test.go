package site

import (
	"net/netip"
	"testing"
	"time"
)

func TestJunkMakesAnAddressModestForAWhileAndTroublesNoOther(t *testing.T) {
	r, now := NewRation(100, 100), time.Unix(1e9, 0)
	had := func(ip string) (n int) {
		for range 10 {
			if r.Allow(now, netip.MustParseAddr(ip)) {
				n++
			}
		}
		return n
	}
	r.Suspect(now, netip.MustParseAddr("1.0.0.1"))
	if suspect, other := had("1.0.0.1"), had("1.0.0.2"); suspect != 1 || other != 10 {
		t.Errorf("the suspect had %d, and another %d", suspect, other)
	}
	now = now.Add(suspectFor)
	if n := had("1.0.0.1"); n != 10 {
		t.Errorf("later it had %d", n)
	}
}

func TestARationIsKeptAndGreedySitesDoNotKeepOthersOut(t *testing.T) {
	site := func(kind byte, i int) netip.Addr {
		return netip.AddrFrom4([4]byte{kind, 0, byte(i >> 8), byte(i)})
	}
	const seconds, perSecond, atOnce = 60, 100, 1000
	for _, attackers := range []int{1, 50, 50_000} {
		h, start, allowed, keptOut := NewRation(perSecond, atOnce), time.Unix(1e9, 0), 0, 0
		for i := range seconds * 1000 {
			now := start.Add(time.Duration(i) * time.Millisecond)
			if h.Allow(now, site(1, i%attackers)) {
				allowed++
			}
			if i%50 == 0 && !h.Allow(now, site(2, i)) {
				keptOut++
			}
		}
		if allowed > 2*(atOnce+seconds*perSecond) {
			t.Errorf("%d sites had %d", attackers, allowed)
		}
		if attackers < perSecond && keptOut > 0 {
			t.Errorf("%d sites kept out %d others", attackers, keptOut)
		}
	}
}
