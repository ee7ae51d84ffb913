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
	"lanternpost.org/lanternpost/internal/protocol/retention"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Register enters the collection that owner owns in the ledger, which lets it be
// written to. If it is registered already, an invitation with a larger quota raises its own.
// One with the same quota is left unused, so that the call can be repeated, and one with
// a smaller quota is ErrConflict. [Client.Register] can also give it a recovery key.
func (n *Network) Register(ctx context.Context, owner proof.Secret, invitation string) error {
	_, err := n.Redeem(ctx, owner, invitation)
	return err
}

// Redeem is Register, and also reports whether it has used the invitation.
func (n *Network) Redeem(ctx context.Context, owner proof.Secret, invitation string) (used bool, err error) {
	return n.Client(owner, nil).Register(ctx, invitation, RegisterOptions{})
}

// RegisterOptions count only when a collection is first registered.
type RegisterOptions struct {
	// RecoveryKey can cancel orders, erase at once, and replace the owner. Its secret is best kept offline.
	RecoveryKey proof.Key
	// Retention is how long an order to delete or prune waits before anything is erased. If it is nil, that is 30 days.
	Retention *time.Duration
}

// Register is [Network.Redeem] for the client's collection, with options.
func (c *Client) Register(ctx context.Context, invitation string, o RegisterOptions) (used bool, err error) {
	token, err := record.ParseToken(invitation)
	if err != nil {
		return false, fmt.Errorf("register: %w: %w", ErrBadInput, err)
	}
	period, err := chosenRetention(o.Retention)
	if err != nil {
		return false, err
	}
	err = c.amend(ctx, func(known *record.Collection, b *record.Amend) (bool, error) {
		b.Admission = token.Admit(c.writer.Key())
		offered := cmp.Or(b.Admission.Invitation.QuotaBytes, math.MaxInt64) // zero is no limit
		if known.Version == 0 {
			b.Retention, b.Recovery = period, c.recoveryGrant(o.RecoveryKey)
		} else if quota := cmp.Or(known.QuotaBytes, math.MaxInt64); offered < quota {
			return false, fmt.Errorf("register: %w: the collection is registered already, with a larger quota than this invitation's", ErrConflict)
		} else if offered == quota {
			return false, nil
		}
		used = true
		return true, nil
	})
	return used && err == nil, err
}

// Grant lets writer write to owner's collection. The writer needs the returned
// grant: see [Client.WithGrant].
func (n *Network) Grant(ctx context.Context, owner proof.Secret, writer proof.Key) (*proof.Grant, error) {
	return n.Client(owner, nil).Grant(ctx, Writer{Key: writer})
}

// A Writer is a key that may write to a collection which it does not own.
type Writer struct {
	Key    proof.Key
	Prefix string // it may write only the blocks and folders whose names begin with this
	Prunes bool   // it may also prune them, cancel their orders, and erase them after the retention
}

// Grant is [Network.Grant] for the client's collection, with limits. They take the place of any that the writer had.
func (c *Client) Grant(ctx context.Context, w Writer) (*proof.Grant, error) {
	if w.Prefix != "" && (len(w.Prefix) > record.MaxScopeBytes || proof.CheckName(w.Prefix) != nil) {
		return nil, fmt.Errorf("%w: a grant's prefix is at most %d bytes of UTF-8, without control characters", ErrBadInput, record.MaxScopeBytes)
	}
	wanted := record.Scope{Writer: w.Key, Prefix: w.Prefix, Prunes: w.Prunes}
	err := c.amend(ctx, func(known *record.Collection, b *record.Amend) (bool, error) {
		has, writes := known.ScopeOf(w.Key, math.MaxInt64)
		switch listed := slices.Contains(known.Writers, w.Key); {
		case known.Version == 0: // for the stewards to refuse
		case writes && !listed && w.Prefix != "":
			return false, fmt.Errorf("%w: the owner's key and the recovery key cannot be limited", ErrBadInput)
		case writes && (!listed || has == wanted):
			return false, nil
		case !listed && len(known.Writers) == record.MaxWriters:
			return false, fmt.Errorf("%w: a collection has at most %d writers; revoke one first", ErrBadInput, record.MaxWriters)
		case !listed:
			b.Writers = append(b.Writers, w.Key)
		}
		b.Scopes = slices.DeleteFunc(b.Scopes, func(s record.Scope) bool { return s.Writer == w.Key })
		if w != (Writer{Key: w.Key}) {
			b.Scopes = append(b.Scopes, wanted)
		}
		return true, nil
	})
	if err != nil {
		return nil, err
	} else if w.Prunes {
		return c.delegate(w.Key, proof.MayPrune), nil
	}
	return c.delegate(w.Key, proof.MayWrite), nil
}

func (c *Client) delegate(to proof.Key, right proof.Right) *proof.Grant {
	own, _ := c.authority()
	return proof.Delegate(c.network.config.Genesis.Network, c.collection, c.writer, own, to, right)
}

// Revoke stops writer from writing any more. What it has written stays. It is ErrBadInput
// if writer is the owner, who cannot be stopped, or is not among the collection's [Network.Writers].
func (n *Network) Revoke(ctx context.Context, owner proof.Secret, writer proof.Key) error {
	return n.Client(owner, nil).Revoke(ctx, writer)
}

