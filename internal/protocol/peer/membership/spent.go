package membership

import (
	"maps"
	"slices"
	"sync"

	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// spentLists are each steward's word on which collections have spent their quota.
type spentLists struct {
	mu        sync.RWMutex
	bySteward map[proof.Key]wire.Spent // sorted
}

func (l *spentLists) edition(steward proof.Key) uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.bySteward[steward].Edition
}

func (a *Agent) followSpent(link rpc.Link, steward proof.Contact) {
	list, err := rpc.Call[*wire.Spent](link, steward, new(wire.ListSpent), council.Timeout)
	if err != nil {
		return
	}
	slices.SortFunc(list.Collections, proof.Key.Compare)
	l, serving := &a.spent, a.verifier.Council()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bySteward[steward.ID] = *list
	maps.DeleteFunc(l.bySteward, func(id proof.Key, _ wire.Spent) bool { return serving.Seat(id) < 0 })
}

// Spent reports whether an honest steward says that a collection has spent its quota.
func (a *Agent) Spent(collection proof.Key) bool {
	a.spent.mu.RLock()
	defer a.spent.mu.RUnlock()
	serving, votes := a.verifier.Council(), 0
	for _, steward := range serving {
		if _, listed := slices.BinarySearchFunc(a.spent.bySteward[steward.ID].Collections, collection, proof.Key.Compare); listed {
			votes++
		}
	}
	return votes > serving.Faults()
}

// Quota returns a collection's quota, or zero if it has none or is not known.
func (a *Agent) Quota(collection proof.Key) int64 {
	if c := a.registry.get(collection); c != nil {
		return c.QuotaBytes
	}
	return 0
}

// AwaitLimited returns once any collection has a quota, or the task should give up.
func (a *Agent) AwaitLimited(task rpc.Task) {
	if task.Sleep(rpc.Forever, &a.registry.limited) {
		a.registry.limited.Raise() // it stays so
	}
}
