package certify

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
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
func (r *Certifier) Published(sender proof.Key, ref proof.Ref) {
	if early, _ := r.handIns.Get(handIn{sender, ref.Hash}); early != nil && early.Ref == ref {
		r.handIns.Delete(handIn{sender, ref.Hash})
		_ = r.Store.SetCertificate(early) // or else the Certify job sees to it
	} else {
		r.handIns.Put(handIn{sender, ref.Hash}, nil)
	}
}

func (r *Certifier) ServeCertify(sender proof.Key, c *proof.Certificate) (*wire.Done, error) {
	key, usual := handIn{sender, c.Ref.Hash}, c.Charter == nil && len(c.Acks.Signatures) == r.Genesis.Threshold
	early, known := r.handIns.Get(key)
	switch published := known && early == nil; {
	case usual && published:
		r.handIns.Delete(key)
		if has, err := r.Store.HasCertificate(c.Ref); has || err != nil {
			return &wire.Done{}, err
		}
		return &wire.Done{}, core.UnlessGone(r.Store.SetCertificate(c))
	case usual && !r.HasProof(c.Ref): // at the slowest members it overtakes the proof
		r.handIns.Put(key, c)
		return &wire.Done{}, nil
	}
	return &wire.Done{}, r.takeCertificate(c)
}

// takeCertificate checks a certificate and stores it, unless the peer lacks the proof, or has a true certificate already.
func (r *Certifier) takeCertificate(c *proof.Certificate) error {
	p, err := r.Store.Proof(c.Ref)
	if err != nil || r.IsCertified(c.Ref) {
		return core.UnlessGone(err)
	}
	if err := r.Verifier.CheckCertificate(c, p); err != nil {
		return fmt.Errorf("%w: %w", wire.ErrInvalid, err)
	}
	return r.keepCertificate(c)
}

// keepCertificate stores a true certificate. A full store can still note what it has shown.
func (r *Certifier) keepCertificate(c *proof.Certificate) error {
	err := r.Store.SetCertificate(c)
	if errors.Is(err, store.ErrFull) && r.Wants(c.Ref) {
		err = r.noteBacked(c.Ref)
	}
	return core.UnlessGone(err)
}

func (r *Certifier) noteBacked(ref proof.Ref) error {
	return r.Store.SetNote(BackedNotes.Key(ref), []byte{1})
}

// TakeCertificateOf takes a revision's certificate from those that have come with some proofs.
// Nobody is blamed for a false one, which an honest peer may have from its writer.
func (r *Certifier) TakeCertificateOf(ref proof.Ref, list []proof.Certificate, handover bool) {
	i := slices.IndexFunc(list, func(c proof.Certificate) bool { return c.Ref == ref })
	if i < 0 {
		return
	}
	if has, _ := r.Store.HasCertificate(ref); handover && !has && r.Store.SetCertificate(&list[i]) == nil {
		r.wishFor(wish{Ref: ref, unchecked: true})
	} else {
		_ = r.takeCertificate(&list[i]) // or else the Certify job sees to it
	}
}

// WithCertificate appends a revision's certificate to a list, if the peer has one.
func (r *Certifier) WithCertificate(list []proof.Certificate, ref proof.Ref) []proof.Certificate {
	c, err := r.Store.Certificate(ref)
	if err != nil {
		return list
	}
	return append(list, *c)
}

// IsCertified reports whether the store has a true certificate for a revision.
func (r *Certifier) IsCertified(ref proof.Ref) bool { return r.checkCertificate(ref) == nil }

// checkCertificate returns nil if it has, and otherwise the store's error or the verifier's.
func (r *Certifier) checkCertificate(ref proof.Ref) error {
	c, err := r.Store.Certificate(ref)
	if err != nil {
		return err
	}
	p, err := r.Store.Proof(ref)
	if err != nil {
		return err
	}
	return r.Verifier.CheckCertificate(c, p)
}

// IsBacked reports whether the peer has more than a proof to show that a revision may have been saved:
// a certificate, its own knowledge, or the word of more than f members. If the store cannot say, it may have.
func (r *Certifier) IsBacked(ref proof.Ref) bool {
	aside, asideErr := r.Store.HasBytesAside(ref)
	hasHadBytes := aside || r.Findings.Names(findings.Finding{Kind: findings.Corruption, Ref: ref})
	witnessed, noteErr := r.Store.Note(BackedNotes.Key(ref))
	through, termErr := r.Store.UncertifiedThrough()
	older := ref.Revision.Term <= through && !r.wasFoundUnsaved(ref)
	if hasHadBytes || witnessed != nil || older || cmp.Or(asideErr, core.UnlessGone(noteErr), termErr) != nil {
		return true
	}
	err := r.checkCertificate(ref)
	return !core.Gone(err) && !errors.Is(err, proof.ErrInvalid)
}

// wasFoundUnsaved reads the note in which releases that made no certificates kept that a revision cannot have been saved.
func (r *Certifier) wasFoundUnsaved(ref proof.Ref) bool {
	const neverSaved = 2
	note, _ := r.Store.Note(LateNote(ref))
	return len(note) > 0 && note[0] == neverSaved
}

func LateNote(ref proof.Ref) string { return "repair/late/" + ref.Hash.String() }

// BackedNotes mark the revisions of which more than f members have said that they are backed.
const BackedNotes core.RefNotes = "repair/backed/"
