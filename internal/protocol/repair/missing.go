package repair

import (
	"cmp"
	"encoding/hex"
	"errors"
	"strings"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

// The book of findings has room for few revisions, and a cohort can lose all that it has. So a member
// also keeps a note in its store for each revision that it reports as lost or unbacked, and lists those a page at a time.

// A refNotes is the start of the keys of one sort of note, of which a revision can have one.
type refNotes string

const (
	missingNotes refNotes = "repair/missing/" // the finding
	backedNotes  refNotes = "repair/backed/"  // more than f members have said that it is backed
)

func (n refNotes) key(ref proof.Ref) string {
	return string(n) + hex.EncodeToString(codec.Encode(&ref))
}

// page returns the revisions that have such a note and come after one, and where to go on from, which is zero at the end.
func (n refNotes) page(s *store.Store, after proof.Ref) (refs []proof.Ref, next proof.Ref, err error) {
	keys, err := s.Notes(string(n), n.key(after), wire.MaxMissing)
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

// missingNote returns what the peer has noted of a revision that it reports as missing.
func (r *Repairer) missingNote(ref proof.Ref) (f findings.Finding, noted bool) {
	note, err := r.cfg.Store.Note(missingNotes.key(ref))
	return f, err == nil && codec.Decode(note, &f) == nil
}

// reportMissing reports a revision whose bytes nobody has served for too long: as lost if it is backed, and otherwise as unbacked.
func (r *Repairer) reportMissing(ref proof.Ref) (lost bool) {
	loss := findings.Finding{Kind: findings.Loss, Ref: ref, Detail: "proven, but no member or former holder serves its bytes"}
	if old, noted := r.missingNote(ref); noted && old.Kind == findings.Loss || r.cfg.Findings.IsOpen(loss) || r.isBacked(ref) {
		r.reportLoss(loss)
		return true
	}
	f := findings.Finding{Kind: findings.Unbacked, Ref: ref,
		Detail: "proven, but nobody serves its bytes, and nothing shows that it was ever saved"}
	if r.noteMissing(f); r.cfg.Findings.Names(f) || len(r.cfg.Findings.Open(findings.Unbacked)) < findings.MaxUnbacked {
		r.report(f)
	}
	return false
}

func (r *Repairer) reportLoss(f findings.Finding) {
	r.cfg.Findings.Withdraw(findings.Finding{Kind: findings.Unbacked, Ref: f.Ref})
	r.noteMissing(f)
	r.report(f)
}

// noteMissing may fail on a disk that takes no writes. The book then still has the finding, or counts it.
func (r *Repairer) noteMissing(f findings.Finding) {
	if old, noted := r.missingNote(f.Ref); !noted || old.Kind != f.Kind {
		f = r.labelled(f).Seen(r.cfg.Date(), 1)
		_ = r.cfg.Store.SetNote(missingNotes.key(f.Ref), codec.Encode(&f))
	}
}

// endMissing ends any report that a revision is missing.
func (r *Repairer) endMissing(ref proof.Ref) {
	r.cfg.Findings.Resolve(findings.Finding{Kind: findings.Loss, Ref: ref})
	r.cfg.Findings.Withdraw(findings.Finding{Kind: findings.Unbacked, Ref: ref})
	if _, noted := r.missingNote(ref); noted {
		_ = r.cfg.Store.SetNote(missingNotes.key(ref), nil) // or else tidyNotes does
	}
}

// isReleased reports whether a revision has gone with the peer's seat.
func (r *Repairer) isReleased(ref proof.Ref) bool {
	_, err := r.cfg.Store.Entry(ref)
	_, seated := r.cfg.Seats.Standing(ref.Block)
	return !seated && errors.Is(err, store.ErrNotFound)
}

// tidyNotes drops the notes of revisions that have come back, or have been pruned or released.
func (r *Repairer) tidyNotes() error {
	for _, notes := range []refNotes{missingNotes, backedNotes} {
		for after, more := (proof.Ref{}), true; more; more = !after.IsZero() {
			refs, next, err := notes.page(r.cfg.Store, after)
			for _, ref := range refs {
				if r.isFound(ref) || r.isReleased(ref) {
					err = cmp.Or(err, r.cfg.Store.SetNote(notes.key(ref), nil))
				}
			}
			if after = next; err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Repairer) serveFindings() *wire.Findings {
	keys, _ := r.cfg.Store.Notes(string(missingNotes), "", 1)
	return &wire.Findings{Findings: r.cfg.Findings.List(), Missing: len(keys) > 0}
}

func (r *Repairer) serveMissing(m *wire.ListMissing) (*wire.Missing, error) {
	refs, next, err := missingNotes.page(r.cfg.Store, m.After)
	page := &wire.Missing{Next: next}
	for _, ref := range refs {
		_, seated := r.cfg.Seats.Standing(ref.Block)
		if f, noted := r.missingNote(ref); noted && seated && !r.isFound(ref) {
			page.Findings = append(page.Findings, f)
		}
	}
	return page, err
}
