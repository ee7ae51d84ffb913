package retention

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// The date is held back by an hour. An order was stamped, and a key added, ten seconds ago by it. The retention is a minute.
func TestAClientAllowsForALeap(t *testing.T) {
	const second, hour, stamp = 1000, 3600_000, proof.Time(1e12)
	timing, key := proof.LocalTiming(), proof.Key{2}
	entry := &record.Collection{Guard: record.Guard{
		Retention: record.Retention{Chosen: true, Period: proof.Duration(time.Minute)},
		Recovery:  &proof.Grant{Writer: key}, RecoveryFrom: stamp + 60*second,
	}}
	for _, holdEnds := range []proof.Time{stamp + 20*second, stamp + 600*second} {
		told := &wire.Leaps{Level: record.Level8, Leaps: record.Leaps{{Since: stamp - 5*second, From: holdEnds, To: holdEnds + hour}}}
		r := ForClient(entry, &timing, stamp+hour+10*second, told)
		if given, before := r.Given(Order{Stamped: stamp}), r.Given(Order{Stamped: stamp - 6*second}); given != stamp+hour || before != stamp-6*second {
			t.Errorf("orders from the hold and from before it are taken to be given at %d and %d", given, before)
		}
		if due, _ := r.Due(Order{Stamped: stamp}); due != stamp+hour+60*second || r.Entry.RecoveryFrom != due {
			t.Errorf("the order is due at %d, and the key works from %d", due, r.Entry.RecoveryFrom)
		}
		if late := ForClient(entry, &timing, stamp+9*hour, told); late.Exempt(key) {
			t.Error("a clock that is ahead ends the warning about a key that still waits")
		}
	}
}

// The stewards' clocks were a year ahead, and the date never goes back. The retention is a minute.
func TestAClientWhoseClockIsBehindTheLedgerFindsOrdersDue(t *testing.T) {
	const second, now = 1000, proof.Time(1e12)
	const stamp = now + 365*86400*second
	entry := &record.Collection{Guard: record.Guard{Retention: record.Retention{Chosen: true, Period: proof.Duration(time.Minute)}}}
	for waited, want := range map[proof.Time]bool{59 * second: false, 60 * second: true} {
		r := ForClient(entry, new(proof.LocalTiming()), now, &wire.Leaps{Level: record.Level8, Date: stamp + waited})
		if due, _ := r.Due(Order{Stamped: stamp}); r.HasWaited(stamp) != want || due != now+60*second-waited {
			t.Errorf("after %d ms by the ledger's date, the order is due in %d ms", waited, due-now)
		}
	}
}
