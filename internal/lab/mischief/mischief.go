// Package mischief is an owner in league with an invited peer. The owner does
// all that it is allowed to: it deletes, prunes, grants and revokes. The peer
// keeps what the members were told to drop, and accuses them of withholding it.
// No honest member may come to harm by that, and no promise to readers may break.
package mischief

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/lab/load"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/transport"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// burial is how many revisions are written over an order to prune: enough to push it off a page of the log.
	burial = wire.MaxProofs + 1
	// maxEvidence is how many copies the accuser keeps. A hearing is over long before one is pushed out.
	maxEvidence = 256
	// firstClient is above the numbers of a load's clients, and below those of the final readers.
	firstClient = 1 << 30
)

// Config connects mischief to a run.
type Config struct {
	Bed    *testbed.Bed
	Driver *load.Driver

	Kept    func(name string, p *proof.Proof) // told of each revision that must survive
	Accused func(peer proof.Key)              // told of each accusation that a quorum of stewards took
}

// Mischief is the two of them.
type Mischief struct {
	Config
	accuser  *transport.Node
	evidence *recent.Map[proof.Ref, *wire.Copy]

	deleted, pruned, revoked, accused atomic.Int64
}

// Start has the accuser admitted. It leaves again at once, so that it has a peer's rights and no seat.
func Start(ctx context.Context, c Config) (*Mischief, error) {
	identity := proof.NewSecret()
	node, err := c.Bed.Listen(identity)
	if err != nil {
		return nil, err
	}
	m := &Mischief{Config: c, accuser: node, evidence: recent.New[proof.Ref, *wire.Copy](maxEvidence)}
	node.Serve(rpc.HandlerFunc(m.serve))
	if err := m.enrol(ctx, identity); err != nil {
		node.Close()
		return nil, fmt.Errorf("admit the false accuser: %w", err)
	}
	return m, nil
}

func (m *Mischief) enrol(ctx context.Context, identity proof.Secret) error {
	token, err := record.ParseToken(m.Bed.Invite(record.ForPeers, identity.Key().String()))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, m.Driver.Timeout)
	defer cancel()
	network, link := m.Bed.Genesis.Network, rpc.NewLink(ctx, m.accuser)
	enrol := record.Sign(network, identity, &record.Enrol{
		Admission: token.Admit(identity.Key()), VotingKey: identity.Key(), Addrs: m.accuser.Addrs(),
	})
	for _, tx := range []*record.Tx{enrol, record.Sign(network, identity, &record.Leave{Enrolment: enrol.Hash(network)})} {
		// A steward that is a block behind does not know the accuser yet, so a refusal is tried again.
		for err := council.Submit(link, m.Driver.Verifier, tx, true); err != nil && !errors.Is(err, wire.ErrMissing); {
			if rpc.Sleep(link, 10*time.Millisecond) != nil {
				return err
			}
			err = council.Submit(link, m.Driver.Verifier, tx, true)
		}
	}
	return nil
}

// serve gives a steward the bytes that no honest member has any more.
func (m *Mischief) serve(_ proof.Key, request wire.Message) wire.Message {
	if fetch, ok := request.(*wire.Fetch); ok {
		if c, ok := m.evidence.Get(fetch.Ref); ok {
			return c
		}
	}
	return wire.Fail(wire.ErrMissing)
}

// Close stops the accuser.
func (m *Mischief) Close() { m.accuser.Close() }

// Run plays each of the plots over and over, on a new block each time, until the given time.
// A plot is given up when one of its steps fails. It is an error if some step never succeeded.
func (m *Mischief) Run(ctx context.Context, until time.Time) error {
	plots := []func(context.Context, *load.Story){m.buryAnOrder, m.deleteAndRevive, m.grantAndRevoke}
	var wg sync.WaitGroup
	for i, plot := range plots {
		wg.Go(func() {
			number := uint32(firstClient + 2*i)
			for n := 0; time.Now().Before(until) && ctx.Err() == nil; n++ {
				story := m.Driver.NewStory(fmt.Sprintf("mischief-%d-%d", i, n), number)
				plot(ctx, story)
				for _, p := range story.Kept() {
					m.Kept(story.Name, p)
				}
				m.wait(ctx, 2) // about what the stewards allow one accuser
			}
		})
	}
	wg.Wait()
	if min(m.deleted.Load(), m.pruned.Load(), m.revoked.Load(), m.accused.Load()) == 0 {
		return errors.New("some mischief did not fire: " + m.String())
	}
	return nil
}

func (m *Mischief) String() string {
	return fmt.Sprintf("%d deletes, %d prunes, %d revocations, %d false accusations", m.deleted.Load(), m.pruned.Load(), m.revoked.Load(), m.accused.Load())
}

