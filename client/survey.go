package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/survey"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

type (
	// Whereabouts lists a block's Cohort, the Holders of its newest Revision, and who is Missing.
	Whereabouts = survey.Whereabouts
	// WhereOptions adjust a search for holders.
	WhereOptions = survey.WhereOptions
	// Missing is a Peer that has not shown a revision, and the Reason.
	Missing = survey.Missing
	// Findings is a List of what has gone wrong, and how many peers were Asked and left it Unanswered.
	Findings = survey.Findings
	// A Finding is one fault, however many have reported it.
	Finding = survey.Finding
	// A Case is one of the differing reports of a Finding.
	Case = survey.Case
	// Status is a network's Epoch, its Peers, and the Backlog of repair with the Seconds that it should take.
	// Its State sums all that up, and its Reasons say why in sentences.
	Status = survey.Status
	// A Release is the Stewards and Peers that run one program, and the highest level that it Supports.
	Release = survey.Release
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
func (c *Client) Where(ctx context.Context, name string) (*Whereabouts, error) {
	return c.Locator().Where(ctx, name, WhereOptions{})
}

// A Locator is for one search through many blocks. It looks up each cohort once,
// and does not ask a silent peer again. It is safe for concurrent use.
type Locator struct {
	client *Client
	finder survey.Finder
}

// Locator returns a new one.
func (c *Client) Locator() *Locator {
	return &Locator{c, survey.Finder{Surveyor: c.network.surveyor()}}
}

// Where is [Client.Where] with options.
func (l *Locator) Where(ctx context.Context, name string, o WhereOptions) (_ *Whereabouts, err error) {
	defer annotate(&err, "where", name)
	id, floor, err := l.client.resolve(name)
	if err != nil {
		return nil, err
	}
	c := l.client.network.newCall(ctx)
	defer c.end(0, nil)
	defer l.client.network.diagnose(ctx, &id)(&err)
	return l.finder.Where(renewableLink{c.link, c}, id, floor, o)
}

// Resupply gives a cohort the bytes of a revision that it has lost, under the proof that it still has. It makes no new revision.
func (l *Locator) Resupply(ctx context.Context, lost *proof.Proof, data []byte) (err error) {
	defer annotate(&err, "resupply", lost.Proposal.Name)
	if err := lost.Proposal.CheckContent(data); err != nil {
		return fmt.Errorf("%w: %w", ErrBadInput, err)
	}
	link, cancel := l.client.network.link(ctx)
	defer cancel()
	return l.client.network.quorum.Resupply(link, wire.Copy{Proof: *lost, Bytes: data})
}

// A renewableLink is a [survey.RenewableLink], so that one member whose copy stalls cannot end the whole call.
// A log renews it too, while its pages keep coming.
type renewableLink struct {
	rpc.Link
	call *call
}

func (l renewableLink) Renew() { l.call.renew() }

// Findings gathers the reports of the ledger and of every peer that answers
// before ctx ends. A peer's report is only its word.
func (n *Network) Findings(ctx context.Context) (_ *Findings, err error) {
	s, link, end := n.survey(ctx)
	defer end()
	defer n.diagnose(ctx, nil)(&err)
	return s.Findings(link)
}

// Status sums up what the stewards say, and every peer that answers before ctx ends.
func (n *Network) Status(ctx context.Context) (_ *Status, err error) {
	s, link, end := n.survey(ctx)
	defer end()
	defer n.diagnose(ctx, nil)(&err)
	return s.Status(link)
}

// Glance is Status at a cost that does not grow with the network:
// it asks a few hundred peers at most.
func (n *Network) Glance(ctx context.Context) (*Status, error) {
	s, link, end := n.survey(ctx)
	defer end()
	return s.Glance(link)
}

type progressKey struct{}

// WithSurveyProgress has the surveys under a context tell f how many of their questions
// to peers have ended, and how many there are so far. F is called often, and must not block.
func WithSurveyProgress(ctx context.Context, f func(done, total int)) context.Context {
	return context.WithValue(ctx, progressKey{}, f)
}

// survey begins a call that asks many nodes. A survey bounds each of its questions, so that it is getting on is progress enough.
func (n *Network) survey(ctx context.Context) (s survey.Surveyor, link rpc.Link, end func()) {
	c, s := n.newCall(ctx), n.surveyor()
	show, _ := ctx.Value(progressKey{}).(func(done, total int))
	s.Progress = func(done, total int) {
		c.renew()
		if show != nil {
			show(done, total)
		}
	}
	return s, c.link, func() { c.end(0, nil) }
}

func (n *Network) surveyor() survey.Surveyor {
	until := n.unsavedUntil.Load()
	unsaved := until != nil && time.Now().Before(*until)
	s := survey.Surveyor{Verifier: n.verifier, Routes: n.quorum, Unsaved: unsaved}
	rand.Read(s.Secret[:])
	return s
}

// noteWrite keeps the verdict from being OK just after a write has failed for want of the network.
// That lasts for a lease and for as long as the write took, since the next may take as long to fail.
func (n *Network) noteWrite(ctx context.Context, took time.Duration, err error) {
	switch {
	case err == nil:
		n.unsavedUntil.Store(nil)
	case errors.Is(ctx.Err(), context.Canceled):
	case errors.Is(err, ErrRefused), errors.Is(err, ErrUnknown):
		n.unsavedUntil.Store(new(time.Now().Add(n.config.Genesis.Timing.Lease.Std() + took)))
	}
}
