package store

import (
	"cmp"
	"slices"

	"lanternpost.org/lanternpost/internal/storage/store/index"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/proof"
)

// This file keeps the index in agreement with itself. Every change to a row
// goes through setRevision or setPending, with mu held.

func (s *Store) apply(r record, at seglog.Place) {
	r.apply(s, at)
	s.state.last = at.Meta
}

func (s *Store) pruned(ref proof.Ref) bool {
	return s.head(ref.Block).keepFrom.After(ref.Revision) || s.halfPruned[ref.Block].After(ref.Revision)
}

// editRow changes a row that exists.
func (s *Store) editRow(ref proof.Ref, proven bool, old, next row) {
	s.setRow(s.head(ref.Block).collection, ref, proven, old, next)
}

func (s *Store) setRow(collection proof.Key, ref proof.Ref, proven bool, old, next row) {
	h := *s.head(ref.Block)
	h.collection = collection
	if proven {
		s.setRevision(&h, ref, old, next)
	} else {
		s.setPending(&h, ref, old, next)
	}
	s.setHead(ref.Block, &h)
}

func (s *Store) setHead(block proof.BlockID, h *head) {
	if key := headSpace.key(block[:]); h.newest.IsZero() && h.pendings == 0 {
		s.index.Delete(key)
		s.forgive(h.collection, block, proof.Revision{})
		s.released.Store(true)
		h = noHead
	} else {
		s.index.Put(key, s.encode(h))
		s.filter.add(block)
	}
	s.heads.Put(block, h)
	s.tops.set(block, h.top())
}

// putRow stores a row, and returns by how much that changes the number of rows.
func (s *Store) putRow(ks keyspace, ref proof.Ref, old, next row) int64 {
	s.moveRecord(old.record, next.record)
	s.moveRecord(old.amendment, next.amendment)
	s.moveLive(old.body, next.body, 0)
	switch {
	case !next.exists():
		s.index.Delete(ks.refKey(ref))
		return -1
	case !old.exists():
		s.index.Insert(ks.refKey(ref), s.encode(&next))
		return 1
	}
	s.index.Put(ks.refKey(ref), s.encode(&next))
	return 0
}

// moveLive notes that the index points to next in place of old.
func (s *Store) moveLive(old, next seglog.Extent, overhead int64) {
	if !old.IsZero() && old != next {
		tally(s.state.live, old.Segment, -int64(old.Length)-overhead)
	}
	if !next.IsZero() && old != next {
		tally(s.state.live, next.Segment, int64(next.Length)+overhead)
	}
}

func (s *Store) moveRecord(old, next seglog.Extent) { s.moveLive(old, next, seglog.HeaderBytes) }

func (s *Store) setPending(h *head, ref proof.Ref, old, next row) {
	if old == next {
		return
	}
	added := s.putRow(pendingSpace, ref, old, next)
	h.pendings += added
	tally(s.state.records, h.collection, added)
	s.state.usage.Pendings += added
	tally(s.state.usage.Collections, h.collection, int64(next.size)-int64(old.size))
	higher := cmp.Or(ref.Revision.Compare(h.pending.Revision), ref.Hash.Compare(h.pending.Hash)) > 0
	switch {
	case added < 0 && ref == h.pending:
		s.findPending(h, ref.Block)
	case added > 0 && higher && ref.Revision.After(h.newest.Revision):
		h.pending = ref
	}
}

func (s *Store) findPending(h *head, block proof.BlockID) {
	h.pending = proof.Ref{}
	if h.pendings == 0 {
		return
	}
	for ref := range s.rows(reversed(pendingSpace.block(block))) {
		if ref.Revision.After(h.newest.Revision) {
			h.pending = ref
		}
		break
	}
}

func (s *Store) setRevision(h *head, ref proof.Ref, old, next row) {
	if ref == h.order && !next.exists() {
		s.finishPrune(h, ref.Block)
	}
	u := &s.state.usage
	added := s.putRow(revisionSpace, ref, old, next)
	u.Revisions += added
	tally(s.state.records, h.collection, added)
	u.Wanted += s.setQueued(wantedSpace, ref, old.wanted(), next.wanted())
	u.Unstamped += s.setQueued(unstampedSpace, ref, old.unstamped(), next.unstamped())
	tally(u.Collections, h.collection, int64(next.size)-int64(old.size))
	s.moveShare(old.charter, next.charter)
	s.moveShare(old.anchor, next.anchor)
	s.setItem(ref, old, next)
	if !next.exists() {
		s.setCertificate(ref, seglog.Extent{})
		s.forgetOrder(ref)
		s.summarizeRemoved(h, ref)
	}
	if ref == h.order && !next.exists() && slices.Contains(s.lost.refs, ref) {
		h.keepFrom, h.order = proof.Revision{}, proof.Ref{} // an order that cannot be shown must not keep out what may be the last copy
	}

	switch order := ref.Revision.Compare(h.newest.Revision); {
	case order > 0, ref == h.newest && next.exists() && !h.forked:
		h.newest, h.row, h.forked = ref, next, false
		if !h.pending.Revision.After(ref.Revision) {
			h.pending = proof.Ref{}
		}
	case order == 0:
		s.findNewest(h)
		s.findPending(h, ref.Block)
	}
}

// findNewest picks the revision to serve, which is no newer than it was.
func (s *Store) findNewest(h *head) {
	keys := index.Range{From: revisionSpace.key(h.newest.Block[:]), To: revisionSpace.revision(h.newest).To, Reverse: true}
	h.newest, h.row, h.forked = proof.Ref{}, row{}, false
	for ref, r := range s.rows(keys) {
		if h.newest.Revision.After(ref.Revision) {
			break
		}
		h.forked = !h.newest.IsZero()
		if r.entry(ref).outranks(h.row.entry(h.newest)) {
			h.newest, h.row = ref, r
		}
	}
}

// setQueued returns by how much the queue grew.
func (s *Store) setQueued(queue keyspace, ref proof.Ref, was, is bool) int64 {
	switch {
	case is && !was:
		s.index.Insert(queue.refKey(ref), []byte{})
		return 1
	case was && !is:
		s.index.Delete(queue.refKey(ref))
		return -1
	}
	return 0
}

// setItem updates the fingerprints. An item's value is empty unless it is unanchored.
func (s *Store) setItem(ref proof.Ref, old, next row) {
	switch {
	case old.exists() == next.exists() && old.unanchored == next.unanchored:
		return
	case !next.exists():
		s.index.Delete(itemKey(ref))
	case next.unanchored:
		s.index.Put(itemKey(ref), []byte{1})
	default:
		s.index.Put(itemKey(ref), []byte{})
	}
	s.trie.Touch(ref)
}
