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
)

// A removal is the delete of an object or of one version, and how it has ended.
type removal struct {
	types.ObjectIdentifier
	match  etags // in place of the identifier's ETag
	result types.DeletedObject
	err    error
}

// condition returns nil if the delete has none.
func (r *removal) condition() condition {
	given := backend.ObjectDeletePreconditions{IfMatchLastModTime: r.LastModifiedTime, IfMatchSize: r.Size}
	if r.match == nil && !given.IsSet() {
		return nil
	}
	return func(current *record) error {
		if absent := current == nil || current.Marker; absent && r.match != nil {
			return s3err.GetAPIError(s3err.ErrNoSuchKey)
		} else if absent {
			return nil
		} else if r.match != nil && !r.match.has(current.ETag, false) {
			return s3err.GetPreconditionFailedErr(s3err.ConditionIfMatch)
		}
		return backend.EvaluateObjectDeletePreconditions(current.ETag, current.Modified, current.size, given)
	}
}

// removeObject deletes an object, or if its bucket keeps versions, puts a marker on top.
func (g *gateway) removeObject(bucket string, r *removal) error {
	w := g.newWrite(bucket, *r.Key, r.condition())
	defer g.holdBucket(bucket, false)()
	defer g.turns.take(w.name, true)()
	return untilUnopposed(func() error {
		r.result = types.DeletedObject{Key: r.Key}
		if err := w.look(); err != nil {
			return err
		}
		switch b, err := w.settings(); {
		case err != nil:
			return err
		case b.Versioning != "":
			marker := &record{Key: *r.Key}
			marker.Marker = true
			err := w.save(b, marker, true)
			r.result.DeleteMarker, r.result.DeleteMarkerVersionId = new(true), new(marker.versionID())
			return err
		case w.revision.IsZero() && !w.gap:
			return g.affirm(w.name, w.revision, w.restate)
		}
		return w.bury() // even over a tombstone, which a gateway that died may have left with few members
	})
}

// remove carries out the removals of one key.
func (g *gateway) remove(bucket, key string, removals []*removal) {
	var ofVersions []*removal
	for _, r := range removals {
		if r.err = cmp.Or(checkKey(key), checkVersion(value(r.VersionId))); r.err != nil {
			continue
		} else if r.VersionId != nil && *r.VersionId == "" {
			r.err = errEmptyVersion
		} else if r.VersionId == nil {
			r.err = g.removeObject(bucket, r)
		} else {
			ofVersions = append(ofVersions, r)
		}
	}
	if len(ofVersions) > 0 {
		err := g.removeVersions(g.objectName(bucket, key), ofVersions)
		for _, r := range ofVersions {
			r.err = cmp.Or(err, r.err)
		}
	}
}

func (g *gateway) DeleteObject(ctx context.Context, in *s3.DeleteObjectInput) (_ *s3.DeleteObjectOutput, err error) {
	defer g.translate(&err)
	if _, err := g.freshBucket(*in.Bucket); err != nil {
		return nil, err
	}
	r := &removal{match: preconditionsOf(exchangeOf(ctx).request).match, ObjectIdentifier: types.ObjectIdentifier{
		Key: in.Key, VersionId: unlessZero(value(in.VersionId)), LastModifiedTime: in.IfMatchLastModifiedTime, Size: in.IfMatchSize,
	}}
	g.serving(ctx).remove(*in.Bucket, *in.Key, []*removal{r})
	return &s3.DeleteObjectOutput{DeleteMarker: r.result.DeleteMarker, VersionId: cmp.Or(r.result.VersionId, r.result.DeleteMarkerVersionId)}, r.err
}

func (g *gateway) DeleteObjects(ctx context.Context, in *s3.DeleteObjectsInput) (out s3response.DeleteResult, err error) {
	defer g.translate(&err)
	if _, err := g.freshBucket(*in.Bucket); err != nil {
		return out, err
	}
	if err := checkDeletes(exchangeOf(ctx).request.BodyRaw()); err != nil {
		return out, err
	}
	g = g.serving(ctx)
	var keys []string
	removals, byKey := make([]removal, len(in.Delete.Objects)), make(map[string][]*removal)
	for i, o := range in.Delete.Objects {
		if byKey[*o.Key] == nil {
			keys = append(keys, *o.Key)
		}
		removals[i].ObjectIdentifier, byKey[*o.Key] = o, append(byKey[*o.Key], &removals[i])
		if o.ETag != nil {
			removals[i].match = etags{*o.ETag}
		}
	}
	_ = each(len(keys), func(i int) error {
		g.remove(*in.Bucket, keys[i], byKey[keys[i]])
		return nil
	})
	for _, r := range removals {
		g.translate(&r.err)
		if failure, failed := errors.AsType[s3err.S3Error](r.err); failed {
			base := failure.BaseError()
			out.Error = append(out.Error, types.Error{Key: r.Key, VersionId: r.VersionId, Code: &base.Code, Message: &base.Description})
		} else {
			out.Deleted = append(out.Deleted, r.result)
		}
	}
	return out, nil
}
