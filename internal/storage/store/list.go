package store

import (
	"errors"
	"slices"

	"lanternpost.org/lanternpost/internal/wire/fingerprint"
	"lanternpost.org/lanternpost/proof"
)

// Revisions lists a block's revisions that are older than before, or all if
// that is zero, newest first. Of the sides of a fork, the one served comes first.
func (s *Store) Revisions(block proof.BlockID, before proof.Revision, limit int) ([]Entry, error) {
	keys := revisionSpace.block(block)
	if !before.IsZero() {
		keys = revisionSpace.below(block, before)
	}
	return view(s, func() (entries []Entry, _ error) {
		for ref, r := range s.rows(reversed(keys)) {
			n := len(entries)
			if limit > 0 && n >= limit && entries[n-1].Revision != ref.Revision {
				break
			}
			e := r.entry(ref)
			for n > 0 && e.outranks(entries[n-1]) {
				n--
			}
			entries = slices.Insert(entries, n, e)
		}
		if limit > 0 {
			entries = entries[:min(limit, len(entries))]
		}
		return entries, nil
	})
}

// Scan lists the revisions in prefix that come after a ref, in order of block,
// revision and hash.
func (s *Store) Scan(prefix proof.Prefix, after proof.Ref, limit int) ([]Entry, error) {
	keys := from(revisionSpace.within(prefix), successor(revisionSpace.refKey(after)))
	return view(s, func() (entries []Entry, _ error) {
		for ref, r := range s.rows(keys) {
			entries = append(entries, r.entry(ref))
			if len(entries) == limit {
				break
			}
		}
		return entries, nil
	})
}

// ScanCollection is Scan for the revisions of one collection. It passes over only so many others, so as not to
// hold up writers, and returns where to go on from, which is zero at the end.
func (s *Store) ScanCollection(collection proof.Key, after proof.Ref, limit int) (refs []proof.Ref, next proof.Ref, err error) {
	const mostSeen = 8 * pageKeys
	refs, err = view(s, func() (refs []proof.Ref, _ error) {
		seen := 0
		for ref := range s.rows(from(revisionSpace.all(), successor(revisionSpace.refKey(after)))) {
			if s.head(ref.Block).collection == collection {
				refs = append(refs, ref)
			}
			if seen++; seen == mostSeen || len(refs) == limit {
				next = ref
				break
			}
		}
		return refs, nil
	})
	return refs, next, err
}

// Wanted lists the revisions whose bytes are missing, in the order of Scan.
func (s *Store) Wanted(after proof.Ref, limit int) ([]Entry, error) {
	return s.queue(wantedSpace, &s.state.usage.Wanted, after, limit)
}

// Unstamped lists the revisions that are neither stamped nor unanchored, in the order of Scan.
func (s *Store) Unstamped(after proof.Ref, limit int) ([]Entry, error) {
	return s.queue(unstampedSpace, &s.state.usage.Unstamped, after, limit)
}

func (s *Store) queue(ks keyspace, length *int64, after proof.Ref, limit int) ([]Entry, error) {
	return view(s, func() (entries []Entry, _ error) {
		if *length == 0 { // the usual case, in which a walk would meet only deleted keys
			return nil, nil
		}
		for key := range s.index.Walk(from(ks.all(), successor(ks.refKey(after)))) {
			ref := refOf(key)
			entries = append(entries, s.row(revisionSpace, ref).entry(ref))
			if len(entries) == limit {
				break
			}
		}
		return entries, nil
	})
}

// Pendings returns the pending proposals in prefix that come after a ref, in the order of Scan,
// if they are of a term before the given one, and are above their block's newest proof or [Store.MayYetErase].
func (s *Store) Pendings(prefix proof.Prefix, after proof.Ref, before proof.Term, limit int) ([]proof.Proposal, error) {
list:
	for {
		refs, err := s.pendingRefs(prefix, after, before, limit)
		if err != nil {
			return nil, err
		}
		var proposals []proof.Proposal
		for _, ref := range refs {
			p, err := s.Proposal(ref)
			if errors.Is(err, ErrNotFound) {
				continue list // removed meanwhile; a short list would pass for the last
			} else if err != nil {
				return nil, err
			}
			proposals = append(proposals, *p)
		}
		return proposals, nil
	}
}

