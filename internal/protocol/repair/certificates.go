package repair

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

// A writer can hold a proof back until its bytes are gone, and the proof alone looks just like that of a saved revision.
// So missing bytes are a loss only if the revision is backed, and are otherwise reported as unbacked.
//
// A certificate is checked before it is stored, with two exceptions, so a stored one proves nothing until it is checked.
// Usually it comes from the same sender as brought the proof, to a member that has the bytes. That member needs no certificate
// to report a loss, and whoever it passes this one to checks it. One that a handover brings is checked by the Certify job,
// so that no write waits for that. If either is false, the members make another.

// maxHandIns is a few seconds of a busy member's writes. One that is forgotten costs only the check of its certificate.
const maxHandIns = 1 << 13

// A handIn is one sender's business with one revision.
type handIn struct {
	sender   proof.Key
	proposal proof.Hash
}

// Published says that a sender has brought the proof of a revision that was news, and that the peer has the bytes.
func (r *Repairer) Published(sender proof.Key, ref proof.Ref) {
	if early, _ := r.handIns.Get(handIn{sender, ref.Hash}); early != nil && early.Ref == ref {
		r.handIns.Delete(handIn{sender, ref.Hash})
		_ = r.cfg.Store.SetCertificate(early) // or else the Certify job sees to it
	} else {
		r.handIns.Put(handIn{sender, ref.Hash}, nil)
	}
}

func (r *Repairer) serveCertify(sender proof.Key, c *proof.Certificate) (*wire.Done, error) {
	key, usual := handIn{sender, c.Ref.Hash}, c.Charter == nil && len(c.Acks.Signatures) == r.genesis.Threshold
	early, known := r.handIns.Get(key)
	switch published := known && early == nil; {
	case usual && published:
		r.handIns.Delete(key)
		if has, err := r.cfg.Store.HasCertificate(c.Ref); has || err != nil {
			return &wire.Done{}, err
		}
		return &wire.Done{}, unlessGone(r.cfg.Store.SetCertificate(c))
	case usual && !r.hasProof(c.Ref): // at the slowest members it overtakes the proof
		r.handIns.Put(key, c)
		return &wire.Done{}, nil
	}
	return &wire.Done{}, r.takeCertificate(c)
}

// takeCertificate checks a certificate and stores it, unless the peer lacks the proof, or has a true certificate already.
func (r *Repairer) takeCertificate(c *proof.Certificate) error {
	p, err := r.cfg.Store.Proof(c.Ref)
	if err != nil || r.isCertified(c.Ref) {
		return unlessGone(err)
	}
	if err := r.cfg.Verifier.CheckCertificate(c, p); err != nil {
		return fmt.Errorf("%w: %w", wire.ErrInvalid, err)
	}
	return r.keepCertificate(c)
}

// keepCertificate stores a true certificate. A full store can still note what it has shown.
func (r *Repairer) keepCertificate(c *proof.Certificate) error {
	err := r.cfg.Store.SetCertificate(c)
	if errors.Is(err, store.ErrFull) && r.wants(c.Ref) {
		err = r.noteBacked(c.Ref)
	}
	return unlessGone(err)
}

func (r *Repairer) noteBacked(ref proof.Ref) error {
	return r.cfg.Store.SetNote(backedNotes.key(ref), []byte{1})
}

// takeCertificateOf takes a revision's certificate from those that have come with some proofs.
// Nobody is blamed for a false one, which an honest peer may have from its writer.
func (r *Repairer) takeCertificateOf(ref proof.Ref, list []proof.Certificate, handover bool) {
	i := slices.IndexFunc(list, func(c proof.Certificate) bool { return c.Ref == ref })
	if i < 0 {
		return
	}
	if has, _ := r.cfg.Store.HasCertificate(ref); handover && !has && r.cfg.Store.SetCertificate(&list[i]) == nil {
		r.wantCertificate(wish{Ref: ref, unchecked: true})
	} else {
		_ = r.takeCertificate(&list[i]) // or else the Certify job sees to it
	}
}

// withCertificate appends a revision's certificate to a list, if the peer has one.
func (r *Repairer) withCertificate(list []proof.Certificate, ref proof.Ref) []proof.Certificate {
	c, err := r.cfg.Store.Certificate(ref)
	if err != nil {
		return list
	}
	return append(list, *c)
}

// isCertified reports whether the store has a true certificate for a revision.
func (r *Repairer) isCertified(ref proof.Ref) bool { return r.checkCertificate(ref) == nil }

// checkCertificate returns nil if it has, and otherwise the store's error or the verifier's.
func (r *Repairer) checkCertificate(ref proof.Ref) error {
	c, err := r.cfg.Store.Certificate(ref)
	if err != nil {
		return err
	}
	p, err := r.cfg.Store.Proof(ref)
	if err != nil {
		return err
	}
	return r.cfg.Verifier.CheckCertificate(c, p)
}

// isBacked reports whether the peer has more than a proof to show that a revision may have been saved:
// a certificate, its own knowledge, or the word of more than f members. If the store cannot say, it may have.
func (r *Repairer) isBacked(ref proof.Ref) bool {
	aside, asideErr := r.cfg.Store.HasBytesAside(ref)
	hasHadBytes := aside || r.cfg.Findings.Names(findings.Finding{Kind: findings.Corruption, Ref: ref})
	witnessed, noteErr := r.cfg.Store.Note(backedNotes.key(ref))
	through, termErr := r.cfg.Store.UncertifiedThrough()
	older := ref.Revision.Term <= through && !r.wasFoundUnsaved(ref)
	if hasHadBytes || witnessed != nil || older || cmp.Or(asideErr, unlessGone(noteErr), termErr) != nil {
		return true
	}
	err := r.checkCertificate(ref)
	return !gone(err) && !errors.Is(err, proof.ErrInvalid)
}

// wasFoundUnsaved reads the note in which releases that made no certificates kept that a revision cannot have been saved.
func (r *Repairer) wasFoundUnsaved(ref proof.Ref) bool {
	const neverSaved = 2
	note, _ := r.cfg.Store.Note(lateNote(ref))
	return len(note) > 0 && note[0] == neverSaved
}

func lateNote(ref proof.Ref) string { return "repair/late/" + ref.Hash.String() }

func unlessGone(err error) error {
	if gone(err) {
		return nil
	}
	return err
}
