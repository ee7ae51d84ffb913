package s3

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
)

func (g *gateway) CompleteMultipartUpload(_ context.Context, in *s3.CompleteMultipartUploadInput) (out s3response.CompleteMultipartUploadResult, version string, err error) {
	defer g.translate(&err)
	r, version, err := g.complete(in)
	if err != nil { // a client whose answer was lost asks again
		done, _ := g.newest(g.objectName(*in.Bucket, *in.Key))
		if done == nil || done.Upload == "" || done.Upload != *in.UploadId || !done.isMadeOf(value(in.MultipartUpload).Parts) {
			return out, "", err
		}
		r, version = done, value(g.shownVersion(*in.Bucket, done))
		if !r.block.Kept {
			return out, "", fmt.Errorf("%w: too few members hold the object yet", client.ErrUnknown)
		}
	}
	if err := g.endUpload(*in.Bucket, *in.UploadId); err != nil {
		g.log.Warn("an upload is complete, but is still listed; abort it", "bucket", *in.Bucket, "upload", *in.UploadId, "error", err)
	}
	out.Bucket, out.Key, out.ETag, out.ChecksumType = in.Bucket, in.Key, &r.ETag, &r.Checksum.Type
	r.Checksum.show(&out)
	return out, version, nil
}

func (g *gateway) complete(in *s3.CompleteMultipartUploadInput) (_ *record, version string, err error) {
	r, err := g.upload(*in.Bucket, *in.Key, *in.UploadId)
	if err != nil {
		return nil, "", err
	} else if in.ChecksumType != "" && in.ChecksumType != r.Checksum.Type {
		return nil, "", s3err.GetChecksumTypeMismatchOnMpErr(cmp.Or(r.Checksum.Type, "null"))
	}
	w, err := g.beginWrite(*in.Bucket, *in.Key, in.IfMatch, in.IfNoneMatch)
	if err != nil {
		return nil, "", err
	}
	named := value(in.MultipartUpload).Parts
	parts, err := g.namedParts(*in.UploadId, r, named)
	if err != nil {
		return nil, "", err
	}
	contents := make([]archive.Content, len(parts))
	for i, part := range parts {
		if contents[i], r.size = part.content, r.size+part.size; i == 0 || part.size != parts[i-1].size {
			r.Parts = append(r.Parts, run{Size: part.size})
		}
		r.Parts[len(r.Parts)-1].Count++
	}
	if in.MpuObjectSize != nil && *in.MpuObjectSize != r.size {
		return nil, "", s3err.GetIncorrectMpObjectSizeErr(r.size, *in.MpuObjectSize)
	} else if r.ETag, err = backend.ComputeMultipartETagFromPartETags(*in.UploadId, named); err != nil {
		return nil, "", err
	} else if r.Checksum, err = r.joinChecksums(parts); err != nil {
		return nil, "", err
	}
	if given := checksumIn(in); given.Algorithm == r.Checksum.Algorithm && given.withoutCount().Value != r.Checksum.withoutCount().Value {
		return nil, "", s3err.GetChecksumBadDigestErr(given.Algorithm)
	} else if r.content, err = g.archive.JoinContents(g.ctx, w.name, contents); err != nil {
		return nil, "", err
	}
	r.Upload = *in.UploadId
	version, err = w.commit(r)
	return r, version, err
}

func (r *record) isMadeOf(parts []types.CompletedPart) bool {
	if slices.ContainsFunc(parts, func(p types.CompletedPart) bool { return p.ETag == nil || p.PartNumber == nil }) {
		return false
	}
	tag, err := backend.ComputeMultipartETagFromPartETags(r.Upload, parts)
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
