package store

import (
	"iter"
	"maps"
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store/index"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/proof"
)

// A row says where the log has a proposal, proven or pending. The zero row is absent.
type row struct {
	record    seglog.Extent // a proofRecord or a bytesRecord
	body      seglog.Extent
	amendment seglog.Extent // the latest amendRecord
	size      uint32
	hint      contentHint

	// Of a proven revision.
	charter, anchor     sharedID
	stamped, unanchored bool

	// Saved indexes have this field, which is no longer used.
	superseded proof.Time
}

// A contentHint is the start of a content root: enough to find likely twins.
type contentHint [4]byte

func (r *row) Code(c *codec.Coder) {
	r.record.Code(c)
	r.body.Code(c)
	r.amendment.Code(c)
	codec.Uint(c, &r.size)
	c.Fixed(r.hint[:])
	codec.Uint(c, &r.charter)
	codec.Uint(c, &r.anchor)
	c.Bool(&r.stamped)
	c.Bool(&r.unanchored)
	codec.Uint(c, &r.superseded)
}

func (r row) exists() bool    { return !r.record.IsZero() }
func (r row) held() bool      { return r.exists() && (r.size == 0 || !r.body.IsZero()) }
func (r row) wanted() bool    { return r.exists() && !r.held() }
func (r row) unstamped() bool { return r.exists() && !r.stamped && !r.unanchored }

func (r row) entry(ref proof.Ref) Entry {
	return Entry{Ref: ref, Size: r.size, Held: r.held(), Stamped: r.stamped, Unanchored: r.unanchored}
}

// A head is all that reading or writing a block's newest revision needs from
// the index, however many older ones it has.
type head struct {
	collection proof.Key
	newest     proof.Ref
	row        row // of newest
	forked     bool
	pending    proof.Ref // as in Top
	pendings   int64     // including those at or below newest
	keepFrom   proof.Revision
	order      proof.Ref // the revision that set keepFrom
}

func (h *head) top() Top {
	return Top{Newest: h.row.entry(h.newest), Forked: h.forked, Pending: h.pending}
}

// Code leaves out the block, which is in the key.
func (h *head) Code(c *codec.Coder) {
	h.collection.Code(c)
	for _, ref := range [...]*proof.Ref{&h.newest, &h.pending, &h.order} {
		ref.Revision.Code(c)
		if !ref.IsZero() {
			ref.Hash.Code(c)
		}
	}
	h.row.Code(c)
	c.Bool(&h.forked)
	codec.Uint(c, &h.pendings)
	h.keepFrom.Code(c)
}

// A state is what the index knows of the store as a whole.
type state struct {
	through seglog.Position // the index reflects the log up to here
	last    seglog.Extent   // the last record applied: a file's length alone does not show that it is there
	layout  layoutRecord    // the latest
	usage   Usage
	live    map[uint32]int64 // by segment, the bytes that the index points to

	records   map[proof.Key]int64 // by collection, the number of revisions and pending proposals
	forfeits  map[proof.Key]int64 // by collection, the weight of those that have expired
	uncounted bool                // the index was saved without those

	unconverted bool // it may know of prunes that the log does not
}

func (st *state) weight(collection proof.Key) int64 {
	return st.usage.Collections[collection] + st.records[collection]*RecordBytes + st.forfeits[collection]
}

// indexVersion changes with the form of any key or value. An index of a later version is refused.
// One of an earlier version is rebuilt, but for these three, which are converted.
const (
	indexVersion       = 7
	namelessVersion    = 6 // it lacks the derived keys, which are then added as they are needed
	unconvertedVersion = 5 // it may also know of prunes that the log does not
	uncountedVersion   = 4 // it also lacks the counts of records
)

const maxCollections = 1 << 24

