package history

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"
)

// A history is a run of records, each a tag byte, a uvarint length and a body.
// Calls, of which there are millions, have the binary body of appendCall; the
// rest are JSON. A part begins with a version record and a Header, and nothing
// carries from one part to the next, so histories merge by concatenation.
type tag byte

const (
	tagVersion tag = 'V'
	tagHeader  tag = 'H'
	tagCall    tag = 'c'
	tagFault   tag = 'f'
	tagLiar    tag = 'l'
	tagCohort  tag = 'o'
	tagInject  tag = 'i'
	tagFinding tag = 'n'
	tagAccuse  tag = 'a'
	tagEvict   tag = 'e'
	tagBacklog tag = 'b'
	tagEnd     tag = 'E'

	version        = "lanternlab history 1"
	maxRecordBytes = 4 << 20 // room for a fault that names every peer of a large network
)

// ErrMalformed means that the input is not a history that this version reads.
var ErrMalformed = errors.New("malformed history")

func (Header) tag() tag     { return tagHeader }
func (Call) tag() tag       { return tagCall }
func (Fault) tag() tag      { return tagFault }
func (Liar) tag() tag       { return tagLiar }
func (Cohort) tag() tag     { return tagCohort }
func (Injection) tag() tag  { return tagInject }
func (Finding) tag() tag    { return tagFinding }
func (Accusation) tag() tag { return tagAccuse }
func (Eviction) tag() tag   { return tagEvict }
func (Backlog) tag() tag    { return tagBacklog }
func (End) tag() tag        { return tagEnd }

var decoders = map[tag]func([]byte) (Record, error){
	tagHeader:  decodeJSON[Header],
	tagCall:    decodeCall,
	tagFault:   decodeJSON[Fault],
	tagLiar:    decodeJSON[Liar],
	tagCohort:  decodeCohort,
	tagInject:  decodeJSON[Injection],
	tagFinding: decodeJSON[Finding],
	tagAccuse:  decodeJSON[Accusation],
	tagEvict:   decodeJSON[Eviction],
	tagBacklog: decodeJSON[Backlog],
	tagEnd:     decodeJSON[End],
}

func decodeJSON[R Record](body []byte) (Record, error) {
	var r R
	err := json.Unmarshal(body, &r)
	return r, err
}

func decodeCohort(body []byte) (Record, error) {
	r, err := decodeJSON[Cohort](body)
	if bits := r.(Cohort).Bits; bits < 0 || bits > 64 {
		return nil, fmt.Errorf("a prefix of %d bits", bits)
	}
	return r, err
}

func (c *Call) flags() [8]*bool {
	return [...]*bool{&c.Fresh, &c.Anchored, &c.Forked, &c.Verified, &c.Damaged, &c.Gap, &c.Aside, &c.Quorumless}
}

// appendCall writes op, outcome and flags in a byte each, four 64-bit ids, and
// the remaining fields as varints.
func appendCall(b []byte, c Call) []byte {
	var flags byte
	for i, set := range c.flags() {
		if *set {
			flags |= 1 << i
		}
	}
	b = append(b, byte(c.Op), byte(c.Outcome), flags)
	for _, id := range [...]Digest{Digest(c.Block), c.Content, c.Proposal, c.WriteID} {
		b = binary.BigEndian.AppendUint64(b, uint64(id))
	}
	for _, d := range [...]time.Duration{c.Due, c.Start - c.Due, c.End - c.Start} {
		b = binary.AppendVarint(b, int64(d))
	}
	for _, r := range [...]Revision{c.Want, c.Revision, c.Parent} {
		b = binary.AppendUvarint(binary.AppendUvarint(b, r.Term), r.Seq)
	}
	return binary.AppendUvarint(binary.AppendUvarint(b, uint64(c.Client)), uint64(c.Size))
}

func decodeCall(b []byte) (Record, error) {
	const fixedBytes = 3 + 4*8
	if len(b) < fixedBytes || Op(b[0]) >= numOps || Outcome(b[1]) >= numOutcomes {
		return nil, errors.New("not a call")
	}
	c := Call{
		Op: Op(b[0]), Outcome: Outcome(b[1]),
		Block: BlockOf(b[3:]), Content: DigestOf(b[11:]), Proposal: DigestOf(b[19:]), WriteID: DigestOf(b[27:]),
	}
	for i, set := range c.flags() {
		*set = b[2]&(1<<i) != 0
	}
	v := varints{rest: b[fixedBytes:]}
	c.Due = v.duration()
	c.Start = c.Due + v.duration()
	c.End = c.Start + v.duration()
	c.Want, c.Revision, c.Parent = v.revision(), v.revision(), v.revision()
	client, size := v.next(), v.next()
	if v.short || len(v.rest) > 0 || max(client, size) > math.MaxUint32 || c.End < c.Start {
		return nil, errors.New("not a call")
	}
	c.Client, c.Size = uint32(client), uint32(size)
	return c, nil
}

// varints reads a run of varints, and remembers if one was cut short.
type varints struct {
	rest  []byte
	short bool
}

func (v *varints) next() uint64 {
	x, n := binary.Uvarint(v.rest)
	v.skip(n)
	return x
}

func (v *varints) duration() time.Duration {
	x, n := binary.Varint(v.rest)
	v.skip(n)
	return time.Duration(x)
}

func (v *varints) revision() Revision { return Revision{Term: v.next(), Seq: v.next()} }

func (v *varints) skip(n int) {
	v.short = v.short || n <= 0
	v.rest = v.rest[max(n, 0):]
}
