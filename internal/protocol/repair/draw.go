package repair

import (
	"slices"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire/fingerprint"
	"lanternpost.org/lanternpost/proof"
)

const (
	// sample is how many revisions one step of a draw chooses among.
	sample = 16
	// maxArrivals is how many revisions are remembered as new. That is a call's timeout of them at over 1,000 a second.
	maxArrivals = 4096
)

// randomEntry returns a held revision under prefix that nobody could have predicted.
// It draws a block, and then as often its newest revision as any one of them all.
func (r *Repairer) randomEntry(prefix proof.Prefix) (e store.Entry, found bool, err error) {
	random := proof.BlockID(r.randomHash()).Prefix(64).Bits
	start := proof.Prefix{Bits: prefix.Bits | random>>prefix.Len, Len: 64}
	entries, err := r.cfg.Store.Scan(prefix, before(start), sample)
	if err == nil && len(entries) < sample {
		var wrapped []store.Entry
		wrapped, err = r.cfg.Store.Scan(prefix, before(prefix), sample-len(entries))
		entries = append(entries, wrapped...)
	}
	if err != nil || len(entries) == 0 {
		return e, false, err
	}
	shuffle(r, entries)

	var first []store.Entry
	if block := entries[0].Block; r.randomBelow(2) == 0 {
		first, err = r.cfg.Store.Revisions(block, proof.Revision{}, sample)
	} else {
		first, err = r.anyRevision(block)
	}
	entries = append(first, entries...)
	if i := slices.IndexFunc(entries, r.mayAudit); i >= 0 {
		return entries[i], true, err
	}
	return e, false, err
}

// mayAudit leaves out a revision that has only just come, since an honest neighbour may be getting it at this moment.
func (r *Repairer) mayAudit(e store.Entry) bool {
	arrived, known := r.arrivals.Get(e.Ref)
	return e.Held && (!known || r.cfg.Now().Sub(arrived) >= callTimeout)
}

// anyRevision returns one revision of a block, or of one whose id begins alike, or none if the store has just changed.
// It goes down the trie of fingerprints by its counts, so a long history costs little.
func (r *Repairer) anyRevision(block proof.BlockID) ([]store.Entry, error) {
	span := block.Prefix(proof.MaxPrefixBits)
	summary, err := r.cfg.Store.Summary(span)
	if err != nil || summary.Count == 0 {
		return nil, err
	}
	n := r.randomBelow(int(summary.Count))
	for n >= fingerprint.LeafItems && span.Len < 64 {
		for _, span = range fingerprint.Children(span) {
			if summary, err = r.cfg.Store.Summary(span); err != nil {
				return nil, err
			} else if n < int(summary.Count) {
				break
			}
			n -= int(summary.Count)
		}
	}
	items, err := r.cfg.Store.Items(span, n+1)
	if err != nil || n >= len(items) {
		return nil, err
	}
	e, err := r.cfg.Store.Entry(items[n].Ref)
	if gone(err) {
		return nil, nil
	}
	return []store.Entry{e}, err
}
