package client

import (
	"context"
	"errors"
	"fmt"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

var errCopyLost = fmt.Errorf("%w: this network cannot show that it keeps the bytes of a revision that was moved", ErrRefused)

// readBack reads what earlier moves have written, since a proof in the log may have outlived its bytes. It mends those that have.
func (m *move) readBack(ctx context.Context) (unmended error) {
	for i, r := range m.history {
		if m.moved[i].IsZero() || r.Unsaved || r.Proof().Proposal.Size == 0 {
			continue
		}
		lost, err := m.ifLost(ctx, m.moved[i])
		if err != nil {
			return fmt.Errorf("read back revision %v: %w", m.moved[i], err)
		} else if lost == nil {
			continue
		}
		if err := m.resupply(ctx, i, lost); err != nil {
			unmended = errors.Join(unmended, fmt.Errorf("%w: it is revision %v here: %v", errCopyLost, m.moved[i], err))
		}
	}
	return unmended
}

// ifLost returns the proof of a revision whose bytes the new network has lost, or nil if it keeps them.
// A loss takes the cohort's word, which a failed read is not.
func (m *move) ifLost(ctx context.Context, revision proof.Revision) (*proof.Proof, error) {
	get := func(noBytes bool) (*Block, error) {
		ctx, cancel := WithTimeout(ctx, m.Timeout)
		defer cancel()
		return m.to.Get(ctx, m.name, GetOptions{Revision: revision, NoBytes: noBytes})
	}
	b, unread := get(false)
	if errors.Is(unread, ErrRefused) {
		b, _ = get(true)
	}
	switch {
	case b != nil && !b.Kept && !b.Unsure:
		return b.Proof, nil
	case unread == nil && !b.Kept:
		return nil, errCopyLost
	}
	return nil, unread
}

// resupply gives the new network the bytes of the i'th revision under the proof that it has. A new revision would cover later ones.
func (m *move) resupply(ctx context.Context, i int, lost *proof.Proof) error {
	data, err := m.bytes(ctx, i)
	if err != nil {
		return err
	}
	bounded, cancel := WithTimeout(ctx, m.Timeout)
	defer cancel()
	link, end := m.to.network.link(bounded)
	defer end()
	if err := m.to.network.quorum.Resupply(link, wire.Copy{Proof: *lost, Bytes: data}); err != nil {
		return err
	}
	if lost, err = m.ifLost(ctx, m.moved[i]); lost != nil {
		return errors.New("it was given them again")
	}
	return err
}
