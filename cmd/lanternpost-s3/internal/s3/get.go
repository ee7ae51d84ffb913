package s3

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"slices"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"
)

// find returns the reply to a GET but for its body, which is that many bytes of the record from an offset on.
func (g *gateway) find(ctx context.Context, in *s3.GetObjectInput) (out *s3.GetObjectOutput, r *record, from int64, err error) {
	if r, err = g.version(*in.Bucket, *in.Key, value(in.VersionId)); err != nil {
		return nil, nil, 0, err
	}
	out = &s3.GetObjectOutput{ETag: unlessZero(r.ETag), LastModified: &r.Modified, VersionId: g.shownVersion(*in.Bucket, r), StorageClass: types.StorageClassStandard}
	if err := r.errIfMarker(value(in.VersionId)); err != nil {
		if out = (&s3.GetObjectOutput{VersionId: out.VersionId, DeleteMarker: new(true)}); value(in.VersionId) != "" {
			out.LastModified = &r.Modified
		}
		return out, nil, 0, err
	}
	x := exchangeOf(ctx)
	if err := backend.EvaluatePreconditions(r.ETag, r.Modified, preconditionsOf(x.request).against(r.ETag)); err != nil {
		return out, nil, 0, err
	}
	wanted := value(in.Range)
	if tags := etagsIn(x.request, "if-range"); tags != nil && !slices.Equal(tags, etags{r.ETag}) { // a date never matches, since two versions may have the same
		wanted = ""
	}
	from, length, ranged, err := backend.ParseObjectRange(r.size, wanted)
	if in.PartNumber != nil {
		from, length, err = r.part(*in.PartNumber)
		ranged, out.PartsCount = length > 0, unlessZero(r.partCount())
	}
	if err != nil {
		return nil, nil, 0, err
	} else if ranged {
		out.ContentRange = new(fmt.Sprintf("bytes %d-%d/%d", from, from+length-1, r.size))
	}
	out.ContentLength, out.AcceptRanges = &length, new("bytes")
	out.Metadata, out.TagCount = r.showHeaders(out), unlessZero(int32(len(r.Tags)))
	if in.ChecksumMode == types.ChecksumModeEnabled && length == r.size {
		out.ChecksumType = r.Checksum.Type
		r.Checksum.show(out)
	}
	return out, r, from, nil
}

func (r record) errIfMarker(askedVersion string) error {
	switch {
	case !r.Marker:
		return nil
	case askedVersion != "":
		return s3err.GetMethodNotAllowedErr(http.MethodGet, s3err.ResourceTypeDeleteMarker, []string{http.MethodDelete})
	}
	return s3err.GetAPIError(s3err.ErrNoSuchKey)
}

func (r *record) partCount() (n int32) {
	for _, run := range r.Parts {
		n += run.Count
	}
	return n
}

// part returns where a part lies. An object that came whole is its own first part.
func (r *record) part(number int32) (from, length int64, _ error) {
	if number == 1 && len(r.Parts) == 0 {
		return 0, r.size, nil
	}
	before := number - 1
	for _, run := range r.Parts {
		if before < run.Count {
			return from + int64(before)*run.Size, run.Size, nil
		}
		from, before = from+int64(run.Count)*run.Size, before-run.Count
	}
	return 0, 0, s3err.GetInvalidPartNumberRangeErr(max(r.partCount(), 1), number)
}

func (g *gateway) GetObject(ctx context.Context, in *s3.GetObjectInput) (_ *s3.GetObjectOutput, err error) {
	defer g.translate(&err)
	out, r, from, err := g.find(ctx, in)
	if err != nil {
		return out, err
	} else if exchangeOf(ctx).receipt {
		var receipt bytes.Buffer
		if err := g.archive.WriteReceipt(g.ctx, r.block, &receipt); err != nil {
			return nil, err
		}
		return &s3.GetObjectOutput{Body: io.NopCloser(&receipt), ContentLength: new(int64(receipt.Len())), ContentType: new("application/octet-stream"), VersionId: out.VersionId}, nil
	}
	content := g.open(r, from, from+*out.ContentLength)
	if err := content.fill(); err != nil && err != io.EOF { // once the headers have gone, a failure can only cut the body short
		content.Close()
		return nil, err
	}
	out.Body = content
	return out, nil
}

