package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/common/given"
	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/proof"
)

// A sighting is what an import knows of the block in this network. It comes from the log, and from the import's own writes since.
type sighting struct {
	done    map[proof.Ref]proof.Revision // where each old revision is
	last    proof.Revision               // the old revision of the newest of those copies
	next    int                          // the place in the history after that
	checked int                          // the place up to which the revisions after a hidden one are known to be there to be had
	base    proof.Revision               // the newest revision, or zero
	missing error                        // why some old revisions are not there, or not whole

	contents []proof.Revision // those that are no tombstones
	hidden   proof.Revision   // readers pass over all before this one
	pruned   proof.Revision   // and over all before this one by orders that are not its own copies
	shared   bool             // an old order might reach content that it did not reach in the old network
}

func (m *importer) isOther(b *Block) bool {
	return !m.isCopy(b) && !m.isStrangersCopy(b) && !slices.ContainsFunc(m.History, func(r *Remnant) bool { return r.Same(b.Proof) })
}

// look finds out what has been written, and reports whether more is to be.
func (m *importer) look(ctx context.Context) (needed bool, err error) {
	m.sighting = sighting{done: make(map[proof.Ref]proof.Revision)}
	log, err := m.log(ctx)
	switch {
	case errors.Is(err, ErrAbsent):
		return true, nil
	case err != nil:
		return false, err
	case !log[0].Settled && !log[0].Gap:
		return false, fmt.Errorf("%w: this network cannot confirm what it has of the block", ErrRefused)
	}
	for _, b := range slices.Backward(log) {
		m.note(b)
		// A write that is under way can still land beneath one that had no condition, unless the log is final.
		m.shared = m.shared || !m.final && !b.Proof.Proposal.Conditional
	}
	writes := m.withoutRepeats(log)
	m.base, m.Mixed = log[0].Revision, slices.ContainsFunc(writes, m.isOther)
	if len(writes) == 0 { // a sweep has fenced the name, which nobody has written
		return true, nil
	}
	onCopy := m.recognise(writes)
	onStranger := m.isStrangersCopy(writes[0])
	if !onCopy && (onStranger || slices.ContainsFunc(m.History, m.owes)) && m.findByContent(log) {
		onStranger = false
	}
	if err := m.readBack(ctx, log); err != nil {
		return false, err
	}
	erased := slices.ContainsFunc(log, (*Block).Erases)
	m.missEarlier(erased)
	more := slices.ContainsFunc(m.History[m.next:], m.owes)
	switch {
	case onCopy:
		return true, m.confirmLast(ctx, log[0])
	case !more && !onStranger && m.History[len(m.History)-1].Same(log[0].Proof):
		return false, m.requireSaved(ctx, log[0])
	case !more && !onStranger:
		return false, nil
	case m.Gap && !m.AcceptNewGap:
		return false, ErrNewGap
	case log[0].Deleted && !slices.ContainsFunc(m.History, func(r *Remnant) bool { return !r.Proof().Proposal.Deleted }):
		return false, nil // it is deleted in both, and the old network has nothing left of it
	case onStranger && !(more && m.Replace):
		return false, fmt.Errorf("%w: it ends on a revision from another import, which may be newer", ErrConflict)
	case erased && len(m.done) == 0 && m.Versions && len(m.contents) > 0: // what is left may repeat a later version
		return false, fmt.Errorf("%w; %w", ErrErased, ErrOutOfOrder)
	case erased && len(m.done) == 0 && !m.RestoreErased:
		return false, ErrErased
	case m.Replace, m.RestoreErased && writes[0].Deleted && writes[0].Erases():
		return true, nil
	}
	return false, fmt.Errorf("%w: it has been written or deleted in this network", ErrConflict)
}

// missEarlier notes the revisions that are lacking beneath the newest copy. A tombstone that has been erased takes nothing with it.
func (m *importer) missEarlier(erased bool) {
	why := ErrOutOfOrder
	if erased {
		why = fmt.Errorf("%w; %w", ErrErased, ErrOutOfOrder)
	}
	for _, r := range m.History[:m.next] {
		if m.owes(r) && !(erased && r.Proof().Proposal.Deleted) {
			m.miss(r, why)
		}
	}
}

