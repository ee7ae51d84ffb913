package seglog

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
)

const (
	// HeaderBytes is what the log adds to each record.
	HeaderBytes = markerBytes + 1 + 5*4
	// MaxPartBytes bounds a record's metadata, and its body.
	MaxPartBytes = 4 << 20

	markerBytes = 8
)

// A Kind tells the log's user what a record is. Zero is the log's own.
type Kind uint8

// A seal follows each sync, and holds the offset up to which it reached.
const kindSeal Kind = 0

// An Extent is a run of bytes in the log. The zero Extent is nowhere.
type Extent struct {
	Segment, Offset, Length uint32
	CRC                     uint32
}

func (e *Extent) Code(c *codec.Coder) {
	codec.Uint(c, &e.Segment)
	if e.Segment != 0 {
		codec.Uint(c, &e.Offset)
		codec.Uint(c, &e.Length)
		codec.Uint(c, &e.CRC)
	}
}

// IsZero reports whether e is nowhere.
func (e Extent) IsZero() bool { return e.Segment == 0 }

// Matches reports whether b has the checksum of what was written at e.
func (e Extent) Matches(b []byte) bool { return checksum(b) == e.CRC }

// A Place is where a record's parts are. Body is zero if it is empty or damaged.
type Place struct {
	Meta, Body Extent
	Spoilt     Extent // where the body should be, if Replay found it damaged or could not read it
	Rotten     bool   // Replay found some part of the record damaged
	Mended     bool   // it has put the metadata right, unless worse damage has passed for one byte
}

// A Position is the end of a record. The zero Position is the start of the log.
type Position struct {
	Segment uint32
	Offset  uint32
	Marker  uint64 // tells this log's segment from another's with the same number
}

func (p *Position) Code(c *codec.Coder) {
	codec.Uint(c, &p.Segment)
	codec.Uint(c, &p.Offset)
	codec.Uint(c, &p.Marker)
}

func (p Position) before(o Position) bool {
	return p.Segment < o.Segment || p.Segment == o.Segment && p.Offset < o.Offset
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// warmBytes fit in any processor's second cache.
const warmBytes = 64 << 10

// coldChecksum is checksum for bytes that may have left the processor's cache, as a block does while it waits for its proposal.
// The CRC reads three places at once, which the processor fails to fetch ahead. To scan each part in order first makes it three times as fast.
func coldChecksum(b []byte) (sum uint32) {
	for part := range slices.Chunk(b, warmBytes) {
		_ = bytes.Count(part, []byte{0})
		sum = crc32.Update(sum, castagnoli, part)
	}
	return sum
}

// maxMended bounds what [mend] is tried on, which keeps the chance that it takes worse damage for one byte under 1 in 4,000.
const maxMended = 4 << 10

// mend puts b right if one damaged byte explains why its checksum, begun from seed, is not sum.
//
// A CRC is linear: what a changed byte does to it depends only on the change, and on how many bytes follow.
func mend(b []byte, seed, sum uint32) bool {
	difference := crc32.Update(seed, castagnoli, b) ^ sum
	for change := 1; change < 256 && len(b) <= maxMended; change++ {
		effect := castagnoli[change]
		for i := len(b) - 1; i >= 0; i-- {
			if effect == difference {
				b[i] ^= byte(change)
				return true
			}
			effect = castagnoli[byte(effect)] ^ effect>>8
		}
	}
	return false
}

// A header starts a record. It has a fixed width, so that one damaged field
// cannot shift the others.
type header struct {
	kind               Kind
	metaBytes, metaCRC uint32
	bodyBytes, bodyCRC uint32
}

func (h header) recordBytes() uint32 { return HeaderBytes + h.metaBytes + h.bodyBytes }

// append encodes h for one position: a copy of it anywhere else does not parse.
func (h header) append(b []byte, at Position) []byte {
	start := len(b)
	b = append(binary.BigEndian.AppendUint64(b, at.Marker), byte(h.kind))
	for _, field := range [...]uint32{h.metaBytes, h.metaCRC, h.bodyBytes, h.bodyCRC} {
		b = binary.BigEndian.AppendUint32(b, field)
	}
	return binary.BigEndian.AppendUint32(b, crc32.Update(at.Offset, castagnoli, b[start:]))
}

func parseHeader(b []byte, at Position) (h header, ok bool) {
	if len(b) < HeaderBytes || binary.BigEndian.Uint64(b) != at.Marker {
		return h, false
	}
	field := func(i int) uint32 { return binary.BigEndian.Uint32(b[markerBytes+1+4*i:]) }
	h = header{Kind(b[markerBytes]), field(0), field(1), field(2), field(3)}
	return h, field(4) == crc32.Update(at.Offset, castagnoli, b[:HeaderBytes-4]) &&
		h.metaBytes <= MaxPartBytes && h.bodyBytes <= MaxPartBytes
}

// mendHeader is parseHeader for one that has a damaged byte.
func mendHeader(damaged []byte, at Position) (header, bool) {
	if len(damaged) < HeaderBytes {
		return header{}, false
	}
	b := bytes.Clone(damaged)
	fields, sum := b[:HeaderBytes-4], binary.BigEndian.Uint32(b[HeaderBytes-4:])
	actual := crc32.Update(at.Offset, castagnoli, fields)
	if difference := actual ^ sum; difference>>(bits.TrailingZeros32(difference)&^7) <= 0xff { // it is in the checksum itself
		binary.BigEndian.PutUint32(b[HeaderBytes-4:], actual)
	} else {
		mend(fields, at.Offset, sum)
	}
	return parseHeader(b, at)
}

func (h header) place(at Position) Place {
	p := Place{Meta: Extent{at.Segment, at.Offset + HeaderBytes, h.metaBytes, h.metaCRC}}
	if h.bodyBytes > 0 {
		p.Body = Extent{at.Segment, p.Meta.Offset + h.metaBytes, h.bodyBytes, h.bodyCRC}
	}
	return p
}
