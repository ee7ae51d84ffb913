package s3

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/wire/shelf"
)

// bucketLife is how long a bucket's settings are used without being read again. Whatever may drop a version reads them afresh.
const bucketLife = 2 * time.Second

// maxBucketBytes is S3's limit on a bucket's name.
const maxBucketBytes = 63

type bucket struct {
	Created    time.Time                    `json:"created"`
	Versioning types.BucketVersioningStatus `json:"versioning,omitempty"`
	Tags       map[string]string            `json:"tags,omitempty"`

	block   *client.Block
	readAt  time.Time
	changes uint64 // how many the gateway had made by then
}

// holdBucket waits for a bucket's turn, which its delete needs alone, and which the writes that add to it share. Take it before an object's.
func (g *gateway) holdBucket(name string, alone bool) (end func()) {
	return g.turns.take(shelf.Buckets+name, alone)
}

// bucket returns settings that are no older than bucketLife, or than this gateway's last change to them.
func (g *gateway) bucket(name string) (*bucket, error) {
	changes := g.bucketChanges.Load()
	if b, ok := g.buckets.Get(name); ok && b.changes >= changes && time.Since(b.readAt) < bucketLife {
		return b, nil
	}
	b, err, shared := g.bucketReads.Do(fmt.Sprint(changes, "/", name), func() (any, error) {
		return g.detached().freshBucket(name) // others wait for it, whether or not this client does
	})
	if _, absent := err.(s3err.S3Error); absent && shared { // that read may have begun before another gateway made the bucket
		return g.freshBucket(name)
	}
	return b.(*bucket), err
}

func (g *gateway) freshBucket(name string) (*bucket, error) {
	readAt, changes := time.Now(), g.bucketChanges.Load()
	block, err := g.newestBlock(g.nameOf(shelf.Buckets + name))
	if err != nil {
		return nil, err
	} else if block == nil {
		g.buckets.Delete(name)
		return nil, s3err.GetBucketErr(s3err.ErrNoSuchBucket, strings.Clone(name))
	}
	b, err := parseBucket(name, block)
	if err == nil {
		b.readAt, b.changes = readAt, changes
		g.buckets.Put(strings.Clone(name), b)
	}
	return b, err
}

func parseBucket(name string, block *client.Block) (*bucket, error) {
	b := &bucket{block: block}
	if err := json.Unmarshal(block.Data, b); err != nil {
		return nil, fmt.Errorf("%w: the settings of the bucket %q: %v", archive.ErrFormat, name, err)
	}
	return b, nil
}

func (g *gateway) saveBucket(name string, b *bucket, condition client.PutOptions) error {
	defer g.bucketChanges.Add(1)
	data, _ := json.Marshal(b) // every field has a JSON form
	return g.putBlock(g.nameOf(shelf.Buckets+name), data, condition)
}

func (g *gateway) changeBucket(name string, change func(*bucket)) (err error) {
	defer g.translate(&err)
	return untilUnopposed(func() error {
		b, err := g.freshBucket(name)
		if err != nil {
			return err
		}
		changed := *b
		change(&changed)
		return g.saveBucket(name, &changed, client.PutOptions{IfRevision: b.block.Revision})
	})
}

func (g *gateway) HeadBucket(_ context.Context, in *s3.HeadBucketInput) (_ *s3.HeadBucketOutput, err error) {
	defer g.translate(&err)
	_, err = g.freshBucket(*in.Bucket)
	return new(s3.HeadBucketOutput), err
}

