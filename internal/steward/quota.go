package steward

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/ledger"
	"lanternpost.org/lanternpost/internal/protocol/quota"
	"lanternpost.org/lanternpost/internal/protocol/stewardship"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A census visits at most this many cohorts a second, however many there are.
const cohortsPerVisit = 32

// watchQuotas takes one census after another, while any collection has a quota.
func (s *steward) watchQuotas() {
	quotas, version := make(map[proof.Key]int64), uint64(0)
	for s.sleep(s.timing.Heartbeat.Std()) {
		if !s.replica.caughtUp.Load() || s.seat() < 0 {
			continue
		}
		began, census := time.Now(), new(quota.Census)
		for _, c := range ledger.Query(s.read, func(l *ledger.State) []*ledger.Collection { return l.Collections(version, math.MaxInt) }) {
			version = c.Version
			if c.QuotaBytes > 0 {
				quotas[c.Owner] = c.QuotaBytes
			}
		}
		if len(quotas) > 0 {
			census = s.takeCensus(quotas)
		}
		if census != nil {
			s.lastCount.Store(&count{census, began})
		}
	}
}

// takeCensus stops a collection as soon as a part of the round shows it to be
// spent, and lets one go on only when the whole round does not. It returns nil if the steward stops meanwhile.
func (s *steward) takeCensus(quotas map[proof.Key]int64) *quota.Census {
	census := quota.NewCensus(s.Genesis.Threshold, ledger.Query(s.read, (*ledger.State).Status).Cohorts, quotas)
	var from proof.BlockID
	for {
		var cohorts []quota.Cohort
		var more bool
		s.read(func(l *ledger.State) { cohorts, from, more = nextCohorts(l, from) })
		census.Visit(rpc.NewLink(s.ctx, s.caller), cohorts)
		if !more {
			s.setSpent(census.Spent())
			return census
		}
		s.setSpent(slices.Concat(s.spent.Load().Collections, census.Spent()))
		if !s.sleep(time.Second) {
			return nil
		}
	}
}

// nextCohorts returns a page of the cohorts from an id on, and where to go on if there are more.
func nextCohorts(l *ledger.State, from proof.BlockID) (cohorts []quota.Cohort, next proof.BlockID, more bool) {
	for next, more = from, true; more && len(cohorts) < cohortsPerVisit; {
		ch := l.Cohort(next)
		if ch == nil {
			return nil, next, false
		}
		cohort := quota.Cohort{Prefix: ch.Prefix}
		for _, m := range ch.Members {
			cohort.Members = append(cohort.Members, l.Contact(m.ID))
		}
		cohorts = append(cohorts, cohort)
		next, more = ch.Prefix.Next()
	}
	return cohorts, next, more
}

func (s *steward) setSpent(collections []proof.Key) {
	slices.SortFunc(collections, proof.Key.Compare)
	spent := new(wire.Spent)
	spent.Collections, _ = stewardship.Page(slices.Compact(collections), wire.MaxWeights)
	if len(spent.Collections) > 0 {
		digest := proof.Digest("spent", spent)
		spent.Edition = binary.BigEndian.Uint64(digest[:]) | 1
	}
	if s.spent.Swap(spent).Edition != spent.Edition {
		s.Log.Info("collections that have spent their quota", "count", len(spent.Collections))
	}
}

// A count is a census that has been round all cohorts, and no longer changes.
type count struct {
	*quota.Census
	began time.Time
}

func (s *steward) usage(m *wire.AskUsage) (wire.Message, error) {
	reply := new(wire.Usage)
	s.read(func(l *ledger.State) {
		if c := l.Collection(m.Owner); c != nil {
			reply.QuotaBytes = c.QuotaBytes
		}
	})
	if reply.QuotaBytes == 0 {
		return reply, nil
	}
	last := s.lastCount.Load()
	if last == nil {
		return nil, fmt.Errorf("%w: this steward has yet to count the collections", wire.ErrBusy)
	}
	reply.Bytes, reply.Age = last.Bytes(m.Owner), time.Since(last.began)
	return reply, nil
}
