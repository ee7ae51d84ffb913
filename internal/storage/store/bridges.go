package store

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store/index"
	"lanternpost.org/lanternpost/proof"
)

// A bridge serves every proof that rests on its epoch, so it is kept once, as a
// note, and put into charters and anchors as they are read. No proof is rewritten.

const bridgeNotes = "bridge/"

func bridgeKey(e *proof.Epoch) string { return bridgeNotes + e.Hash().String() }

// epochOf returns the epoch in a charter or an anchor.
func epochOf(shared codec.Value) *proof.SignedEpoch {
	switch shared := shared.(type) {
	case *proof.SignedCharter:
		return &shared.Anchor.Epoch
	case *boundAnchor:
		return &shared.anchor.Epoch
	}
	return &shared.(*proof.Anchor).Epoch
}

// addBridge puts in the bridge of a shared value that has just been decoded, if there is one.
func (s *Store) addBridge(shared codec.Value) {
	e := epochOf(shared)
	if kept := s.note(bridgeKey(&e.Epoch)).value; len(kept) > 0 {
		e.Bridge = proof.Path{}
		s.decode(kept, &e.Bridge)
	}
}

// Unbridged passes on each epoch that stored proofs rest on, and that has had no
// bridge set. One may come several times, and with a bridge that its proof brought.
func (s *Store) Unbridged(each func(*proof.SignedEpoch)) error {
	const page = 256
	for keys := valueSpace.all(); keys.From != nil; {
		epochs, err := view(s, func() (epochs []*proof.SignedEpoch, _ error) {
			seen := 0
			for key, value := range s.index.Walk(keys) {
				seen++
				if seen > page {
					keys = from(keys, append([]byte(nil), key...))
					return epochs, nil
				}
				for _, shared := range []codec.Value{new(proof.SignedCharter), new(proof.Anchor), new(boundAnchor)} {
					if e := epochOf(shared); codec.Decode(value, shared) == nil && len(s.note(bridgeKey(&e.Epoch)).value) == 0 {
						epochs = append(epochs, e)
					}
				}
			}
			keys = index.Range{}
			return epochs, nil
		})
		if err != nil {
			return err
		}
		for _, e := range epochs {
			each(e)
		}
	}
	return nil
}

// Reanchor takes the mark off a revision that was unanchored for want of a bridge. V is its stored proof, verified again.
// If that has no stamp, the revision goes back into Unstamped.
func (s *Store) Reanchor(v proof.Verified) error {
	if v.Stamped() {
		return s.SetStamp(v.Ref(), v.Proof().Stamp)
	}
	return s.update(func() error {
		if v.Verdict() == proof.Unanchored || !s.revision(v.Ref()).unanchored {
			return nil
		}
		return s.amend(v.Ref(), standing{})
	})
}

// SetBridges keeps the bridges of epochs, which the caller has verified.
func (s *Store) SetBridges(epochs []proof.SignedEpoch) error {
	for i := range epochs {
		if err := s.SetNote(bridgeKey(&epochs[i].Epoch), codec.Encode(&epochs[i].Bridge)); err != nil {
			return err
		}
	}
	return s.update(func() error {
		s.change(s.shared.Clear)
		return nil
	})
}