func (g *gateway) ListBuckets(ctx context.Context, in s3response.ListBucketsInput) (out s3response.ListAllMyBucketsResult, err error) {
	defer g.translate(&err)
	exchangeOf(ctx).noteSignature()
	out.Owner.ID, out.Prefix = g.owner, in.Prefix
	clip := func(text string) string { return shelf.Buckets + text[:min(len(text), maxBucketBytes+1)] }
	names, err := g.firstNames(clip(in.Prefix), clip(in.ContinuationToken)+shelf.AfterNumbers, int(in.MaxBuckets)+1)
	if err != nil {
		return out, err
	} else if len(names) > int(in.MaxBuckets) && in.MaxBuckets > 0 {
		names = names[:in.MaxBuckets]
		out.ContinuationToken = names[len(names)-1].base()
	}
	out.Buckets.Bucket = make([]s3response.ListAllMyBucketsEntry, len(names))
	return out, each(len(names), func(i int) error {
		block, err := g.blocks.Get(g.ctx, names[i].name, client.GetOptions{Revision: names[i].revision, AnyHolder: true})
		if err != nil {
			return err
		}
		var b bucket
		_ = json.Unmarshal(block.Data, &b) // one that is damaged is listed without its date
		out.Buckets.Bucket[i] = s3response.ListAllMyBucketsEntry{Name: names[i].base(), BucketRegion: region, CreationDate: b.Created}
		return nil
	})
}

func (g *gateway) PutBucketVersioning(ctx context.Context, name string, status types.BucketVersioningStatus) error {
	if err := checkVersioning(exchangeOf(ctx).request.BodyRaw()); err != nil {
		return err
	}
	return g.serving(ctx).changeBucket(name, func(b *bucket) { b.Versioning = status })
}

func (g *gateway) GetBucketVersioning(ctx context.Context, name string) (out s3response.GetBucketVersioningOutput, err error) {
	defer g.translate(&err)
	settings := g.freshBucket
	if !exchangeOf(ctx).versioning { // the front end asks before every write, for the sake of locks, of which there are none
		settings = g.bucket
	}
	b, err := settings(name)
	out.Status = unlessZero(value(b).Versioning)
	return out, err
}

func (g *gateway) PutBucketTagging(ctx context.Context, name string, tags map[string]string) error {
	return g.serving(ctx).changeBucket(name, func(b *bucket) { b.Tags = tags })
}

func (g *gateway) DeleteBucketTagging(ctx context.Context, name string) error {
	return g.PutBucketTagging(ctx, name, nil)
}

func (g *gateway) GetBucketTagging(_ context.Context, name string) (_ map[string]string, err error) {
	defer g.translate(&err)
	b, err := g.freshBucket(name)
	if err == nil && len(b.Tags) == 0 {
		err = s3err.GetBucketErr(s3err.ErrBucketTaggingNotFound, name)
	}
	return value(b).Tags, err
}

// The front end asks for the settings below with most requests. None of them can be changed.

func (g *gateway) GetBucketAcl(ctx context.Context, in *s3.GetBucketAclInput) (_ []byte, err error) {
	defer g.translate(&err)
	exchangeOf(ctx).noteSignature() // this is the one call between the front end's check of that and its reading of the headers
	if _, err := g.bucket(*in.Bucket); err != nil {
		return nil, err
	}
	return json.Marshal(auth.ACL{Owner: g.owner, Grantees: []auth.Grantee{{Permission: auth.PermissionFullControl, Access: g.owner, Type: types.TypeCanonicalUser}}})
}

func (*gateway) GetBucketOwnershipControls(context.Context, string) (types.ObjectOwnership, error) {
	return types.ObjectOwnershipBucketOwnerEnforced, nil
}

func (*gateway) GetBucketPolicy(_ context.Context, name string) ([]byte, error) {
	return nil, s3err.GetBucketErr(s3err.ErrNoSuchBucketPolicy, name)
}

func (*gateway) GetBucketCors(_ context.Context, name string) ([]byte, error) {
	return nil, s3err.GetBucketErr(s3err.ErrNoSuchCORSConfiguration, name)
}

func (*gateway) GetObjectLockConfiguration(_ context.Context, name string) ([]byte, error) {
	return nil, s3err.GetBucketErr(s3err.ErrObjectLockConfigurationNotFound, name)
}
