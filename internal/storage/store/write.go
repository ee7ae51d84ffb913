package store

import (
	"errors"
	"fmt"

	"lanternpost.org/lanternpost/internal/storage/store/index"
	"lanternpost.org/lanternpost/proof"
)

// ErrStamp reports a stamp that is not for the votes that the store has.
var ErrStamp = errors.New("the stamp is for another proof")

// maxTwins bounds the search of a block's proposals for bytes to reuse.
const maxTwins = 8

// Added says what AddProof did.
type Added struct {
	Entry
	New         bool   // the revision was not proven here before
	GainedBytes bool   // it is held now, and was not before
	Rival       *Entry // if New, another proposal that is proven at its revision
}

// AddPending keeps a proposal and its bytes, which the caller has verified.
// Adding it again does nothing, except to restore bytes that are missing.
func (s *Store) AddPending(p *proof.Proposal, bytes []byte) error {
	return s.addPending(s.update, p, bytes)
}

// CarryPending is AddPending for a handover. It succeeds in a full store, while the headroom lasts.
// Given no bytes, it keeps the proposal as one whose bytes are damaged.
func (s *Store) CarryPending(p *proof.Proposal, bytes []byte) error {
	if bytes == nil {
		return s.keepPending(s.carry, p, nil)
	}
	return s.addPending(s.carry, p, bytes)
}

func (s *Store) addPending(update func(func() error) error, p *proof.Proposal, bytes []byte) error {
	if len(bytes) != int(p.Size) {
		return proof.ErrContent
	}
	return s.keepPending(update, p, bytes)
}

func (s *Store) keepPending(update func(func() error) error, p *proof.Proposal, bytes []byte) error {
	ref := p.Ref()
	return update(func() error {
		if s.pruned(ref) {
			return ErrPruned
		}
		if r, _ := s.either(ref); s.hasBytes(r) {
			return nil
		}
		return s.orToMakeRoom(ref.Block, &p.Change, func() error {
			return s.commit(&bytesRecord{*p}, bytes, s.writer.reserveFor(bytes))
		})
	})
}

// AddProof keeps a proof, and its bytes if they are given or the store has them
// under any recent proposal for the block. The caller has verified both. For a
// revision that is here already, it takes what is better: bytes, or a timely stamp.
// It carries out the proposal's order to prune, if there is one.
func (s *Store) AddProof(v proof.Verified, bytes []byte) (Added, error) {
	return s.add(s.update, v, bytes)
}

// OnProof has a function called before the store shows any proof that it takes in. It must be quick, and not use the store.
func (s *Store) OnProof(tell func(proof.BlockID, *proof.Change)) { s.onProof.Store(&tell) }

// CarryProof is AddProof for a handover. A full store keeps the proof alone, while the headroom lasts.
func (s *Store) CarryProof(v proof.Verified, bytes []byte) (Added, error) {
	if added, err := s.AddProof(v, bytes); !errors.Is(err, ErrFull) {
		return added, err
	}
	return s.add(s.carry, v, nil)
}

func (s *Store) add(update func(func() error) error, v proof.Verified, bytes []byte) (Added, error) {
	if len(bytes) != 0 && len(bytes) != int(v.Proof().Proposal.Size) {
		return Added{}, proof.ErrContent
	}
	ref := v.Ref()
	var added Added
	err := update(func() error {
		if s.pruned(ref) {
			return ErrPruned
		}
		old, newest := s.revision(ref), s.head(ref.Block).newest
		if err := s.index.Err(); err != nil {
			return err
		}
		// Should this be run again, the first run may have got as far as the log.
		added.New = added.New || !old.exists()
		added.GainedBytes = added.GainedBytes || !s.hasBytes(old)
		if err := s.fitProof(v, bytes); err != nil {
			return err
		}
		added.Entry = s.revision(ref).entry(ref)
		if added.Rival = nil; added.New && !ref.Revision.After(newest.Revision) {
			added.Rival = s.rival(ref)
		}
		return nil
	})
	for more := !v.Proof().Proposal.KeepFrom.IsZero(); more && err == nil; {
		err = s.update(func() error {
			more = s.continuePrune(ref.Block)
			return nil
		})
	}
	if err != nil {
		return Added{}, err
	}
	added.GainedBytes = added.GainedBytes && added.Held && !s.CannotRead(ref)
	return added, nil
}

