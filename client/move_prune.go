package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/proof"
)

// sealFor returns the seal for the copies of a history. A doubt that the owner has accepted can still hide an order to prune.
func sealFor(history []*Remnant) seal {
	if slices.ContainsFunc(history, func(r *Remnant) bool { return r.Unsure != nil || r.Gap }) {
		return doubtSeal
	}
	return plainSeal
}

// keptFrom returns the place before which a history's orders have pruned everything, or zero.
func keptFrom(history []*Remnant) place {
	var from proof.Revision
	for _, r := range history {
		if keep := r.Proof().Proposal.KeepFrom; !r.Unsaved && keep.After(from) {
			from = keep
		}
	}
	return placeOfRef(proof.Ref{Revision: from})
}

// isPruned reports whether a revision of the new network is a move's copy of one that the owner has pruned in the old.
func (m *move) isPruned(b *Block) bool {
	at, marked := placeIn(b.Proof.Proposal.ID, m.oldNetwork())
	return marked && at.compare(m.keptFrom) < 0
}

// dropPruned prunes such copies, once all else has been moved. It reports whether to try again, as [move.attempt] does.
// A prune takes all that is older, for good. So it gives no order unless a confirmed log shows that nothing else would go.
func (m *move) dropPruned(ctx context.Context) (again bool, err error) {
	const found = "an earlier move copied revisions that had been pruned in the old network"
	if m.unsure() { // what a prune leaves might not let a later move add what this one was not shown
		return false, fmt.Errorf("%w: %s, and they stay until enough old members vouch for their lists, or you prune them", ErrRefused, found)
	}
	listing, cancel := WithTimeout(ctx, m.Timeout)
	defer cancel()
	log, err := m.to.Log(listing, m.name)
	if err != nil {
		return false, err
	}
	newest := slices.IndexFunc(log, m.isPruned)
	for newest > 0 && isOrder(log[newest-1]) { // it repeats that copy, but is the owner's
		newest--
	}
	switch {
	case newest < 0:
		return false, nil
	case !log[0].Fresh:
		return false, fmt.Errorf("%w: %s, and the new network cannot confirm what else a prune would drop; prune them yourself", ErrRefused, found)
	case newest == 0 || slices.ContainsFunc(log[newest:], func(b *Block) bool { return b.Forked || !m.isPruned(b) }):
		return false, fmt.Errorf("%w: %s, and other revisions would go with them; get those that you want, and prune with a --keep-from that is after revision %v", ErrConflict, found, log[newest].Revision)
	}
	ctx, cancel = WithTimeout(ctx, m.Timeout)
	defer cancel()
	if _, err = m.to.Prune(ctx, m.name, log[newest-1].Revision); err == nil {
		m.written++
	}
	return errors.Is(err, ErrConflict), err
}