func (g *gateway) HeadObject(ctx context.Context, in *s3.HeadObjectInput) (_ *s3.HeadObjectOutput, err error) {
	defer g.translate(&err)
	got, r, _, err := g.find(ctx, &s3.GetObjectInput{
		Bucket: in.Bucket, Key: in.Key, VersionId: in.VersionId, Range: in.Range, PartNumber: in.PartNumber, ChecksumMode: in.ChecksumMode,
	})
	if got == nil {
		return nil, err
	}
	out := &s3.HeadObjectOutput{
		ETag: got.ETag, LastModified: got.LastModified, VersionId: got.VersionId, DeleteMarker: got.DeleteMarker, ContentLength: got.ContentLength, ContentRange: got.ContentRange,
		AcceptRanges: got.AcceptRanges, PartsCount: got.PartsCount, StorageClass: got.StorageClass, TagCount: got.TagCount, ChecksumType: got.ChecksumType,
	}
	if err == nil {
		out.Metadata = r.showHeaders(out)
	}
	if got.ChecksumType != "" {
		r.Checksum.show(out)
	}
	return out, err
}

func (g *gateway) GetObjectAttributes(ctx context.Context, in *s3.GetObjectAttributesInput) (out s3response.GetObjectAttributesResponse, err error) {
	defer g.translate(&err)
	got, r, _, err := g.find(ctx, &s3.GetObjectInput{Bucket: in.Bucket, Key: in.Key, VersionId: in.VersionId})
	if out.VersionId, out.DeleteMarker = value(got).VersionId, value(got).DeleteMarker; out.DeleteMarker != nil {
		return out, s3err.GetAPIError(s3err.ErrNoSuchKey)
	} else if err != nil {
		return out, err
	}
	out.ETag, out.ObjectSize, out.StorageClass, out.LastModified = backend.TrimEtag(got.ETag), &r.size, got.StorageClass, got.LastModified
	out.Checksum = &types.Checksum{ChecksumType: r.Checksum.Type}
	r.Checksum.withoutCount().show(out.Checksum)
	if len(r.Parts) > 0 {
		out.ObjectParts = &s3response.ObjectParts{PartsCount: new(r.partCount())}
	}
	return out, nil
}

// A contentReader reads some of an object's bytes.
type contentReader struct {
	next    func() ([]byte, error, bool)
	stop    func()
	pending []byte
}

func (g *gateway) open(r *record, from, to int64) *contentReader {
	ctx, cancel := context.WithCancel(g.ctx)
	next, stop := iter.Pull2(g.archive.ReadContent(ctx, r.content, from, to))
	return &contentReader{next: next, stop: func() { cancel(); stop() }}
}

// fill waits until some bytes are pending.
func (c *contentReader) fill() (err error) {
	for more := true; len(c.pending) == 0 && err == nil; {
		if c.pending, err, more = c.next(); !more {
			return io.EOF
		}
	}
	return err
}

func (c *contentReader) Read(p []byte) (int, error) {
	err := c.fill()
	n := copy(p, c.pending)
	c.pending = c.pending[n:]
	return n, err
}

// WriteTo spares each chunk a copy, and being sent in small pieces.
func (c *contentReader) WriteTo(w io.Writer) (written int64, err error) {
	for err = c.fill(); err == nil; err = c.fill() {
		n, err := w.Write(c.pending)
		if c.pending, written = nil, written+int64(n); err != nil {
			return written, err
		}
	}
	if err == io.EOF {
		return written, nil
	}
	return written, err
}

func (c *contentReader) Close() error {
	c.stop()
	return nil
}
