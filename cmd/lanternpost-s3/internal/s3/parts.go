package s3

import (
	"encoding/base64"
	"strconv"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3response"
)

// This file keeps and shows the checksums of a finished upload's parts, by which a tool can check a composite one.

const (
	// Of a record's room, maxPartSumBytes take under a half in base 64. They are the SHA-256 hashes of 1,024 parts.
	maxPartSumBytes = 32 << 10
	// maxSummedParts leaves room for their sizes too, even if all differ.
	maxSummedParts = 4096
	// partsPerPage is S3's default, and its most.
	partsPerPage = 1000
)

// keepPartSums is for the record of an upload, before its own checksum is worked out.
func (r *record) keepPartSums(parts []*record) {
	var sums []byte
	for _, part := range parts {
		sums, _ = base64.StdEncoding.AppendDecode(sums, []byte(part.Checksum.Value)) // the gateway has encoded it
	}
	if r.Checksum.Algorithm != "" && len(sums) <= maxPartSumBytes && len(parts) <= maxSummedParts {
		r.PartSums = sums
	}
}

// partSum returns zero unless a part's checksum is kept.
func (r *record) partSum(number int32) checksum {
	count := int(r.partCount())
	if len(r.PartSums) == 0 || number < 1 || int(number) > count {
		return checksum{}
	}
	size := len(r.PartSums) / count
	return checksum{r.Checksum.Algorithm, r.Checksum.Type, base64.StdEncoding.EncodeToString(r.PartSums[int(number-1)*size:][:size])}
}

// checksumOf returns that of so many bytes, which are a part unless its number is zero. It is zero for a range.
func (r *record) checksumOf(part int32, length int64) checksum {
	if sum := r.partSum(part); sum.Value != "" || length != r.size {
		return sum
	}
	return r.Checksum
}

// listParts returns a page of the parts after a marker, which the front end has checked.
func (r *record) listParts(marker string, most *int32) *s3response.ObjectParts {
	count := r.partCount()
	page := &s3response.ObjectParts{PartsCount: &count, MaxParts: partsPerPage}
	if page.PartNumberMarker, _ = strconv.Atoi(marker); most != nil {
		page.MaxParts = min(int(*most), partsPerPage)
	}
	for n := int32(min(max(page.PartNumberMarker, 0), int(count))) + 1; n <= count; n++ {
		if page.IsTruncated = len(page.Parts) >= page.MaxParts; page.IsTruncated {
			break
		}
		_, size, _ := r.part(n)
		part := types.ObjectPart{PartNumber: new(n), Size: &size}
		r.partSum(n).show(&part)
		page.Parts, page.NextPartNumberMarker = append(page.Parts, part), int(n)
	}
	return page
}
