package ledger

import (
	"errors"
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

func TestWrongClocksJudgeNoInvitationForGood(t *testing.T) {
	n := newNetwork(t, 7)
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
	n.setClocks(n.stewards, 0)
	want("the old one once they are right", register(kept), nil)

	// This time the ledger comes to believe the step, and forgets the spent invitation.
	n.setClocks(n.stewards, 5*clockYear)
	n.run(n.g.Timing.Charter.Std())
	want("one made by those clocks", register(invite(5*clockYear)), nil)
	n.setClocks(n.stewards, 0)
	want("a spent invitation that was forgotten", register(spent), record.ErrInvitation)
	want("a new one", register(invite(0)), nil)
}

// Some clocks are ahead, the date follows them, and all but one are put right.
func TestOneClockThatIsLeftAheadSpoilsNoInvitation(t *testing.T) {
	for ahead := 2; ahead <= 4; ahead++ {
		n, owner := newNetwork(t, 7), prooftest.Secret("late owner")
		n.setClocks(n.stewards[:ahead], 400*time.Second)
		n.setClocks(n.stewards[1:ahead], 0)
		token := n.invite(record.Offer{For: record.ForCollections, Uses: 1, Expires: n.now.Add(proof.Duration(200 * time.Second))})
		if err := n.try(n.sign(owner, &record.Register{Admission: token.Admit(owner.Key())})); err != nil {
			t.Errorf("after %d clocks were ahead: %v", ahead, err)
		}
	}
}
