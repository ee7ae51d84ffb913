package membership

import (
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

func TestOneStewardCannotHideARevocationOrSpendAQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, owner := newStage(t), proof.Key{1}
		s.registry.addAt(record.Collection{Owner: owner, Version: 2}, 0)
		s.registry.addAt(record.Collection{Owner: owner, Version: 1}, 0)
		if got := s.registry.get(owner).Version; got != 2 {
			t.Errorf("a steward that is behind took the registry back to version %d", got)
		}
		for i, steward := range s.genesis.Stewards[:2] {
			s.followSpent(rpctest.NewLink(time.Now(), time.Minute, func(proof.Contact, wire.Message) (wire.Message, time.Duration) {
				return &wire.Spent{Collections: []proof.Key{{9}, owner, owner}}, 0
			}), steward.Contact)
			if s.Spent(owner) != (i == 1) {
				t.Errorf("on the word of %d stewards, spent is %v", i+1, s.Spent(owner))
			}
		}
	})
}

// Three stewards have a registry that the peer cannot fetch, and the fourth says that there is none.
func TestNoHandoverBeginsBeforeAnHonestStewardsRegistryIsKnown(t *testing.T) {
	for name, followedBefore := range map[string]bool{"after a restart": false, "after a revocation": true} {
		synctest.Test(t, func(t *testing.T) {
			s := newStage(t)
			seats := []wire.SeatLease{{Term: s.route.Charter.Term, Leased: true}}
			honest, lying := &wire.Lease{Seats: seats, Registry: 2}, &wire.Lease{Seats: seats}
			follow := func(version uint64) {
				for _, steward := range s.genesis.Stewards[:3] {
					s.registry.advance(steward.ID, version)
				}
			}
			if followedBefore {
				follow(1)
			}
			if s.say(time.Minute, honest, honest, honest, lying); s.Member.Store.ReadySince(proof.Prefix{}, s.route.Charter.Term) {
				t.Errorf("%s: the peer took over with an outdated list of writers", name)
			}
			follow(2)
			if s.say(time.Minute, honest, honest, honest, lying); !s.isOpen() {
				t.Errorf("%s: the term did not open once the list was known", name)
			}
		})
	}
}

// Any version that an honest steward gives with a seat has all that came before the charter.
func TestAHandoverDoesNotWaitForARegistryThatStewardsNoLongerClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t)
		seats := []wire.SeatLease{{Term: s.route.Charter.Term, Leased: true}}
		before, after := &wire.Lease{Seats: seats, Registry: 1}, &wire.Lease{Seats: seats}
		s.say(time.Minute, before, before, before)
		if s.say(time.Minute, after, after, after); !s.isOpen() {
			t.Error("the term did not open")
		}
	})
}

// Heartbeats get through, but the registry that they tell of does not. It may have a revocation in it.
func TestAPeerThatCannotFetchTheRegistryStopsVoting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t)
		lease, period := &wire.Lease{Seats: []wire.SeatLease{{Term: s.route.Charter.Term, Leased: true}}}, s.genesis.Timing.Lease.Std()
		beats := func(fetched bool) {
			for range 12 {
				if fetched { // by when there is a newer one
					for _, steward := range s.genesis.Stewards {
						s.registry.advance(steward.ID, lease.Registry)
					}
				}
				lease = &wire.Lease{Seats: lease.Seats, Registry: lease.Registry + 1}
				s.say(period/4, lease, lease, lease, lease)
			}
		}
		s.say(period/4, lease, lease, lease, lease)
		for _, fetched := range []bool{true, false, true} {
			if beats(fetched); s.isOpen() != fetched {
				t.Errorf("the registry can be fetched: %v, and the term is open: %v", fetched, s.isOpen())
			}
		}
	})
}

// register returns a registry's entry of some version, which an epoch has recorded.
func (s *stage) register(owner byte, version uint64) record.SignedCollection {
	c := record.Collection{Owner: proof.Key{owner}, Version: version}
	return record.SignedCollection{Collection: c, Anchor: s.net.Epoch(c.Hash())[0]}
}

// The registry has sixty pages, and each steward loses every tenth request. It changes all the time.
func TestAPeerKeepsUpWithALargeRegistryOverASlowAndLossyLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t)
		period, asked := s.genesis.Timing.Lease.Std(), make(map[proof.Key]int)
		var entries []record.SignedCollection
		for version := range uint64(260) {
			entries = append(entries, s.register(byte(version), version+1))
		}
		newest, perPage := uint64(60), period/10
		s.mu.Lock()
		s.list = func(steward proof.Key, after uint64) (wire.Message, time.Duration) {
			if asked[steward]++; asked[steward]%10 == 0 {
				return nil, perPage
			} else if after < 60 {
				return &wire.Collections{Collections: entries[after : after+1], More: after+1 < newest}, perPage
			}
			return &wire.Collections{Collections: entries[after:newest]}, perPage
		}
		s.mu.Unlock()
		for beat := range 200 {
			s.mu.Lock()
			newest++
			s.mu.Unlock()
			lease := &wire.Lease{Seats: []wire.SeatLease{{Term: s.route.Charter.Term, Leased: true}}, Registry: newest}
			s.say(period/4, lease, lease, lease, lease)
			if beat < 20 && s.isOpen() || beat > 60 && !s.isOpen() {
				t.Fatalf("after %d quarters of a lease, the term is open: %v", beat+1, s.isOpen())
			}
		}
	})
}

// An entry that changes moves to the end of the registry. So a walk that has passed a version, but has not ended, may lack a revocation from before it.
func TestAWalkOfTheRegistryCountsOnlyOnceItHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t)
		page := &wire.Collections{Collections: []record.SignedCollection{s.register(1, 5)}, More: true}
		s.mu.Lock()
		s.list = func(_ proof.Key, after uint64) (wire.Message, time.Duration) {
			if after > 0 {
				return nil, replyTime
			}
			return page, replyTime
		}
		s.mu.Unlock()
		lease := &wire.Lease{Seats: []wire.SeatLease{{Term: s.route.Charter.Term, Leased: true}}, Registry: 5}
		if s.say(2*s.genesis.Timing.Lease.Std(), lease, lease, lease, lease); s.isOpen() {
			t.Error("the term is open")
		}
	})
}
