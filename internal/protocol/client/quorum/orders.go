package quorum

import (
	"fmt"

	"lanternpost.org/lanternpost/internal/protocol/common/given"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Permit returns nil once t members of the open term say that they would vote for a write. It signs nothing.
func (c *Client) Permit(link rpc.Link, q Write) error {
	block := proof.NewBlockID(q.Collection, q.Name)
	route, err := c.Route(link, block)
	if err != nil {
		return err
	}
	w := &write{call: c.beginCall(link, block, route), Write: q}
	w.patient = q.Patient
	switch err := w.canvass(func(int) wire.Message { return w.mayWrite() }); {
	case forbidden(err):
		return fmt.Errorf("%w: %w", ErrForbidden, err)
	case err != nil:
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return nil
}

// adopt returns the change with which to finish a pending proposal. An order counts as its signer's, so one that we would sign
// for another key, or not as it was given, is made void. Otherwise to revoke its writer would not stop it.
func (w *write) adopt(p *proof.Proposal) (proof.Change, error) {
	if p.Change == w.Change {
		return p.Change, nil
	}
	change, err := w.disarm(p)
	if change != p.Change || p.Writer() != w.Writer.Key() {
		change = given.PassedOn(change, p.Writer())
	}
	return change, err
}

// disarm returns a pending change as far as we may sign it. One liar can show a proposal that no honest member
// would vote for, so an order stays in it only if the members would take it from its own writer, and we may give it too.
// Otherwise a thief could have its erasure signed by the recovery key, or hold up every conditional write to the block.
func (w *write) disarm(p *proof.Proposal) (proof.Change, error) {
	change := p.Change
	if !change.IsOrder() {
		return change, nil
	}
	grants := []*proof.Grant{p.Grant}
	if p.Writer() != w.Writer.Key() {
		grants = append(grants, w.Grant)
	}
	allowed := w.Grant.Allows(proof.MayPrune)
	for i, route := 0, w.route; i < len(grants) && allowed; i++ {
		request := &wire.MayWrite{Bid: proof.Bid{Collection: w.Collection, Name: w.Name, Grant: grants[i]}, Change: &p.Change}
		switch err := w.canvass(func(int) wire.Message { return request }); {
		case w.route != route:
			return change, errNotOpen
		case lacksRoom(err): // which members look at last
		case forbidden(err):
			allowed = false
		case err != nil:
			return change, err
		}
	}
	if !allowed {
		change.KeepFrom, change.HideBelow, change.Cancels = proof.Revision{}, proof.Revision{}, false
	}
	return change, nil
}
