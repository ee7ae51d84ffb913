package quorum

import (
	"fmt"

	"lanternpost.org/lanternpost/internal/protocol/common/seats"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// BegunErasure is for a writer that is about to cancel a block's orders, and knows it to be erased below some revision. It returns how far
// an erasure reaches that may have had its votes beneath the newest revision. If that is zero, none there has a proof, or can get one.
//
// Any t members share an honest one with the voters, and members keep such a vote across handovers. It needs level 8.
func (c *Client) BegunErasure(link rpc.Link, block proof.BlockID, floor, erased proof.Revision, by Sealer) (reach proof.Revision, _ error) {
	newest, err := c.Read(link, Read{Block: block, Floor: floor, NoBytes: true, ForList: true})
	if err != nil {
		return reach, err
	}
	w := &write{call: c.beginCall(link, block, newest.route)}
	w.Change.ID = newest.Proof().Proposal.ID // which only spreads its pauses
	_, err = w.persist(func() (proof.Verified, error) {
		var without seats.Set
		request := &wire.AskErasure{Seal: *by.seal(newest.Verified)}
		err := w.round(func(int) wire.Message { return request }, func(seat int, reply wire.Message) seats.Set {
			shown, ok := reply.(*wire.Erasure)
			if !ok {
				return without
			}
			if p := shown.Proposal; p == nil || !p.KeepFrom.After(erased) {
				if w.stands(seat, shown.Standing) {
					without.Add(seat)
				}
			} else if p.Block() == block && p.KeepFrom.After(reach) && c.verifier.CheckProposal(p) == nil {
				reach = p.KeepFrom
			}
			return without
		})
		if err == nil {
			reach = proof.Revision{}
		} else if !reach.IsZero() {
			err = nil
		}
		return proof.Verified{}, err
	})
	if err != nil {
		return reach, fmt.Errorf("%w: the cohort has not said whether an erasure has begun: %v", ErrRefused, err)
	}
	return reach, nil
}
