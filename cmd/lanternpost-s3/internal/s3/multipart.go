package s3

import (
	"cmp"
	"context"
	"errors"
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

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/wire/shelf"
	"lanternpost.org/lanternpost/proof"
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
	w.reserve()
	r.Modified, r.Checksum = now(), checksum{Algorithm: in.ChecksumAlgorithm, Type: in.ChecksumType}
	out.Bucket, out.Key, out.UploadId = *in.Bucket, echoed(*in.Key), uuid.Must(uuid.NewV7()).String() // which sorts by time
	return out, g.putRecord(g.nameOf(uploadsOf(*in.Bucket)+out.UploadId), r, client.PutOptions{})
}

func (*gateway) ValidateUploadID(id string) error { return backend.ValidateUUIDUploadID(id) }

// upload returns one that is open.
func (g *gateway) upload(bucket, key, id string) (*record, error) {
	r, err := g.listedUpload(bucket, key, id)
	if err == nil && r.Aborted {
		return nil, s3err.GetNoSuchUploadErr(id)
	}
	return r, err
}

// listedUpload also returns one whose abort has begun.
func (g *gateway) listedUpload(bucket, key, id string) (r *record, err error) {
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
		_, err := g.blocks.Delete(g.lasting, parts[i].name, client.PutOptions{})
		return err
	})
	if err == nil {
		_, err = g.blocks.Delete(g.lasting, g.nameOf(uploadsOf(bucket)+id), client.PutOptions{})
	}
	return err
}

func (g *gateway) AbortMultipartUpload(ctx context.Context, in *s3.AbortMultipartUploadInput) (err error) {
	defer g.translate(&err)
	g, name := g.serving(ctx), g.nameOf(uploadsOf(*in.Bucket)+*in.UploadId)
	err = untilUnopposed(func() error {
		defer g.turns.take(name, true)()
		r, err := g.listedUpload(*in.Bucket, *in.Key, *in.UploadId)
		if err != nil || r.Aborted {
			return err
		} else if in.IfMatchInitiatedTime != nil && in.IfMatchInitiatedTime.Unix() != r.Modified.Unix() {
			return s3err.GetPreconditionFailedErr(s3err.ConditionIfMatchInitiatedTime)
		}
		r.Aborted = true
		return g.putRecord(name, r, client.PutOptions{IfRevision: r.block.Revision, MakesRoom: true})
	})
	if err != nil {
		return err
	}
	completed, err := g.fence(*in.Bucket, *in.Key, versionOfUpload(*in.UploadId))
	if err == nil {
		err = g.endUpload(*in.Bucket, *in.UploadId)
	}
	if err == nil && completed {
		return s3err.GetNoSuchUploadErr(*in.UploadId)
	}
	return err
}

// fence saves an object again as it is, so that a completion under way has to look at its upload anew. It reports whether one has made a version already.
func (g *gateway) fence(bucket, key string, version archive.VersionID) (made bool, _ error) {
	w := g.newWrite(bucket, key, func(*record) error { return nil })
	defer g.turns.take(w.name, true)()
	err := untilUnopposed(func() error {
		if err := w.look(); err != nil {
			return err
		} else if w.current == nil {
			return w.bury(proof.Revision{})
		} else if made = w.current.Version == version; made {
			return nil
		}
		return g.repeat(w.name, w.current, client.PutOptions{MakesRoom: true})
	})
	return made, err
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
	} else if err := g.commitRecord(part, archive.Commit{Name: g.partName(id, number), Provisional: true}); err != nil {
		return nil, checksum{}, err // if it stays, it may be a retry's by now, and a completion confirms its chunks in any case
	}
	_, err = g.upload(bucket, key, id)
	if _, ended := errors.AsType[s3err.NoSuchUploadError](err); ended { // so nothing else will delete the part
		_, _ = g.blocks.Delete(g.lasting, g.partName(id, number), client.PutOptions{})
	}
	return part, shown(), err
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

func (g *gateway) ListMultipartUploads(ctx context.Context, in *s3.ListMultipartUploadsInput) (out s3response.ListMultipartUploadsResult, err error) {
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