// log lists the block in this network. A floor that is above what a gap has left would refuse it for good,
// so an import that accepts the gap goes on without floors.
func (m *importer) log(ctx context.Context) ([]*Block, error) {
	ctx, cancel := WithTimeout(ctx, m.Timeout)
	defer cancel()
	o := LogOptions{Hidden: true, Final: m.final}
	log, err := m.to.LogWith(ctx, m.name, o)
	m.Gap = errors.Is(err, ErrGap) || err == nil && (log[0].Gap || log[0].ListGap)
	switch {
	case !m.Gap || !errors.Is(err, ErrRefused):
		return log, err
	case !m.AcceptNewGap:
		return nil, ErrNewGap
	}
	m.to = m.to.WithoutFloors()
	return m.to.LogWith(ctx, m.name, o)
}

// withoutRepeats leaves out of a log the prunes, erasures and fences of others. They only repeat what came before them, so to go on above one buries nothing.
func (m *importer) withoutRepeats(log []*Block) (writes []*Block) {
	for i, b := range log {
		p := &b.Proof.Proposal
		repeats := p.Deleted && !b.Erases()
		if i+1 < len(log) {
			repeats = sameContent(b.Proof, log[i+1].Proof)
		}
		isFence := p.IsOrder()
		if retention.IsDisowned(p.ID) {
			isFence = !given.Drops(&p.Change) // or it may be another import's copy of a later order
		}
		if !repeats || !isFence || p.Cancels || m.isCopy(b) || m.isStrangersCopy(b) {
			writes = append(writes, b)
		}
	}
	return writes
}

// recognise finds the copies among some revisions, which are newest first, and reports whether an import has written the first of them
// as a copy of a revision that it knows. The journal only helps to say of what they are copies.
func (m *importer) recognise(writes []*Block) (onCopy bool) {
	noted := make(map[Copy]bool)
	for _, c := range slices.Concat(m.Journal, m.Copies) {
		noted[c] = true
	}
	var last proof.Ref
	var earlier *Block // the newest copy of a revision from before the history
	for _, b := range slices.Backward(writes) {
		p, of := &b.Proof.Proposal, m.originalOf(b)
		onCopy = !of.IsZero()
		m.shared = m.shared || !onCopy && !p.Deleted || onCopy && last.Revision.After(of.Revision)
		if m.listed[p.Ref()] != nil { // the export is of this very collection
			m.done[p.Ref()], last = b.Revision, p.Ref()
		}
		if !onCopy {
			continue
		}
		if m.done[of], last = b.Revision, of; !noted[m.copyOf(of, b)] {
			m.Copies = append(m.Copies, m.copyOf(of, b))
		}
		if m.History[0].Revision().After(of.Revision) {
			earlier = b
		}
	}
	// The history orders the sides of a fork.
	for m.next = m.indexOf(last) + 1; m.listed[last] == nil && m.next < len(m.History) && last.Revision.After(m.History[m.next].Revision()); {
		m.next++
	}
	// Of a write that was in the old log twice, the first may have been copied, and have been erased there since.
	if first := m.History[0]; m.next > 0 && m.owes(first) && earlier != nil && first.Same(earlier.Proof) {
		m.done[first.Ref()] = earlier.Revision
	}
	m.last = last.Revision
	return onCopy
}

// findByContent reports whether a log has the whole history in order, and ends as that does, whoever has written it. If so, it counts that as done.
func (m *importer) findByContent(log []*Block) bool {
	left, found := len(m.History), make(map[proof.Ref]proof.Revision)
	for i, b := range log {
		if left > 0 && m.History[left-1].Same(b.Proof) {
			left--
			found[m.History[left].Ref()] = b.Revision
		} else if i == 0 {
			break
		}
	}
	if left == 0 {
		m.done, m.next = found, len(m.History)
	}
	return left == 0
}

// confirmLast has the copy that the block ends on written again, unless enough members hold it. An import that was stopped may have left it with only a few.
func (m *importer) confirmLast(ctx context.Context, newest *Block) error {
	err := m.requireSaved(ctx, newest)
	if err == errCopyLost && m.next > 0 && m.History[m.next-1].Same(newest.Proof) {
		m.next--
		return nil
	}
	return err
}

// requireSaved gives errCopyLost if too few members hold the newest revision.
func (m *importer) requireSaved(ctx context.Context, newest *Block) error {
	b, err := m.get(ctx, GetOptions{NoBytes: true, Strict: !newest.Gap})
	if _, isUnkept := errors.AsType[unkept](err); isUnkept || err == nil && !b.Kept {
		return errCopyLost
	} else if errors.Is(err, ErrAbsent) { // a tombstone, which the cohort has confirmed
		return nil
	}
	return err
}
