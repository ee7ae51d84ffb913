package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/catalogue"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// begunErasure is [quorum.Client.BegunErasure]. Below level 8 it finds none, since no sweep of this release erases anything there.
func (c *Client) begunErasure(ctx context.Context, name string, erased proof.Revision) (proof.Revision, error) {
	id, floor, err := c.resolve(name)
	if err != nil {
		return proof.Revision{}, err
	}
	by, err := c.sealer(ctx)
	if errors.Is(err, ErrBelowLevel8) {
		return proof.Revision{}, nil
	} else if err != nil {
		return proof.Revision{}, err
	}
	link, end := c.network.link(ctx)
	defer end()
	return c.network.quorum.BegunErasure(link, id, floor, erased, by)
}

// unfinishedWaits are how long members get to list their unfinished writes, at each try.
var unfinishedWaits = []time.Duration{2 * time.Second, 5 * time.Second, 15 * time.Second}

// unfinished is [catalogue.Unfinished] for all cohorts. If it insists, it tries again where a list is not confirmed, and reports whether all are.
func (c *Client) unfinished(ctx context.Context, insists bool) (found []*proof.Proposal, confirmed bool) {
	var mu sync.Mutex
	cohorts := c.newListing(ctx, ListOptions{})
	cohorts.instead = func(route *wire.Route) bool {
		for _, wait := range unfinishedWaits {
			link, end := c.network.link(ctx)
			some, whole := catalogue.Unfinished(link, c.network.verifier, route, c.collection, wait)
			end()
			mu.Lock()
			found = append(found, some...)
			mu.Unlock()
			if whole || !insists {
				return true
			}
		}
		return false
	}
	_ = cohorts.run() // which has heard no page
	return found, insists && ctx.Err() == nil && !cohorts.caveat.Unconfirmed
}

// BegunOrders lists the deletes and prunes that were cut short, or are under way. No log shows them, but a later write can finish them,
// and so does a cancel of their name. Each has only its name and its keys, and the present for its stamp. If the error is a [Caveat], the list may lack some.
func (c *Client) BegunOrders(ctx context.Context, layout Layout) (orders []Order, _ error) {
	s, err := c.newSweep(ctx, layout, "", false)
	if err != nil {
		return nil, err
	}
	pending, confirmed := c.unfinished(ctx, true)
	for _, w := range s.OrdersAmong(pending) {
		orders = append(orders, Order(w))
	}
	return orders, Caveat{Unconfirmed: !confirmed}.Err()
}
