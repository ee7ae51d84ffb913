// Package wire defines the messages that nodes and clients exchange.
//
// A message is one byte for its kind, then its fields in the encoding of
// package codec. Every request gets one reply: the type that its comment names,
// or a [Failure]. Nothing in a message is trusted for having decoded.
package wire

import (
	"fmt"
	"reflect"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// Version is the protocol's, and starts every frame and datagram. Nodes of two versions cannot talk, so it
// stays as it is: a released message never changes, and gets a successor with a new code. See docs/upgrading.md.
const Version = 7

// MaxMessageBytes bounds any encoded message: a block, two proofs and some slack.
const MaxMessageBytes = proof.MaxBlockBytes + 64<<10

// A Message is a pointer to one of this package's request or reply types.
type Message = codec.Value

// A Class is a kind of traffic with queues of its own, so that no class can
// starve another. A reply travels in the class of its request.
type Class uint8

const (
	Read    Class = iota // live reads and routing
	Write                // live writes
	Control              // heartbeats and handover, which keep terms open
	Repair               // whatever can wait
	Classes              // how many there are
)

func (c Class) String() string { return [...]string{"read", "write", "control", "repair"}[c] }

type kind struct {
	code     byte
	class    Class
	maxBytes int
	new      func() Message
}

var (
	kindByCode [256]*kind
	kindByType = make(map[reflect.Type]*kind)
)

// Limits for define. They let a frame be refused from its length alone.
const (
	small    = 1 << 10
	oneProof = proof.MaxProofBytes + small
	large    = MaxMessageBytes
)

// define gives the message type *T its code, which must never be reused.
func define[T any, P interface {
	*T
	Message
}](code byte, class Class, maxBytes int) {
	if kindByCode[code] != nil {
		panic(fmt.Sprintf("wire: code %d defined twice", code))
	}
	k := &kind{code, class, maxBytes, func() Message { return P(new(T)) }}
	kindByCode[code], kindByType[reflect.TypeFor[P]()] = k, k
}

// ClassOf returns the class in which a request travels.
func ClassOf(request Message) Class { return kindByType[reflect.TypeOf(request)].class }

// MaxBytes returns the longest encoding of a message that starts with code,
// or zero if there is no such message.
func MaxBytes(code byte) int {
	if k := kindByCode[code]; k != nil {
		return k.maxBytes
	}
	return 0
}

// Append appends the encoding of m to dst.
func Append(dst []byte, m Message) []byte { return AppendWith(nil, dst, m) }

// AppendWith is Append, with grow finding the room for long byte slices.
func AppendWith(grow codec.Grower, dst []byte, m Message) []byte {
	return codec.AppendWith(grow, append(dst, kindByType[reflect.TypeOf(m)].code), m)
}

// AppendAround is AppendWith, but leaves a gap for a block's bytes if they are long.
func AppendAround(grow codec.Grower, dst []byte, m Message, gap *codec.Gap) []byte {
	return codec.AppendAround(grow, append(dst, kindByType[reflect.TypeOf(m)].code), m, gap)
}

// Decode parses one message. Byte slices in it alias b.
func Decode(b []byte) (Message, error) {
	if len(b) == 0 || kindByCode[b[0]] == nil {
		return nil, fmt.Errorf("%w: unknown kind of message; one end needs an upgrade", codec.ErrMalformed)
	}
	k := kindByCode[b[0]]
	if len(b) > k.maxBytes {
		return nil, fmt.Errorf("%w: message of %d bytes, limit %d", codec.ErrOversized, len(b), k.maxBytes)
	}
	m := k.new()
	if err := codec.Decode(b[1:], m); err != nil {
		return nil, fmt.Errorf("%T: %w", m, err)
	}
	return m, nil
}
