package s3

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/wire/shelf"
)

func (g *gateway) CreateBucket(ctx context.Context, in *s3.CreateBucketInput, _ []byte) (err error) {
	defer g.translate(&err)
	tags, err := backend.ParseCreateBucketTags(value(in.CreateBucketConfiguration).Tags)
	if err != nil {
		return err
	}
	g, name := g.serving(ctx), g.nameOf(shelf.Buckets+*in.Bucket)
	defer g.turns.take(name, true)()
	return untilUnopposed(func() error {
		newest, err := g.lookup(name, false)
		if err != nil {
			return err
		} else if newest != nil && !newest.Deleted { // as in us-east-1, to make one's own bucket again succeeds, and changes nothing
			old, err := parseBucket(*in.Bucket, newest)
			if err != nil {
				return err
			} else if len(tags) > 0 && !maps.Equal(old.Tags, tags) {
				return s3err.GetBucketErr(s3err.ErrBucketAlreadyOwnedByYou, *in.Bucket)
			}
			return g.affirm(name, newest.Revision, func() error { return g.saveBucket(*in.Bucket, old, client.PutOptions{IfRevision: newest.Revision}) })
		}
		b, unchanged := new(bucket), client.PutOptions{IfUnwritten: true}
		if newest != nil {
			if b, err = g.deletedBucket(*in.Bucket); err != nil {
				return err
			}
			unchanged = client.PutOptions{IfRevision: newest.Revision}
		}
		if b.Created = now(); len(tags) > 0 {
			b.Tags = tags
		}
		return g.saveBucket(*in.Bucket, b, unchanged)
	})
}

// deletedBucket returns the settings with which a bucket comes back. A cancel may bring back its versions, and a put would order those erased if it kept none.
// So if gc has erased the settings and left objects, it keeps versions.
func (g *gateway) deletedBucket(name string) (*bucket, error) {
	block := g.nameOf(shelf.Buckets + name)
	log, err := g.revisions(block, client.LogOptions{Hidden: true})
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(log, func(b *client.Block) bool { return !b.Deleted }); i >= 0 {
		last, err := g.blocks.WithoutFloors().Get(g.ctx, block, client.GetOptions{Revision: log[i].Revision, AnyHolder: true, Hidden: true})
		if err != nil {
			return nil, err
		} else if b := new(bucket); json.Unmarshal(last.Data, b) == nil {
			return b, nil
		}
	}
	if has, err := g.hasObjects(name); err != nil || !has {
		return new(bucket), err
	}
	return &bucket{Versioning: types.BucketVersioningStatusEnabled}, nil
}

func (g *gateway) hasObjects(bucket string) (bool, error) {
	page, err := g.page(client.ListOptions{Prefix: objectsOf(bucket), Limit: 1})
	return len(value(page).Entries) > 0, err
}

// requireEmpty fails unless a bucket is confirmed to have no objects.
func (g *gateway) requireEmpty(name string, b *bucket) error {
	switch has, err := g.hasObjects(name); {
	case err != nil || !has:
		return err
	case b.Versioning != "":
		return s3err.GetBucketErr(s3err.ErrVersionedBucketNotEmpty, name)
	}
	return s3err.GetBucketErr(s3err.ErrBucketNotEmpty, name)
}

func (g *gateway) emptyBucket(name string) (*bucket, error) {
	b, err := g.freshBucket(name)
	if err != nil {
		return nil, err
	}
	return b, g.requireEmpty(name, b)
}

func (g *gateway) DeleteBucket(ctx context.Context, name string) (err error) {
	defer g.translate(&err)
	g = g.serving(ctx)
	if _, err := g.emptyBucket(name); err != nil { // so a delete that is sure to fail holds up no put
		return err
	}
	defer g.holdBucket(name, true)()
	defer g.bucketChanges.Add(1)
	return untilUnopposed(func() error {
		b, err := g.emptyBucket(name)
		if err != nil {
			return err
		} else if err := g.abortAll(name); err != nil {
			return err
		} else if err := g.deleteBlock(g.nameOf(shelf.Buckets+name), client.PutOptions{IfRevision: b.block.Revision}); err != nil {
			return err
		}
		// Nothing has kept other gateways out, so the delete stands only if they have saved nothing before it.
		if err = g.detached().requireEmpty(name, b); err != nil {
			if undone := g.detached().saveBucket(name, b, client.PutOptions{IfAbsent: true}); !errors.Is(undone, client.ErrConflict) {
				return cmp.Or(undone, err)
			}
		}
		return err
	})
}

// abortAll ends a bucket's uploads.
func (g *gateway) abortAll(bucket string) error {
	uploads, err := g.firstNames(uploadsOf(bucket), "", math.MaxInt)
	if err != nil {
		return err
	}
	return each(len(uploads), func(i int) error {
		r, err := g.describe(uploads[i])
		if errors.Is(err, errNoObject) {
			return g.endUpload(bucket, uploads[i].base())
		} else if err == nil {
			_, err = g.abort(bucket, r.Key, uploads[i].base(), anyState)
		}
		return err
	})
}
