package s3

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/google/uuid"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/wire/shelf"
)

// partAlgorithm is the checksum of an upload's parts. One that names none gets a CRC all the same, as on S3.
func (r *record) partAlgorithm() types.ChecksumAlgorithm {
	return cmp.Or(r.Checksum.Algorithm, types.ChecksumAlgorithmCrc64nvme)
}

func (g *gateway) CreateMultipartUpload(_ context.Context, in s3response.CreateMultipartUploadInput) (out s3response.InitiateMultipartUploadResult, err error) {
	defer g.translate(&err)
	r, err := newRecord(&in, in.Metadata)
	if err != nil {
		return out, err
	}
	w, err := g.beginWrite(*in.Bucket, *in.Key, nil, nil)
	if err != nil {
		return out, err
	}
	w.reserve()
	r.Modified, r.Checksum = now(), checksum{Algorithm: in.ChecksumAlgorithm, Type: in.ChecksumType}
	out.Bucket, out.Key, out.UploadId = *in.Bucket, *in.Key, uuid.Must(uuid.NewV7()).String() // which sorts by time
	return out, g.saveRecord(g.nameOf(uploadsOf(*in.Bucket)+out.UploadId), r, client.PutOptions{})
}

func (*gateway) ValidateUploadID(id string) error { return backend.ValidateUUIDUploadID(id) }

func (g *gateway) upload(bucket, key, id string) (r *record, err error) {
	if err = g.ValidateUploadID(id); err == nil {
		r, err = g.newest(g.nameOf(uploadsOf(bucket) + id))
	}
	if err == nil && (r == nil || r.Key != key) {
		return nil, s3err.GetNoSuchUploadErr(id)
	}
	return r, err
}

// endUpload deletes an upload's parts and then the upload, so that what a crash leaves is still listed and can be aborted.
func (g *gateway) endUpload(bucket, id string) error {
	parts, err := g.firstNames(partsOf(id), "", maxParts)
	if err != nil {
		return err
	}
	err = each(len(parts), func(i int) error {
		_, err := g.blocks.Delete(g.ctx, parts[i].name, client.PutOptions{})
		return err
	})
	if err == nil {
		_, err = g.blocks.Delete(g.ctx, g.nameOf(uploadsOf(bucket)+id), client.PutOptions{})
	}
	return err
}

func (g *gateway) AbortMultipartUpload(_ context.Context, in *s3.AbortMultipartUploadInput) (err error) {
	defer g.translate(&err)
	if r, err := g.upload(*in.Bucket, *in.Key, *in.UploadId); err != nil {
		return err
	} else if in.IfMatchInitiatedTime != nil && in.IfMatchInitiatedTime.Unix() != r.Modified.Unix() {
		return s3err.GetPreconditionFailedErr(s3err.ConditionIfMatchInitiatedTime)
	}
	return g.endUpload(*in.Bucket, *in.UploadId)
}

// putPart stores a part. The checksum that it returns is the one to show.
func (g *gateway) putPart(bucket, key, id string, number int32, b body) (*record, checksum, error) {
	upload, err := g.upload(bucket, key, id)
	if err != nil {
		return nil, checksum{}, err
	}
	shown := func() checksum { return checksum{} }
	part, algorithm := &record{Key: key, Modified: now()}, upload.partAlgorithm()
	_, isCopy := b.Reader.(*contentReader)
	switch given := b.sum; {
	case upload.Checksum.Algorithm != "" && cmp.Or(given.Algorithm, algorithm) != algorithm:
		return nil, checksum{}, s3err.GetChecksumTypeMismatchErr(algorithm, given.Algorithm)
	case upload.Checksum.Type == types.ChecksumTypeComposite && given.Algorithm == "" && !isCopy:
		return nil, checksum{}, s3err.GetChecksumTypeMismatchErr(algorithm, "null")
	case cmp.Or(upload.Checksum.Algorithm, given.Algorithm) == algorithm:
		shown = func() checksum { return part.Checksum }
	case given.Algorithm != "": // which is checked, and not kept
		summed, err := utils.NewHashReader(b.Reader, given.Value, hashType(given.Algorithm))
		if err != nil {
			return nil, checksum{}, err
		}
		b.Reader, b.sum.Value, shown = summed, "", func() checksum { return checksum{Algorithm: given.Algorithm, Value: summed.Sum()} }
	}
	b.sum.Algorithm, b.isPart = algorithm, true
	if err := g.store(g.objectName(bucket, key), b, part); err != nil {
		return nil, checksum{}, err
	} else if err := g.saveRecord(g.partName(id, number), part, client.PutOptions{}); err != nil {
		return nil, checksum{}, err
	}
	// From now on a sweep sees that the chunks are needed. One that came earlier has left its orders on them. The upload may have ended, too.
	if _, err = g.upload(bucket, key, id); err == nil {
		err = g.archive.ConfirmContent(g.ctx, part.content)
	}
	if err != nil {
		_, _ = g.blocks.Delete(g.ctx, g.partName(id, number), client.PutOptions{}) // if it stays, its ETag has still not been given out
	}
	return part, shown(), err
}

func (g *gateway) UploadPart(_ context.Context, in *s3.UploadPartInput) (_ *s3.UploadPartOutput, err error) {
	defer g.translate(&err)
	if err := refuseUnsupported(in); err != nil {
		return nil, err
	}
	part, sum, err := g.putPart(*in.Bucket, *in.Key, *in.UploadId, *in.PartNumber, body{Reader: in.Body, length: in.ContentLength, sum: checksumIn(in)})
	if err != nil {
		return nil, err
	}
	out := &s3.UploadPartOutput{ETag: &part.ETag}
	sum.show(out)
	return out, nil
}

