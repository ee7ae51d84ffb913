package reclaim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A block is what a sweep keeps of one log. It has no proofs, so that a million fit in memory.
type block struct {
	name      string
	id, space string // if it is a chunk
	err       error  // why its log is not known, or a write to it has failed

	revisions []revision        // newest first
	pending   revision          // a write above those that was never finished, if one has been found
	orders    []retention.Order // that stand, and have yet to be carried out
	tags      []tag             // of those
	keepFrom  proof.Revision    // all before it has been erased
	ordered   proof.Revision    // all before it is to be, by orders that are not void
	erasable  proof.Revision    // and all before this can be now
	gap       proof.Gap
	written   proof.Time // last, by its writer's clock
}

type revision struct {
	proof.Revision
	parent  proof.Revision
	size    int
	deleted bool
}

func (s *Sweep) read(name string) *block {
	b := &block{name: name}
	b.id, b.space = s.Layout.Chunk(name)
	var log []proof.Verified
	if log, b.gap, b.err = s.Collection.Log(name); b.err != nil || len(log) == 0 {
		return b
	}
	ids := make(map[proof.Revision]proof.WriteID)
	for _, v := range log {
		p := &v.Proof().Proposal
		b.revisions = append(b.revisions, revision{p.Revision, p.Parent, int(p.Size), p.Deleted})
		b.keepFrom, ids[p.Revision] = later(b.keepFrom, p.KeepFrom), p.ID
	}
	b.written = log[0].Proof().Charter.Anchor.Epoch.Time + proof.Time(log[0].Revision().Seq/uint64(time.Millisecond/time.Microsecond))
	b.orders = slices.DeleteFunc(retention.Standing(log), func(o retention.Order) bool {
		// Every writer can delete the archive's own blocks, and none means to have them erased.
		unmeant := !o.Hides && b.id == "" && strings.HasPrefix(name, record.ReservedPrefix)
		return unmeant || !o.Below.After(later(b.keepFrom, fence))
	})
	for _, o := range b.orders {
		if s.Rules.Void(name, o) {
			continue
		}
		if b.ordered = later(b.ordered, o.Below); o.Hides {
			b.tags = append(b.tags, tag(new(ids[o.Revision])[len(tag{}):]))
		}
	}
	b.erasable = s.Rules.Erasable(name, b.orders)
	return b
}

func (s *Sweep) readAll(names []string) []*block {
	blocks := make([]*block, len(names))
	s.Collection.Each(len(names), func(i int) { blocks[i] = s.read(names[i]) })
	return blocks
}

func later(a, b proof.Revision) proof.Revision {
	if a.After(b) {
		return a
	}
	return b
}

// newest returns a tombstone at no revision for a block that has none.
func (b *block) newest() revision {
	if len(b.revisions) == 0 {
		return revision{deleted: true}
	}
	return b.revisions[0]
}

// weightBelow returns what the revisions before one count against a quota.
func (b *block) weightBelow(limit proof.Revision) (bytes int64) {
	for _, r := range b.revisions {
		if limit.After(r.Revision) {
			bytes += r.weight()
		}
	}
	return bytes
}

func (r revision) weight() int64 { return int64(r.size) + wire.RecordBytes }

// hasContentFrom reports whether any revision from one on is not a tombstone.
func (b *block) hasContentFrom(first proof.Revision) bool {
	return slices.ContainsFunc(b.revisions, func(r revision) bool { return !r.deleted && !first.After(r.Revision) })
}

// hasOnlyTombstones reports whether the block's orders are sure to hide nothing that was saved.
func (b *block) hasOnlyTombstones() bool {
	return b.err == nil && !b.hasContentFrom(fence) && b.doubtFrom(proof.Revision{}) == nil
}

var errGap = errors.New("its cohort has lost terms that may have held other revisions; write it again, and prune it to that revision")

// doubtFrom says why the log may not tell all that there is from some revision on.
func (b *block) doubtFrom(first proof.Revision) error {
	first = later(first, b.keepFrom)
	if b.gap.Hides(first) {
		return errGap
	}
	listed := make(map[proof.Revision]bool)
	for _, r := range slices.Backward(b.revisions) {
		switch {
		case first.After(r.Revision):
		case listed[r.Revision]:
			return fmt.Errorf("revision %v is forked", r.Revision)
		case !r.parent.IsZero() && !first.After(r.parent) && !listed[r.parent]:
			return fmt.Errorf("revision %v follows %v, which no member lists", r.Revision, r.parent)
		}
		listed[r.Revision] = true
	}
	return nil
}

// repeat saves an order with the content of the newest revision, on condition of that, and reports whether it has.
func (s *Sweep) repeat(b *block, order proof.Change) bool {
	newest := b.newest()
	order.Parent, order.Deleted = newest.Revision, order.Deleted || newest.deleted
	b.err = s.Collection.Write(b.name, order, newest.Revision)
	return b.err == nil
}