// fitProof adds a proof with as much as there is room for. Bytes that were given are left out only from an order to prune.
func (s *Store) fitProof(v proof.Verified, given []byte) error {
	ref, ch, bytes := v.Ref(), &v.Proof().Proposal.Change, given
	if old, _ := s.either(ref); s.hasBytes(old) {
		bytes, given = nil, nil
	} else if len(bytes) == 0 && !s.writer.carrying {
		if bytes = s.asideBytes(ref, ch); bytes == nil {
			bytes = s.twinBytes(ref.Block, ch)
		}
	}
	err := s.orToMakeRoom(ref.Block, ch, func() error { return s.addProof(v, bytes) })
	bare := func() error { return s.addProof(v, nil) }
	switch h := s.head(ref.Block); {
	case !errors.Is(err, ErrFull):
	case h != noHead && ch.KeepFrom.After(h.keepFrom), s.pending(ref).held(): // it empties the store, or finishes a vote
		return s.relieve(reliefFor(ch), bare)
	case len(given) == 0 && v.Stamped() && s.revision(ref).exists() && !s.revision(ref).stamped:
		return s.orToStamp(ref, bare)
	case len(bytes) > len(given):
		return bare()
	}
	return err
}

func (s *Store) addProof(v proof.Verified, bytes []byte) (err error) {
	p := v.Proof()
	old, proven := s.either(v.Ref())
	reserve := s.writer.reserveFor(bytes)
	// A proof that cannot be read may read again, so it gives way only to one that says as much of its date.
	replaces := s.failed.has(old.record, old.amendment) && (v.Stamped() || old.unstamped())
	if proven && !replaces && (old.stamped || !v.Stamped()) {
		if len(bytes) == 0 {
			return nil
		}
		return s.commit(&bytesRecord{p.Proposal}, bytes, reserve)
	}
	r := &proofRecord{proposal: p.Proposal, votes: p.Votes}
	r.standing.stamped, r.standing.unanchored = v.Stamped(), v.Verdict() == proof.Unanchored
	if r.charter, err = s.intern(&p.Charter, reserve); err != nil {
		return err
	}
	if p.Stamp != nil {
		r.standing.path = p.Stamp.Path
		if r.standing.anchor, err = s.internStamp(&p.Charter.Charter, p.Stamp, reserve); err != nil {
			return err
		}
	}
	return s.commit(r, bytes, reserve)
}

// AddBytes completes a revision that is proven here, which saves verifying its
// proof again. It checks the bytes itself, and reports whether they were missing.
func (s *Store) AddBytes(ref proof.Ref, bytes []byte) (gained bool, err error) {
	p, err := s.Proposal(ref)
	if err != nil {
		return false, err
	}
	if err := p.CheckContent(bytes); err != nil {
		return false, err
	}
	err = s.update(func() error {
		switch r := s.revision(ref); {
		case !r.exists():
			return ErrNotFound
		case s.hasBytes(r):
			return nil
		}
		gained = true
		return s.commit(&bytesRecord{*p}, bytes, s.writer.reserveFor(bytes))
	})
	return gained && err == nil, err
}

// DropBytes makes a revision wanted, for bytes that are wrong though their
// checksum holds. Like other damage, that may have to be found again after a crash.
func (s *Store) DropBytes(ref proof.Ref) error {
	return s.update(func() error {
		if r := s.revision(ref); !r.body.IsZero() {
			s.mend(ref, source{row: r, proven: true}, r.body)
		}
		return nil
	})
}

