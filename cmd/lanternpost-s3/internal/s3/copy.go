package s3

import (
	"cmp"
	"context"
	"errors"
	"maps"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"lanternpost.org/lanternpost/client"
)

// maxCopyBytes is S3's limit on what one request copies.
const maxCopyBytes = 5 << 30

// A source is the version that a copy is made from.
type source struct {
	*record
	bucket string
	named  bool // the request has its id
}

// copySource returns a request's source, if that meets its conditions.
func (g *gateway) copySource(x *exchange) (source, error) {
	bucket, key, version, err := backend.ParseCopySource(x.header(copyHeader))
	if err != nil {
		return source{}, err
	} else if _, err := g.bucket(bucket); err != nil {
		return source{}, err
	} else if cmp.Or(x.header("x-amz-source-expected-bucket-owner"), g.owner) != g.owner {
		return source{}, s3err.GetAPIError(s3err.ErrAccessDenied)
	}
	r, err := g.version(bucket, key, version)
	switch {
	case err != nil:
		return source{}, err
	case r.Marker && version != "":
		return source{}, s3err.GetAPIError(s3err.ErrCopySourceDeleteMarker)
	case r.Marker:
		return source{}, s3err.GetAPIError(s3err.ErrNoSuchKey)
	}
	return source{r, bucket, version != ""}, backend.EvaluateCopySourcePreconditions(r.ETag, r.Modified, sourcePreconditionsOf(x.request).against(r.ETag))
}

var errSourceChanged = errors.New("the object has changed while it was being copied onto itself")

func (g *gateway) CopyObject(ctx context.Context, in s3response.CopyObjectInput) (out s3response.CopyObjectOutput, err error) {
	defer g.translate(&err)
	x := exchangeOf(ctx)
	w, err := g.serving(ctx).beginWrite(*in.Bucket, *in.Key, preconditionsOf(x.request).ofWrite())
	if err != nil {
		return out, err
	}
	err = untilUnopposed(func() (err error) {
		if out, err = w.copy(x, &in); errors.Is(err, errSourceChanged) {
			return errors.Join(err, client.ErrConflict)
		}
		return err
	})
	return out, err
}

// copy reads the source, and saves it as the object that the write has read before.
func (w *write) copy(x *exchange, in *s3response.CopyObjectInput) (out s3response.CopyObjectOutput, _ error) {
	r, err := newRecord(x, in, in.Metadata)
	if err != nil {
		return out, err
	}
	from, err := w.copySource(x)
	if err != nil {
		return out, err
	}
	if in.MetadataDirective != types.MetadataDirectiveReplace {
		delete(from.Headers, redirectField) // which S3 never copies
		maps.DeleteFunc(r.Headers, func(name string, _ []byte) bool { return name != redirectField })
		maps.Copy(r.Headers, from.Headers)
		r.Metadata = from.Metadata
	}
	if in.TaggingDirective != types.TaggingDirectiveReplace {
		r.Tags = from.Tags
	}
	itself, read := from.bucket == *in.Bucket && from.Key == r.Key, w.revision
	if itself { // it would undo whatever comes between its read and its write
		w.stillWanted = func() error {
			if w.revision != read {
				return errSourceChanged
			}
			return nil
		}
	}
	w.replyEarly(x)
	switch algorithm := cmp.Or(in.ChecksumAlgorithm, from.Checksum.Algorithm); {
	case itself && !from.named && in.MetadataDirective != types.MetadataDirectiveReplace:
		return out, s3err.GetAPIError(s3err.ErrInvalidCopyDest)
	case itself && algorithm == from.Checksum.Algorithm:
		r.content, r.ETag, r.Checksum, r.Parts = from.content, from.ETag, from.Checksum, from.Parts
		err = w.commit(r, false)
	case from.size > maxCopyBytes:
		return out, s3err.GetCopySourceObjectTooLargeErr(maxCopyBytes)
	default:
		bytes := w.open(from.record, 0, from.size)
		defer bytes.Close()
		err = w.put(body{Reader: bytes, length: &from.size, sum: checksum{Algorithm: algorithm}}, r)
	}
	if err != nil {
		return out, err
	}
	out.VersionId, out.CopySourceVersionId = unlessZero(r.madeVersion()), w.shownVersion(from.bucket, from.record)
	out.CopyObjectResult = &s3response.CopyObjectResult{ETag: &r.ETag, LastModified: &r.Modified, ChecksumType: r.Checksum.Type}
	r.Checksum.show(out.CopyObjectResult)
	return out, nil
}
