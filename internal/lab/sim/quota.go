package sim

import (
	"errors"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
)

// In some contests the collection has a quota. The liars must neither have a write refused that fits, nor let many pass that do not.

// weigh returns the most that the collection weighs at an honest member.
func (c *contest) weigh() (weight int64) {
	for _, p := range c.members(c.blocks[0]) {
		if p.liar == nil {
			weight = max(weight, p.store.CollectionWeight(c.keys.Owner.Key()))
		}
	}
	c.heaviest = max(c.heaviest, weight)
	return weight
}

// need returns the most room that one proposal of a write can take. A conditional one may first have to finish another.
func (c *contest) need(q quorum.Write) int64 {
	if q.Change.Conditional {
		return store.Weight(max(q.Change.Size, c.unfinished))
	}
	return store.Weight(q.Change.Size)
}

// metQuota reports whether the quota is why a write has failed. At its edge, the honest members who
// have no room may be too few to be believed, and yet leave too few to save the write without the liars.
func (c *contest) metQuota(q quorum.Write, err error) bool {
	return errors.Is(err, wire.ErrQuota) || err != nil && c.quota > 0 && c.weigh()+c.need(q) > c.quota
}

// judgeOverQuota returns nil if a write deserved its refusal. The deletion of a block that is there never does.
func (c *contest) judgeOverQuota(q quorum.Write, refusal error) error {
	if c.quota == 0 || c.heaviest+c.need(q) <= c.quota {
		c.violate("a write of %d bytes was refused, though no honest peer has had more than %d of a quota of %d: %v", q.Change.Size, c.heaviest, c.quota, refusal)
	}
	newest, known := c.written[c.truth.newestProvable(q.Name)]
	if q.Change.Deleted && !q.Change.Conditional && known && !newest.Deleted {
		return refusal
	}
	return nil
}

// judgeQuota weighs the saved writes that had no right to pass the quota. Each took the votes of
// most honest members, of whom none votes beyond it, so together they weigh less than twice as much.
func (c *contest) judgeQuota() {
	if c.quota == 0 {
		return
	}
	var weight int64
	for _, ref := range c.truth.saved {
		if change := c.written[ref.Revision]; !change.Deleted && change.KeepFrom.IsZero() && !c.truth.pruned(ref) {
			weight += store.Weight(change.Size)
		}
	}
	if weight > 2*c.quota {
		c.violate("writes that weigh %d were saved under a quota of %d", weight, c.quota)
	}
}
