package membership

import (
	"math/rand/v2"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/cohort"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestOnlyTheFoundersOfALargeNetworkTakeTurns(t *testing.T) {
	v, random := prooftest.New(5, 7).Verifier(), rand.New(rand.NewPCG(1, 1))
	member := cohort.NewMember(cohort.Config{Verifier: v, Uptime: func() time.Duration { return 0 }})
	unseated := func(founders int) *Agent {
		g := *v.Genesis()
		g.FoundingPeers = founders
		return &Agent{genesis: &g, rand: random, Config: Config{Member: member}}
	}
	if small, later := unseated(foundersAtOnce).untilTurn(2), unseated(40_000).untilTurn(100); small != 0 || later != 0 {
		t.Errorf("a founder of a small network waits for %v, and a newcomer to a large one for %v", small, later)
	}
	bySecond := make(map[time.Duration]int)
	for range 40_000 {
		a := unseated(40_000)
		wait := a.untilTurn(2)
		if bySecond[wait/time.Second]++; bySecond[wait/time.Second] > 500 || a.untilTurn(2) != wait {
			t.Fatalf("%d founders wait for about %v, and for a second seat %v", bySecond[wait/time.Second], wait, a.untilTurn(2))
		}
	}
}
