package archive

import (
	"context"

	"lanternpost.org/lanternpost/client"
)

// CancelSome is [Archive.Cancel] for some of a name's orders. See [client.Client.CancelSome].
func (a *Archive) CancelSome(ctx context.Context, name string, choice client.Choice) (int, error) {
	return a.caller.CancelSome(ctx, a.layout(ctx), name, choice)
}
