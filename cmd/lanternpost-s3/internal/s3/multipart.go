package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/google/uuid"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/wire/shelf"
)

// partAlgorithm is the checksum of an upload's parts. One that names none gets a CRC all the same, as on S3.
func (r *record) partAlgorithm() types.ChecksumAlgorithm {
	return cmp.Or(r.Checksum.Algorithm, types.ChecksumAlgorithmCrc64nvme)
}

func (g *gateway) CreateMultipartUpload(ctx context.Context, in s3response.CreateMultipartUploadInput) (out s3response.InitiateMultipartUploadResult, err error) {
	defer g.translate(&err)
	r, err := newRecord(exchangeOf(ctx), &in, in.Metadata)
	if err != nil {
		return out, err
	}
	g = g.serving(ctx)
	w, err := g.beginWrite(*in.Bucket, *in.Key, nil)
	if err != nil {
		return out, err
	}
	defer g.holdBucket(*in.Bucket, false)()
	if _, err := g.bucket(*in.Bucket); err != nil {
		return out, err
	} else if err := g.blocks.MayWrite(g.ctx, w.name); err != nil {
		return out, err
	} else if err := w.reserve(); err != nil {
		return out, err
	}
	r.Modified, r.Checksum = now(), checksum{Algorithm: in.ChecksumAlgorithm, Type: in.ChecksumType}
	out.Bucket, out.Key = *in.Bucket, echoed(*in.Key)
	out.UploadId, err = g.saveUpload(*in.Bucket, r)
	return out, err
}

// saveUpload returns the id of a new upload. Under a grant with a prefix, that has the prefix's tag.
// The stewards are asked for the prefix only when the members refuse an id.
func (g *gateway) saveUpload(bucket string, r *record) (string, error) {
	save := func(prefix string) (string, error) {
		id := uuid.Must(uuid.NewV7()) // which sorts by time
		if tag := shelf.UploadTag(prefix); prefix != "" {
			copy(id[len(id)-len(tag):], tag)
		}
		return id.String(), g.putRecord(g.nameOf(uploadsOf(bucket)+id.String()), r, client.PutOptions{})
	}
	known := value(g.grantPrefix.Load())
	id, refusal := save(known)
	if !errors.Is(refusal, client.ErrForbidden) {
		return id, refusal
	}
	switch prefix, err := g.blocks.GrantPrefix(g.ctx); {
	case err != nil:
		return "", err
	case prefix != known:
		g.grantPrefix.Store(&prefix)
		id, refusal = save(prefix)
	}
	if errors.Is(refusal, client.ErrForbidden) && value(g.grantPrefix.Load()) != "" && !g.isSealed() {
		refusal = fmt.Errorf("%w; such a grant covers uploads in parts only from level 8", refusal)
	}
	return id, refusal
}

func (*gateway) ValidateUploadID(id string) error { return backend.ValidateUUIDUploadID(id) }

// upload returns one that is open.
func (g *gateway) upload(bucket, key, id string) (r *record, err error) {
	if err = g.ValidateUploadID(id); err == nil {
		r, err = g.newest(g.nameOf(uploadsOf(bucket) + id))
	}
	if err == nil && (r == nil || r.Key != key || r.Closed) {
		return nil, s3err.GetNoSuchUploadErr(id)
	}
	return r, err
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
	} else if err := g.enrolPart(bucket, key, id, number); err != nil {
		return nil, checksum{}, err
	}
	// A part whose write has failed may be there all the same, and its client may have gone. If it stays, it may be a retry's by now,
	// and a completion confirms its chunks in any case.
	failed := g.commitRecord(part, archive.Commit{Name: g.partName(id, number), Provisional: true})
	_, err = g.detached().upload(bucket, key, id)
	if _, ended := errors.AsType[s3err.NoSuchUploadError](err); ended { // so nothing else will delete the part
		_, _ = g.blocks.Delete(g.lasting, g.partName(id, number), client.PutOptions{})
	}
	return part, shown(), cmp.Or(err, failed)
}

// enrolPart sees to it that a sweep finds a part, whatever a listing shows.
func (g *gateway) enrolPart(bucket, key, id string, number int32) error {
	through := archive.PartsThrough(int(number))
	last := partStem(id, int32(through))
	defer g.turns.take(last, true)()
	if done, _ := g.enrolled.Get(last); done {
		return nil
	}
	err := g.archive.EnrolParts(g.ctx, g.objectName(bucket, key), bucket, id, through)
	g.enrolled.Put(last, err == nil)
	return err
}

func (g *gateway) UploadPart(ctx context.Context, in *s3.UploadPartInput) (_ *s3.UploadPartOutput, err error) {
	defer g.translate(&err)
	part, sum, err := g.serving(ctx).putPart(*in.Bucket, *in.Key, *in.UploadId, *in.PartNumber, body{Reader: in.Body, length: in.ContentLength, sum: checksumIn(in)})
	if err != nil {
		return nil, err
	}
	out := &s3.UploadPartOutput{ETag: &part.ETag}
	sum.show(out)
	return out, nil
}

func (g *gateway) UploadPartCopy(ctx context.Context, in *s3.UploadPartCopyInput) (out s3response.CopyPartResult, err error) {
	defer g.translate(&err)
	g, x := g.serving(ctx), exchangeOf(ctx)
	source, err := g.copySource(x)
	if err != nil {
		return out, err
	}
	from, length, err := backend.ParseCopySourceRange(source.size, value(in.CopySourceRange))
	if err != nil {
		return out, err
	} else if length = min(length, source.size-from); length > maxCopyBytes { // the front end gives an open range one byte too many
		return out, s3err.GetCopySourceObjectTooLargeErr(maxCopyBytes)
	}
	x.early.start(x.conn, earlyAfter, "")
	bytes := g.open(source.record, from, from+length)
	defer bytes.Close()
	part, sum, err := g.putPart(*in.Bucket, *in.Key, *in.UploadId, *in.PartNumber, body{Reader: bytes, length: &length})
	if err != nil {
		return out, err
	}
	out.ETag, out.LastModified, out.CopySourceVersionId = &part.ETag, part.Modified, value(g.shownVersion(source.bucket, source.record))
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
		Bucket: *in.Bucket, Key: echoed(*in.Key), UploadID: *in.UploadId, MaxParts: int(value(in.MaxParts)), StorageClass: types.StorageClassStandard,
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
