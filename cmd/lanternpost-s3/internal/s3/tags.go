package s3

import (
	"cmp"
	"context"

	"github.com/versity/versitygw/s3err"

	"lanternpost.org/lanternpost/client"
)

func (g *gateway) GetObjectTagging(_ context.Context, bucket, key, id string) (_ map[string]string, err error) {
	defer g.translate(&err)
	r, err := g.version(bucket, key, id)
	if err != nil {
		return nil, err
	}
	return r.Tags, r.errIfMarker(id)
}

// PutObjectTagging changes only the current version, since to save another again would make it the current one.
func (g *gateway) PutObjectTagging(ctx context.Context, bucket, key, id string, tags map[string]string) (err error) {
	defer g.translate(&err)
	if err := refuseSecrets(tags); err != nil {
		return err
	}
	g, name := g.serving(ctx), g.objectName(bucket, key)
	defer g.turns.take(name, true)()
	return untilUnopposed(func() error {
		r, err := g.version(bucket, key, id)
		if err != nil || r.Marker {
			return cmp.Or(err, value(r).errIfMarker(id))
		} else if id != "" {
			if r, err = g.newest(name); err != nil || r == nil || !r.isVersion(id) {
				return cmp.Or[error](err, s3err.GetAPIError(s3err.ErrNotImplemented))
			}
		}
		r.Tags = tags
		return g.repeat(name, r, client.PutOptions{})
	})
}

func (g *gateway) DeleteObjectTagging(ctx context.Context, bucket, key, id string) error {
	return g.PutObjectTagging(ctx, bucket, key, id, nil)
}
