package client

import (
	"context"

	"lanternpost.org/lanternpost/internal/protocol/survey"
)

type (
	// Whereabouts lists a block's Cohort, the Holders of its newest Revision, and who is Missing.
	Whereabouts = survey.Whereabouts
	// Missing is a Peer that has not shown a revision, and the Reason.
	Missing = survey.Missing
	// Findings is a List of what has gone wrong, and how many peers were Asked and left it Unanswered.
	Findings = survey.Findings
	// A Finding is one fault, however many have reported it.
	Finding = survey.Finding
	// Status is a network's Epoch, its Peers, and the Backlog of repair with the Seconds that it should take.
	// Its State sums all that up, and its Reasons say why in sentences.
	Status = survey.Status
	// A State is a network's health in one word.
	State = survey.State
)

// The states of a network.
const (
	OK       = survey.OK       // every seat was reached, and nothing is wrong
	Degraded = survey.Degraded // something needs repair or attention, or the survey could not find out
	Damaged  = survey.Damaged  // a saved revision may be lost or out of reach
)

// Where has every member of a block's cohort send its copy, and says who showed
// the newest revision and why the others did not. It leaves the floor as it is.
func (c *Client) Where(ctx context.Context, name string) (_ *Whereabouts, err error) {
	defer annotate(&err, "where", name)
	id, floor, err := c.resolve(name)
	if err != nil {
		return nil, err
	}
	link, cancel := c.network.link(ctx)
	defer cancel()
	return c.network.surveyor().Where(link, id, floor)
}

// Findings gathers the reports of the ledger and of every peer that answers
// before ctx ends. A peer's report is only its word.
func (n *Network) Findings(ctx context.Context) (*Findings, error) {
	link, cancel := n.link(ctx)
	defer cancel()
	return n.surveyor().Findings(link)
}

// Status sums up what the stewards say, and every peer that answers before ctx ends.
func (n *Network) Status(ctx context.Context) (*Status, error) {
	link, cancel := n.link(ctx)
	defer cancel()
	return n.surveyor().Status(link)
}

// Glance is Status at a cost that does not grow with the network:
// it asks a few hundred peers at most.
func (n *Network) Glance(ctx context.Context) (*Status, error) {
	link, cancel := n.link(ctx)
	defer cancel()
	return n.surveyor().Glance(link)
}

func (n *Network) surveyor() survey.Surveyor {
	return survey.Surveyor{Verifier: n.verifier, Routes: n.quorum}
}
