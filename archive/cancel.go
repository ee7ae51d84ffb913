package archive

import (
	"context"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// CancelSome is [Archive.Cancel] for some of a name's orders. See [client.Client.CancelSome].
func (a *Archive) CancelSome(ctx context.Context, name string, choice client.Choice) (int, error) {
	return a.caller.CancelSome(ctx, a.layout(ctx), name, choice)
}

// Grant is [client.Client.Grant] for a collection that has folders or objects.
func (a *Archive) Grant(ctx context.Context, w client.Writer) (*proof.Grant, error) {
	return a.caller.GrantWith(ctx, a.layout(ctx), w)
}

// ReplaceOwner is [client.Client.ReplaceOwner] for such a collection. See [client.ReplaceOptions] for keyIsNew.
func (a *Archive) ReplaceOwner(ctx context.Context, owner proof.Key, keyIsNew bool) error {
	return a.caller.ReplaceOwnerWith(ctx, owner, client.ReplaceOptions{Layout: a.layout(ctx), KeyIsNew: keyIsNew})
}

// BegunOrders is [client.Client.BegunOrders] for such a collection.
func (a *Archive) BegunOrders(ctx context.Context) ([]client.Order, error) {
	return a.caller.BegunOrders(ctx, a.layout(ctx))
}
