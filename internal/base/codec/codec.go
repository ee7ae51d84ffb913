// Package codec is the one binary encoding behind signed bytes, messages and
// records on disk.
//
// A type lists its fields once, in a Code method that serves both directions,
// so its encoder and decoder cannot drift apart. The encoding is canonical:
// whatever decodes, encodes back to the same bytes. Every length has a limit,
// which is checked before anything is allocated.
//
//	integer   the shortest unsigned varint
//	bool      one byte, 0 or 1
//	array     its bytes
//	bytes     an integer length, then the bytes
//	list      an integer count, then the elements
//	optional  a bool, then the value if the bool is 1
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
)

var (
	// ErrMalformed reports input that is not the encoding of any value.
	ErrMalformed = errors.New("malformed encoding")
	// ErrOversized reports a length above its limit. It is also ErrMalformed.
	ErrOversized = fmt.Errorf("%w: over a size limit", ErrMalformed)
)

// A Value passes each of its fields to c, in a fixed order.
type Value interface {
	Code(c *Coder)
}

// A Coder either appends fields to a buffer or fills them from one.
// After its first error it does nothing.
type Coder struct {
	buf      []byte
	decoding bool
	err      error
	grow     Grower
	gap      *Gap
}

// Encode returns the encoding of v.
func Encode(v Value) []byte { return Append(nil, v) }

// Append appends the encoding of v to dst. Limits bind only the decoder.
func Append(dst []byte, v Value) []byte { return AppendWith(nil, dst, v) }

// A Grower returns the contents of buf in a slice with room for n more bytes.
type Grower func(buf []byte, n int) []byte

// slackBytes of room are kept for the integers that follow an array or a byte slice.
const slackBytes = 32

// AppendWith is Append, with grow finding the room for arrays and byte slices.
func AppendWith(grow Grower, dst []byte, v Value) []byte {
	dst, _ = run(Coder{buf: dst, grow: grow}, v)
	return dst
}

// A Gap is a byte slice that was left out of an encoding, and where it belongs.
type Gap struct {
	At    int
	Bytes []byte
}

// gapBytes is the least that is worth leaving out.
const gapBytes = 64 << 10

// AppendAround is AppendWith, except that it does not copy the first long byte slice.
func AppendAround(grow Grower, dst []byte, v Value, gap *Gap) []byte {
	dst, _ = run(Coder{buf: dst, grow: grow, gap: gap}, v)
	return dst
}

// Decode fills v, a zero value, from the whole of b. Byte slices in v alias b.
func Decode(b []byte, v Value) error {
	rest, err := run(Coder{buf: b, decoding: true}, v)
	if err == nil && len(rest) > 0 {
		return fmt.Errorf("%w: trailing bytes", ErrMalformed)
	}
	return err
}

// A Coder escapes to the heap, and a read uses dozens.
var coders = sync.Pool{New: func() any { return new(Coder) }}

// run codes v with a pooled copy of a coder.
func run(start Coder, v Value) ([]byte, error) {
	c := coders.Get().(*Coder)
	*c = start
	v.Code(c)
	buf, err := c.buf, c.err
	*c = Coder{}
	coders.Put(c)
	return buf, err
}

// Require makes decoding fail, for the given reason, unless ok.
func (c *Coder) Require(ok bool, reason string) {
	if !ok && c.decoding && c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, reason)
	}
}

// take consumes n bytes of input, or fails and returns nil.
func (c *Coder) take(n int) []byte {
	c.Require(n <= len(c.buf), "truncated")
	if c.err != nil {
		return nil
	}
	b := c.buf[:n:n]
	c.buf = c.buf[n:]
	return b
}

// length codes a count of things that take at least a byte each.
func (c *Coder) length(n, limit int) int {
	u := uint64(n)
	Uint(c, &u)
	if !c.decoding {
		return n
	}
	if c.err == nil && u > uint64(limit) {
		c.err = fmt.Errorf("%w: length %d, limit %d", ErrOversized, u, limit)
	}
	c.Require(u <= uint64(len(c.buf)), "truncated")
	if c.err != nil {
		return 0
	}
	return int(u)
}

// Fixed codes an array, passed as a slice of itself.
func (c *Coder) Fixed(b []byte) {
	if c.decoding {
		copy(b, c.take(len(b)))
	} else {
		c.put(b)
	}
}

// put appends b to the output.
func (c *Coder) put(b []byte) {
	if c.grow != nil && len(b)+slackBytes > cap(c.buf)-len(c.buf) {
		c.buf = c.grow(c.buf, len(b)+slackBytes)
	}
	c.buf = append(c.buf, b...)
}

// Bool codes a truth value.
func (c *Coder) Bool(p *bool) {
	var u uint8
	if *p {
		u = 1
	}
	Uint(c, &u)
	if c.decoding {
		c.Require(u <= 1, "bool out of range")
		*p = u == 1
	}
}

// Bytes codes at most limit bytes. No bytes decode as nil.
func (c *Coder) Bytes(p *[]byte, limit int) {
	n := c.length(len(*p), limit)
	switch {
	case c.gap != nil && n >= gapBytes:
		*c.gap, c.gap = Gap{len(c.buf), *p}, nil
	case !c.decoding:
		c.put(*p)
	case n > 0:
		*p = c.take(n)
	}
}

// String codes a string of at most limit bytes.
func (c *Coder) String(p *string, limit int) {
	n := c.length(len(*p), limit)
	if c.decoding {
		*p = string(c.take(n))
	} else {
		c.buf = append(c.buf, *p...)
	}
}

// Uint codes an integer that is never negative.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64](c *Coder, p *T) {
	if !c.decoding {
		c.buf = binary.AppendUvarint(c.buf, uint64(*p))
		return
	}
	u, n := binary.Uvarint(c.buf)
	c.Require(n > 0, "truncated")
	c.Require(n <= 1 || c.buf[n-1] != 0, "padded integer")
	c.Require(T(u) >= 0 && uint64(T(u)) == u, "integer out of range")
	if c.err == nil {
		*p, c.buf = T(u), c.buf[n:]
	}
}

// pointer is satisfied by *T when *T is a Value.
type pointer[T any] interface {
	*T
	Value
}

// List codes at most limit values.
func List[T any, P pointer[T]](c *Coder, p *[]T, limit int) {
	ListFunc(c, p, limit, func(e *T) { P(e).Code(c) })
}

// ListFunc codes at most limit elements, each by calling code.
func ListFunc[T any](c *Coder, p *[]T, limit int, code func(*T)) {
	n := c.length(len(*p), limit)
	if c.decoding && n > 0 {
		*p = make([]T, n)
	}
	for i := 0; i < n && c.err == nil; i++ {
		code(&(*p)[i])
	}
}

// Optional codes a value that may be nil.
func Optional[T any, P pointer[T]](c *Coder, p **T) {
	present := *p != nil
	c.Bool(&present)
	if !present {
		return
	}
	if c.decoding {
		*p = new(T)
	}
	P(*p).Code(c)
}

// Decoding reports whether c fills values in. It is for those that are encoded in another shape than they have in memory.
func (c *Coder) Decoding() bool { return c.decoding }
