package s3

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3response"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/wire/shelf"
)

func (g *gateway) ListMultipartUploads(ctx context.Context, in *s3.ListMultipartUploadsInput) (out s3response.ListMultipartUploadsResult, err error) {
	defer g.translate(&err)
	out = s3response.ListMultipartUploadsResult{
		Bucket: *in.Bucket, Prefix: value(in.Prefix), Delimiter: value(in.Delimiter),
		KeyMarker: value(in.KeyMarker), UploadIDMarker: value(in.UploadIdMarker), MaxUploads: int(value(in.MaxUploads)),
	}
	uploads, err := g.uploadsUnder(out.Bucket, out.Prefix)
	if err != nil {
		return out, err
	}
	uploads = slices.DeleteFunc(uploads, func(u s3response.Upload) bool {
		l := listing{prefix: out.Prefix, delimiter: out.Delimiter}
		return out.KeyMarker != "" && l.common(u.Key) == out.KeyMarker ||
			u.Key < out.KeyMarker || u.Key == out.KeyMarker && (out.UploadIDMarker == "" || u.UploadID <= out.UploadIDMarker)
	})
	slices.SortStableFunc(uploads, func(a, b s3response.Upload) int { return strings.Compare(a.Key, b.Key) })
	page, err := backend.ListMultipartUploads(uploads, out.Prefix, out.Delimiter, out.KeyMarker, "", out.MaxUploads)
	if err == nil {
		out.Uploads, out.CommonPrefixes, out.IsTruncated = page.Uploads, page.CommonPrefixes, page.IsTruncated
		out.NextKeyMarker, out.NextUploadIDMarker = page.NextKeyMarker, page.NextUploadIDMarker
	}
	x, keys := exchangeOf(ctx), []*string{&out.Prefix, &out.Delimiter, &out.KeyMarker, &out.NextKeyMarker}
	for i := range out.Uploads {
		keys = append(keys, &out.Uploads[i].Key)
	}
	for i := range out.CommonPrefixes {
		keys = append(keys, &out.CommonPrefixes[i].Prefix)
	}
	for _, key := range keys {
		*key = *x.listed(key)
	}
	return out, err
}

// uploadsUnder returns a bucket's uploads whose keys have a prefix. A writer with a grant for a few keys
// can put any bytes in the blocks of its own uploads, so those that are no upload, or name another key, are left out.
func (g *gateway) uploadsUnder(bucket, prefix string) (uploads []s3response.Upload, _ error) {
	names, err := g.firstNames(uploadsOf(bucket), "", math.MaxInt)
	if err != nil {
		return nil, err
	}
	records := make([]*record, len(names))
	err = each(len(names), func(i int) (err error) {
		if records[i], err = g.describe(names[i]); errors.Is(err, errNoObject) || errors.Is(err, archive.ErrNewerFormat) {
			g.log.Warn("a block is left out of a listing of uploads", "block", names[i].name, "error", err)
			return nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	grants := sync.OnceValues(func() ([]client.Writer, error) { return g.blocks.Writers(g.ctx) })
	for i, r := range records {
		if r == nil || !strings.HasPrefix(r.Key, prefix) {
			continue
		}
		if r.writer != g.blocks.Collection() && r.writer != g.blocks.client.Key() {
			if writers, err := grants(); err != nil {
				return nil, err
			} else if isBeyondItsGrant(writers, names[i].name, g.objectName(bucket, r.Key)) {
				g.log.Warn("an upload is left out of a listing, since its grant does not cover its key", "block", names[i].name)
				continue
			}
		}
		uploads = append(uploads, s3response.Upload{
			Key: r.Key, UploadID: names[i].base(), Initiated: r.Modified, StorageClass: types.StorageClassStandard,
			ChecksumAlgorithm: r.Checksum.Algorithm, ChecksumType: r.Checksum.Type, Owner: s3response.Owner{ID: g.owner}, Initiator: s3response.Initiator{ID: g.owner},
		})
	}
	return uploads, nil
}

// isBeyondItsGrant reports whether an upload was begun under a writer's prefix that does not cover its object. Both are names of blocks.
func isBeyondItsGrant(writers []client.Writer, upload, object string) bool {
	return slices.ContainsFunc(writers, func(w client.Writer) bool {
		return shelf.Grants(w.Prefix, upload) && !shelf.Grants(w.Prefix, object) && !strings.HasPrefix(object, w.Prefix)
	})
}
