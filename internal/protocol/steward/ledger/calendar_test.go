package ledger

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

const clockYear = 365 * 24 * time.Hour

// setClocks has some stewards' wall clocks show the true time plus an error.
func (n *network) setClocks(stewards []proof.Secret, wrong time.Duration) {
	for _, s := range stewards {
		n.send(s, &record.Clock{Offset: record.Offset(wrong.Milliseconds())})
	}
	n.run(0)
}

func TestNoStepOfTheClocksMovesASeatOrSpoilsADate(t *testing.T) {
	for _, step := range []time.Duration{time.Minute, time.Hour, 5 * clockYear, -time.Hour, -5 * clockYear} {
		for _, lasting := range []time.Duration{time.Minute, 3 * time.Hour} {
			n := newNetwork(t, 9)
			timing, first := &n.g.Timing, n.Cohort(proof.BlockID{})
			date, expiries := n.Date(), make(map[proof.Time]proof.Time) // of superseded charters, and when they were
			current := first
			n.watch = func(_ []*record.Tx, out Outcome) {
				if n.Date() < date {
					t.Fatalf("step of %v: the date went back by %d ms", step, date-n.Date())
				}
				date = n.Date()
				if ch := n.Cohort(proof.BlockID{}); ch != current {
					expiries[current.Expires], current = n.now, ch
				}
				for expires, superseded := range expiries {
					if date >= expires && n.now < superseded.Add(timing.Stamp) {
						t.Fatalf("step of %v: a term's last proofs had no time for their stamps", step)
					}
				}
			}
			for _, wrong := range []time.Duration{step, 0} {
				n.setClocks(n.stewards, wrong)
				for range lasting / time.Minute {
					n.run(time.Minute)
					if max(n.now.Add(proof.Duration(wrong)), n.Date()) >= current.Expires {
						t.Fatalf("step of %v: the cohort is left with an expired charter", step)
					}
				}
			}
			for i, m := range current.Members {
				if m != first.Members[i] || len(n.reports) > 0 {
					t.Fatalf("step of %v: seat %d moved, or there are reports: %v", step, i, n.reports)
				}
			}
			n.run(time.Minute) // the shortest step takes two minutes to make up
			n.block()
			if believed := step > time.Hour && lasting > timing.Charter.Std()/2; (n.Date() == n.Now()) == believed {
				t.Errorf("step of %v for %v: the date ends %d ms ahead", step, lasting, n.Date()-n.Now())
			}
		}
	}
}

func TestOneStewardCannotSetTheClock(t *testing.T) {
	n := newNetwork(t, 7)
	for _, wrong := range []time.Duration{5 * clockYear, -5 * clockYear} {
		if n.setClocks(n.stewards[:1], wrong); n.Status().Time != n.Now() {
			t.Errorf("it moved the time by %d ms", n.Status().Time-n.Now())
		}
	}
}

// putClocksRight does so with the stewards' word for it, which is needed from level 7.
func (n *network) putClocksRight(stewards []proof.Secret) {
	n.setClocks(stewards, 0)
	if n.Level() >= record.Level7 {
		for _, steward := range n.stewards[:3] {
			if err := n.try(n.sign(steward, &record.Vote{Motion: record.Motion{Action: record.AcceptClocks}})); err != nil {
				n.t.Fatal(err)
			}
		}
		n.reopen()
	}
}

func atLevels6And7(t *testing.T, test func(*testing.T, record.Level)) {
	for _, level := range []record.Level{record.Level6, record.Level7} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) { test(t, level) })
	}
}

func TestWrongClocksJudgeNoInvitationForGood(t *testing.T) { atLevels6And7(t, wrongClocksJudgeNone) }

func wrongClocksJudgeNone(t *testing.T, level record.Level) {
	n := newNetwork(t, 7, atLevel(level))
	register := func(token *record.Token) error {
		n.serial++
		owner := prooftest.Secret("owner %d", n.serial)
		return n.try(n.sign(owner, &record.Register{Admission: token.Admit(owner.Key())}))
	}
	invite := func(wrong time.Duration) *record.Token {
		return n.invite(record.Offer{For: record.ForCollections, Uses: 1, Expires: n.now.Add(proof.Duration(wrong + 30*24*time.Hour))})
	}
	want := func(what string, got, want error) {
		t.Helper()
		if !errors.Is(got, want) {
			t.Errorf("%s: got %v, want %v", what, got, want)
		}
	}
	spent, kept := invite(0), invite(0)
	want("before the step", register(spent), nil)

	n.setClocks(n.stewards, 5*clockYear)
	want("an old invitation while the clocks are ahead", register(kept), record.ErrInvitation)
	n.run(time.Minute)
	want("one made by those clocks", register(invite(5*clockYear)), nil)
	n.putClocksRight(n.stewards)
	want("the old one once they are right", register(kept), nil)

	// This time the ledger comes to believe the step, and forgets the spent invitation.
	n.setClocks(n.stewards, 5*clockYear)
	n.run(n.g.Timing.Charter.Std())
	want("one made by those clocks", register(invite(5*clockYear)), nil)
	n.putClocksRight(n.stewards)
	want("a spent invitation that was forgotten", register(spent), record.ErrInvitation)
	want("a new one", register(invite(0)), nil)
}

// Some clocks are ahead, the date follows them, and all but one are put right.
func TestOneClockThatIsLeftAheadSpoilsNoInvitation(t *testing.T) {
	atLevels6And7(t, oneClockSpoilsNone)
}

