package s3

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"io"
	"maps"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"lanternpost.org/lanternpost/proof"
)

// A body is bytes that are to be stored.
type body struct {
	io.Reader
	length *int64
	sum    checksum // what they must have; without a value, only what to work out
	isPart bool
}

func hashType(a types.ChecksumAlgorithm) utils.HashType {
	return utils.HashType(strings.ToLower(string(a)))
}

// store uploads a body for the object with a name, and makes it r's content.
// The front end reports a bad signature or hash by failing the last read, so nothing may be saved before this returns.
func (g *gateway) store(name string, b body, r *record) (err error) {
	tag := md5.New()
	summed, err := utils.NewHashReader(io.TeeReader(b, tag), b.sum.Value, cmp.Or(hashType(b.sum.Algorithm), utils.HashTypeNone))
	if err != nil {
		return err
	}
	r.content, err = g.archive.UploadContent(g.ctx, name, summed, !b.isPart)
	if r.size = r.content.Size(); errors.Is(err, io.ErrUnexpectedEOF) || err == nil && b.length != nil && *b.length != r.size {
		return s3err.GetAPIError(s3err.ErrIncompleteBody)
	}
	if r.ETag = backend.GenerateEtag(tag); b.sum.Algorithm != "" {
		r.Checksum = checksum{b.sum.Algorithm, types.ChecksumTypeFullObject, summed.Sum()}
	}
	return err
}

// put stores a body, and commits it.
func (w *write) put(b body, r *record) (version string, err error) {
	if value(b.length) > proof.MaxBlockBytes {
		w.reserve()
	}
	b.sum.Algorithm = cmp.Or(b.sum.Algorithm, types.ChecksumAlgorithmCrc64nvme)
	if err = w.store(w.name, b, r); err == nil {
		version, err = w.commit(r)
	}
	if err != nil && r.content.HasChunks() {
		w.reserve()
	}
	return version, err
}

func (g *gateway) PutObject(_ context.Context, in s3response.PutObjectInput) (out s3response.PutObjectOutput, err error) {
	defer g.translate(&err)
	r, err := newRecord(&in, in.Metadata)
	if err != nil {
		return out, err
	}
	w, err := g.beginWrite(*in.Bucket, *in.Key, in.IfMatch, in.IfNoneMatch)
	if err != nil {
		return out, err
	}
	if out.VersionID, err = w.put(body{Reader: in.Body, length: in.ContentLength, sum: checksumIn(&in)}, r); err != nil {
		return s3response.PutObjectOutput{}, err
	}
	out.ETag, out.Size, out.ChecksumType = r.ETag, &r.size, r.Checksum.Type
	r.Checksum.show(&out)
	return out, nil
}

// copySource returns the version that a copy is to be made from, and its bucket.
func (g *gateway) copySource(source, owner string, conditions backend.PreConditions) (_ *record, bucket string, named bool, _ error) {
	bucket, key, version, err := backend.ParseCopySource(source)
	if err != nil {
		return nil, "", false, err
	} else if _, err := g.bucket(bucket); err != nil {
		return nil, "", false, err
	} else if cmp.Or(owner, g.owner) != g.owner {
		return nil, "", false, s3err.GetAPIError(s3err.ErrAccessDenied)
	}
	r, err := g.version(bucket, key, version)
	switch {
	case err != nil:
		return nil, "", false, err
	case r.Marker && version != "":
		return nil, "", false, s3err.GetAPIError(s3err.ErrCopySourceDeleteMarker)
	case r.Marker:
		return nil, "", false, s3err.GetAPIError(s3err.ErrNoSuchKey)
	}
	return r, bucket, version != "", backend.EvaluateCopySourcePreconditions(r.ETag, r.Modified, conditions)
}

// maxCopyBytes is S3's limit on what one request copies.
const maxCopyBytes = 5 << 30

func (g *gateway) CopyObject(_ context.Context, in s3response.CopyObjectInput) (out s3response.CopyObjectOutput, err error) {
	defer g.translate(&err)
	r, err := newRecord(&in, in.Metadata)
	if err != nil {
		return out, err
	}
	w, err := g.beginWrite(*in.Bucket, *in.Key, in.IfMatch, in.IfNoneMatch)
	if err != nil {
		return out, err
	}
	from, bucket, named, err := g.copySource(*in.CopySource, value(in.ExpectedSourceBucketOwner), backend.PreConditions{
		IfMatch: in.CopySourceIfMatch, IfNoneMatch: in.CopySourceIfNoneMatch, IfModSince: in.CopySourceIfModifiedSince, IfUnmodeSince: in.CopySourceIfUnmodifiedSince,
	})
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
	var version string
	switch itself, algorithm := bucket == *in.Bucket && from.Key == r.Key, cmp.Or(in.ChecksumAlgorithm, from.Checksum.Algorithm); {
	case itself && !named && in.MetadataDirective != types.MetadataDirectiveReplace:
		return out, s3err.GetAPIError(s3err.ErrInvalidCopyDest)
	case itself && algorithm == from.Checksum.Algorithm:
		r.content, r.ETag, r.Checksum, r.Parts = from.content, from.ETag, from.Checksum, from.Parts
		version, err = w.commit(r)
	case from.size > maxCopyBytes:
		return out, s3err.GetCopySourceObjectTooLargeErr(maxCopyBytes)
	default:
		bytes := g.open(from, 0, from.size)
		defer bytes.Close()
		version, err = w.put(body{Reader: bytes, length: &from.size, sum: checksum{Algorithm: algorithm}}, r)
	}
	if err != nil {
		return out, err
	}
	out.VersionId, out.CopySourceVersionId = unlessZero(version), g.shownVersion(bucket, from)
	out.CopyObjectResult = &s3response.CopyObjectResult{ETag: &r.ETag, LastModified: &r.Modified, ChecksumType: r.Checksum.Type}
	r.Checksum.show(out.CopyObjectResult)
	return out, nil
}
