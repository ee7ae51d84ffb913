// Package datagram makes authenticated, encrypted calls over UDP, with no
// handshake and no connection. It is for a short request to a node that the
// caller may never ask again.
//
// Two nodes that know each other's Ed25519 keys already share a secret, by
// X25519. They hash it with the network's id, and seal every packet under the
// result with AES-GCM. There is no forward secrecy.
//
// The caller drives. It sends asks, each naming the fragments of the reply that
// it wants next, and repeats them until it has all. The server only answers, so
// a request may be handled more than once.
//
// docs/datagram.md is the specification, and must change with the packets.
package datagram

import (
	"crypto/cipher"
	"encoding/binary"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A packet's first byte holds the protocol's version and a direction. One of another
// version is ignored, so its sender turns to a stream, and is told there.
const (
	askByte    = wire.Version<<4 | 1
	answerByte = wire.Version<<4 | 2
)

const (
	packetBytes = 1280 - 40 - 8 // fits the least MTU of IPv6
	nonceBytes  = 12
	tagBytes    = 16
	cookieBytes = 12

	askClearBytes    = 1 + len(proof.Key{}) + nonceBytes
	askFixedBytes    = 8 + cookieBytes + 1
	answerClearBytes = 1 + 8 + nonceBytes
	answerFixedBytes = 1 + cookieBytes + 4 + 4 + 2
	answerOverhead   = answerClearBytes + answerFixedBytes + tagBytes
	fragmentBytes    = packetBytes - answerOverhead

	maxSpans = 24

	// MaxRequestBytes is the longest request that travels in one packet, and the length of each part of a longer one.
	MaxRequestBytes = packetBytes - askClearBytes - askFixedBytes - 4*maxSpans - 2 - tagBytes
	// MaxReplyBytes is the longest reply.
	MaxReplyBytes = 1024 * fragmentBytes
)

// fragments returns how many packets carry a reply.
func fragments(length int) int { return (length + fragmentBytes - 1) / fragmentBytes }

// A span is a run of fragments.
type span struct{ first, count int }

// An ask without a request continues a call. If it wants nothing, it ends it.
type ask struct {
	call    uint64
	cookie  cookie
	want    []span
	request []byte
	part    int    // of a request that has several
	more    bool   // this part is not the last
	pass    []byte // in one with a request
	report  report // in one that ends a call
	bytes   int    // of the packet that brought it
	tag     uint64 // the end of that packet
}

type answerKind byte

const (
	fragment answerKind = iota // part of the reply
	again                      // send the request, with this cookie
	wait                       // the handler is running
	parity                     // of the reply
	answerKinds
)

type answer struct {
	kind   answerKind
	cookie cookie
	// A request that is handled twice may get two replies. Their editions differ.
	edition uint32
	length  int
	index   int
	data    []byte
}

var be = binary.BigEndian

// appendAsk appends a sealed ask, padded to a full packet if pad is set.
func (k *Keyring) appendAsk(b []byte, pair cipher.AEAD, a ask, pad bool) []byte {
	start := len(b)
	b = k.appendNonce(append(append(b, askByte), k.self[:]...))
	b = append(be.AppendUint64(b, a.call), a.cookie[:]...)
	b = append(b, byte(len(a.want)))
	for _, s := range a.want {
		b = be.AppendUint16(be.AppendUint16(b, uint16(s.first)), uint16(s.count))
	}
	length := uint16(a.part<<partShift | len(a.request))
	if a.more {
		length |= moreParts
	}
	b = append(be.AppendUint16(b, length), a.request...)
	if len(a.pass) > 0 {
		b = append(be.AppendUint16(b, uint16(len(a.pass))), a.pass...)
	}
	b = a.report.append(b)
	if pad {
		b = append(b, make([]byte, start+packetBytes-tagBytes-len(b))...)
	}
	return seal(pair, b, start, askClearBytes)
}

// parseAsk parses what was sealed in an ask. The request aliases b.
func parseAsk(b []byte) (a ask, ok bool) {
	if len(b) < askFixedBytes {
		return a, false
	}
	a.call, a.cookie = be.Uint64(b), cookie(b[8:])
	spans := int(b[askFixedBytes-1])
	b = b[askFixedBytes:]
	if spans > maxSpans || len(b) < 4*spans+2 {
		return a, false
	}
	wanted := 0
	for ; spans > 0; spans, b = spans-1, b[4:] {
		s := span{int(be.Uint16(b)), int(be.Uint16(b[2:]))}
		a.want, wanted = append(a.want, s), wanted+s.count
	}
	field := int(be.Uint16(b))
	length := field % (1 << partShift)
	a.part, a.more = field&^moreParts>>partShift, field&moreParts != 0
	if length > len(b)-2 || a.part >= maxParts || length == 0 && field != 0 || wanted > maxWindow {
		return a, false
	}
	if a.request, b = b[2:2+length], b[2+length:]; length == 0 {
		a.report = parseReport(b)
	} else if len(b) >= 2 && int(be.Uint16(b)) <= len(b)-2 {
		a.pass = b[2 : 2+be.Uint16(b)]
	}
	return a, true
}

// appendAnswer appends a sealed answer.
func (k *Keyring) appendAnswer(b []byte, pair cipher.AEAD, call uint64, a answer) []byte {
	start := len(b)
	b = k.appendNonce(be.AppendUint64(append(b, answerByte), call))
	b = append(append(b, byte(a.kind)), a.cookie[:]...)
	b = be.AppendUint32(be.AppendUint32(b, a.edition), uint32(a.length))
	b = append(be.AppendUint16(b, uint16(a.index)), a.data...)
	return seal(pair, b, start, answerClearBytes)
}

// parseAnswer parses what was sealed in an answer. The data aliases b.
func parseAnswer(b []byte) (a answer, ok bool) {
	if len(b) < answerFixedBytes {
		return a, false
	}
	a.kind, a.cookie, b = answerKind(b[0]), cookie(b[1:]), b[1+cookieBytes:]
	length := be.Uint32(b[4:])
	if a.kind >= answerKinds || length > uint32(MaxReplyBytes) {
		return a, false
	}
	a.edition, a.length, a.index, a.data = be.Uint32(b), int(length), int(be.Uint16(b[8:])), b[10:]
	switch a.kind {
	case again, wait:
		return a, true
	case parity:
		return a, hasParity(fragments(a.length)) && a.index < maxParities && len(a.data) == fragmentBytes
	}
	return a, a.index < fragments(a.length) && len(a.data) == min(fragmentBytes, a.length-a.index*fragmentBytes)
}

// seal encrypts, in place, the packet that starts at b[start], but for its first clear bytes.
func seal(pair cipher.AEAD, b []byte, start, clear int) []byte {
	end := start + clear
	return pair.Seal(b[:end], b[end-nonceBytes:end], b[end:], b[start:end-nonceBytes])
}

// open undoes seal, in place.
func open(pair cipher.AEAD, packet []byte, clear int) ([]byte, bool) {
	body, err := pair.Open(packet[clear:clear], packet[clear-nonceBytes:clear], packet[clear:], packet[:clear-nonceBytes])
	return body, err == nil
}
