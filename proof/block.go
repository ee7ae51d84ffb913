package proof

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"lukechampine.com/blake3"

	"lanternpost.org/lanternpost/internal/base/codec"
)

// Limits on a block.
const (
	MaxBlockBytes = 1 << 20
	MaxNameBytes  = 512
)

// ErrName reports a name that no block can have.
var ErrName = errors.New("bad block name")

// CheckName accepts any printable UTF-8 of 1 to MaxNameBytes bytes. A name is
// never a path: slashes and dots in it mean nothing.
func CheckName(name string) error {
	switch {
	case name == "" || len(name) > MaxNameBytes:
		return fmt.Errorf("%w: %d bytes, want 1 to %d", ErrName, len(name), MaxNameBytes)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl):
		return fmt.Errorf("%w: %q is not UTF-8 without control characters", ErrName, name)
	}
	return nil
}

// ContentRoot returns the BLAKE3 hash of data. It is the root of a Merkle tree,
// so a piece of a block can be checked without the rest.
func ContentRoot(data []byte) (root Hash) {
	if len(data) <= serialBytes {
		return blake3.Sum256(data)
	}
	h := hashers.Get().(*blake3.Hasher)
	defer hashers.Put(h)
	h.Reset()
	for part := range slices.Chunk(data, serialBytes) {
		h.Write(part)
	}
	h.Sum(root[:0])
	return root
}

// The library shares anything over serialBytes among goroutines, which costs CPU and, for a block, saves no time.
const serialBytes = 64 << 10

var hashers = sync.Pool{New: func() any { return blake3.New(len(Hash{}), nil) }}

// A BlockID places a block in the space that cohorts divide between them.
type BlockID [32]byte

// NewBlockID returns the id of a name in a collection.
func NewBlockID(collection Key, name string) BlockID {
	b := append(make([]byte, 0, 128), "lanternpost/block\x00"...)
	return sha256.Sum256(append(append(b, collection[:]...), name...))
}

func (b *BlockID) Code(c *codec.Coder)          { c.Fixed(b[:]) }
func (b BlockID) String() string                { return hex.EncodeToString(b[:]) }
func (b BlockID) Compare(o BlockID) int         { return bytes.Compare(b[:], o[:]) }
func (b BlockID) MarshalText() ([]byte, error)  { return hex.AppendEncode(nil, b[:]), nil }
func (b *BlockID) UnmarshalText(t []byte) error { return unhex(b[:], t) }

// Prefix returns the first n bits of b, for n up to 64.
func (b BlockID) Prefix(n uint8) Prefix {
	return Prefix{Bits: binary.BigEndian.Uint64(b[:]), Len: 64}.Truncate(n)
}

// MaxPrefixBits bounds how finely the id space is split between cohorts.
const MaxPrefixBits = 24

// A Prefix is the ids that start with the top Len bits of Bits.
// The other bits are zero, and the zero Prefix is every id.
type Prefix struct {
	Bits uint64
	Len  uint8
}

func (p *Prefix) Code(c *codec.Coder) {
	codec.Uint(c, &p.Len)
	c.Require(p.Len <= 64, "prefix too long")
	short := p.Bits >> (64 - p.Len)
	codec.Uint(c, &short)
	if bits := short << (64 - p.Len); bits != p.Bits {
		p.Bits = bits // only when decoding: others may be reading a value that is being encoded
	}
	c.Require(p.Bits>>(64-p.Len) == short, "bits beyond the prefix")
}

// Truncate returns the first n bits of p.
func (p Prefix) Truncate(n uint8) Prefix { return Prefix{p.Bits &^ (^uint64(0) >> n), n} }

// Contains reports whether id starts with p.
func (p Prefix) Contains(id BlockID) bool { return id.Prefix(p.Len) == p }

// Covers reports whether p contains every id that o does.
func (p Prefix) Covers(o Prefix) bool { return p.Len <= o.Len && o.Truncate(p.Len) == p }

