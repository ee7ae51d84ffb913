package client

import (
	"context"
	"errors"
	"fmt"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

var errCopyLost = fmt.Errorf("%w: this network cannot show that it keeps a revision that was moved", ErrRefused)

// readBack reads what earlier imports have written, and all that it names, since a proof in the log may have outlived those bytes.
// It mends what it can, and adds the rest to what is missing. It fails if it cannot find out.
func (m *importer) readBack(ctx context.Context, log []*Block) error {
	kept := keptFrom(log)
	for _, r := range m.History {
		as := m.done[r.Ref()]
		if as.IsZero() || r.Unsaved || r.Proof().Proposal.Size == 0 {
			continue
		}
		b, err := m.readCopy(ctx, as)
		if err != nil {
			return fmt.Errorf("read back revision %v: %w", as, err)
		} else if !b.Kept {
			if b, err = m.resupply(ctx, r, b.Proof); err != nil {
				err = fmt.Errorf("%w: %v", errCopyLost, err)
			}
		}
		if err == nil && m.Dependencies != nil {
			err = m.Dependencies.Confirm(ctx, m.name, b, kept.After(as))
		}
		if err != nil {
			m.missing = errors.Join(m.missing, fmt.Errorf("revision %v, which is %v here: %w", r.Revision(), as, err))
		}
	}
	return ctx.Err()
}

// keptFrom returns the revision below which a log has been deleted or pruned, or zero.
func keptFrom(log []*Block) (from proof.Revision) {
	if log[0].Deleted {
		return log[0].Revision
	}
	for _, b := range log {
		if cutOf(b).After(from) {
			from = cutOf(b)
		}
		if b.Proof.Proposal.Cancels {
			break
		}
	}
	return from
}

// readCopy returns a revision with its bytes, or one that is not Kept if the network has lost them.
// A loss takes the cohort's word, which a failed read is not.
func (m *importer) readCopy(ctx context.Context, revision proof.Revision) (*Block, error) {
	b, unread := m.get(ctx, GetOptions{Revision: revision})
	if errors.Is(unread, ErrRefused) {
		b, _ = m.get(ctx, GetOptions{Revision: revision, NoBytes: true})
	}
	switch {
	case b != nil && !b.Kept && !b.Unsure:
		return b, nil
	case unread == nil && !b.Kept:
		return nil, errCopyLost
	}
	return b, unread
}

// resupply gives this network the bytes of an old revision under the proof that it has, and reads them back. A new revision would cover later ones.
func (m *importer) resupply(ctx context.Context, r *Remnant, lost *proof.Proof) (*Block, error) {
	data, err := m.bytes(ctx, r)
	if err != nil {
		return nil, err
	}
	bounded, cancel := WithTimeout(ctx, m.Timeout)
	defer cancel()
	link, end := m.to.network.link(bounded)
	defer end()
	if err := m.to.network.quorum.Resupply(link, wire.Copy{Proof: *lost, Bytes: data}); err != nil {
		return nil, err
	}
	b, err := m.readCopy(ctx, lost.Proposal.Revision)
	if err == nil && !b.Kept {
		return nil, errors.New("it was given the bytes again")
	}
	return b, err
}
