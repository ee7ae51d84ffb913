package reports

import (
	"cmp"
	"errors"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/certify"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

// The book of findings has room for few revisions, and a cohort can lose all that it has. So a member
// also keeps a note in its store for each revision that it reports as lost or unbacked, and lists those a page at a time.

// missingNotes hold the finding of each revision that is reported as missing.
const missingNotes core.RefNotes = "repair/missing/"

// MissingNote returns what the peer has noted of a revision that it reports as missing.
func (r *Reporter) MissingNote(ref proof.Ref) (f findings.Finding, noted bool) {
	note, err := r.Store.Note(missingNotes.Key(ref))
	return f, err == nil && codec.Decode(note, &f) == nil
}

// ReportMissing reports a revision whose bytes nobody has served for too long: as lost if it is backed, and otherwise as unbacked.
func (r *Reporter) ReportMissing(ref proof.Ref) (lost bool) {
	loss := findings.Finding{Kind: findings.Loss, Ref: ref, Detail: "proven, but no member or former holder serves its bytes"}
	if old, noted := r.MissingNote(ref); noted && old.Kind == findings.Loss || r.Findings.IsOpen(loss) || r.certifier.IsBacked(ref) {
		r.reportLoss(loss)
		return true
	}
	f := findings.Finding{Kind: findings.Unbacked, Ref: ref,
		Detail: "proven, but nobody serves its bytes, and nothing shows that it was ever saved"}
	if r.noteMissing(f); r.Findings.Names(f) || len(r.Findings.Open(findings.Unbacked)) < findings.MaxUnbacked {
		r.Report(f)
	}
	return false
}

func (r *Reporter) reportLoss(f findings.Finding) {
	r.Findings.Withdraw(findings.Finding{Kind: findings.Unbacked, Ref: f.Ref})
	r.noteMissing(f)
	r.Report(f)
}

// noteMissing may fail on a disk that takes no writes. The book then still has the finding, or counts it.
func (r *Reporter) noteMissing(f findings.Finding) {
	if old, noted := r.MissingNote(f.Ref); !noted || old.Kind != f.Kind {
		f = r.Labelled(f).Seen(r.Date(), 1)
		_ = r.Store.SetNote(missingNotes.Key(f.Ref), codec.Encode(&f))
	}
}

// EndMissing ends any report that a revision is missing.
func (r *Reporter) EndMissing(ref proof.Ref) {
	r.Findings.Resolve(findings.Finding{Kind: findings.Loss, Ref: ref})
	r.Findings.Withdraw(findings.Finding{Kind: findings.Unbacked, Ref: ref})
	if _, noted := r.MissingNote(ref); noted {
		_ = r.Store.SetNote(missingNotes.Key(ref), nil) // or else tidyNotes does
	}
}

// isReleased reports whether a revision has gone with the peer's seat.
func (r *Reporter) isReleased(ref proof.Ref) bool {
	_, err := r.Store.Entry(ref)
	_, seated := r.Seats.Standing(ref.Block)
	return !seated && errors.Is(err, store.ErrNotFound)
}

// tidyNotes drops the notes of revisions that have come back, or have been pruned or released.
func (r *Reporter) tidyNotes() error {
	for _, notes := range []core.RefNotes{missingNotes, certify.BackedNotes} {
		for after, more := (proof.Ref{}), true; more; more = !after.IsZero() {
			refs, next, err := notes.Page(r.Store, after)
			for _, ref := range refs {
				if r.IsFound(ref) || r.isReleased(ref) {
					err = cmp.Or(err, r.Store.SetNote(notes.Key(ref), nil))
				}
			}
			if after = next; err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Reporter) ServeFindings() *wire.Findings {
	keys, _ := r.Store.Notes(string(missingNotes), "", 1)
	return &wire.Findings{Findings: r.Findings.List(), Missing: len(keys) > 0}
}

func (r *Reporter) ServeMissing(m *wire.ListMissing) (*wire.Missing, error) {
	refs, next, err := missingNotes.Page(r.Store, m.After)
	page := &wire.Missing{Next: next}
	for _, ref := range refs {
		_, seated := r.Seats.Standing(ref.Block)
		if f, noted := r.MissingNote(ref); noted && seated && !r.IsFound(ref) {
			page.Findings = append(page.Findings, f)
		}
	}
	return page, err
}
