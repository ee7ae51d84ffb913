package membership

import (
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

// An order is stamped, and a key added, a second before the date leaps by an hour. The retention is a minute. One steward hides the leap.
func TestAMemberCountsNoLeapOfTheDateTowardsTheRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const second, stamp = 1000, proof.Time(1e12)
		s, owner, key := newStage(t), proof.Key{1}, proof.Key{2}
		entry := &record.Collection{Owner: owner, Guard: record.Guard{
			Retention: record.Retention{Chosen: true, Period: proof.Duration(time.Minute)},
			Recovery:  &proof.Grant{Writer: key}, RecoveryFrom: stamp + 60*second,
		}}
		leap := record.Leaps{{From: stamp + second, To: stamp + 3601*second}}
		expect := func(when string, date proof.Time, leaps record.Leaps, want bool) {
			honest, liar := &wire.Lease{Level: record.Level8, Date: date, Spent: leaps.Edition()}, &wire.Lease{Level: record.Level8, Date: date}
			s.say(time.Minute, honest, honest, honest, liar)
			rules := s.Rules(entry)
			if due := !rules.Erasable("atlas", []retention.Order{{Writer: owner, Stamped: stamp, Below: proof.Revision{Term: 1}}}).IsZero(); due != want {
				t.Errorf("%s: whether the order is due is %v", when, due)
			}
			if rules.Exempt(key) || s.recovers(entry, key) {
				t.Errorf("%s: the key works before the ledger has said so", when)
			}
		}
		expect("before the leap", stamp+second, nil, false)
		expect("before the leap has been fetched", leap[0].To+59*second, leap, false)
		for _, steward := range s.genesis.Stewards[:3] {
			s.followLeaps(rpctest.NewLink(time.Now(), time.Minute, func(proof.Contact, wire.Message) (wire.Message, time.Duration) {
				return &wire.Leaps{Level: record.Level8, Leaps: leap}, 0
			}), steward.Contact)
		}
		expect("a second early", leap[0].To+58*second, leap, false)
		expect("in time", leap[0].To+59*second, leap, true)
	})
}

func TestBelowLevel8AMemberCarriesOutNoOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, owner := newStage(t), proof.Key{1}
		s.genesis.Rules = int(record.Level7)
		lease := &wire.Lease{Level: record.Level7, Date: 1e12}
		s.say(time.Minute, lease, lease, lease, lease)
		if !s.Rules(&record.Collection{Owner: owner}).Erasable("atlas", []retention.Order{{Writer: owner, Stamped: 1, Below: proof.Revision{Term: 1}}}).IsZero() {
			t.Error("an order is due by a date that may have leapt")
		}
	})
}

// The retention is a minute. The stewards' dates run on while they can agree on no block.
func TestAMemberCountsNoDateThatHasRunOnInAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const second, stamp = 1000, proof.Time(1e12)
		s := newStage(t)
		entry := &record.Collection{Guard: record.Guard{Retention: record.Retention{Chosen: true, Period: proof.Duration(time.Minute)}}}
		for _, editions := range []uint64{wire.InStall, 0} {
			lease := &wire.Lease{Level: record.Level8, Date: stamp + 90*second, Spent: editions}
			s.say(time.Minute, lease, lease, lease, lease)
			if due := s.Rules(entry).HasWaited(stamp); due != (editions == 0) {
				t.Errorf("with the editions %x, whether the order is due is %v", editions, due)
			}
		}
	})
}
