package client

import (
	"context"
	"fmt"
	"time"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// SetRecoveryKey gives a recovery key to a collection that has none. It works only after the retention, or a thief could add one
// and erase everything. Until then another call replaces it, and one with the zero key withdraws it. After that it never changes.
func (c *Client) SetRecoveryKey(ctx context.Context, key proof.Key) error {
	if key != (proof.Key{}) {
		if err := c.network.awaitDate(ctx); err != nil {
			return err
		}
	}
	changed, err := c.amend(ctx, func(known *record.Collection, b *record.Amend) (bool, error) {
		b.Recovery = c.recoveryGrant(key)
		return recoveryKeyOf(known) != key, nil
	})
	if err == nil && changed {
		err = c.network.awaitPeers(ctx, c.ownBid(), true)
	}
	return err
}

func (c *Client) recoveryGrant(key proof.Key) *proof.Grant {
	if key == (proof.Key{}) {
		return nil
	}
	return c.delegate(key, proof.MayGrant)
}

func recoveryKeyOf(entry *record.Collection) proof.Key {
	if entry.Recovery == nil {
		return proof.Key{}
	}
	return entry.Recovery.Writer
}

// WithRecoveryKey returns a client like c that signs with the collection's recovery key. What it prunes is erased at once.
func (c *Client) WithRecoveryKey(ctx context.Context, key proof.Secret) (*Client, error) {
	rules, err := c.rules(ctx)
	if err != nil {
		return nil, err
	}
	switch entry := rules.Entry; {
	case recoveryKeyOf(entry) != key.Key():
		return nil, fmt.Errorf("%w: %s is not the recovery key of the collection %s", ErrForbidden, key.Key().Short(), c.collection.Short())
	case !entry.Recovers(key.Key(), rules.Date):
		return nil, fmt.Errorf("%w: this recovery key was added later, and works only from %s", ErrForbidden, entry.RecoveryFrom.Std().Format(time.RFC3339))
	}
	other := c.WithGrant(rules.Entry.Recovery)
	other.writer = key
	return other, nil
}

// OwnersGrant returns the grant by which a key acts as the owner, once [Client.ReplaceOwner] has named it. See [Client.WithGrant].
func (c *Client) OwnersGrant(owner proof.Key) *proof.Grant { return c.delegate(owner, proof.MayGrant) }

// ReplaceOwner makes another key the collection's owner, whose id stays the same. It is for a client from [Client.WithRecoveryKey].
// The former owner and every writer are revoked, and their orders become void. What they have written stays, and its proofs stay valid.
// It waits for the peers as [Network.Revoke] does. If that fails, the key is the owner all the same, and the call can be repeated.
//
// The new owner may have been a writer, so it first lists the collection as [Client.Grant] does.
func (c *Client) ReplaceOwner(ctx context.Context, owner proof.Key) error {
	return c.ReplaceOwnerWith(ctx, owner, ReplaceOptions{})
}

// ReplaceOptions adjust [Client.ReplaceOwnerWith].
type ReplaceOptions struct {
	Layout Layout // the collection's, if it has one
	// KeyIsNew says that the key has just been made, and so has given no order. That saves the listing, which a cohort that is down
	// would hold up. It is off because only whoever has made the key can know.
	KeyIsNew bool
}

// ReplaceOwnerWith is ReplaceOwner with options.
func (c *Client) ReplaceOwnerWith(ctx context.Context, owner proof.Key, o ReplaceOptions) error {
	if owner == c.collection || owner == (proof.Key{}) {
		return fmt.Errorf("%w: the new owner needs a new key", ErrBadInput)
	}
	if !o.KeyIsNew {
		if err := c.disown(ctx, o.Layout, owner, true); err != nil {
			return fmt.Errorf("%w; a key that has just been made, in a new home, needs no such check", err)
		}
	}
	var former *proof.Bid // unknown if an earlier call was cut short after the ledger had the change
	_, err := c.recover(ctx, record.Recover{Owner: owner}, func(known *record.Collection) bool {
		if holder := known.Holder(); holder == c.collection {
			former = &proof.Bid{Collection: c.collection}
		} else if holder != owner {
			former = &proof.Bid{Collection: c.collection, Grant: c.OwnersGrant(holder)}
		}
		return known.Successor == owner
	})
	if err != nil {
		return err
	}
	return c.enforce(ctx, former, func(writer proof.Key) bool { return writer != owner && writer != c.writer.Key() })
}

// SetRetention changes how long orders wait, those that are waiting included. It is for a client from [Client.WithRecoveryKey].
func (c *Client) SetRetention(ctx context.Context, period time.Duration) error {
	chosen, err := chosenRetention(&period)
	if err != nil {
		return err
	}
	changed, err := c.recover(ctx, record.Recover{Retention: chosen}, func(known *record.Collection) bool { return known.Retention == chosen })
	if err == nil && changed {
		err = c.network.awaitPeers(ctx, nil, false)
	}
	return err
}

func chosenRetention(period *time.Duration) (record.Retention, error) {
	if period == nil {
		return record.Retention{}, nil
	} else if *period < 0 {
		return record.Retention{}, fmt.Errorf("%w: a retention cannot be negative", ErrBadInput)
	}
	return record.Retention{Chosen: true, Period: proof.Duration(*period)}, nil
}

func (c *Client) recover(ctx context.Context, b record.Recover, done func(*record.Collection) bool) (submitted bool, _ error) {
	return c.submit(ctx, func(known *record.Collection) (record.Body, error) {
		if b.Collection, b.Previous = c.collection, known.Recoveries; done(known) {
			return nil, nil
		}
		return new(b), nil
	})
}

// Level returns the level of the ledger's rules that is in force. Recovery keys, a chosen retention and limited grants need level 7.
func (n *Network) Level(ctx context.Context) (int, error) {
	s, link, end := n.survey(ctx)
	defer end()
	levels, err := s.Levels(link)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return int(levels.Level), nil
}