func oneClockSpoilsNone(t *testing.T, level record.Level) {
	for ahead := 2; ahead <= 4; ahead++ {
		n, owner := newNetwork(t, 7, atLevel(level)), prooftest.Secret("late owner")
		n.setClocks(n.stewards[:ahead], 400*time.Second)
		n.putClocksRight(n.stewards[1:ahead])
		token := n.invite(record.Offer{For: record.ForCollections, Uses: 1, Expires: n.now.Add(proof.Duration(200 * time.Second))})
		if err := n.try(n.sign(owner, &record.Register{Admission: token.Admit(owner.Key())})); err != nil {
			t.Errorf("after %d clocks were ahead: %v", ahead, err)
		}
	}
}

func TestAnExpiredInvitationStaysExpiredWhenClocksAreSetBack(t *testing.T) {
	n, owner := newNetwork(t, 7), prooftest.Secret("late owner")
	token := n.invite(record.Offer{For: record.ForCollections, Uses: 1, Expires: n.now.Add(proof.Duration(time.Minute))})
	register := func() error { return n.try(n.sign(owner, &record.Register{Admission: token.Admit(owner.Key())})) }
	n.run(2 * time.Minute)
	n.setClocks(n.stewards, 0)
	if err := register(); !errors.Is(err, record.ErrInvitation) {
		t.Fatalf("while the clocks are right: %v", err)
	}
	n.setClocks(n.stewards[:3], -24*time.Hour)
	if err := register(); !errors.Is(err, record.ErrInvitation) {
		t.Errorf("with three clocks set back, the expired invitation gives %v", err)
	}
}

func TestAnExpiredInvitationStaysExpiredWhenEveryClockIsSetBack(t *testing.T) {
	n, owner := newNetwork(t, 7), prooftest.Secret("late owner")
	token := n.invite(record.Offer{For: record.ForCollections, Uses: 1, Expires: n.now.Add(proof.Duration(time.Minute))})
	n.run(2 * time.Minute)
	n.setClocks(n.stewards, -24*time.Hour)
	if err := n.try(n.sign(owner, &record.Register{Admission: token.Admit(owner.Key())})); !errors.Is(err, record.ErrInvitation) {
		t.Errorf("the expired invitation gives %v", err)
	}
}

// useInvitation makes an invitation that expires after some true time, and returns a function that registers a collection with it.
func (n *network) useInvitation(expiresIn time.Duration) func() error {
	token := n.invite(record.Offer{For: record.ForCollections, Uses: 10, Expires: n.now.Add(proof.Duration(expiresIn))})
	return func() error {
		n.serial++
		owner := prooftest.Secret("owner %d", n.serial)
		return n.try(n.sign(owner, &record.Register{Admission: token.Admit(owner.Key())}))
	}
}

func TestAnInvitationExpiresOnTimeWhileTheClocksAreBehind(t *testing.T) {
	n := newNetwork(t, 7)
	register := n.useInvitation(time.Hour)
	n.setClocks(n.stewards, -24*time.Hour)
	if n.run(59 * time.Minute); register() != nil {
		t.Error("it has expired early")
	}
	n.reopen()
	n.run(time.Minute)
	if err := register(); !errors.Is(err, record.ErrInvitation) || !strings.Contains(err.Error(), "set back by 24h") {
		t.Errorf("the expired invitation gives %v", err)
	}
}

// The running time has stood still, so the clocks are ahead of it by the length of the outage.
func TestAnInvitationThatExpiredInAnOutageStaysExpired(t *testing.T) {
	n := newNetwork(t, 7)
	register := n.useInvitation(time.Hour)
	n.setClocks(n.stewards, 30*24*time.Hour)
	n.setClocks(n.stewards, 0)
	if n.reopen(); !errors.Is(register(), record.ErrInvitation) {
		t.Error("it admits")
	}
}

func TestOneStewardNeitherSpoilsNorRevivesAnInvitation(t *testing.T) {
	n := newNetwork(t, 7)
	register, accept := n.useInvitation(time.Hour), &record.Vote{Motion: record.Motion{Action: record.AcceptClocks}}
	n.setClocks(n.stewards[:1], 5*clockYear)
	if err := register(); err != nil {
		t.Errorf("with one clock ahead: %v", err)
	}
	if err := n.try(n.sign(n.stewards[0], accept)); !errors.Is(err, ErrStale) {
		t.Errorf("a vote that could lie in wait for a step back gives %v", err)
	}
	n.run(time.Hour)
	n.setClocks(n.stewards, -24*time.Hour)
	if err := n.try(n.sign(n.stewards[0], accept)); err != nil || register() == nil {
		t.Errorf("one vote has revived it, or gives %v", err)
	}
}

func TestTheInvitationsClockBeginsAtTheWallTimeOfTheRaise(t *testing.T) {
	n := newNetwork(t, 7, atLevel(record.Level6))
	register := n.useInvitation(time.Hour)
	n.setClocks(n.stewards, 5*clockYear)
	n.setClocks(n.stewards, 0)
	if err := n.try(n.sign(n.stewards[0], &record.Vote{Motion: record.Motion{Action: record.AcceptClocks}})); err == nil {
		t.Error("level 6 takes the motion")
	}
	n.levels.Next = record.Level7
	if err := register(); err != nil || n.Level() != record.Level7 {
		t.Errorf("at level %d: %v", n.Level(), err)
	}
}