// twinBytes returns a change's content if another proposal for the block has
// it, as when a write was retried at a higher revision. The bytes are then
// written again, so that each run of bytes in the log has one owner.
func (s *Store) twinBytes(block proof.BlockID, ch *proof.Change) []byte {
	if ch.Size == 0 || s.head(block) == noHead {
		return nil
	}
	for _, keys := range []index.Range{pendingSpace.block(block), revisionSpace.block(block)} {
		seen := 0
		for _, r := range s.rows(reversed(keys)) {
			if r.held() && r.size == ch.Size && r.hint == contentHint(ch.Content[:]) {
				if b, err := s.log.Read(r.body, nil); err == nil && ch.CheckContent(b) == nil {
					return b
				}
			}
			seen++
			if seen == maxTwins {
				break
			}
		}
	}
	return nil
}

func (s *Store) rival(of proof.Ref) *Entry {
	for ref, r := range s.rows(revisionSpace.revision(of)) {
		if ref != of {
			return new(r.entry(ref))
		}
	}
	return nil
}

// SetStamp attaches a stamp, whose anchor the caller has verified, to a revision
// that has no timely one. A stamp that came too late marks it unanchored.
// Under a charter that Closes such a stamp is kept, since nothing else would show that to others.
func (s *Store) SetStamp(ref proof.Ref, stamp *proof.Stamp) error {
	return s.update(func() error {
		if s.revision(ref).stamped {
			return nil
		}
		p, err := readOrMend(s, ref, s.findProof, source.proof)
		if err != nil {
			return err
		}
		// The proof may have been lost, and replaced by one with other signers, since the caller read it.
		if stamp.Anchor.Path.Root(proof.BatchLeaf(stamp.Path.Root(p.StampLeaf()))) != stamp.Anchor.Epoch.Root {
			return fmt.Errorf("%v: %w", ref, ErrStamp)
		}
		inTime := stamp.InTime(&p.Charter.Charter)
		if !inTime && !p.Charter.Closes {
			return s.markUnanchored(ref)
		}
		return s.orToStamp(ref, func() error {
			anchor, err := s.internStamp(&p.Charter.Charter, stamp, s.writer.reserveFor(nil))
			if err != nil {
				return err
			}
			return s.amend(ref, standing{anchor: anchor, path: stamp.Path, stamped: inTime, unanchored: !inTime})
		})
	})
}

// MarkUnanchored notes that a revision's charter has expired before any stamp
// was had, and takes it out of Unstamped. It does nothing to a stamped revision.
func (s *Store) MarkUnanchored(ref proof.Ref) error {
	return s.update(func() error { return s.markUnanchored(ref) })
}

func (s *Store) markUnanchored(ref proof.Ref) error {
	switch r := s.revision(ref); {
	case !r.exists():
		return ErrNotFound
	case !r.unstamped():
		return nil
	}
	return s.orToStamp(ref, func() error { return s.amend(ref, standing{unanchored: true}) })
}

func (s *Store) amend(ref proof.Ref, st standing) error {
	return s.commit(&amendRecord{ref, s.revision(ref).record, st}, nil, s.writer.reserveFor(nil))
}

// Remove drops a proposal, pending or proven, if the store has it. Should the
// index ever have to be rebuilt, the proposal may come back.
//
// In a store that has missed records, a bare proof may come back after a crash too. Its removal
// is not written to the log, or a replay would delete the bytes if they were among those records and have come back.
func (s *Store) Remove(ref proof.Ref) error {
	return s.update(func() error {
		r, proven := s.either(ref)
		if !r.exists() {
			return nil
		}
		if err := s.tidyHoles(ref.Block); err != nil {
			return err
		}
		if err := s.dropAsidePrunedBy(ref); err != nil {
			return err
		}
		if proven && !r.held() && s.hasMissedRecords() {
			s.change(func() { s.editRow(ref, true, r, row{}) })
		} else if err := s.commit(&removeRecord{ref}, nil, 0); err != nil || !proven {
			return err
		}
		return s.dropAside(ref)
	})
}
