package store

import (
	"encoding/binary"
	"errors"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/proof"
)

// A certificate is kept beside its revision, and goes when that does. Members can make another for as
// long as t of them have the bytes, so one that is damaged is dropped, and nobody waits for one to be synced.

// A certificateRecord replaces any earlier one for its revision.
type certificateRecord struct{ proof.Certificate }

func (*certificateRecord) kind() seglog.Kind { return kindCertificate }

// apply does not ask for the revision, whose record compaction may have moved past this one.
func (r *certificateRecord) apply(s *Store, at seglog.Place) {
	if !s.pruned(r.Ref) {
		s.setCertificate(r.Ref, at.Meta)
	}
}

// certificateAt returns where the log has a revision's certificate, or zero.
func (s *Store) certificateAt(ref proof.Ref) (at seglog.Extent) {
	s.decode(s.index.Get(certificateSpace.refKey(ref)), &at)
	return at
}

func (s *Store) setCertificate(ref proof.Ref, at seglog.Extent) {
	old := s.certificateAt(ref)
	if s.moveRecord(old, at); !at.IsZero() {
		s.index.Put(certificateSpace.refKey(ref), s.encode(&at))
	} else if !old.IsZero() {
		s.index.Delete(certificateSpace.refKey(ref))
	}
}

// SetCertificate keeps the certificate of a revision that is proven here. The store does not check it.
func (s *Store) SetCertificate(c *proof.Certificate) error {
	return s.update(func() error {
		if !s.revision(c.Ref).exists() {
			return ErrNotFound
		}
		return s.commit(&certificateRecord{*c}, nil, s.writer.certificateReserve())
	})
}

// HasCertificate reports whether the store has a certificate for a revision, without reading it.
func (s *Store) HasCertificate(ref proof.Ref) (bool, error) {
	return view(s, func() (bool, error) { return !s.certificateAt(ref).IsZero(), nil })
}

// Certificate returns the certificate of a revision, or ErrNotFound. After ErrCorrupt it is gone.
func (s *Store) Certificate(ref proof.Ref) (*proof.Certificate, error) {
	src, err := view(s, func() (source, error) { return s.certificateSource(ref), nil })
	if err != nil {
		return nil, err
	}
	c, err := src.certificate()
	if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrUnreadable) { // compaction may just have moved it
		err = s.update(func() (err error) {
			c, err = s.certificateOrDrop(ref)
			return err
		})
	}
	return c, err
}

func (s *Store) certificateSource(ref proof.Ref) source {
	return source{row: row{record: s.certificateAt(ref)}, log: s.log}
}

func (src source) certificate() (*proof.Certificate, error) {
	if !src.exists() {
		return nil, ErrNotFound
	}
	r := new(certificateRecord)
	if err := src.read(src.record, r); err != nil {
		return nil, err
	}
	return &r.Certificate, nil
}

// certificateOrDrop is Certificate for the writer.
func (s *Store) certificateOrDrop(ref proof.Ref) (*proof.Certificate, error) {
	c, err := s.certificateSource(ref).certificate()
	if errors.Is(err, ErrCorrupt) {
		s.dropCertificate(ref)
	}
	return c, err
}

func (s *Store) dropCertificate(ref proof.Ref) {
	if s.change(func() { s.setCertificate(ref, seglog.Extent{}) }); s.revision(ref).exists() {
		s.recoveries.Add(1)
	}
}

// CertificateLosses rises whenever the running store may have lost the certificate of a revision that it still has.
func (s *Store) CertificateLosses() uint64 { return s.recoveries.Load() }

// moveCertificate writes a certificate again for compaction. It drops one that cannot be read, rather
// than keep a segment for it, and one that a rebuild of the index has brought back without its revision.
func (s *Store) moveCertificate(ref proof.Ref) error {
	c, err := s.certificateSource(ref).certificate()
	if err == nil && s.revision(ref).exists() {
		return s.commit(&certificateRecord{*c}, nil, 0)
	}
	if errors.Is(err, ErrUnreadable) && !s.log.Answers() {
		return err // the whole disk is failing its reads, which may pass
	}
	s.dropCertificate(ref)
	return nil
}

// uncertifiedNote has what UncertifiedThrough returns.
const uncertifiedNote = "store/uncertified"

// UncertifiedThrough returns the last term that the store took over under a release that made no
// certificates, or zero. Revisions up to that term may have been saved though nothing shows it.
func (s *Store) UncertifiedThrough() (proof.Term, error) {
	return view(s, func() (last proof.Term, _ error) {
		if kept := s.note(uncertifiedNote).value; len(kept) == 8 {
			return proof.Term(binary.BigEndian.Uint64(kept)), nil
		}
		for _, value := range s.index.Walk(startingWith(noteSpace.key([]byte(readyNotes)))) {
			if n := new(note); codec.Decode(value, n) == nil && len(n.value) == 8 {
				last = max(last, proof.Term(binary.BigEndian.Uint64(n.value)))
			}
		}
		return last, nil
	})
}

// noteUncertified must succeed before this release notes a term as taken over.
func (s *Store) noteUncertified() error {
	last, err := s.UncertifiedThrough()
	if err != nil {
		return err
	}
	return s.SetNote(uncertifiedNote, termBytes(last))
}
