package quorum

import (
	"cmp"
	"fmt"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
)

// Resupply gives a cohort a proven revision whose bytes it has lost, and returns once t members have acknowledged it. It makes no new revision.
func (c *Client) Resupply(link rpc.Link, lost wire.Copy) error {
	route, err := c.Route(link, lost.Proof.Proposal.Block())
	if err != nil {
		return err
	}
	request, members := &wire.Publish{Copy: lost}, route.Contacts()
	for _, member := range members {
		link.Ask(member, request, callTimeout)
	}
	acks := 0
	for left := len(members); left > 0 && acks < c.genesis.Threshold && link.Err() == nil; {
		if a, ok := link.Next(link.Now().Add(callTimeout)); ok && a.Request == request {
			left--
			if _, refusal := rpc.As[*wire.Ack](a); refusal != nil {
				err = refusal
			} else {
				acks++
			}
		}
	}
	if acks < c.genesis.Threshold {
		return fmt.Errorf("%w: %d members took the bytes, and %d must: %v", ErrRefused, acks, c.genesis.Threshold, cmp.Or(err, link.Err()))
	}
	return nil
}
