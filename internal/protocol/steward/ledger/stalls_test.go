package ledger

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// stall lets running time pass in which the stewards can agree on no block.
func (n *network) stall(d time.Duration) {
	n.block()
	n.now = n.now.Add(proof.Duration(d))
	n.block()
}

// The retention is half a minute. The stall comes ten seconds into it, perhaps while the date is held back, or is ahead and at half speed.
func TestNoStallShortensTheWaitOfARecoveryKeyOrAnOrder(t *testing.T) {
	const retention = 30 * time.Second
	for step, slowness := range map[time.Duration]time.Duration{0: 1, 5 * time.Hour: 1, -5 * time.Hour: 2} {
		n := newNetwork(t, 7)
		n.registerCollection(guardedOwner, 0)
		n.setClocks(n.stewards, step)
		if err := n.try(n.addition()); err != nil {
			t.Fatal(err)
		}
		stamp, given := n.Date(), n.Leaps().Latest(n.Date())
		expect := func(after time.Duration, want bool) {
			n.run(slowness * after)
			n.block()
			n.reopen()
			if key, order := n.addedKeyWorks(), stamp <= n.Leaps().Before(n.Date(), proof.Duration(retention)); key != want || order != want {
				t.Errorf("with clocks off by %v: the key works (%v), and the order is due (%v); want %v", step, key, order, want)
			}
		}
		expect(10*time.Second, false)
		n.stall(10 * time.Minute)
		if got := n.Leaps().Latest(stamp); got != given {
			t.Errorf("with clocks off by %v: the stall moves the time of an earlier order by %d ms", step, got-given)
		}
		expect(19*time.Second, false)
		expect(time.Second, true)
	}
}

func TestAnOrderThatIsDatedAtTheStartOfAStallIsTakenToComeAfterIt(t *testing.T) {
	n := newNetwork(t, 7)
	n.block()
	stamp := n.Date()
	if n.stall(time.Minute); n.Leaps().Latest(stamp) != n.Date() {
		t.Errorf("it is taken to be given %d ms before the end", n.Date()-n.Leaps().Latest(stamp))
	}
}

func TestNeitherAnIdleLedgerNorOneBelowLevel8NotesAStall(t *testing.T) {
	for level, gap := range map[record.Level]time.Duration{record.Level7: time.Minute, record.Level8: 2 * proof.LocalTiming().Lease.Std()} {
		n := newNetwork(t, 7, atLevel(level))
		n.block()
		before := n.leaps.past
		for range 10 {
			n.stall(gap)
		}
		if !slices.Equal(n.leaps.past, before) {
			t.Errorf("at level %d, blocks that are %v apart make the leaps %v", level, gap, n.leaps.past)
		}
	}
}

// A steward of the last release, or one that lies, does not put the addition off. The retention is half a minute.
func TestBelowLevel8NoStewardCanHandInARecoveryKeyThatWorksEarly(t *testing.T) {
	if knownbug.Open(t, "stewards-7203", "the key works after two seconds") {
		return
	}
	n := newNetwork(t, 7, atLevel(record.Level7))
	n.registerCollection(guardedOwner, 0)
	n.setClocks(n.stewards, 5*time.Hour)
	n.run(n.g.Timing.Charter.Std()/2 - time.Second)
	if n.try(n.addition()) != nil {
		return
	}
	n.run(2 * time.Second)
	if n.block(); n.addedKeyWorks() {
		t.Error("the key works after two seconds")
	}
}

// The clocks are five hours slow from the founding, and are put right a minute after the order.
func TestAnOrderUnderSlowClocksIsNotTakenForAnOldOne(t *testing.T) {
	if knownbug.Open(t, "stewards-7204", "an order of a minute ago passes for") {
		return
	}
	const slowBy = 5 * time.Hour
	n := newNetwork(t, 7)
	n.block()
	stamp := n.Date()
	for range 60 {
		n.stall(time.Second)
	}
	n.setClocks(n.stewards, slowBy)
	if age := n.now.Std().Add(slowBy).Sub(n.Leaps().Latest(stamp).Std()); age > 2*time.Minute {
		t.Errorf("an order of a minute ago passes for one of %v ago", age)
	}
}
