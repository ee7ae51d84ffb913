package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/council"
	"lanternpost.org/lanternpost/internal/protocol/survey"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Register enters the collection that owner owns in the ledger, which lets it be
// written to. If it is registered already, an invitation with a larger quota raises its own.
// One with the same quota is left unused, so that the call can be repeated, and one with
// a smaller quota is ErrConflict.
func (n *Network) Register(ctx context.Context, owner proof.Secret, invitation string) error {
	_, err := n.Redeem(ctx, owner, invitation)
	return err
}

// Redeem is Register, and also reports whether it has used the invitation.
func (n *Network) Redeem(ctx context.Context, owner proof.Secret, invitation string) (used bool, err error) {
	token, err := record.ParseToken(invitation)
	if err != nil {
		return false, fmt.Errorf("register: %w: %w", ErrBadInput, err)
	}
	admission := token.Admit(owner.Key())
	offered := cmp.Or(admission.Invitation.QuotaBytes, math.MaxInt64) // zero is no limit
	var smaller error
	changed, err := n.amend(ctx, owner, func(known *record.Collection) *record.Register {
		if known == nil {
			known = new(record.Collection)
		} else if quota := cmp.Or(known.QuotaBytes, math.MaxInt64); offered <= quota {
			if offered < quota {
				smaller = fmt.Errorf("register: %w: the collection is registered already, with a larger quota than this invitation's", ErrConflict)
			}
			return nil
		}
		used = true
		return &record.Register{Previous: known.Version, Writers: known.Writers, Admission: admission}
	})
	if err = cmp.Or(err, smaller); err == nil && changed {
		err = n.awaitPeers(ctx, proof.Bid{Collection: owner.Key()}, true)
	}
	return used && err == nil, err
}

// Grant lets writer write to owner's collection. The writer needs the returned
// grant: see [Client.WithGrant]. It is ErrBadInput if the collection has 64 writers already.
func (n *Network) Grant(ctx context.Context, owner proof.Secret, writer proof.Key) (*proof.Grant, error) {
	var full error
	changed, err := n.amend(ctx, owner, func(known *record.Collection) *record.Register {
		switch {
		case known == nil:
			return new(record.Register) // for the stewards to refuse
		case known.Allows(writer):
			return nil
		case len(known.Writers) >= record.MaxWriters:
			full = fmt.Errorf(`grant: %w: a collection has at most %d writers besides its owner; revoke one of those that "lanternpost writers" lists`, ErrBadInput, record.MaxWriters)
			return nil
		}
		return &record.Register{Previous: known.Version, Writers: append(slices.Clone(known.Writers), writer)}
	})
	grant := proof.NewGrant(n.config.Genesis.Network, owner, writer)
	if err = cmp.Or(err, full); err == nil && changed {
		err = n.awaitPeers(ctx, proof.Bid{Collection: owner.Key(), Grant: grant}, true)
	}
	if err != nil {
		return nil, err
	}
	return grant, nil
}

