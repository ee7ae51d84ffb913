package reclaim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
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
	asks      []ask             // the same orders as users gave them
	deeds     []deed            // of its revisions, unless it is a chunk
	keepFrom  proof.Revision    // all before it has been erased
	ordered   proof.Revision    // all before it is to be, by orders that are not void
	erasable  proof.Revision    // and all before this can be now
	gap       proof.Gap
	uniform   bool // all its revisions have the same content, or none
}

type revision struct {
	proof.Revision
	parent  proof.Revision
	size    int
	deleted bool
	doubted bool       // it is unanchored or forked
	written proof.Time // by its writer's clock
}

func (s *Sweep) read(name string) *block {
	b := &block{name: name}
	b.id, b.space = s.Layout.Chunk(name)
	var log []proof.Verified
	if log, b.gap, b.err = s.Collection.Log(name); b.err != nil || len(log) == 0 {
		return b
	}
	ids, contents := make(map[proof.Revision]proof.WriteID), make(map[proof.Hash]bool)
	for i, v := range log {
		p := &v.Proof().Proposal
		forked := i > 0 && log[i-1].Revision() == p.Revision || i+1 < len(log) && log[i+1].Revision() == p.Revision
		written := v.Proof().Charter.Anchor.Epoch.Time + proof.Time(p.Revision.Seq/uint64(time.Millisecond/time.Microsecond))
		b.revisions = append(b.revisions, revision{p.Revision, p.Parent, int(p.Size), p.Deleted, forked || v.Verdict() == proof.Unanchored, written})
		if b.keepFrom, ids[p.Revision] = later(b.keepFrom, p.KeepFrom), p.ID; !p.Deleted {
			contents[p.Content] = true
		}
	}
	b.uniform = len(contents) <= 1
	isSpent := func(o retention.Order) bool {
		// Every writer can delete the archive's own blocks, and none means to have them erased.
		unmeant := !o.Hides && b.id == "" && strings.HasPrefix(name, record.ReservedPrefix)
		return unmeant || !o.Below.After(later(b.keepFrom, fence))
	}
	if b.id == "" || name == s.Only {
		b.asks, b.deeds = s.trace(b, log)
		b.asks = slices.DeleteFunc(b.asks, func(a ask) bool { return isSpent(a.Order) })
	}
	b.orders = inForce(b, slices.DeleteFunc(retention.Standing(log), isSpent))
	for _, o := range b.orders {
		if s.Rules.Void(name, o) {
			continue
		}
		if b.ordered = later(b.ordered, o.Below); o.Hides {
			b.tags = append(b.tags, tag(new(ids[o.Revision])[len(tag{}):]))
		}
	}
	sound := s.passGap(b)
	if !s.ChunksOnly || name != s.Only {
		b.erasable = s.Rules.Erasable(name, sound)
	}
	return b
}

// passGap forgets a gap that the owner has accepted, if all that the block has from before it is erased, or is to be by orders given since.
// Nobody goes back to a scaffold, so there any order will do. It returns the orders to go by.
func (s *Sweep) passGap(b *block) []retention.Order {
	if b.id != "" || !b.gap.Hides(b.keepFrom) || !s.listed || s.SawGap == nil || s.SawGap() {
		return b.orders
	} else if s.isScaffold(b.name) {
		b.gap = proof.Gap{}
		return b.orders
	}
	since := slices.DeleteFunc(slices.Clone(b.orders), func(o retention.Order) bool { return b.gap.Hides(o.Revision) }) // the rest may have been cancelled there
	kept := later(b.keepFrom, retention.Reach(since, func(o retention.Order) bool { return !s.Rules.Void(b.name, o) }))
	if kept.Term == 0 || slices.ContainsFunc(b.revisions, func(r revision) bool { return b.gap.Hides(r.Revision) && !kept.After(r.Revision) }) {
		return b.orders
	}
	b.gap = proof.Gap{}
	return since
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

// placeOf returns where a revision is in the log, or would be.
func (b *block) placeOf(r proof.Revision) int {
	i, _ := slices.BinarySearchFunc(b.revisions, r, func(at revision, r proof.Revision) int { return r.Compare(at.Revision) })
	return i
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

// hasContent is hasContentFrom for the revisions before some limit.
func (b *block) hasContent(first, limit proof.Revision) bool {
	return slices.ContainsFunc(b.revisions, func(r revision) bool { return !r.deleted && !first.After(r.Revision) && limit.After(r.Revision) })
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
	b.err = s.copy(b, order, b.newest(), nil)
	return b.err == nil
}

var errInDoubt = errors.New("is unanchored or forked, and would pass for sound if it were saved again, so write the block again first")

// copy makes every write of a sweep's that says again what some revision has said. Edit, if it is set, changes the content.
//
// A copy has a new proof, so it must not be of a revision whose own is in doubt. A chunk is checked by its hash, and needs none.
func (s *Sweep) copy(b *block, change proof.Change, from revision, edit func([]byte) ([]byte, error)) error {
	if from.doubted && b.id == "" {
		return fmt.Errorf("%w: revision %v %w", quorum.ErrRefused, from.Revision, errInDoubt)
	}
	change.Parent, change.Deleted = b.newest().Revision, change.Deleted || from.deleted
	if edit != nil {
		return s.Rewrite(b.name, change, from.Revision, edit)
	}
	return s.Collection.Write(b.name, change, from.Revision)
}