// PendingOf lists up to limit of a block's pending proposals, the highest first. Unlike Pendings, it does not pass over the superseded.
func (s *Store) PendingOf(block proof.BlockID, limit int) ([]proof.Ref, error) {
	return view(s, func() (refs []proof.Ref, _ error) {
		for ref := range s.rows(reversed(pendingSpace.block(block))) {
			if refs = append(refs, ref); len(refs) == limit {
				break
			}
		}
		return refs, nil
	})
}

// PendingAfter lists the pending proposals in prefix that come after a ref, in the order of Scan, if they are of a term before the given one.
// It passes over none for being superseded or having no bytes.
func (s *Store) PendingAfter(prefix proof.Prefix, after proof.Ref, before proof.Term, limit int) ([]proof.Ref, error) {
	return view(s, func() (refs []proof.Ref, _ error) {
		for ref := range s.rows(from(pendingSpace.within(prefix), successor(pendingSpace.refKey(after)))) {
			if ref.Revision.Term >= before {
				continue
			}
			if refs = append(refs, ref); len(refs) == limit {
				break
			}
		}
		return refs, nil
	})
}

// ScanPending lists the pending proposals in prefix that come after a ref, superseded or not, if they have content and
// are of a term before the given one. It looks at up to limit proposals, and returns where to go on from, which is zero at the end.
func (s *Store) ScanPending(prefix proof.Prefix, after proof.Ref, before proof.Term, limit int) (refs []proof.Ref, next proof.Ref, err error) {
	refs, err = view(s, func() (refs []proof.Ref, _ error) {
		seen := 0
		next = proof.Ref{}
		for ref, r := range s.rows(from(pendingSpace.within(prefix), successor(pendingSpace.refKey(after)))) {
			if ref.Revision.Term < before && r.size > 0 && r.held() {
				refs = append(refs, ref)
			}
			if seen++; seen == limit {
				next = ref
				break
			}
		}
		return refs, nil
	})
	return refs, next, err
}

// Holds reports whether the store has the bytes of a proposal, proven or pending.
func (s *Store) Holds(ref proof.Ref) (bool, error) {
	return view(s, func() (bool, error) {
		r, _ := s.either(ref)
		return s.hasBytes(r), nil
	})
}

// pendingRefs goes a page at a time, since it may have many superseded proposals to pass over, and writers wait meanwhile.
func (s *Store) pendingRefs(prefix proof.Prefix, after proof.Ref, before proof.Term, limit int) (refs []proof.Ref, err error) {
	for more := true; more && err == nil; {
		var some []proof.Ref
		first := after
		some, err = view(s, func() (some []proof.Ref, _ error) {
			some, after, more = s.somePendingRefs(prefix, first, before, limit-len(refs))
			return some, nil
		})
		refs = append(refs, some...)
	}
	return refs, err
}

// somePendingRefs also returns the last proposal that it has looked at, and whether to go on from there.
func (s *Store) somePendingRefs(prefix proof.Prefix, after proof.Ref, before proof.Term, limit int) (refs []proof.Ref, last proof.Ref, more bool) {
	var newest proof.Revision
	seen := 0
	for ref, r := range s.rows(from(pendingSpace.within(prefix), successor(pendingSpace.refKey(after)))) {
		if full := len(refs) > 0 && len(refs) == limit; full || seen == pageKeys {
			return refs, last, !full
		}
		if seen++; ref.Block != last.Block {
			newest = s.head(ref.Block).newest.Revision
		}
		if last = ref; ref.Revision.Term < before && (ref.Revision.After(newest) || s.isBegunErasure(r)) {
			refs = append(refs, ref)
		}
	}
	return refs, last, false
}

// Items lists the first items of a span, in the order of [fingerprint.Compare].
func (s *Store) Items(span proof.Prefix, limit int) ([]fingerprint.Item, error) {
	return view(s, func() (items []fingerprint.Item, _ error) {
		for key, value := range s.index.Walk(itemSpace.within(span)) {
			items = append(items, fingerprint.Item{Ref: refOf(key), Unanchored: len(value) > 0})
			if len(items) == limit {
				break
			}
		}
		return items, nil
	})
}

// Summary returns the fingerprint of a span, with every change made before the
// call. It reads only what has changed since it was last asked.
func (s *Store) Summary(span proof.Prefix) (fingerprint.Summary, error) {
	trie, err := view(s, func() (*fingerprint.Trie, error) { return s.trie, nil })
	if err != nil {
		return fingerprint.Summary{}, err
	}
	return trie.Summary(span)
}
