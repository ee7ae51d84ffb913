package repair

import (
	"cmp"
	"errors"
	"slices"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A writer can hold a proof back until its bytes are gone, as they may be if too few voters were left for [Repairer.Inherit]. That revision was never saved, and so is no loss.
// Its proof does not show this, but its members can. Had it been saved, t members of one term would have acknowledged it,
// and every later handover would have brought it. So it could be late at n−t honest members, who with f liars are fewer than t.
// The proof is kept and its bytes stay wanted all the same. Only the report of a loss depends on this count.

func latenessNote(ref proof.Ref) string { return "repair/late/" + ref.Hash.String() }

// isLate reports whether a proof without bytes is news to a member that has taken over, though its write cannot still be under way.
func (r *Repairer) isLate(p *proof.Proof, bytes []byte) bool {
	if len(bytes) > 0 {
		return false
	}
	ref := p.Proposal.Ref()
	if standing, _ := r.cfg.Seats.Standing(ref.Block); standing.Term <= ref.Revision.Term && !r.belated(p, nil) {
		return false
	}
	return !r.hasProof(ref) && !r.inGap(ref) && r.hasTakenOver(ref.Block, ref.Revision.Term) &&
		!r.cfg.Findings.Names(findings.Finding{Kind: findings.Corruption, Ref: ref})
}

// A lateRecord is what a member keeps on disk of a revision that came late.
type lateRecord struct {
	lateness wire.Lateness // MaybeSaved once the bytes have come
	told     bool          // others may have heard that it was late, and go by that
}

func (r *Repairer) lateRecord(ref proof.Ref) (lateRecord, error) {
	note, err := r.cfg.Store.Note(latenessNote(ref))
	if errors.Is(err, store.ErrNotFound) {
		return lateRecord{}, nil
	} else if err != nil {
		return lateRecord{}, err
	}
	// An older program kept only the first byte, and may have told anybody.
	return lateRecord{min(wire.Lateness(note[0]), wire.NeverSaved), len(note) == 1 || note[1] != 0}, nil
}

// changeLateRecord stores what change makes of a revision's record, and returns it.
func (r *Repairer) changeLateRecord(ref proof.Ref, change func(*lateRecord)) (lateRecord, error) {
	r.lateMu.Lock()
	defer r.lateMu.Unlock()
	old, err := r.lateRecord(ref)
	if err != nil {
		return old, err
	}
	record := old
	change(&record)
	var note []byte
	switch {
	case record == old:
		return record, nil
	case record.told:
		note = []byte{byte(record.lateness), 1}
	case record.lateness != wire.MaybeSaved:
		note = []byte{byte(record.lateness), 0}
	}
	return record, r.cfg.Store.SetNote(latenessNote(ref), note)
}

func (r *Repairer) lateness(ref proof.Ref) wire.Lateness {
	if record, _ := r.lateRecord(ref); record.lateness != wire.MaybeSaved && r.wants(ref) {
		return record.lateness
	}
	return wire.MaybeSaved
}

// noteLateness may fail on a full disk, which errs on the side of reporting a loss.
func (r *Repairer) noteLateness(ref proof.Ref, l wire.Lateness) {
	_, _ = r.changeLateRecord(ref, func(record *lateRecord) {
		if r.wants(ref) {
			record.lateness, record.told = l, record.told || l == wire.NeverSaved
		}
	})
}

// forgetLateness says that the bytes have come. It must succeed before the member acknowledges a revision.
func (r *Repairer) forgetLateness(ref proof.Ref) error {
	_, err := r.changeLateRecord(ref, func(record *lateRecord) { record.lateness = wire.MaybeSaved })
	return err
}

func (r *Repairer) dropLateRecord(ref proof.Ref) error {
	_, err := r.changeLateRecord(ref, func(record *lateRecord) { *record = lateRecord{} })
	return err
}

// MayAcknowledge reports whether a revision whose bytes are in the store may be acknowledged.
// To say that a superseded one was late is a promise not to, so that what t members have said stays true.
// A block's newest revision is exempt, since no conditional write could follow it otherwise.
func (r *Repairer) MayAcknowledge(ref proof.Ref) bool {
	r.lateMu.RLock()
	defer r.lateMu.RUnlock()
	if record, err := r.lateRecord(ref); err != nil || !record.told {
		return err == nil
	}
	top, err := r.cfg.Store.Top(ref.Block)
	return err == nil && !top.Newest.Revision.After(ref.Revision)
}

// serveLateness says that a revision was late only once it is on disk that it has said so.
func (r *Repairer) serveLateness(m *wire.AskLateness) *wire.Latenesses {
	list := make([]wire.Lateness, len(m.Refs))
	for i, ref := range m.Refs {
		if r.lateness(ref) != wire.MaybeSaved {
			list[i] = r.promiseLateness(ref)
		}
	}
	if slices.ContainsFunc(list, func(l wire.Lateness) bool { return l != wire.MaybeSaved }) && r.cfg.Store.Sync() != nil {
		clear(list)
	}
	return &wire.Latenesses{List: list}
}

// promiseLateness first leaves an honest writer time to send the bytes, or a liar could spoil its write by asking.
// Honest members ask only after four times as long.
func (r *Repairer) promiseLateness(ref proof.Ref) wire.Lateness {
	came, known := r.arrivals.Get(ref)
	fresh := known && r.cfg.Now().Sub(came) < r.genesis.Timing.Handover.Std()/4
	record, err := r.changeLateRecord(ref, func(record *lateRecord) {
		record.told = record.told || !fresh && record.lateness != wire.MaybeSaved && r.wants(ref)
	})
	if err != nil || !record.told {
		return wire.MaybeSaved
	}
	return record.lateness
}

// hasHadBytes reports whether a revision that is wanted is known to have been whole here, or the store cannot say.
func (r *Repairer) hasHadBytes(ref proof.Ref) bool {
	aside, asideErr := r.cfg.Store.HasBytesAside(ref)
	record, err := r.lateRecord(ref)
	return cmp.Or(asideErr, err) != nil || aside || record == lateRecord{wire.MaybeSaved, true} ||
		r.cfg.Findings.Names(findings.Finding{Kind: findings.Corruption, Ref: ref})
}

// askLateness notes as never saved the revisions that t members say were late, or that more than f have noted as such.
// By the second, newcomers learn it from those who were there. A member that has had the bytes goes by neither, since they may have been saved since.
func (r *Repairer) askLateness(link rpc.Link, route *wire.Route, refs []proof.Ref) {
	m, others := &wire.AskLateness{Refs: refs}, r.others(route)
	answers := [][]wire.Lateness{r.serveLateness(m).List}
	for a := range poll(link, others, m, len(others), callTimeout) {
		if reply, err := rpc.As[*wire.Latenesses](a); err == nil && len(reply.List) == len(refs) {
			answers = append(answers, reply.List)
		}
	}
	for i, ref := range refs {
		said := make(map[wire.Lateness]int)
		for _, list := range answers {
			said[list[i]]++
		}
		unsaved := said[wire.Late]+said[wire.NeverSaved] >= r.genesis.Threshold || said[wire.NeverSaved] > r.genesis.Faults()
		if unsaved && !r.hasHadBytes(ref) {
			r.noteLateness(ref, wire.NeverSaved)
		}
	}
}