// Revoke is [Network.Revoke] for the client's collection. The writer's orders to delete and prune become void.
func (c *Client) Revoke(ctx context.Context, writer proof.Key) error {
	if !c.writer.IsZero() && writer == c.writer.Key() {
		return fmt.Errorf("revoke: %w: %v is the owner's own key, which can always write", ErrBadInput, writer)
	}
	var first uint64 // the version of the first entry seen
	var listed bool
	err := c.amend(ctx, func(known *record.Collection, b *record.Amend) (bool, error) {
		listed = listed || slices.Contains(known.Writers, writer)
		first = cmp.Or(first, known.Version)
		b.Writers = slices.DeleteFunc(b.Writers, func(k proof.Key) bool { return k == writer })
		// The entry must change even if it lacks the writer, or a grant whose outcome was unknown could still take effect.
		return known.Version != 0 && (known.Version <= first || slices.Contains(known.Writers, writer)), nil
	})
	if err == nil && !listed {
		return fmt.Errorf(`revoke: %w: nobody was stopped, since %v is no writer of this collection: it is mistyped, or was revoked already; "lanternpost writers" lists them`, ErrBadInput, writer)
	}
	return err
}

// Writers returns the keys that may write to a collection besides its owner's. It is ErrAbsent if the collection is not registered.
func (n *Network) Writers(ctx context.Context, collection proof.Key) ([]proof.Key, error) {
	rules, err := n.Client(proof.Secret{}, nil).In(collection).rules(ctx)
	if err != nil {
		return nil, err
	}
	return rules.Entry.Writers, nil
}

// A Registration is what the ledger says of a collection.
type Registration struct {
	Owner        proof.Key // the collection's id, unless the recovery key has named another
	Writers      []Writer
	Retention    time.Duration
	RecoveryKey  proof.Key // zero if it has none
	RecoveryFrom time.Time // when that begins to work; zero if it always has
}

// Registration asks the stewards about the client's collection. It is ErrAbsent if that is not registered.
func (c *Client) Registration(ctx context.Context) (Registration, error) {
	rules, err := c.rules(ctx)
	if err != nil {
		return Registration{}, err
	}
	entry := rules.Entry
	r := Registration{Owner: entry.Holder(), Retention: rules.Period().Std(), RecoveryKey: recoveryKeyOf(entry)}
	if entry.RecoveryFrom != 0 {
		r.RecoveryFrom = entry.RecoveryFrom.Std()
	}
	for _, key := range entry.Writers {
		scope, _ := entry.ScopeOf(key, rules.Date)
		r.Writers = append(r.Writers, Writer{key, scope.Prefix, scope.Prunes})
	}
	return r, nil
}

// rules fetches the collection's entry. The date is this machine's, and members go by the ledger's.
func (c *Client) rules(ctx context.Context) (_ retention.Rules, err error) {
	n := c.network
	link, cancel := n.link(ctx)
	defer cancel()
	defer n.diagnose(ctx, nil)(&err)
	if council.Follow(link, n.verifier) != nil {
		_, _ = n.quorum.Refresh(link, proof.BlockID{}, nil) // the peers that we have met may know of other stewards
		_ = council.Follow(link, n.verifier)                // if no steward answers, the next call says so
	}
	known, err := council.Collection(link, n.verifier, c.collection)
	if errors.Is(err, wire.ErrUnregistered) {
		return retention.Rules{}, fmt.Errorf("%w: the collection %v is not registered", ErrAbsent, c.collection)
	} else if err != nil {
		return retention.Rules{}, fmt.Errorf("%w: the stewards have not shown the collection's entry: %v", ErrRefused, err)
	}
	return retention.Rules{Entry: known, Timing: &n.config.Genesis.Timing, Date: proof.At(time.Now())}, nil
}

// amend is submit for the owner. Change edits a transaction that would leave the entry as it is, and reports whether it is needed.
func (c *Client) amend(ctx context.Context, change func(known *record.Collection, b *record.Amend) (bool, error)) error {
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

// amendPause is the rest between two looks at the registry.
const amendPause = 100 * time.Millisecond

// submit sends what change asks for until the registry's entry satisfies it, and then waits for the
// heartbeat that brings the news to every peer. The entry of a collection that is not registered has no version.
func (c *Client) submit(ctx context.Context, change func(*record.Collection) (record.Body, error)) (err error) {
	if grant, ok := c.authority(); !ok || !grant.Allows(proof.MayGrant) {
		return fmt.Errorf("%w: only a collection's owner may do that", ErrForbidden)
	}
	n := c.network
	link, cancel := n.link(ctx)
	defer cancel()
	defer n.diagnose(ctx, nil)(&err)
	var submitted, askedPeers bool
	for {
		// Retired stewards would show an old entry, and the new ones' could not be checked. If none answers, the next call says so.
		if council.Follow(link, n.verifier) != nil && !askedPeers {
			askedPeers = true
			_, _ = n.quorum.Refresh(link, proof.BlockID{}, nil) // the peers that we have met may know of other stewards
			continue
		}
		known, err := council.Collection(link, n.verifier, c.collection)
		if err == nil || errors.Is(err, wire.ErrUnregistered) {
			body, refusal := change(cmp.Or(known, &record.Collection{Owner: c.collection}))
			if refusal != nil {
				return refusal
			} else if body == nil {
				break
			}
			submitted = true
			err = council.Submit(link, n.verifier, record.Sign(n.config.Genesis.Network, c.writer, body), true)
		}
		if errors.Is(err, wire.ErrForbidden) || errors.Is(err, wire.ErrInvalid) {
			return fmt.Errorf("%w: the stewards refuse: %w", ErrForbidden, err)
		}
		if rpc.Sleep(link, amendPause) != nil {
			return fmt.Errorf("%w: the ledger has not confirmed the change: %v", ErrUnknown, err)
		}
	}
	if submitted {
		// On a public network this is longer than a call may go without progress, so it waits outside the call.
		select {
		case <-time.After(n.config.Genesis.Timing.Heartbeat.Std() * 5 / 4):
		case <-ctx.Done(): // it is done, whether or not we stay
		}
	}
	return nil
}
