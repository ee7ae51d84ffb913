package s3

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"io"
	"maps"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"lanternpost.org/lanternpost/internal/storage/home"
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

// refuseSecret keeps a home's keys from being published. It leaves the body to be read from its start.
func refuseSecret(key string, b *body) error {
	head, err := io.ReadAll(io.LimitReader(b, home.KeyHeadBytes))
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return s3err.GetAPIError(s3err.ErrIncompleteBody)
	} else if err != nil {
		return err
	} else if secret := home.SecretIn(head, key); secret != "" {
		return s3err.APIError{Code: "AccessDenied", Description: "This is " + secret + ", and whatever is saved here is public.", HTTPStatusCode: http.StatusForbidden}
	}
	rest := b.Reader
	if b.Reader = bytes.NewReader(head); len(head) == home.KeyHeadBytes {
		b.Reader = io.MultiReader(b.Reader, rest)
	}
	return nil
}

// store uploads a body for the object with a name, and makes it r's content.
// The front end reports a bad signature or hash by failing the last read, so nothing may be saved before this returns.
func (g *gateway) store(name string, b body, r *record) (err error) {
	if value(b.length) > maxObjectBytes {
		return s3err.GetAPIError(s3err.ErrEntityTooLarge)
	} else if err := refuseSecret(r.Key, &b); err != nil {
		return err
	}
	end, err := g.room.admit(g.ctx, value(b.length))
	if err != nil {
		return err
	}
	defer end()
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
func (w *write) put(b body, r *record) (err error) {
	if value(b.length) > proof.MaxBlockBytes {
		w.reserve()
	}
	b.sum.Algorithm = cmp.Or(b.sum.Algorithm, types.ChecksumAlgorithmCrc64nvme)
	if err = w.store(w.name, b, r); err == nil {
		err = w.commit(r, true)
	}
	if err != nil && r.content.HasChunks() {
		w.reserve()
	}
	return err
}

func (g *gateway) PutObject(ctx context.Context, in s3response.PutObjectInput) (out s3response.PutObjectOutput, err error) {
	defer g.translate(&err)
	r, err := newRecord(&in, in.Metadata)
	if err != nil {
		return out, err
	}
	w, err := g.serving(ctx).beginWrite(*in.Bucket, *in.Key, matching(in.IfMatch, in.IfNoneMatch))
	if err != nil {
		return out, err
	}
	if err := w.put(body{Reader: in.Body, length: in.ContentLength, sum: checksumIn(&in)}, r); err != nil {
		return s3response.PutObjectOutput{}, err
	}
	out.VersionID, out.ETag, out.Size, out.ChecksumType = r.madeVersion(), r.ETag, &r.size, r.Checksum.Type
	r.Checksum.show(&out)
	return out, nil
}

// replyEarly keeps the client waiting, if the write takes long.
func (w *write) replyEarly(ctx context.Context) {
	var version string
	if b, _ := w.bucket(w.bucketName); value(b).Versioning == types.BucketVersioningStatusEnabled {
		version = w.version.String()
	}
	x := exchangeOf(ctx)
	x.early.start(x.conn, earlyAfter, version)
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

func (g *gateway) CopyObject(ctx context.Context, in s3response.CopyObjectInput) (out s3response.CopyObjectOutput, err error) {
	defer g.translate(&err)
	r, err := newRecord(&in, in.Metadata)
	if err != nil {
		return out, err
	}
	g = g.serving(ctx)
	w, err := g.beginWrite(*in.Bucket, *in.Key, matching(in.IfMatch, in.IfNoneMatch))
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
	w.replyEarly(ctx)
	switch itself, algorithm := bucket == *in.Bucket && from.Key == r.Key, cmp.Or(in.ChecksumAlgorithm, from.Checksum.Algorithm); {
	case itself && !named && in.MetadataDirective != types.MetadataDirectiveReplace:
		return out, s3err.GetAPIError(s3err.ErrInvalidCopyDest)
	case itself && algorithm == from.Checksum.Algorithm:
		r.content, r.ETag, r.Checksum, r.Parts, r.PartSums = from.content, from.ETag, from.Checksum, from.Parts, from.PartSums
		err = w.commit(r, false)
	case from.size > maxCopyBytes:
		return out, s3err.GetCopySourceObjectTooLargeErr(maxCopyBytes)
	default:
		source := g.open(from, 0, from.size)
		defer source.Close()
		err = w.put(body{Reader: source, length: &from.size, sum: checksum{Algorithm: algorithm}}, r)
	}
	if err != nil {
		return out, err
	}
	out.VersionId, out.CopySourceVersionId = unlessZero(r.madeVersion()), g.shownVersion(bucket, from)
	out.CopyObjectResult = &s3response.CopyObjectResult{ETag: &r.ETag, LastModified: &r.Modified, ChecksumType: r.Checksum.Type}
	r.Checksum.show(out.CopyObjectResult)
	return out, nil
}
