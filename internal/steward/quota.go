package steward

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/protocol/peer/quota"
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/protocol/steward/stewardship"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A census visits at most this many cohorts a second, however many there are.
const cohortsPerVisit = 32

// watchQuotas takes one census after another, while any collection has a quota.
func (s *steward) watchQuotas() {
	quotas, version := make(map[proof.Key]int64), uint64(0)
	last, saved := quota.Recalled(s.spentBefore), s.spent.Load().Edition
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
			census = s.takeCensus(quotas, last)
		}
		if census == nil {
			return
		}
		last = census
		s.lastCount.Store(&count{census, began})
		if spent := s.spent.Load(); spent.Edition != saved && s.saveSpent(spent.Collections, census) == nil { // or else after the next round
			saved = spent.Edition
		}
	}
}

// spentFile has the totals of the collections that have spent their quotas, so that a restart of the stewards lifts no verdict.
const spentFile = "spent"

var spentFormat = codec.Format{Name: "file of spent quotas", Magic: "LPQ", Version: 1}

func (s *steward) saveSpent(collections []proof.Key, census *quota.Census) error {
	var totals wire.Weights
	for _, collection := range collections {
		totals.Weights = append(totals.Weights, wire.Weight{Collection: collection, Bytes: census.Bytes(collection)})
	}
	return durable.WriteFile(filepath.Join(s.Dir, spentFile), spentFormat.Encode(&totals), 0o600)
}

// loadSpent passes over a file that is missing or damaged, for which the other stewards' verdicts and the next census make up.
func (s *steward) loadSpent() {
	var totals wire.Weights
	if file, err := os.ReadFile(filepath.Join(s.Dir, spentFile)); err != nil || spentFormat.Decode(file, &totals) != nil {
		return
	}
	var collections []proof.Key
	for _, w := range totals.Weights {
		collections = append(collections, w.Collection)
	}
	s.spentBefore = totals.Weights
	s.setSpent(collections)
}

// takeCensus stops a collection as soon as a part of the round shows it to be
// spent, and lets one go on only when the whole round does not. It returns nil if the steward stops meanwhile.
func (s *steward) takeCensus(quotas map[proof.Key]int64, last *quota.Census) *quota.Census {
	census := quota.NewCensus(s.Genesis.Threshold, ledger.Query(s.read, (*ledger.State).Status).Cohorts, quotas)
	census.Follow(last)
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
