package client

import (
	"context"

	"lanternpost.org/lanternpost/internal/protocol/client/survey"
)

type (
	// A Roster is a List of the network's peers, and the capacity of them all.
	Roster = survey.Roster
	// A Volunteer is one peer: its State, Operator, Addrs and Release, and its Bytes against its CapacityBytes.
	Volunteer = survey.Volunteer
	// PeersOptions adjust a Roster.
	PeersOptions = survey.PeersOptions
	// A Registered is one collection, with its Bytes against its QuotaBytes.
	Registered = survey.Registered
)

// Peers lists the peers that the stewards know, and asks each what it stores. If too few stewards answer, the error is ErrRefused.
func (n *Network) Peers(ctx context.Context, o PeersOptions) (_ *Roster, err error) {
	s, link, end := n.survey(ctx)
	defer end()
	defer n.diagnose(ctx, nil)(&err)
	return s.Peers(link, o)
}

// Collections lists the registered collections. If too few stewards answer, the error is ErrRefused.
func (n *Network) Collections(ctx context.Context) (_ []Registered, err error) {
	s, link, end := n.survey(ctx)
	defer end()
	defer n.diagnose(ctx, nil)(&err)
	return s.Collections(link)
}
