package flow

import (
	"testing"
	"time"
)

func TestAllowanceIsKeptAndACrowdOfReadersDoesNotShutOutNeighbours(t *testing.T) {
	const limit, block, seconds = 100_000, 1 << 20, 1000
	a, now, sent := NewAllowance(limit), time.Unix(0, 0), 0
	for tick := range 100 * seconds {
		now = now.Add(10 * time.Millisecond)
		a.Spend(now, 100, Customer{})
		if sent += 100; a.Ask(now, block, Customer{}) == 0 {
			sent += block
		}
		if tick%6000 == 0 {
			if sent += 5000; a.Ask(now, 5000, Customer{Neighbour: true}) != 0 {
				t.Fatal("an audit was refused")
			}
		}
	}
	if sent > limit*(seconds+1)+block || sent < limit*seconds {
		t.Errorf("sent %d bytes in %d seconds", sent, seconds)
	}
}
