package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/google/uuid"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"lanternpost.org/lanternpost/archive"
)

func (g *gateway) CompleteMultipartUpload(ctx context.Context, in *s3.CompleteMultipartUploadInput) (out s3response.CompleteMultipartUploadResult, version string, err error) {
	defer g.translate(&err)
	g = g.serving(ctx)
	r, err := g.complete(ctx, in)
	if _, refused := errors.AsType[s3err.S3Error](err); refused { // a client whose answer was lost asks again
		if done, unknown := g.completed(ctx, in); done != nil || unknown != nil {
			r, err = done, unknown
		}
	}
	if errors.Is(err, archive.ErrChunkGone) {
		return out, "", s3err.APIError{Code: "InvalidPart", Description: "Some part took so long that gc freed its bytes. Upload the parts again.", HTTPStatusCode: http.StatusBadRequest}
	} else if err != nil {
		return out, "", err
	}
	if err = g.detached().closeUpload(*in.Bucket, *in.UploadId, anyState); err == nil {
		err = g.detached().endUpload(*in.Bucket, *in.UploadId)
	}
	if err != nil {
		g.log.Warn("an upload is complete, but is still listed; abort it", "bucket", *in.Bucket, "upload", *in.UploadId, "error", err)
	}
	out.Bucket, out.Key, out.ETag, out.ChecksumType = in.Bucket, unlessZero(echoed(*in.Key)), &r.ETag, &r.Checksum.Type
	r.Checksum.show(&out)
	return out, r.madeVersion(), nil
}

// completed returns the object, once it has made sure of that, if the same request has made it before. Otherwise it returns nil.
func (g *gateway) completed(ctx context.Context, in *s3.CompleteMultipartUploadInput) (done *record, _ error) {
	w := g.newWrite(*in.Bucket, *in.Key, anyState)
	w.version = versionOfUpload(*in.UploadId)
	err := untilUnopposed(func() error {
		defer g.turns.take(w.name, true)()
		err := w.look()
		if done = nil; err != nil || w.current == nil || w.current.Version != w.version || !w.current.isMadeOf(*in.UploadId, value(in.MultipartUpload).Parts) {
			return err
		}
		done = w.current
		return g.affirm(w.name, w.revision, w.restate)
	})
	if done == nil || err != nil {
		return nil, err
	}
	w.replyEarly(exchangeOf(ctx))
	return done, g.archive.Secure(g.ctx, done.block.Data) // across a gap the first answer may have been that chunks are missing
}

// versionOfUpload returns the id of the version that an upload makes, however often it is completed. The front end has checked the upload's.
func versionOfUpload(id string) archive.VersionID {
	parsed, _ := uuid.Parse(id)
	return archive.VersionID(parsed)
}

func (g *gateway) complete(ctx context.Context, in *s3.CompleteMultipartUploadInput) (*record, error) {
	r, err := g.upload(*in.Bucket, *in.Key, *in.UploadId)
	if err != nil {
		return nil, err
	} else if in.ChecksumType != "" && in.ChecksumType != r.Checksum.Type {
		return nil, s3err.GetChecksumTypeMismatchOnMpErr(cmp.Or(r.Checksum.Type, "null"))
	}
	announced := r.Checksum.Algorithm != "" // as on S3, an upload that has named no algorithm can have no other checked
	version, given := versionOfUpload(*in.UploadId), preconditionsOf(exchangeOf(ctx).request).ofWrite()
	isMade := func(current *record) bool { return current != nil && current.Version == version }
	var unlessMade condition
	if given != nil {
		unlessMade = func(current *record) error {
			if isMade(current) { // by an earlier try, which may not have been finished
				return nil
			}
			return given(current)
		}
	}
	w, err := g.beginWrite(*in.Bucket, *in.Key, unlessMade)
	if err != nil {
		return nil, err
	}
	// An abort first marks the upload, and then writes to the object, so that a completion which has not seen the mark has to look again.
	w.version, w.stillWanted = version, func() error {
		if isMade(w.current) && w.current.ETag != r.ETag {
			return s3err.GetNoSuchUploadErr(*in.UploadId)
		}
		_, err := g.upload(*in.Bucket, *in.Key, *in.UploadId)
		return err
	}
	w.replyEarly(exchangeOf(ctx))
	named := value(in.MultipartUpload).Parts
	parts, err := g.namedParts(*in.UploadId, r, named)
	if err != nil {
		return nil, err
	}
	contents := make([]archive.Content, len(parts))
	for i, part := range parts {
		if contents[i], r.size = part.content, r.size+part.size; i == 0 || part.size != parts[i-1].size {
			r.Parts = append(r.Parts, run{Size: part.size})
		}
		r.Parts[len(r.Parts)-1].Count++
	}
	if r.size > maxObjectBytes {
		return nil, s3err.GetAPIError(s3err.ErrEntityTooLarge)
	} else if in.MpuObjectSize != nil && *in.MpuObjectSize != r.size {
		return nil, s3err.GetIncorrectMpObjectSizeErr(r.size, *in.MpuObjectSize)
	} else if r.ETag, err = backend.ComputeMultipartETagFromPartETags(*in.UploadId, named); err != nil {
		return nil, err
	} else if r.Checksum, err = r.joinChecksums(parts); err != nil {
		return nil, err
	}
	if given := checksumIn(in); (given.Algorithm == r.Checksum.Algorithm || given.Value != "" && announced) && given.withoutCount().Value != r.Checksum.withoutCount().Value {
		return nil, s3err.GetChecksumBadDigestErr(given.Algorithm)
	} else if r.content, err = g.archive.JoinContents(g.ctx, w.name, contents); err != nil {
		return nil, err
	}
	return r, w.commit(r, false)
}