// buryAnOrder accuses the members over a pruned revision whose order is deep in the
// log, and goes on pruning for as long as the stewards might be looking for it.
func (m *Mischief) buryAnOrder(ctx context.Context, s *load.Story) {
	first, newest := s.Put(ctx), s.Put(ctx)
	if first == nil || !m.prune(ctx, s, newest) {
		return
	}
	for range burial {
		if newest = s.Put(ctx); newest == nil {
			return
		}
	}
	m.accuse(ctx, first)
	m.wait(ctx, 1.5)
	for range 4 {
		if !m.prune(ctx, s, s.Put(ctx)) {
			return
		}
		s.Get(ctx)
	}
}

// deleteAndRevive accuses the members over a block that is deleted, written again and pruned meanwhile.
func (m *Mischief) deleteAndRevive(ctx context.Context, s *load.Story) {
	if s.Put(ctx) == nil {
		return
	}
	tombstone := s.Delete(ctx)
	if s.Get(ctx); tombstone == nil {
		return
	}
	m.deleted.Add(1)
	m.accuse(ctx, tombstone)
	m.prune(ctx, s, s.Put(ctx))
	s.Get(ctx)
}

// grantAndRevoke accuses the members over what a writer wrote before it was revoked, and has it write again.
func (m *Mischief) grantAndRevoke(ctx context.Context, s *load.Story) {
	network, guest := m.Driver.Networks[0], proof.NewSecret()
	bounded, cancel := context.WithTimeout(ctx, 2*m.Driver.Timeout)
	defer cancel()
	var written *wire.Copy
	grant, err := network.Grant(bounded, m.Bed.Owner, guest.Key())
	if err == nil {
		written = s.PutAs(ctx, guest, grant)
	}
	err = network.Revoke(bounded, m.Bed.Owner, guest.Key())
	if written == nil {
		return
	}
	// A revocation ends only once every cohort has worked, so amid faults the owner repeats it, as its error says.
	for try := 0; try < mostRepeats && errors.Is(err, client.ErrUnknown); try++ {
		s.PutAs(ctx, guest, grant)
		err = m.revokeAgain(ctx, guest.Key())
	}
	if err != nil {
		return
	}
	m.revoked.Add(1)
	m.accuse(ctx, written)
	s.PutAs(ctx, guest, grant)
	s.Get(ctx)
}

// mostRepeats of a revocation outlast the faults of the scenario chaos.
const mostRepeats = 12

// revokeAgain finishes a revocation. It is no failure that the first call has already taken the writer off the list.
func (m *Mischief) revokeAgain(ctx context.Context, writer proof.Key) error {
	ctx, cancel := context.WithTimeout(ctx, 2*m.Driver.Timeout)
	defer cancel()
	if err := m.Driver.Networks[0].Revoke(ctx, m.Bed.Owner, writer); !errors.Is(err, client.ErrBadInput) {
		return err
	}
	return nil
}

// prune orders all before a revision dropped, if that was saved, and reports whether the order was.
func (m *Mischief) prune(ctx context.Context, s *load.Story, keep *wire.Copy) bool {
	if keep == nil || s.Prune(ctx, keep) == nil {
		return false
	}
	m.pruned.Add(1)
	return true
}

// accuse tells every steward that two members withhold a revision.
func (m *Mischief) accuse(ctx context.Context, c *wire.Copy) {
	m.evidence.Put(c.Proof.Proposal.Ref(), c)
	stewards, members := m.Driver.Verifier.Council(), c.Proof.Charter.Members
	for i := range min(2, len(members)) {
		// Write ids are random, so all the seats take their turns.
		victim := members[(int(c.Proof.Proposal.ID[0])+i)%len(members)].ID
		link, taken := rpc.NewLink(ctx, m.accuser), 0
		for _, steward := range stewards {
			link.Ask(steward.Contact, &wire.Accuse{Peer: victim, Proof: c.Proof}, council.Timeout)
		}
		for until := link.Now().Add(council.Timeout); link.Waiting() > 0 && taken < stewards.Quorum(); {
			a, ok := link.Next(until)
			if !ok {
				break
			}
			if a.Err == nil {
				taken++
			}
		}
		if taken == stewards.Quorum() {
			m.accused.Add(1)
			m.Accused(victim)
		}
	}
}

func (m *Mischief) wait(ctx context.Context, heartbeats float64) {
	select {
	case <-time.After(time.Duration(heartbeats * float64(m.Bed.Genesis.Timing.Heartbeat))):
	case <-ctx.Done():
	}
}
