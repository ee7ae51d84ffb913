package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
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
	changed, err := c.amend(ctx, func(known *record.Collection, b *record.Amend) (bool, error) {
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
	if err == nil && changed {
		err = c.network.awaitPeers(ctx, c.ownBid(), true)
	}
	return used && err == nil, err
}

// Grant lets writer write to owner's collection. The writer needs the returned
// grant: see [Client.WithGrant]. It is ErrBadInput if the collection has 64 writers already.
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
// A change of limits is a revocation too, and returns only once the members' leases have ended: see [Network.Revoke].
// So does a call that repeats a key's limits, since the one that set them may have been cut short.
// If that wait fails, the limits are in force, and the grant is returned with the error.
//
// The key's void orders stay void. That takes a listing of the collection, and is ErrRefused while that is in doubt.
// Where the collection has S3 objects, use the Grant of package archive, or versions that were deleted may come back.
func (c *Client) Grant(ctx context.Context, w Writer) (*proof.Grant, error) {
	return c.GrantWith(ctx, nil, w)
}

// GrantWith is Grant for a collection that has a layout.
func (c *Client) GrantWith(ctx context.Context, layout Layout, w Writer) (*proof.Grant, error) {
	if w.Prefix != "" && (len(w.Prefix) > record.MaxScopeBytes || proof.CheckName(w.Prefix) != nil) {
		return nil, fmt.Errorf("%w: a grant's prefix is at most %d bytes of UTF-8, without control characters", ErrBadInput, record.MaxScopeBytes)
	}
	wanted := record.Scope{Writer: w.Key, Prefix: w.Prefix, Prunes: w.Prunes}
	if grant, ok := c.authority(); ok && grant.Allows(proof.MayGrant) && c.mayWiden(ctx, wanted) {
		if err := c.disown(ctx, layout, w.Key, false); err != nil {
			return nil, fmt.Errorf("grant: %w", err)
		}
	}
	var first uint64 // the version of the first entry seen
	var replaces bool
	changed, err := c.amend(ctx, func(known *record.Collection, b *record.Amend) (bool, error) {
		has, writes := known.ScopeOf(w.Key, math.MaxInt64)
		first = cmp.Or(first, known.Version)
		switch listed := slices.Contains(known.Writers, w.Key); {
		case known.Version == 0: // for the stewards to refuse
		case writes && !listed && w.Prefix != "":
			return false, fmt.Errorf("%w: the owner's key and the recovery key cannot be limited", ErrBadInput)
		case writes && !listed:
			return false, nil
		case writes && has == wanted && known.Version > first: // as in Revoke, the entry must change in any case
			return false, nil
		case !listed && len(known.Writers) >= record.MaxWriters:
			return false, fmt.Errorf(`grant: %w: a collection has at most %d writers besides its owner; revoke one of those that "lanternpost writers" lists`, ErrBadInput, record.MaxWriters)
		case !listed:
			b.Writers = append(b.Writers, w.Key)
		default:
			replaces = true
		}
		b.Scopes = slices.DeleteFunc(b.Scopes, func(s record.Scope) bool { return s.Writer == w.Key })
		if w != (Writer{Key: w.Key}) {
			b.Scopes = append(b.Scopes, wanted)
		}
		return true, nil
	})
	if err != nil {
		return nil, err
	}
	grant := c.delegate(w.Key, proof.MayWrite)
	if w.Prunes {
		grant = c.delegate(w.Key, proof.MayPrune)
	}
	if replaces {
		err = c.enforce(ctx, nil, isKey(w.Key))
	} else if changed {
		err = c.network.awaitPeers(ctx, &proof.Bid{Collection: c.collection, Name: w.Prefix, Grant: grant}, true)
	}
	return grant, err
}

// mayWiden is false if a scope is known to give its key no right that it lacks, or there is no room for the key. Neither must wait for a listing.
func (c *Client) mayWiden(ctx context.Context, to record.Scope) bool {
	rules, err := c.rules(ctx)
	if err != nil {
		return true
	}
	has, writes := rules.Entry.ScopeOf(to.Writer, rules.Date)
	if !writes {
		return len(rules.Entry.Writers) < record.MaxWriters
	}
	return !strings.HasPrefix(to.Prefix, has.Prefix) || to.Prunes && !has.Prunes
}

// ownBid returns a bid of the client's own key, with no name.
func (c *Client) ownBid() *proof.Bid {
	grant, _ := c.authority()
	return &proof.Bid{Collection: c.collection, Grant: grant}
}

func (c *Client) delegate(to proof.Key, right proof.Right) *proof.Grant {
	own, _ := c.authority()
	return proof.Delegate(c.network.config.Genesis.Network, c.collection, c.writer, own, to, right)
}

// Revoke stops writer from writing any more. What it has written stays. It is ErrBadInput
// if writer is the owner, who cannot be stopped, or is not among the collection's [Network.Writers].
//
// It returns nil only once that key can get no write proven by any cohort. If some cohort does not show that, it waits
// until the leases there have ended, which takes 50 s on a public network. It is ErrUnknown if ctx ends first.
//
// It then finishes any write that members had voted for by then, so that none can become a block's newest revision later.
// That takes about as long as to list the collection. If it fails, the error is ErrUnknown too, and the call should be repeated.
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
	probe := &proof.Bid{Collection: c.collection}
	changed, err := c.amend(ctx, func(known *record.Collection, b *record.Amend) (bool, error) {
		if scope, writes := known.ScopeOf(writer, math.MaxInt64); writes {
			probe.Name = scope.Prefix // any other name was forbidden before
		}
		listed = listed || slices.Contains(known.Writers, writer)
		first = cmp.Or(first, known.Version)
		b.Writers = slices.DeleteFunc(b.Writers, func(k proof.Key) bool { return k == writer })
		// The entry must change even if it lacks the writer, or a grant whose outcome was unknown could still take effect.
		return known.Version != 0 && (known.Version <= first || slices.Contains(known.Writers, writer)), nil
	})
	if err == nil && changed { // even if it was not listed, since an earlier call may have been cut short here
		if probe.Grant = c.delegate(writer, proof.MayWrite); !listed {
			probe = nil // its prefix is not known any more
		}
		err = c.enforce(ctx, probe, isKey(writer))
	}
	if err == nil && !listed {
		return fmt.Errorf(`revoke: %w: nobody was stopped, since %v is no writer of this collection: it is mistyped, or was revoked already; "lanternpost writers" lists them`, ErrBadInput, writer)
	}
	return err
}

func isKey(key proof.Key) func(proof.Key) bool { return func(k proof.Key) bool { return k == key } }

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
	_ = n.followCouncil(link)
	known, err := council.Collection(link, n.verifier, c.collection)
	if errors.Is(err, wire.ErrUnregistered) {
		return retention.Rules{}, fmt.Errorf("%w: the collection %v is not registered", ErrAbsent, c.collection)
	} else if err != nil {
		return retention.Rules{}, fmt.Errorf("%w: the stewards have not shown the collection's entry: %v", ErrRefused, err)
	}
	leaps, err := council.Leaps(link, n.verifier)
	if err != nil {
		return retention.Rules{}, fmt.Errorf("%w: the stewards have not shown the ledger's calendar: %v", ErrRefused, err)
	}
	return retention.ForClient(known, &n.config.Genesis.Timing, proof.At(time.Now()), leaps), nil
}
