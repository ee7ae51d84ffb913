package forecast

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// The formula is compared with a cohort that is played out, death by death.
func TestChanceOfLossMatchesASimulation(t *testing.T) {
	n := Network{Cohorts: 1, CohortSize: 3, Peers: 1, Rotation: 0.004, Silence: 2 * time.Hour, RepairBytesPerSecond: 1}
	const years = 200_000
	random := rand.New(rand.NewPCG(1, 2))
	lost := 0
	filledAt := make([]float64, int(n.CohortSize))
	for now := 0.0; now < years*year.Hours(); now += random.ExpFloat64() / (n.CohortSize * n.Rotation) {
		filledAt[random.IntN(len(filledAt))] = now + n.Silence.Hours()
		if slices.Min(filledAt) > now {
			lost++
			clear(filledAt)
		}
	}
	want := float64(lost) / years
	if got := n.Loss(Measured, 0, 1); math.Abs(got/want-1) > 0.1 {
		t.Errorf("forecast %.4g a year, simulated %.4g", got, want)
	}
}

func TestLiarsThatAreCaughtSoonerHoldFewerSeats(t *testing.T) {
	n := Network{Rotation: 0.05}
	never, soon := n.Share(Liar{}, 0.1), n.Share(Liar{Lasts: 12 * time.Minute}, 0.1)
	if want := 0.1 * 0.01 / 0.9; math.Abs(never-0.1) > 1e-9 || math.Abs(soon/want-1) > 0.01 { // it stays a hundredth as long
		t.Errorf("shares of %.4g and %.4g, want 0.1 and %.4g", never, soon, want)
	}
}

func TestWaitingForSleepersIsNoWorseThanDoingWithoutTheirSeats(t *testing.T) {
	never, smaller := Target, Target
	never.MostBare = 0
	smaller.CohortSize, smaller.MostBare = Target.CohortSize-Target.MostBare, 0
	if least, got, most := never.Loss(Measured, 0.01, 1), Target.Loss(Measured, 0.01, 1), smaller.Loss(Measured, 0.01, 1); got <= least || got >= most {
		t.Errorf("the chance of loss is %.2g, and should lie between %.2g and %.2g", got, least, most)
	}
}
