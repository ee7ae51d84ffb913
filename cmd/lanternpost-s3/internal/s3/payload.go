package s3

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"regexp"
	"time"

	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

const (
	payloadHeader = "x-amz-content-sha256"

	unsignedWithTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
	signedWithTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
)

// guardPayload sees to it that a body is checked as its request announces, where the front end would not, or else refuses the request.
// The front end puts its own checks on top of the reader that is left here.
func (x *exchange) guardPayload() (err error) {
	payload, presigned := x.header(payloadHeader), utils.IsPresignedURLAuth(x.request)
	inChunks := utils.IsStreamingPayload(payload)
	body, streams := utils.ContextKeyBodyStream.Get(x.request).(io.Reader)
	if !streams {
		body = bytes.NewReader(x.request.Request().Body())
	}
	switch {
	case !utils.IsValidSha256PayloadHeader(payload):
		if presigned { // the front end refuses any other
			return s3err.GetInvalidArgumentErr(s3err.InvalidArgSHA256Payload, payload)
		}
		return nil
	case utils.IsSpecialPayload(payload) && !inChunks && !utils.IsUnsignedPaylod(payload):
		return unsupported("This gateway does not support chunks that are signed as %s.", payload)
	case x.header("x-amz-trailer") != "" && payload != unsignedWithTrailer && payload != signedWithTrailer:
		return invalid("A trailing checksum needs %s to be %s or %s.", payloadHeader, unsignedWithTrailer, signedWithTrailer)
	case inChunks && (x.request.Get(payloadHeader) != payload || x.request.Get("x-amz-trailer") != x.header("x-amz-trailer")):
		return unsupported("This gateway takes a body in chunks only if headers announce that, and not queries.")
	case presigned && payload == unsignedWithTrailer:
		body, err = utils.NewChunkReader(x.request, body, utils.AuthData{}, "", nil, time.Time{})
	case presigned && inChunks:
		return unsupported("This gateway does not support signed chunks with a presigned link.")
	case inChunks && payload != unsignedWithTrailer:
		body = &signedChunks{from: bufio.NewReaderSize(body, chunkBufferBytes)}
	case payload != "" && !utils.IsSpecialPayload(payload):
		if !presigned && x.request.Get(payloadHeader) != "" { // the front end checks that one
			return nil
		}
		body, err = utils.NewHashReader(body, payload, utils.HashTypeSha256Hex)
	case presigned && utils.HasAwsChunkedEncoding(x.request.Get("Content-Encoding")) && x.request.Get("x-amz-decoded-content-length") != "":
		return s3err.GetInvalidArgumentErr(s3err.InvalidArgAwsChunkedUnsignedPayload, utils.AwsChunkedEncoding)
	default:
		return nil
	}
	utils.ContextKeyBodyReader.Set(x.request, body)
	return err
}

const (
	// chunkBufferBytes is the size of the chunks that clients send.
	chunkBufferBytes = 64 << 10
	// trailerBytes is more than the longest checksum and its signature take.
	trailerBytes = 512
)

// strayNewline is how minio-go ends the line of a trailing checksum. The front end would take that for a part of the value.
var strayNewline = regexp.MustCompile(`([\w+/=])\n(\r\nx-amz-trailer-signature:[0-9a-f]{64}\r\n\r\n)$`)

// signedChunks passes the frames of a body on to the front end, and never reports their end.
// The front end checks a chunk only when it meets the next, and would take an end of its input for that of a sound body.
// So the only way to an end is the closing chunk, at which it has checked every signature.
type signedChunks struct {
	from *bufio.Reader
	tail *bytes.Reader // the last bytes, once they have come
}

func (s *signedChunks) Read(p []byte) (int, error) {
	if s.tail == nil {
		last, err := s.from.Peek(trailerBytes + 1)
		if err == nil {
			return s.from.Read(p[:min(len(p), s.from.Buffered()-trailerBytes)])
		}
		s.tail = bytes.NewReader(strayNewline.ReplaceAll(last, []byte("$1$2")))
	}
	if s.tail.Len() == 0 {
		return 0, s3err.GetAPIError(s3err.ErrIncompleteBody)
	}
	return s.tail.Read(p)
}

// A finalReader holds a body to its announced length. It repeats the first error, and reads no further, since the front end's readers report a fault only once.
type finalReader struct {
	from io.Reader
	left int64
	err  error
}

func (r *finalReader) Read(p []byte) (n int, _ error) {
	if r.err != nil {
		return 0, r.err
	}
	n, r.err = r.from.Read(p)
	switch r.left -= int64(n); {
	case errors.Is(r.err, io.ErrUnexpectedEOF):
		r.err = s3err.GetAPIError(s3err.ErrIncompleteBody)
	case r.left < 0 && r.err == nil, r.left != 0 && r.err == io.EOF:
		r.err = s3err.GetAPIError(s3err.ErrContentLengthMismatch)
	}
	return n, r.err
}