func (st *state) Code(c *codec.Coder) {
	version := indexVersion
	if st.unconverted {
		version = unconvertedVersion
	}
	codec.Uint(c, &version)
	st.uncounted, st.unconverted = version == uncountedVersion, version < namelessVersion
	c.Require(uncountedVersion <= version && version <= indexVersion, "another version of the index")
	st.through.Code(c)
	st.last.Code(c)
	st.layout.Code(c)
	u := &st.usage
	for _, n := range []*int64{&u.Revisions, &u.Wanted, &u.Unstamped, &u.Pendings} {
		codec.Uint(c, n)
	}
	codeCounts(c, u.Collections, slices.SortedFunc(maps.Keys(u.Collections), proof.Key.Compare), maxCollections,
		func(k *proof.Key) { k.Code(c) })
	codeCounts(c, st.live, slices.Sorted(maps.Keys(st.live)), maxSegments,
		func(k *uint32) { codec.Uint(c, k) })
	if !st.uncounted {
		for _, counts := range []map[proof.Key]int64{st.records, st.forfeits} {
			codeCounts(c, counts, slices.SortedFunc(maps.Keys(counts), proof.Key.Compare), maxCollections,
				func(k *proof.Key) { k.Code(c) })
		}
	}
}

func newState() state {
	return state{
		usage: Usage{Collections: make(map[proof.Key]int64)}, live: make(map[uint32]int64),
		records: make(map[proof.Key]int64), forfeits: make(map[proof.Key]int64),
	}
}

func codeCounts[K comparable](c *codec.Coder, counts map[K]int64, keys []K, limit int, codeKey func(*K)) {
	codec.ListFunc(c, &keys, limit, func(k *K) {
		codeKey(k)
		n := counts[*k]
		codec.Uint(c, &n)
		counts[*k] = n
	})
}

// tally adds n to a count, and keeps only counts that are not zero.
func tally[K comparable](counts map[K]int64, k K, n int64) {
	counts[k] += n
	if counts[k] == 0 {
		delete(counts, k)
	}
}

// encode returns a value for the index.
func (s *Store) encode(v codec.Value) []byte {
	s.writer.scratch = codec.Append(s.writer.scratch[:0], v)
	return slices.Clone(s.writer.scratch)
}

// decode fills v from a value in the index, and reports whether there was one.
func (s *Store) decode(value []byte, v codec.Value) bool {
	if value != nil {
		s.index.Fail(codec.Decode(value, v))
	}
	return value != nil
}

// noHead is the head of every unknown block.
var noHead = new(head)

// head returns a block's head, which must not be changed.
func (s *Store) head(block proof.BlockID) *head {
	if s.filter.lacks(block) {
		return noHead
	}
	h, ok := s.heads.Get(block)
	if ok {
		return h
	}
	h = noHead
	if value := s.index.Get(headSpace.key(block[:])); value != nil {
		h = new(head)
		s.decode(value, h)
		for _, ref := range [...]*proof.Ref{&h.newest, &h.pending, &h.order} {
			if !ref.IsZero() {
				ref.Block = block
			}
		}
	}
	s.heads.Put(block, h)
	return h
}

// revision returns the row of a proven revision.
func (s *Store) revision(ref proof.Ref) row {
	switch h := s.head(ref.Block); {
	case ref == h.newest:
		return h.row
	case ref.Revision.After(h.newest.Revision):
		return row{}
	}
	return s.row(revisionSpace, ref)
}

// pending returns the row of an unproven proposal.
func (s *Store) pending(ref proof.Ref) row {
	h := s.head(ref.Block)
	if h.pendings == 0 || ref.Revision.After(h.newest.Revision) && ref.Revision.After(h.pending.Revision) {
		return row{}
	}
	return s.row(pendingSpace, ref)
}

// either returns the row of a proposal, and whether it is proven.
func (s *Store) either(ref proof.Ref) (r row, proven bool) {
	if r := s.revision(ref); r.exists() {
		return r, true
	}
	return s.pending(ref), false
}

func (s *Store) row(ks keyspace, ref proof.Ref) (r row) {
	s.decode(s.index.Get(ks.refKey(ref)), &r)
	return r
}

// rows walks through revisions or pending proposals.
func (s *Store) rows(keys index.Range) iter.Seq2[proof.Ref, row] {
	return func(yield func(proof.Ref, row) bool) {
		var r row
		for key, value := range s.index.Walk(keys) {
			r = row{}
			s.decode(value, &r)
			if !yield(refOf(key), r) {
				return
			}
		}
	}
}

// refs lists the rows in a range that match, so that they can then be changed.
func (s *Store) refs(keys index.Range, match func(row) bool) (refs []proof.Ref) {
	for ref, r := range s.rows(keys) {
		if match(r) {
			refs = append(refs, ref)
		}
	}
	return refs
}
