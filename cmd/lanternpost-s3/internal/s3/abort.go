package s3

import (
	"context"
	"slices"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/versity/versitygw/s3err"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
)

// An upload ends in steps, each of which can be repeated: it is closed, its parts are deleted, and then it is. So what a crash leaves is
// still listed and can be aborted. A part that is saved too late for the list of parts finds its upload closed, and deletes itself.

// closeUpload marks an upload, unless its condition fails or there is none.
func (g *gateway) closeUpload(bucket, id string, c condition) error {
	name := g.nameOf(uploadsOf(bucket) + id)
	defer g.turns.take(name, true)()
	return untilDone(func() error {
		r, err := g.newest(name)
		if err != nil {
			return err
		} else if err := c(r); err != nil || r == nil || r.Closed {
			return err
		}
		r.Closed = true
		return g.putRecord(name, r, client.PutOptions{IfRevision: r.block.Revision, MakesRoom: true})
	})
}

// endUpload deletes a closed upload's parts, and then the upload.
func (g *gateway) endUpload(bucket, id string) error {
	parts, err := g.firstNames(partsOf(id), "", maxParts)
	if err != nil {
		return err
	}
	err = each(len(parts), func(i int) error {
		_, err := g.blocks.Delete(g.lasting, parts[i].name, client.PutOptions{})
		return err
	})
	if err == nil {
		_, err = g.blocks.Delete(g.lasting, g.nameOf(uploadsOf(bucket)+id), client.PutOptions{})
	}
	return err
}

// abort ends an upload that meets a condition, and reports whether a completion has made the current version.
func (g *gateway) abort(bucket, key, id string, c condition) (completed bool, err error) {
	if err := g.closeUpload(bucket, id, c); err != nil {
		return false, err
	} else if completed, err = g.fence(bucket, key, versionOfUpload(id)); err != nil {
		return false, err
	}
	return completed, g.endUpload(bucket, id)
}

func (g *gateway) AbortMultipartUpload(ctx context.Context, in *s3.AbortMultipartUploadInput) (err error) {
	defer g.translate(&err)
	g = g.serving(ctx)
	completed, err := g.abort(*in.Bucket, *in.Key, *in.UploadId, func(r *record) error {
		if r == nil || r.Key != *in.Key {
			return s3err.GetNoSuchUploadErr(*in.UploadId)
		} else if in.IfMatchInitiatedTime != nil && in.IfMatchInitiatedTime.Unix() != r.Modified.Unix() {
			return s3err.GetPreconditionFailedErr(s3err.ConditionIfMatchInitiatedTime)
		}
		return nil
	})
	if err == nil && !completed {
		completed, err = g.hasHad(g.objectName(*in.Bucket, *in.Key), versionOfUpload(*in.UploadId))
	}
	if err == nil && completed {
		return s3err.GetNoSuchUploadErr(*in.UploadId)
	}
	return err
}

// hasHad reports whether an object's log has a version, which may since have been replaced or deleted.
func (g *gateway) hasHad(name string, version archive.VersionID) (bool, error) {
	versions, _, err := g.history(name, client.LogOptions{Final: g.isSealed(), Hidden: true})
	return slices.ContainsFunc(versions, func(v stated) bool { return v.Version == version }), err
}

// fence saves an object again as it is, so that a completion under way has to look at its upload anew. It reports whether one has made a version already.
func (g *gateway) fence(bucket, key string, version archive.VersionID) (made bool, _ error) {
	w := g.newWrite(bucket, key, anyState)
	defer g.turns.take(w.name, true)()
	err := untilDone(func() error {
		if err := w.look(); err != nil {
			return err
		} else if made = w.current != nil && w.current.Version == version; made {
			return g.affirm(w.name, w.revision, w.restate)
		}
		return w.restate()
	})
	return made, err
}
