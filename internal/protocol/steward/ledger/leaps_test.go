package ledger

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

var guardedOwner, addedKey = prooftest.Secret("owner"), prooftest.Secret("recovery")

// addition returns the transaction that gives a registered collection a recovery key.
func (n *network) addition() *record.Tx {
	b := n.Collection(guardedOwner.Key()).Amendment()
	b.Recovery = proof.Delegate(n.g.Network, guardedOwner.Key(), guardedOwner, nil, addedKey.Key(), proof.MayGrant)
	return record.Sign(n.g.Network, guardedOwner, b)
}

func (n *network) addedKeyWorks() bool {
	return n.Check(n.checked(record.Sign(n.g.Network, addedKey, &record.Recover{Collection: guardedOwner.Key()}))) == nil
}

// An outage shows as a step of all clocks. The longer one is held back for half an hour, and the retention is half a minute.
func TestNoOutageShortensTheWaitOfARecoveryKeyOrAnOrder(t *testing.T) {
	const retention, hold = 30 * time.Second, 30 * time.Minute
	for _, outage := range []time.Duration{time.Minute, 5 * time.Hour} {
		for _, after := range []time.Duration{-10 * time.Second, -time.Second, time.Second, hold - 10*time.Second, hold + time.Minute} {
			n := newNetwork(t, 7)
			n.registerCollection(guardedOwner, 0)
			n.run(time.Minute)
			if after > 0 {
				n.setClocks(n.stewards, outage)
				n.run(after)
			}
			if err := n.try(n.addition()); err != nil {
				t.Fatal(err)
			}
			stamp, truly := n.Date(), n.now.Add(proof.Duration(outage))
			if n.run(max(-after, 0)); after < 0 {
				n.setClocks(n.stewards, outage)
			}
			if after == -10*time.Second { // the others came after the outage, even if before the clocks were shown
				truly = stamp
			}
			waited := func() (key, order bool) {
				n.block()
				n.reopen()
				if given := n.Leaps().Latest(stamp); given != truly {
					t.Errorf("%v after an outage of %v: a stamp is taken to be %d ms later than it was", after, outage, given-truly)
				}
				return n.addedKeyWorks(), stamp <= n.Leaps().Before(n.Date(), proof.Duration(retention))
			}
			n.run(retention - time.Second - max(-after, 0))
			if key, order := waited(); key || order {
				t.Errorf("%v after an outage of %v: a second early, the key works (%v), or the order is due (%v)", after, outage, key, order)
			}
			if n.run(time.Second); !n.addedKeyWorks() {
				t.Errorf("%v after an outage of %v: an idle ledger does not let the key work in time", after, outage)
			}
			if _, order := waited(); !order {
				t.Errorf("%v after an outage of %v: the order is not due in time", after, outage)
			}
		}
	}
}

func TestBelowLevel8NoRecoveryKeyIsHandedInWhileTheDateIsBehind(t *testing.T) {
	n := newNetwork(t, 7, atLevel(record.Level7))
	n.registerCollection(guardedOwner, 0)
	const outage = 5 * time.Hour
	expect := func(when string, clock time.Duration, want error) {
		if err := n.PutOff(n.addition(), n.now.Add(proof.Duration(clock)), n.now); !errors.Is(err, want) {
			t.Errorf("%s: %v", when, err)
		}
	}
	expect("before the outage", 0, nil)
	expect("before the clocks are shown", outage, ErrDateBehind)
	n.setClocks(n.stewards, outage)
	expect("in the hold", outage, ErrDateBehind)
	n.now = n.now.Add(n.g.Timing.Charter/2 + n.g.Timing.Lease)
	expect("after the hold, though no block has come", outage, nil)
}

func TestTheRiseToLevel8RestartsTheWaitsThatALeapHasCutAndStopsNoKey(t *testing.T) {
	n := newNetwork(t, 7, atLevel(record.Level7))
	n.registerCollection(guardedOwner, 0)
	if err := n.try(n.addition()); err != nil {
		t.Fatal(err)
	}
	n.setClocks(n.stewards, 5*time.Hour)
	n.run(n.g.Timing.Charter.Std()/2 - time.Second)
	n.block()
	stamp, before := n.Date(), n.Leaps()
	n.run(2 * time.Second)
	n.block()
	n.raise()
	n.reopen()
	if truly := stamp.Add(proof.Duration(5 * time.Hour)); before.Latest(stamp) < truly || n.Leaps().Latest(stamp) < truly {
		t.Errorf("a stamp from the hold passes for earlier than it was, by %v or by %v", before, n.Leaps())
	}
	if stamp <= n.Leaps().Before(n.Date(), proof.Duration(30*time.Second)) || slices.Equal(before, n.Leaps()) {
		t.Error("an order of two seconds ago has stood for half a minute")
	}
	if !n.addedKeyWorks() {
		t.Error("a key that worked has stopped")
	}
}
