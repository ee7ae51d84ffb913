package sim

import (
	"errors"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/manifest"
	"lanternpost.org/lanternpost/proof"
)

// This file makes some writes folders, and guards others against replacing one.

// asFolderOrGuarded gives a write one of those parts, or neither. It goes by the write's id, which is random.
func (c *client) asFolderOrGuarded(t *task, q *quorum.Write) {
	switch q.Change.ID[len(q.Change.ID)-1] % 4 {
	case 0:
		copy(q.Bytes, manifest.Magic+"\x04")
		q.Change.Content = proof.ContentRoot(q.Bytes)
		c.truth.folders[q.Change.ID] = true
	case 1, 2:
		c.guard(t, q)
	}
}

// guard is a model of package archive's, which has no list of folders to go by.
func (c *client) guard(t *task, q *quorum.Write) {
	c.truth.guarded[q.Change.ID] = true
	q.Guard = func(unsaved wire.Obstacle) (proof.Revision, error) {
		r, err := c.quorum.Read(t.Link(), quorum.Read{Block: c.block(q.Name), NoBytes: true})
		switch {
		case errors.Is(err, quorum.ErrAbsent) && unsaved.Revision.IsZero():
			return r.Revision(), nil
		case err != nil:
			return proof.Revision{}, err
		case !unsaved.Revision.IsZero() || c.truth.folders[r.Proof().Proposal.ID]:
			c.note("folder spared", c, q.Name)
			return proof.Revision{}, errors.New("it may hold a folder")
		case !r.Fresh && !r.Settled && !r.Gap:
			return proof.Revision{}, nil
		}
		return r.Revision(), nil
	}
}

// judgeGuarded requires that no guarded write can be proven directly above a folder, unless a gap has hidden that.
func (w *world) judgeGuarded(p *proof.Proposal) {
	if !w.truth.guarded[p.ID] {
		return
	}
	var beneath *proof.Proposal
	for _, o := range w.truth.provable {
		if o.Name == p.Name && p.Revision.After(o.Revision) && (beneath == nil || o.Revision.After(beneath.Revision)) {
			beneath = o
		}
	}
	if beneath != nil && w.truth.folders[beneath.ID] && !w.truth.hidden(p.Block(), beneath.Revision) {
		w.violate("the guarded write %v can be proven, and replaces the folder %v", p.Revision, beneath.Revision)
	}
}
