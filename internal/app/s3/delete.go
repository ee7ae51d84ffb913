package s3

import (
	"cmp"
	"context"
	"errors"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"lanternpost.org/lanternpost/client"
)

// remove deletes an object or one of its versions, in a bucket whose settings have just been read.
func (g *gateway) remove(bucketName string, b *bucket, o types.ObjectIdentifier) (out types.DeletedObject, err error) {
	defer g.translate(&err)
	out = types.DeletedObject{Key: o.Key, VersionId: unlessZero(value(o.VersionId))}
	conditions := backend.ObjectDeletePreconditions{IfMatch: o.ETag, IfMatchLastModTime: o.LastModifiedTime, IfMatchSize: o.Size}
	permit := func(r *record) error {
		if absent := r == nil || r.Marker; absent && o.ETag != nil {
			return s3err.GetAPIError(s3err.ErrNoSuchKey)
		} else if absent {
			return nil
		}
		return backend.EvaluateObjectDeletePreconditions(r.ETag, r.Modified, r.size, conditions)
	}
	if err := checkVersion(value(o.VersionId)); err != nil {
		return out, err
	}
	err = untilUnopposed(func() error {
		w, err := g.beginWrite(bucketName, value(o.Key), nil, nil)
		if err != nil {
			return err
		} else if out.VersionId != nil {
			removed, err := g.removeVersion(w.name, *o.VersionId, permit)
			if out.DeleteMarker = new(value(removed).Marker); *out.DeleteMarker {
				out.DeleteMarkerVersionId = o.VersionId
			}
			return err
		}
		options := client.PutOptions{PruneThrough: w.revision}
		if conditions != (backend.ObjectDeletePreconditions{}) {
			if err := cmp.Or(w.doubt, permit(w.current)); err != nil {
				return err
			}
			options.IfRevision, w.ifMatch = w.revision, new("*")
		}
		defer g.turns.take(w.name, w.isConditional())()
		if b.Versioning != "" {
			marker := &record{Key: *o.Key, Marker: true}
			_, err = w.save(marker)
			out.DeleteMarker, out.DeleteMarkerVersionId = new(true), &marker.Version
		} else if !w.revision.IsZero() || w.doubt != nil { // even over a tombstone, which a gateway that died may have left with few members
			_, err = g.blocks.Delete(g.ctx, w.name, options)
		}
		return err
	})
	return out, err
}

func (g *gateway) DeleteObject(_ context.Context, in *s3.DeleteObjectInput) (_ *s3.DeleteObjectOutput, err error) {
	defer g.translate(&err)
	b, err := g.freshBucket(*in.Bucket)
	if err != nil {
		return nil, err
	}
	deleted, err := g.remove(*in.Bucket, b, types.ObjectIdentifier{
		Key: in.Key, VersionId: in.VersionId, ETag: in.IfMatch, LastModifiedTime: in.IfMatchLastModifiedTime, Size: in.IfMatchSize,
	})
	return &s3.DeleteObjectOutput{DeleteMarker: deleted.DeleteMarker, VersionId: cmp.Or(deleted.VersionId, deleted.DeleteMarkerVersionId)}, err
}

func (g *gateway) DeleteObjects(_ context.Context, in *s3.DeleteObjectsInput) (out s3response.DeleteResult, err error) {
	defer g.translate(&err)
	b, err := g.freshBucket(*in.Bucket)
	if err != nil {
		return out, err
	}
	objects := in.Delete.Objects
	deleted, failures := make([]types.DeletedObject, len(objects)), make([]error, len(objects))
	_ = each(len(objects), func(i int) error {
		deleted[i], failures[i] = g.remove(*in.Bucket, b, objects[i])
		return nil
	})
	for i, o := range objects {
		if failure, failed := errors.AsType[s3err.S3Error](failures[i]); failed {
			base := failure.BaseError()
			out.Error = append(out.Error, types.Error{Key: o.Key, VersionId: o.VersionId, Code: &base.Code, Message: &base.Description})
		} else {
			out.Deleted = append(out.Deleted, deleted[i])
		}
	}
	return out, nil
}
