// Package clerk drives the ledger that ships, in virtual time, with the transactions that its stewards and peers would send.
// It stands in for consensus, and knows nothing of what peers do between their transactions.
package clerk

import (
	"errors"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A Clerk gathers transactions into blocks for one ledger.
type Clerk struct {
	*ledger.State
	keys   *prooftest.Network
	outbox []record.Checked
	silent []proof.Key
	err    error // of the transactions that were not fit to send
}

// New returns the clerk of a network with no peers yet. Its genesis has the public timers, and whatever adjust changes.
func New(threshold, cohortSize int, adjust func(*proof.Genesis)) (*Clerk, error) {
	keys := prooftest.New(1, 1)
	g := keys.Genesis
	g.Threshold, g.CohortSize, g.Timing, g.Rules = threshold, cohortSize, proof.PublicTiming(), ledger.Rules
	adjust(g)
	if err := g.Seal(); err != nil {
		return nil, err
	}
	return &Clerk{State: ledger.New(g), keys: keys}, nil
}

// Founded returns the time of the genesis.
func (c *Clerk) Founded() proof.Time { return c.keys.Now }

// Send puts a peer's transaction in the next block.
func (c *Clerk) Send(from proof.Secret, body record.Body) {
	c.post(record.Own(c.keys.Genesis, from, 0, body))
}

func (c *Clerk) post(tx record.Checked, err error) {
	c.outbox, c.err = append(c.outbox, tx), errors.Join(c.err, err)
}

// Enrol has a peer join, on an invitation of its own that vouches for its disk. Its id is its voting key too.
func (c *Clerk) Enrol(peer proof.Secret, disk int64, region string) {
	offer := record.Offer{For: record.ForPeers, Uses: 1, CapacityBytes: disk, Region: region}
	token := record.Invite(c.keys.Genesis.Network, c.keys.Inviter, peer, offer)
	c.Send(peer, &record.Enrol{Admission: token.Admit(peer.Key()), Epoch: c.Status().Epoch, VotingKey: peer.Key(), CapacityBytes: disk})
}

// Leave has a peer give up its seats in good order.
func (c *Clerk) Leave(peer proof.Secret) {
	known, _ := c.Peer(peer.Key())
	c.Send(peer, &record.Leave{Enrolment: known.Enrolment})
}

// Miss has a quorum of the stewards say that they no longer hear a peer.
func (c *Clerk) Miss(peer proof.Key) { c.silent = append(c.silent, peer) }

// NextBlock returns when a block is wanted, which may be past, or false if none is. Blocks are at least a gap apart.
func (c *Clerk) NextBlock(gap time.Duration) (at proof.Time, ok bool) {
	if len(c.outbox) == 0 && len(c.silent) == 0 {
		if at, ok = c.NextDeadline(); !ok {
			return 0, false
		}
	}
	return max(at, c.Now().Add(proof.Duration(gap))), true
}

// Block makes a block of all that has been sent.
func (c *Clerk) Block(now proof.Time) (ledger.Outcome, error) {
	if c.observe(); c.err != nil {
		return ledger.Outcome{}, c.err
	}
	c.Begin(now)
	for _, tx := range c.outbox {
		_ = c.Apply(tx) // refusals are ordinary, as of a report on a term that has ended
	}
	outcome := c.End()
	c.outbox = c.outbox[:0]
	for _, steward := range c.keys.Stewards {
		for _, tx := range c.Duties(steward) {
			c.post(tx.Check(c.keys.Genesis))
		}
	}
	return outcome, nil
}

func (c *Clerk) observe() {
	if len(c.silent) == 0 {
		return
	}
	n := min(len(c.silent), record.MaxObserved)
	body := &record.Observe{Silent: c.silent[:n:n]}
	for _, steward := range c.keys.Stewards[:c.Council().Quorum()] {
		c.post(record.Own(c.keys.Genesis, steward, c.Serial(steward.Key(), body.Kind())+1, body))
	}
	c.silent = c.silent[n:]
}
