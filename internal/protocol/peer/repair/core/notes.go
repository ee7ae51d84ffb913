package core

import (
	"encoding/hex"
	"strings"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A RefNotes is the start of the keys of one sort of note, of which a revision can have one.
type RefNotes string

func (n RefNotes) Key(ref proof.Ref) string {
	return string(n) + hex.EncodeToString(codec.Encode(&ref))
}

// Page returns the revisions that have such a note and come after one, and where to go on from, which is zero at the end.
func (n RefNotes) Page(s *store.Store, after proof.Ref) (refs []proof.Ref, next proof.Ref, err error) {
	keys, err := s.Notes(string(n), n.Key(after), wire.MaxMissing)
	for _, key := range keys {
		var ref proof.Ref
		if encoded, err := hex.DecodeString(strings.TrimPrefix(key, string(n))); err == nil && codec.Decode(encoded, &ref) == nil {
			refs = append(refs, ref)
		}
	}
	if len(keys) == wire.MaxMissing && len(refs) > 0 {
		next = refs[len(refs)-1]
	}
	return refs, next, err
}