// Overlaps reports whether some id is in both p and o.
func (p Prefix) Overlaps(o Prefix) bool { return p.Covers(o) || o.Covers(p) }

// Halves returns the two prefixes into which p splits.
func (p Prefix) Halves() (Prefix, Prefix) {
	return Prefix{p.Bits, p.Len + 1}, Prefix{p.Bits | 1<<(63-p.Len), p.Len + 1}
}

// Sibling returns the other half of the prefix that p is one half of.
func (p Prefix) Sibling() Prefix { return Prefix{p.Bits ^ 1<<(64-p.Len), p.Len} }

// First returns the lowest id in p.
func (p Prefix) First() (id BlockID) {
	binary.BigEndian.PutUint64(id[:], p.Bits)
	return id
}

// Next returns the id after the highest in p, and false if there is none.
func (p Prefix) Next() (BlockID, bool) {
	next := Prefix{Bits: p.Bits + 1<<(64-p.Len), Len: 64}
	return next.First(), next.Bits != 0
}

// Share returns the part of all ids that is in p, from 0 to 1.
func (p Prefix) Share() float64 { return math.Ldexp(1, -int(p.Len)) }

// Compare orders prefixes by their first id, the shorter first.
func (p Prefix) Compare(o Prefix) int {
	return cmp.Or(cmp.Compare(p.Bits, o.Bits), cmp.Compare(p.Len, o.Len))
}

// String returns the bits and a star, as in "0110*".
func (p Prefix) String() string { return fmt.Sprintf("%064b", p.Bits)[:p.Len] + "*" }

// A Term is the number of the epoch that issued a charter. The first is 1.
type Term uint64

// A Revision orders the writes to one block: by term, so that nothing an old
// cohort signs outranks a later one, then by seq. Zero means no revision.
type Revision struct {
	Term Term
	Seq  uint64
}

// ParseRevision parses the form "term.seq".
func ParseRevision(s string) (Revision, error) {
	left, right, _ := strings.Cut(s, ".")
	term, termErr := strconv.ParseUint(left, 10, 64)
	seq, seqErr := strconv.ParseUint(right, 10, 64)
	if termErr != nil || seqErr != nil {
		return Revision{}, fmt.Errorf("bad revision %q: want term.seq, such as 4.17", s)
	}
	return Revision{Term(term), seq}, nil
}

func (r *Revision) Code(c *codec.Coder) {
	codec.Uint(c, &r.Term)
	codec.Uint(c, &r.Seq)
}

// Compare returns -1, 0 or +1 as r is older than, equal to or newer than o.
func (r Revision) Compare(o Revision) int {
	return cmp.Or(cmp.Compare(r.Term, o.Term), cmp.Compare(r.Seq, o.Seq))
}

// After reports whether r is newer than o.
func (r Revision) After(o Revision) bool { return r.Compare(o) > 0 }

// Next returns the lowest revision that is after r.
func (r Revision) Next() Revision {
	if r.Seq++; r.Seq == 0 {
		r.Term++
	}
	return r
}

func (r Revision) IsZero() bool                 { return r == Revision{} }
func (r Revision) String() string               { return fmt.Sprintf("%d.%d", r.Term, r.Seq) }
func (r Revision) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

func (r *Revision) UnmarshalText(b []byte) (err error) {
	*r, err = ParseRevision(string(b))
	return err
}

// A Ref names one proposal, and so one commit whoever voted for it.
// The two sides of a fork differ only in Hash.
type Ref struct {
	Block    BlockID
	Revision Revision
	Hash     Hash // of the proposal
}

func (r *Ref) Code(c *codec.Coder) {
	r.Block.Code(c)
	r.Revision.Code(c)
	r.Hash.Code(c)
}

// IsZero reports whether r names no revision.
func (r Ref) IsZero() bool { return r.Revision.IsZero() }

func (r Ref) String() string { return fmt.Sprintf("%x@%v", r.Block[:6], r.Revision) }