// Revoke stops writer from writing any more. What it has written stays. It is ErrBadInput
// if writer is the owner, who cannot be stopped, or is not among the collection's [Network.Writers].
//
// It returns nil only once that key can get no write proven by any cohort. If some cohort does not show that, it waits
// until the leases there have ended, which takes 50 s on a public network. It is ErrUnknown if ctx ends first.
//
// A write that members had voted for by then can still be saved at any later time, by its writer or by a conditional
// write that finishes it. Writing the block again without a condition supersedes it. See journal/bugs/writes-804.md.
func (n *Network) Revoke(ctx context.Context, owner proof.Secret, writer proof.Key) error {
	if writer == owner.Key() {
		return fmt.Errorf("revoke: %w: %v is the owner's own key, which can always write", ErrBadInput, writer)
	}
	var first uint64 // the version of the first entry seen
	var listed bool
	changed, err := n.amend(ctx, owner, func(known *record.Collection) *record.Register {
		if known == nil {
			return nil
		}
		listed = listed || slices.Contains(known.Writers, writer)
		// The entry must change even if it lacks the writer, or a grant whose outcome was unknown could still take effect.
		if first = cmp.Or(first, known.Version); known.Version > first && !slices.Contains(known.Writers, writer) {
			return nil
		}
		others := slices.DeleteFunc(slices.Clone(known.Writers), func(k proof.Key) bool { return k == writer })
		return &record.Register{Previous: known.Version, Writers: others}
	})
	if err == nil && changed { // even if it was not listed, since an earlier call may have been cut short here
		err = n.awaitPeers(ctx, proof.Bid{Collection: owner.Key(), Grant: proof.NewGrant(n.config.Genesis.Network, owner, writer)}, false)
	}
	if err == nil && !listed {
		return fmt.Errorf(`revoke: %w: nobody was stopped, since %v is no writer of this collection: it is mistyped, or was revoked already; "lanternpost writers" lists them`, ErrBadInput, writer)
	}
	return err
}

// Writers returns the keys that may write to a collection besides its owner's. It is ErrAbsent if the collection is not registered.
func (n *Network) Writers(ctx context.Context, collection proof.Key) (_ []proof.Key, err error) {
	link, cancel := n.link(ctx)
	defer cancel()
	defer n.diagnose(ctx, nil)(&err)
	n.followCouncil(link)
	known, err := council.Collection(link, n.verifier, collection)
	if errors.Is(err, wire.ErrUnregistered) {
		return nil, fmt.Errorf("%w: the collection %v is not registered", ErrAbsent, collection)
	} else if err != nil {
		return nil, fmt.Errorf("%w: the stewards have not shown the collection's writers: %v", ErrRefused, err)
	}
	return known.Writers, nil
}

// followCouncil learns who serves now. Retired stewards would show an old entry, and the new ones' could not be checked.
// If none answers, the next call says so.
func (n *Network) followCouncil(link rpc.Link) {
	if council.Follow(link, n.verifier) != nil {
		_, _ = n.quorum.Refresh(link, proof.BlockID{}, nil) // the peers that we have met may know of other stewards
		_ = council.Follow(link, n.verifier)
	}
}

// amendPause is the rest between two looks at the registry.
const amendPause = 100 * time.Millisecond

// amend submits what change asks for until the registry's entry satisfies it, and reports whether it has submitted anything.
func (n *Network) amend(ctx context.Context, owner proof.Secret, change func(*record.Collection) *record.Register) (submitted bool, err error) {
	link, cancel := n.link(ctx)
	defer cancel()
	defer n.diagnose(ctx, nil)(&err)
	for n.followCouncil(link); ; _ = council.Follow(link, n.verifier) {
		known, err := council.Collection(link, n.verifier, owner.Key())
		if err == nil || errors.Is(err, wire.ErrUnregistered) {
			body := change(known)
			if body == nil {
				return submitted, nil
			}
			submitted = true
			err = council.Submit(link, n.verifier, record.Sign(n.config.Genesis.Network, owner, body), true)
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
func (n *Network) awaitPeers(ctx context.Context, bid proof.Bid, allowed bool) error {
	timing := &n.config.Genesis.Timing
	certain, uptake := time.Now().Add(2*timing.LeaseWait()), survey.UptakeUnknown
	// On a public network a pause is longer than a call may go without progress, so it is outside the calls.
	waiting, stop := context.WithDeadline(ctx, certain)
	defer stop()
	for pause := timing.Heartbeat.Std() * 5 / 4; waiting.Err() == nil; pause = timing.Heartbeat.Std() / 2 {
		select {
		case <-time.After(pause):
			link, cancel := n.link(waiting)
			if seen := n.surveyor().Uptake(link, bid, allowed); seen != survey.UptakeUnknown || waiting.Err() == nil {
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
