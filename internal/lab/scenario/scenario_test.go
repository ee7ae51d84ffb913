package scenario

import (
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/lab/liar"
	"lanternpost.org/lanternpost/proof"
)

func open(t *testing.T, name string) *Scenario {
	t.Helper()
	s, err := Open(name)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestEveryBuiltinHasFaults(t *testing.T) {
	for _, name := range Builtins() {
		if s := open(t, name); len(s.Faults) == 0 || s.Calm() == 0 {
			t.Errorf("%s has %d faults after a calm of %v", name, len(s.Faults), s.Calm())
		}
	}
}

func TestStormIsFullSizeOn32Cores(t *testing.T) {
	s := open(t, "storm")
	scale := s.Scale(32)
	dead := scale.Of(s.Faults[0].Peers)
	copies := scale.Of(s.Load.Blocks) * s.Network.Cohort * dead / scale.Peers
	if scale.Peers < 100 || dead*10 != scale.Peers || copies < 250_000 {
		t.Fatalf("%d of %d peers die, with %d copies", dead, scale.Peers, copies)
	}
}

func TestTheThreeNetworksCutNoTimerButTheWaitForTheDead(t *testing.T) {
	for _, name := range []string{"town", "home", "world"} {
		s, want := open(t, name), proof.PublicTiming()
		want.Silence = proof.Duration(40 * time.Second)
		if s.Network.Timing.Timing != want || s.Scale(32).Peers != 60 || s.Load.Readers != Routeless {
			t.Errorf("%s has %d peers, %s readers and the timing %+v", name, s.Scale(32).Peers, s.Load.Readers, s.Network.Timing)
		}
	}
}

func TestAmountsFollowTheScale(t *testing.T) {
	for text, want := range map[string]int{"7": 7, "5%": 5, "0.1%": 1, "0": 0, "10 + 2.5/core": 20, "3/peer + 1": 301} {
		var a Amount
		if err := a.UnmarshalText([]byte(text)); err != nil {
			t.Fatal(err)
		}
		if got := (Scale{Cores: 4, Peers: 100}).Of(a); got != want {
			t.Errorf("%s is %d, want %d", text, got, want)
		}
	}
}

func TestScheduleHasStandingLiarsAndRepeats(t *testing.T) {
	s, err := Parse([]byte(`
		duration = "10s"
		network = { peers = 100, lies = ["deny", "forge"], timing = { write_off = "1h" } }
		fault = [
			{ at = "2s", do = "rotate", peers = 1, every = "3s" },
			{ at = "6s", do = "roll-back", peers = 1, age = "5s" },
		]`))
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	bad, scale := 0, s.Scale(1)
	for _, f := range s.Schedule(scale) {
		if got = append(got, f.String()); f.Do == Lie {
			bad += scale.Of(f.Peers)
		}
	}
	const want = "lie at 0s, lie at 0s, lie at 0s, roll-back at 6s, rotate at 2s, rotate at 5s, rotate at 8s"
	if strings.Join(got, ", ") != want || bad != 10 {
		t.Errorf("%d bad peers, and the schedule %v", bad, got)
	}
	if timing := s.Network.Timing; timing.WriteOff.Std() != time.Hour || timing.Lease == 0 {
		t.Errorf("timing %+v", timing)
	}
}

func TestMistakesAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		`durations = "1s"`:                                    "unknown setting",
		`network.timing.leas = "1s"`:                          "unknown field",
		`network.peers = "3/cpu"`:                             "/core",
		`network.lies = ["fib"]`:                              "unknown lie",
		`load.readers = "new"`:                                "routeless",
		`network.wan = {regions = [["1s", "1s"]], mbit = 1}`:  "each to each",
		`network.wan = {round_trip = "1s", mbit = [1, 0]}`:    "mbit",
		`load.fill = {seats = 1, mb = 1}`:                     "needs a wan",
		`fault = [{do = "kill", peers = 1, filled = true}]`:   "needs a fill",
		`load.sizes = [2000000]`:                              "sizes",
		`fault = [{do = "kil", peers = 1}]`:                   "unknown action",
		`fault = [{do = "kill"}]`:                             "how many",
		`fault = [{do = "kill", peers = 1, at = "1h"}]`:       "during the load",
		`fault = [{do = "flood", peers = 1}]`:                 "proofs and a rate",
		`fault = [{do = "wipe", stewards = 1}]`:               "not stewards",
		`fault = [{do = "partition", peers = 1, lose = "x"}]`: "lose",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want an error about %q", text, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, name := range Builtins() {
		text, _ := Text(name)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if s, err := Parse(text); err == nil && s.Duration < time.Minute {
			s.Schedule(s.Scale(2))
		}
	})
}

func TestEveryKindOfLiePlaysOnTheJudgedNetworksWithNoMoreLiars(t *testing.T) {
	for _, name := range []string{"town", "home", "world", "brief"} {
		for cores, wantBad := range map[int]int{2: 2, 7: 4, 32: 6, 100: 18} {
			s, told, bad := open(t, name), make(map[liar.Lie]bool), 0
			for _, f := range s.Schedule(s.Scale(cores)) {
				for _, lie := range f.Lies {
					told[lie] = true
				}
				if f.Do == Lie && f.InTurn > 0 {
					bad += s.Scale(cores).Of(f.Peers)
				}
			}
			if len(told) != 7 || bad != wantBad {
				t.Errorf("%s on %d cores has %d bad peers, who tell %v", name, cores, bad, told)
			}
		}
	}
}

func TestTheBusiestBlockAndTheBriefAreFullSizeOn32Cores(t *testing.T) {
	busiest, brief := open(t, "busiest"), open(t, "brief")
	for cores, want := range map[int]float64{2: 11, 32: 2700, 64: 2700} {
		if got := busiest.Reads(busiest.Scale(cores)); got != want {
			t.Errorf("the crowd on %d cores is %v", cores, got)
		}
	}
	if scale := brief.Scale(32); scale.Of(brief.Load.Fill.MB) != 2300 || scale.Of(brief.Load.Fill.Seats) != 2 {
		t.Errorf("the fill is %+v", brief.Load.Fill)
	}
}
