package client

import (
	"bytes"
	"context"
	"fmt"
	"strconv"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// acceptedGaps is the block that has, in decimal, the term up to which the owner has accepted all gaps. Terms are numbered across the network, so a later gap ends above it.
const acceptedGaps = record.ReservedPrefix + "accepted-gaps"

// AcceptGaps is the owner's word that the collection is now what the network has left of it. Listings then no longer report the gaps that have
// been written off so far. Reads of single blocks still do. It reports whether there were any, and is refused while lost terms are still looked for.
func (c *Client) AcceptGaps(ctx context.Context) (bool, error) {
	if grant, ok := c.authority(); !ok || !grant.Allows(proof.MayGrant) {
		return false, fmt.Errorf("%w: only a collection's owner may accept a gap", ErrForbidden)
	}
	s := c.newListing(ctx, ListOptions{Prefix: acceptedGaps})
	switch err := s.run(); {
	case err != nil:
		return false, err
	case s.caveat.Err() != nil:
		return false, fmt.Errorf("%w: some cohort is out of reach, or still looks for its lost terms", ErrRefused)
	case s.writtenOffTo == 0:
		return false, nil
	}
	_, err := c.Put(ctx, acceptedGaps, strconv.AppendUint(c.networkLine(), uint64(s.writtenOffTo), 10), PutOptions{})
	return err == nil, err
}

// networkLine comes before the term, so that a copy of the block in another network accepts nothing there. An import makes none.
func (c *Client) networkLine() []byte { return fmt.Appendln(nil, c.network.config.Genesis.Network) }

// doubts returns the caveat of a sweep that has run.
func (s *sweep) doubts() Caveat {
	if s.writtenOffTo == 0 || s.caveat.Gap {
		return s.caveat
	}
	var accepted uint64
	if b, err := s.client.AllowCaveats().WithoutFloors().Get(s.ctx, acceptedGaps, GetOptions{}); err == nil && b.Proof.Proposal.Grant.Allows(proof.MayGrant) {
		accepted, _ = strconv.ParseUint(string(bytes.TrimPrefix(b.Data, s.client.networkLine())), 10, 64)
	}
	return s.doubtsAfter(proof.Term(accepted))
}

// doubtsAfter is doubts for a collection whose owner has accepted the gaps up to a term.
func (s *sweep) doubtsAfter(accepted proof.Term) Caveat {
	return s.caveat.And(Caveat{Gap: accepted < s.writtenOffTo})
}
