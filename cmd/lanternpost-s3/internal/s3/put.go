package s3

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"io"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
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

// store uploads a body for the object with a name, and makes it r's content.
// The front end reports a bad signature or hash by failing the last read, so nothing may be saved before this returns.
func (g *gateway) store(name string, b body, r *record) (err error) {
	b.Reader = home.Guard(&finalReader{from: b.Reader, left: *b.length}, r.Key)
	if value(b.length) > maxObjectBytes {
		return s3err.GetAPIError(s3err.ErrEntityTooLarge)
	}
	if b.isPart || value(b.length) > archive.MaxInlineBytes { // any grant may store chunks, which no name would lead to
		if err := g.blocks.MayWrite(g.ctx, name); err != nil {
			return err
		}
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
	if secret, found := errors.AsType[home.SecretError](err); found {
		return errSecret(string(secret))
	}
	r.size = r.content.Size()
	if r.ETag = backend.GenerateEtag(tag); b.sum.Algorithm != "" {
		r.Checksum = checksum{b.sum.Algorithm, types.ChecksumTypeFullObject, summed.Sum()}
	}
	return err
}

// put stores a body, and commits it. One that fits in a block is kept until then, so that it can be stored again.
func (w *write) put(b body, r *record) (err error) {
	var kept bytes.Buffer
	if value(b.length) > proof.MaxBlockBytes {
		if err := w.reserve(); err != nil {
			return err
		}
	} else if value(b.length) > archive.MaxInlineBytes {
		kept.Grow(int(*b.length))
		b.Reader = io.TeeReader(b.Reader, &kept)
	}
	b.sum.Algorithm = cmp.Or(b.sum.Algorithm, types.ChecksumAlgorithmCrc64nvme)
	if err = w.store(w.name, b, r); err == nil {
		err = w.commit(r, true)
	}
	if errors.Is(err, archive.ErrChunkGone) && !errors.Is(err, client.ErrUnknown) && kept.Len() > 0 { // gc has freed them while the write was held up
		if b.Reader, err = &kept, w.look(); err == nil {
			err = w.store(w.name, b, r)
		}
		if err == nil {
			err = w.commit(r, true)
		}
	}
	if err != nil && r.content.HasChunks() {
		_ = w.reserve() // the request has failed in any case
	}
	return err
}

func (g *gateway) PutObject(ctx context.Context, in s3response.PutObjectInput) (out s3response.PutObjectOutput, err error) {
	defer g.translate(&err)
	x := exchangeOf(ctx)
	r, err := newRecord(x, &in, in.Metadata)
	if err != nil {
		return out, err
	}
	w, err := g.serving(ctx).beginWrite(*in.Bucket, *in.Key, preconditionsOf(x.request).ofWrite())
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
func (w *write) replyEarly(x *exchange) {
	var version string
	if b, _ := w.bucket(w.bucketName); value(b).Versioning == types.BucketVersioningStatusEnabled {
		version = w.version.String()
	}
	x.early.start(x.conn, earlyAfter, version)
}
