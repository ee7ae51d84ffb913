package archive

import (
	"context"
	"fmt"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// A Copy is a collection's blocks on this machine. Its methods are those of [client.Client], and verify as much.
type Copy interface {
	Collection() proof.Key
	Get(ctx context.Context, name string, o client.GetOptions) (*client.Block, error)
	LogWith(ctx context.Context, name string, o client.LogOptions) ([]*client.Block, error)
}

// Offline returns the archive in a copy, from which folders and objects can be opened and read by name. No caveat is an error.
func Offline(c Copy) *Archive {
	return &Archive{blocks: offline{c, false}, chunks: offline{c, false}, unhidden: offline{c, true}}
}

type offline struct {
	Copy
	hidden bool
}

var errOffline = fmt.Errorf("%w: that needs the network", client.ErrForbidden)

func (offline) Floor(string) (proof.Revision, error) { return proof.Revision{}, nil }

func (o offline) Log(ctx context.Context, name string) ([]*client.Block, error) {
	return o.LogWith(ctx, name, client.LogOptions{Hidden: o.hidden})
}

func (offline) Put(context.Context, string, []byte, client.PutOptions) (*client.Block, error) {
	return nil, errOffline
}

func (offline) List(context.Context, client.ListOptions) (*client.Listing, error) {
	return nil, errOffline
}
