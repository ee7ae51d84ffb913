package core

import (
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire/fingerprint"
	"lanternpost.org/lanternpost/proof"
)

// sample is how many revisions one step of a draw chooses among.
const sample = 16

// RandomEntries returns a few revisions under prefix that nobody could have predicted, of which the first is the fairest draw.
// It draws a block, and then as often its newest revision as any one of them all.
func (r *Core) RandomEntries(prefix proof.Prefix) ([]store.Entry, error) {
	random := proof.BlockID(r.RandomHash()).Prefix(64).Bits
	start := proof.Prefix{Bits: prefix.Bits | random>>prefix.Len, Len: 64}
	entries, err := r.Store.Scan(prefix, Before(start), sample)
	if err == nil && len(entries) < sample {
		var wrapped []store.Entry
		wrapped, err = r.Store.Scan(prefix, Before(prefix), sample-len(entries))
		entries = append(entries, wrapped...)
	}
	if err != nil || len(entries) == 0 {
		return nil, err
	}
	Shuffle(r, entries)

	var first []store.Entry
	if block := entries[0].Block; r.RandomBelow(2) == 0 {
		first, err = r.Store.Revisions(block, proof.Revision{}, sample)
	} else {
		first, err = r.anyRevision(block)
	}
	return append(first, entries...), err
}

// anyRevision returns one revision of a block, or of one whose id begins alike, or none if the store has just changed.
// It goes down the trie of fingerprints by its counts, so a long history costs little.
func (r *Core) anyRevision(block proof.BlockID) ([]store.Entry, error) {
	span := block.Prefix(proof.MaxPrefixBits)
	summary, err := r.Store.Summary(span)
	if err != nil || summary.Count == 0 {
		return nil, err
	}
	n := r.RandomBelow(int(summary.Count))
	for n >= fingerprint.LeafItems && span.Len < 64 {
		for _, span = range fingerprint.Children(span) {
			if summary, err = r.Store.Summary(span); err != nil {
				return nil, err
			} else if n < int(summary.Count) {
				break
			}
			n -= int(summary.Count)
		}
	}
	items, err := r.Store.Items(span, n+1)
	if err != nil || n >= len(items) {
		return nil, err
	}
	e, err := r.Store.Entry(items[n].Ref)
	if Gone(err) {
		return nil, nil
	}
	return []store.Entry{e}, err
}
