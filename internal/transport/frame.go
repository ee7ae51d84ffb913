package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	pool "github.com/libp2p/go-buffer-pool"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
)

// A frame is a header and one message. Integers are big-endian.
//
//	1 byte   the version of the protocol
//	3 bytes  the length of the message
//	4 bytes  the number of the call, which its reply repeats
//
// A node answers a caller of another version with only that first byte.
const (
	headerBytes = 8
	maxLength   = 1<<24 - 1
)

var errVersion = errors.New("one end needs an upgrade")

type header struct {
	call   uint32
	length int
}

// newFrame encodes m into a pooled buffer, leaving the call's number unset.
// As in package codec, a message's limit binds only the receiver.
func newFrame(m wire.Message) ([]byte, error) {
	return withLength(wire.AppendWith(growPooled, pool.Get(shortBytes)[:headerBytes], m), 0, m)
}

// An outFrame is a frame to be sent, of which a block's bytes may be borrowed rather than copied in.
type outFrame struct {
	frame     []byte
	borrowed  codec.Gap
	unhurried bool // nobody is waiting for it, so it may wait to share a write with the next
}

func (p outFrame) size() int { return len(p.frame) + len(p.borrowed.Bytes) }

// newParcel is newFrame for a request, which never changes. A write's seven share one block.
func newParcel(m wire.Message) (p outFrame, err error) {
	p.frame = wire.AppendAround(growPooled, pool.Get(shortBytes)[:headerBytes], m, &p.borrowed)
	p.frame, err = withLength(p.frame, len(p.borrowed.Bytes), m)
	p.unhurried = isUnhurried(m)
	return p, err
}

// isUnhurried reports whether a request is one whose caller goes on without the reply.
func isUnhurried(request wire.Message) bool { return rpc.Is[*wire.Certify](request) }

func withLength(frame []byte, borrowed int, m wire.Message) ([]byte, error) {
	length := len(frame) + borrowed - headerBytes
	if length > maxLength {
		return nil, fmt.Errorf("%w: %T of %d bytes fits no frame", wire.ErrInvalid, m, length)
	}
	binary.BigEndian.PutUint32(frame, wire.Version<<24|uint32(length))
	return frame, nil
}

const (
	// shortBytes is room for most messages, and for what follows a block's bytes in the rest.
	shortBytes = 256
	// proofBytes is room for most of those that carry a proof.
	proofBytes = 4 << 10
)

func growPooled(buf []byte, n int) []byte {
	defer pool.Put(buf)
	return append(pool.Get(max(len(buf)+n+shortBytes, proofBytes))[:0], buf...)
}

// numbered sets the call to which frame belongs.
func numbered(frame []byte, call uint32) []byte {
	binary.BigEndian.PutUint32(frame[4:], call)
	return frame
}

// readHeader reads up to a frame's message. The sender picks the length, so it
// is checked against the kind of message before anything is allocated.
func readHeader(r *bufio.Reader) (header, error) {
	// A node of another version sends this byte and no more.
	if b, err := r.Peek(1); err != nil {
		return header{}, err
	} else if b[0] != wire.Version {
		return header{}, fmt.Errorf("%w: that node speaks version %d of the protocol, and this program version %d", errVersion, b[0], wire.Version)
	}
	b, err := r.Peek(headerBytes + 1)
	if err != nil {
		return header{}, err
	}
	h := header{call: binary.BigEndian.Uint32(b[4:]), length: int(binary.BigEndian.Uint32(b) & maxLength)}
	limit := wire.MaxBytes(b[headerBytes])
	if limit == 0 {
		// An unknown kind fails its own call, in decoding, and spares the stream.
		limit = wire.MaxMessageBytes
	}
	if h.length == 0 || h.length > limit {
		return header{}, fmt.Errorf("%w: frame of %d bytes, limit %d", codec.ErrOversized, h.length, limit)
	}
	_, err = r.Discard(headerBytes)
	return h, err
}

// readBody reads the message of a frame.
func readBody(r io.Reader, h header) ([]byte, error) {
	body := make([]byte, h.length)
	_, err := io.ReadFull(r, body)
	return body, err
}
