package steward

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/steward/audit"
	"lanternpost.org/lanternpost/internal/transport"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// A hearing mostly waits, for a heartbeat and a half if it ends in guilt.
	// So in the public timing, this many at once keep ahead of the spacing below.
	maxAudits       = 512
	maxQueued       = 16 * maxAudits
	accusationBurst = 8
	// Liars are often caught together, and replacing them all at once would be a storm of our own making.
	// So convictions are spaced as if every peer's were to take purgeTime, but at most a second apart.
	purgeTime = 400 * time.Second
	// Each conviction brings some eighty members to the stewards, whose strength does not grow with the network.
	minConvictionGap = 100 * time.Millisecond
)

// An auditQueue holds the accusations that this steward has yet to see for itself.
type auditQueue struct {
	accusers *flow.RateLimit
	queue    chan *audit.Case

	mu      sync.Mutex
	accused map[proof.Key]bool // queued or being audited
	freeAt  time.Time          // when the next conviction may be made
}

func newAuditQueue(t *proof.Timing) auditQueue {
	return auditQueue{
		accusers: flow.NewRateLimit(t.Audit.Std()/2, accusationBurst),
		queue:    make(chan *audit.Case, maxQueued),
		accused:  make(map[proof.Key]bool),
	}
}

func (s *steward) accuse(from proof.Key, m *wire.Accuse) error {
	if !s.isPeer(from) {
		return errNotAPeer
	}
	if !s.audits.accusers.Take(time.Now(), from) {
		return errTooOften
	}
	verified, err := s.verifier.Verify(&m.Proof, proof.At(s.Now()))
	if err != nil {
		return fmt.Errorf("%w: %w", wire.ErrInvalid, err)
	}
	if c := s.frame(from, m.Peer, verified); c != nil {
		return s.audits.add(c)
	}
	return nil
}

// frame returns the case against a peer, or nil if it has nothing to answer for.
func (s *steward) frame(accuser, accused proof.Key, v proof.Verified) *audit.Case {
	return ledger.Query(s.read, func(l *ledger.State) *audit.Case {
		peer, _ := l.Peer(accused)
		cohort := l.Cohort(v.Ref().Block)
		if cohort == nil || cohort.Seat(accused) < 0 || peer.Presence == record.Evicted || !s.peerServer.IsHeard(accused) {
			return nil
		}
		c := &audit.Case{Accused: peer.Contact(), Item: v, Holders: []proof.Contact{l.Contact(accuser)}, Verifier: s.verifier}
		for _, m := range cohort.Members {
			if m.ID != accuser {
				c.Holders = append(c.Holders, l.Contact(m.ID))
			}
		}
		return c
	})
}

func (q *auditQueue) add(c *audit.Case) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.accused[c.Accused.ID] {
		return nil
	}
	select {
	case q.queue <- c:
		q.accused[c.Accused.ID] = true
		return nil
	default:
		return fmt.Errorf("%w: too many audits", wire.ErrBusy)
	}
}

func (q *auditQueue) remove(c *audit.Case) {
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.accused, c.Accused.ID)
}

// book returns how long a conviction must wait for its turn, in a network of so many peers.
func (q *auditQueue) book(now time.Time, peers int) time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	wait := max(q.freeAt.Sub(now), 0)
	q.freeAt = now.Add(wait + min(max(purgeTime/time.Duration(max(peers, 1)), minConvictionGap), time.Second))
	return wait
}

// run has cases heard as they come, until ctx is done.
func (q *auditQueue) run(ctx context.Context, hear func(*audit.Case)) {
	var hearings sync.WaitGroup
	defer hearings.Wait()
	rooms := make(chan struct{}, maxAudits)
	for {
		select {
		case <-ctx.Done():
			return
		case c := <-q.queue:
			rooms <- struct{}{}
			hearings.Go(func() {
				hear(c)
				q.remove(c)
				<-rooms
			})
		}
	}
}

func (s *steward) runAudits() {
	s.audits.run(s.ctx, func(c *audit.Case) {
		if err := s.audit(c); err != nil && s.ctx.Err() == nil {
			s.Log.Warn("audit", "peer", c.Accused.ID.Short(), "err", err)
		}
	})
}

// audit hears a case under a new identity, so that the accused cannot tell it from a reader's.
func (s *steward) audit(c *audit.Case) error {
	stranger, err := transport.New(transport.Config{Network: s.Genesis.Network, Log: s.Log})
	if err != nil {
		return err
	}
	verdict, why := c.Hear(rpc.NewLink(s.ctx, s.WrapCaller(stranger)))
	stranger.Close()
	s.metrics.audits.WithLabelValues(verdict.String()).Inc()
	s.Log.Info("audited", "peer", c.Accused.ID.Short(), "item", c.Item.Ref(), "verdict", verdict, "why", why)
	if verdict != audit.Guilty {
		return nil
	}
	peers := ledger.Query(s.read, func(l *ledger.State) int { return l.Status().Peers[record.Live] })
	if !s.sleep(s.audits.book(time.Now(), peers)) {
		return nil
	}
	err = s.attest(&record.Convict{Peer: c.Accused.ID, Block: c.Item.Ref().Block, Detail: why[:min(len(why), record.MaxDetailBytes)]})
	if errors.Is(err, ledger.ErrStale) || errors.Is(err, ledger.ErrEvicted) {
		return nil // the others were quicker
	}
	return err
}