func (g *gateway) UploadPartCopy(_ context.Context, in *s3.UploadPartCopyInput) (out s3response.CopyPartResult, err error) {
	defer g.translate(&err)
	source, bucket, _, err := g.copySource(*in.CopySource, value(in.ExpectedSourceBucketOwner), backend.PreConditions{
		IfMatch: in.CopySourceIfMatch, IfNoneMatch: in.CopySourceIfNoneMatch, IfModSince: in.CopySourceIfModifiedSince, IfUnmodeSince: in.CopySourceIfUnmodifiedSince,
	})
	if err = cmp.Or(refuseUnsupported(in), err); err != nil {
		return out, err
	}
	from, length, err := backend.ParseCopySourceRange(source.size, value(in.CopySourceRange))
	if err != nil {
		return out, err
	} else if length > maxCopyBytes {
		return out, s3err.GetCopySourceObjectTooLargeErr(maxCopyBytes)
	}
	bytes := g.open(source, from, from+length)
	defer bytes.Close()
	part, sum, err := g.putPart(*in.Bucket, *in.Key, *in.UploadId, *in.PartNumber, body{Reader: bytes, length: &length})
	if err != nil {
		return out, err
	}
	out.ETag, out.LastModified, out.CopySourceVersionId = &part.ETag, part.Modified, value(g.shownVersion(bucket, source))
	sum.show(&out)
	return out, nil
}

func (g *gateway) ListParts(_ context.Context, in *s3.ListPartsInput) (out s3response.ListPartsResult, err error) {
	defer g.translate(&err)
	upload, err := g.upload(*in.Bucket, *in.Key, *in.UploadId)
	if err != nil {
		return out, err
	}
	out = s3response.ListPartsResult{
		Bucket: *in.Bucket, Key: *in.Key, UploadID: *in.UploadId, MaxParts: int(value(in.MaxParts)), StorageClass: types.StorageClassStandard,
		ChecksumAlgorithm: cmp.Or(upload.Checksum.Algorithm, "null"), ChecksumType: cmp.Or(upload.Checksum.Type, "null"),
		Owner: s3response.Owner{ID: g.owner}, Initiator: s3response.Initiator{ID: g.owner},
	}
	out.PartNumberMarker, _ = strconv.Atoi(value(in.PartNumberMarker)) // the front end has checked it
	names, err := g.firstNames(partsOf(out.UploadID), partStem(out.UploadID, int32(min(out.PartNumberMarker, maxParts)))+shelf.AfterNumbers, out.MaxParts+1)
	if err != nil {
		return out, err
	}
	out.IsTruncated = len(names) > out.MaxParts
	parts, err := g.describeAll(names[:min(len(names), out.MaxParts)])
	for i := 0; i < len(parts) && err == nil; i++ {
		out.NextPartNumberMarker, _ = strconv.Atoi(names[i].base())
		listed := s3response.Part{PartNumber: out.NextPartNumberMarker, ETag: parts[i].ETag, Size: parts[i].size, LastModified: parts[i].Modified}
		if upload.Checksum.Algorithm != "" {
			parts[i].Checksum.show(&listed)
		}
		out.Parts = append(out.Parts, listed)
	}
	return out, err
}

func (g *gateway) ListMultipartUploads(_ context.Context, in *s3.ListMultipartUploadsInput) (out s3response.ListMultipartUploadsResult, err error) {
	defer g.translate(&err)
	out = s3response.ListMultipartUploadsResult{
		Bucket: *in.Bucket, Prefix: value(in.Prefix), Delimiter: value(in.Delimiter),
		KeyMarker: value(in.KeyMarker), UploadIDMarker: value(in.UploadIdMarker), MaxUploads: int(value(in.MaxUploads)),
	}
	names, err := g.firstNames(uploadsOf(out.Bucket), "", math.MaxInt)
	if err != nil {
		return out, err
	}
	records, err := g.describeAll(names)
	if err != nil {
		return out, err
	}
	uploads := make([]s3response.Upload, len(records))
	for i, r := range records {
		uploads[i] = s3response.Upload{
			Key: r.Key, UploadID: names[i].base(), Initiated: r.Modified, StorageClass: types.StorageClassStandard,
			ChecksumAlgorithm: r.Checksum.Algorithm, ChecksumType: r.Checksum.Type, Owner: s3response.Owner{ID: g.owner}, Initiator: s3response.Initiator{ID: g.owner},
		}
	}
	uploads = slices.DeleteFunc(uploads, func(u s3response.Upload) bool {
		l := listing{prefix: out.Prefix, delimiter: out.Delimiter}
		return !strings.HasPrefix(u.Key, out.Prefix) || out.KeyMarker != "" && l.common(u.Key) == out.KeyMarker ||
			u.Key < out.KeyMarker || u.Key == out.KeyMarker && (out.UploadIDMarker == "" || u.UploadID <= out.UploadIDMarker)
	})
	slices.SortStableFunc(uploads, func(a, b s3response.Upload) int { return strings.Compare(a.Key, b.Key) })
	page, err := backend.ListMultipartUploads(uploads, out.Prefix, out.Delimiter, out.KeyMarker, "", out.MaxUploads)
	if err == nil {
		out.Uploads, out.CommonPrefixes, out.IsTruncated = page.Uploads, page.CommonPrefixes, page.IsTruncated
		out.NextKeyMarker, out.NextUploadIDMarker = page.NextKeyMarker, page.NextUploadIDMarker
	}
	return out, err
}