func (r *record) isMadeOf(upload string, parts []types.CompletedPart) bool {
	if slices.ContainsFunc(parts, func(p types.CompletedPart) bool { return p.ETag == nil || p.PartNumber == nil }) {
		return false
	}
	tag, err := backend.ComputeMultipartETagFromPartETags(upload, parts)
	return err == nil && tag == r.ETag
}

// namedParts reads the parts that a request names, and checks that they are the ones it means.
func (g *gateway) namedParts(id string, upload *record, named []types.CompletedPart) ([]*record, error) {
	for i, p := range named {
		switch {
		case p.PartNumber == nil || p.ETag == nil:
			return nil, s3err.GetAPIError(s3err.ErrMalformedXML)
		case *p.PartNumber < 1:
			return nil, s3err.GetInvalidArgumentErr(s3err.InvalidArgCompleteMpPartNumber, fmt.Sprint(*p.PartNumber))
		case i > 0 && *p.PartNumber <= *named[i-1].PartNumber:
			return nil, s3err.GetInvalidPartOrderErr(id)
		}
	}
	parts := make([]*record, len(named))
	err := each(len(named), func(i int) (err error) {
		parts[i], err = g.newest(g.partName(id, *named[i].PartNumber))
		return err
	})
	for i := 0; i < len(parts) && err == nil; i++ {
		part, given := parts[i], checksumIn(&named[i])
		switch {
		case part == nil, !backend.AreEtagsSame(part.ETag, *named[i].ETag),
			given.Value != "" && upload.Checksum.Algorithm != "" && given.Value != part.Checksum.Value,
			given.Value == "" && upload.Checksum.Type == types.ChecksumTypeComposite:
			err = s3err.GetInvalidPartErr(id, *named[i].PartNumber, *named[i].ETag)
		case part.size < backend.MinPartSize && i < len(parts)-1:
			err = s3err.GetEntityTooSmallErr(part.size, backend.MinPartSize)
		}
	}
	return parts, err
}

// joinChecksums works out the checksum of an upload from those of its parts.
func (r *record) joinChecksums(parts []*record) (sum checksum, err error) {
	sum = checksum{Algorithm: r.partAlgorithm(), Type: cmp.Or(r.Checksum.Type, types.ChecksumTypeFullObject)}
	if sum.Type == types.ChecksumTypeFullObject {
		for i, part := range parts {
			if i == 0 {
				sum.Value = part.Checksum.Value
			} else if sum.Value, err = utils.AddCRCChecksum(sum.Algorithm, sum.Value, part.Checksum.Value, part.size); err != nil {
				return sum, err
			}
		}
		return sum, nil
	}
	all, err := utils.NewCompositeChecksumReader(hashType(sum.Algorithm))
	for i := 0; i < len(parts) && err == nil; i++ {
		err = all.Process(parts[i].Checksum.Value)
	}
	if err == nil {
		sum.Value = fmt.Sprint(all.Sum(), "-", len(parts))
	}
	return sum, err
}

// withoutCount leaves out the number of parts that ends a composite checksum.
func (c checksum) withoutCount() checksum {
	c.Value, _, _ = strings.Cut(c.Value, "-")
	return c
}
