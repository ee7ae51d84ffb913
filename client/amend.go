package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/survey"
	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// amend is submit for the owner. Change edits a transaction that would leave the entry as it is, and reports whether it is needed.
func (c *Client) amend(ctx context.Context, change func(known *record.Collection, b *record.Amend) (bool, error)) (submitted bool, _ error) {
	return c.submit(ctx, func(known *record.Collection) (record.Body, error) {
		if known.Holder() != c.writer.Key() {
			return nil, fmt.Errorf("%w: the collection's owner is now %v", ErrForbidden, known.Holder())
		}
		b := known.Amendment()
		if needed, err := change(known, b); !needed {
			return nil, err
		}
		return b.Plainest(known), nil
	})
}

// followCouncil learns who serves now. Retired stewards would show an old entry, and the new ones' could not be checked.
// If none answers, the next call says so.
func (n *Network) followCouncil(link rpc.Link) error {
	if council.Follow(link, n.verifier) == nil {
		return nil
	}
	_, _ = n.quorum.Refresh(link, proof.BlockID{}, nil) // the peers that we have met may know of other stewards
	return council.Follow(link, n.verifier)
}

// amendPause is the rest between two looks at the registry.
const amendPause = 100 * time.Millisecond

// submit sends what change asks for until the registry's entry satisfies it, and reports whether it has submitted anything.
// The entry of a collection that is not registered has no version. The peers may not know yet: see [Network.awaitPeers].
func (c *Client) submit(ctx context.Context, change func(*record.Collection) (record.Body, error)) (submitted bool, err error) {
	if grant, ok := c.authority(); !ok || !grant.Allows(proof.MayGrant) {
		return false, fmt.Errorf("%w: only a collection's owner may do that", ErrForbidden)
	}
	n := c.network
	link, cancel := n.link(ctx)
	defer cancel()
	defer n.diagnose(ctx, nil)(&err)
	for _ = n.followCouncil(link); ; _ = council.Follow(link, n.verifier) {
		known, err := council.Collection(link, n.verifier, c.collection)
		if err == nil || errors.Is(err, wire.ErrUnregistered) {
			body, refusal := change(cmp.Or(known, &record.Collection{Owner: c.collection}))
			if refusal != nil {
				return false, refusal
			} else if body == nil {
				return submitted, nil
			}
			submitted = true
			err = council.Submit(link, n.verifier, record.Sign(n.config.Genesis.Network, c.writer, body), true)
		}
		if errors.Is(err, wire.ErrForbidden) || errors.Is(err, wire.ErrInvalid) {
			return false, fmt.Errorf("%w: the stewards refuse: %w", ErrForbidden, err)
		}
		if rpc.Sleep(link, amendPause) != nil {
			return false, fmt.Errorf("%w: the ledger has not confirmed the change: %v", ErrUnknown, err)
		}
	}
}

// awaitPeers waits until the peers go by a change that the ledger has, which allows or forbids the writer of a bid.
//
// A member that has not heard of it can win a lease for one more lease, and votes until that ends. So a revocation
// holds after two leases, whoever is cut off. A new writer waits only for cohorts that are seen to turn it away.
// The bid's name is a prefix of the names that are asked about. Without a bid, nothing can show the change sooner than the leases.
func (n *Network) awaitPeers(ctx context.Context, bid *proof.Bid, allowed bool) error {
	timing := &n.config.Genesis.Timing
	certain, uptake := time.Now().Add(2*timing.LeaseWait()), survey.UptakeUnknown
	// On a public network a pause is longer than a call may go without progress, so it is outside the calls.
	waiting, stop := context.WithDeadline(ctx, certain)
	defer stop()
	if bid == nil {
		<-waiting.Done()
	}
	for pause := timing.Heartbeat.Std() * 5 / 4; waiting.Err() == nil; pause = timing.Heartbeat.Std() / 2 {
		select {
		case <-time.After(pause):
			link, cancel := n.link(waiting)
			if seen := n.surveyor().Uptake(link, *bid, allowed); seen != survey.UptakeUnknown || waiting.Err() == nil {
				uptake = seen
			}
			cancel()
		case <-waiting.Done():
		}
		if uptake == survey.TakenUp || allowed && uptake == survey.UptakeUnknown {
			return nil
		}
	}
	if left := time.Until(certain); left > 0 {
		return fmt.Errorf("%w: the ledger has the change, but some peers may not go by it for another %v", ErrUnknown, (left + time.Second).Truncate(time.Second))
	}
	return nil
}
