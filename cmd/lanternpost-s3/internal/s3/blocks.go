package s3

import (
	"context"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// bounded is a client whose calls each end after a timeout, unless that is zero.
type bounded struct {
	client  *client.Client
	timeout time.Duration
}

func (b bounded) Collection() proof.Key  { return b.client.Collection() }
func (b bounded) WithoutFloors() bounded { return bounded{b.client.WithoutFloors(), b.timeout} }

func (b bounded) Get(ctx context.Context, name string, o client.GetOptions) (*client.Block, error) {
	ctx, cancel := client.WithTimeout(ctx, b.timeout)
	defer cancel()
	return b.client.Get(ctx, name, o)
}

func (b bounded) Put(ctx context.Context, name string, data []byte, o client.PutOptions) (*client.Block, error) {
	ctx, cancel := client.WithTimeout(ctx, b.timeout)
	defer cancel()
	return b.client.Put(ctx, name, data, o)
}

func (b bounded) Delete(ctx context.Context, name string, o client.PutOptions) (*client.Block, error) {
	ctx, cancel := client.WithTimeout(ctx, b.timeout)
	defer cancel()
	return b.client.Delete(ctx, name, o)
}

func (b bounded) Fence(ctx context.Context, name string, o client.PutOptions) (*client.Block, error) {
	ctx, cancel := client.WithTimeout(ctx, b.timeout)
	defer cancel()
	return b.client.Fence(ctx, name, o)
}

func (b bounded) Confirm(ctx context.Context, name string, revision proof.Revision) error {
	ctx, cancel := client.WithTimeout(ctx, b.timeout)
	defer cancel()
	return b.client.Confirm(ctx, name, revision)
}

func (b bounded) MayWrite(ctx context.Context, name string) error {
	ctx, cancel := client.WithTimeout(ctx, b.timeout)
	defer cancel()
	return b.client.MayWrite(ctx, name)
}

// Writers asks the stewards who has a grant.
func (b bounded) Writers(ctx context.Context) ([]client.Writer, error) {
	ctx, cancel := client.WithTimeout(ctx, b.timeout)
	defer cancel()
	r, err := b.client.Registration(ctx)
	return r.Writers, err
}

// GrantPrefix asks the stewards for the prefix to which the client's key is limited, if any.
func (b bounded) GrantPrefix(ctx context.Context) (string, error) {
	writers, err := b.Writers(ctx)
	for _, w := range writers {
		if w.Key == b.client.Key() {
			return w.Prefix, nil
		}
	}
	return "", err
}

func (b bounded) LogWith(ctx context.Context, name string, o client.LogOptions) ([]*client.Block, error) {
	ctx, cancel := client.WithTimeout(ctx, b.timeout)
	defer cancel()
	return b.client.LogWith(ctx, name, o)
}

func (b bounded) List(ctx context.Context, o client.ListOptions) (*client.Listing, error) {
	ctx, cancel := client.WithTimeout(ctx, b.timeout)
	defer cancel()
	return b.client.List(ctx, o)
}
