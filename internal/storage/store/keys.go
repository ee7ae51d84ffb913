package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"lanternpost.org/lanternpost/internal/storage/store/index"
	"lanternpost.org/lanternpost/internal/wire/fingerprint"
	"lanternpost.org/lanternpost/proof"
)

// A shelf is the first byte of a key in the index. Integers in keys are
// big-endian and of fixed width, so that keys sort as what they name does.
type shelf byte

const (
	headShelf      shelf = 'h' // block: head
	revisionShelf  shelf = 'r' // ref: row
	pendingShelf   shelf = 'p' // ref: row
	wantedShelf    shelf = 'w' // ref: nothing
	unstampedShelf shelf = 'u' // ref: nothing
	itemShelf      shelf = 't' // tag, ref: whether unanchored
	digestShelf    shelf = 'd' // span: summary
	shareShelf     shelf = 's' // shared id: share
	valueShelf     shelf = 'v' // shared id: its encoding
	noteShelf      shelf = 'n' // key: note
	stateShelf     shelf = 'x' // nothing: state
)

const refBytes = 32 + 8 + 8 + 32

func (sh shelf) key(rest []byte) []byte {
	return append(append(make([]byte, 0, 1+len(rest)), byte(sh)), rest...)
}

func (sh shelf) numberKey(n uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 1+8), byte(sh)), n)
}

func (sh shelf) refKey(r proof.Ref) []byte {
	return appendRef(append(make([]byte, 0, 1+refBytes), byte(sh)), r)
}

func appendRef(b []byte, r proof.Ref) []byte {
	b = binary.BigEndian.AppendUint64(append(b, r.Block[:]...), uint64(r.Revision.Term))
	return append(binary.BigEndian.AppendUint64(b, r.Revision.Seq), r.Hash[:]...)
}

// refOf returns the ref with which key ends.
func refOf(key []byte) proof.Ref {
	b := key[len(key)-refBytes:]
	revision := proof.Revision{Term: proof.Term(binary.BigEndian.Uint64(b[32:])), Seq: binary.BigEndian.Uint64(b[40:])}
	return proof.Ref{Block: proof.BlockID(b), Revision: revision, Hash: proof.Hash(b[48:])}
}

func itemKey(r proof.Ref) []byte {
	b := append(make([]byte, 0, 1+8+refBytes), byte(itemShelf))
	return appendRef(binary.BigEndian.AppendUint64(b, fingerprint.Tag(r)), r)
}

func digestKey(span proof.Prefix) []byte {
	return append(digestShelf.numberKey(span.Bits), span.Len)
}

func spanOf(key []byte) proof.Prefix {
	return proof.Prefix{Bits: binary.BigEndian.Uint64(key[1:]), Len: key[9]}
}

// startingWith returns the keys that start with prefix, whose first byte is a shelf.
func startingWith(prefix []byte) index.Range {
	last := len(prefix) - 1
	for prefix[last] == 0xff {
		last--
	}
	to := slices.Clone(prefix[:last+1])
	to[last]++
	return index.Range{From: prefix, To: to}
}

func (sh shelf) all() index.Range { return startingWith(sh.key(nil)) }

func (sh shelf) block(id proof.BlockID) index.Range { return startingWith(sh.key(id[:])) }

// revision returns the keys of every proposal at r's revision.
func (sh shelf) revision(r proof.Ref) index.Range {
	return startingWith(sh.refKey(r)[:1+refBytes-len(r.Hash)])
}

// below returns the keys of a block's revisions that are older than limit.
func (sh shelf) below(id proof.BlockID, limit proof.Revision) index.Range {
	return index.Range{From: sh.key(id[:]), To: sh.refKey(proof.Ref{Block: id, Revision: limit})}
}

// within returns the keys whose bits after the shelf start with p.
func (sh shelf) within(p proof.Prefix) index.Range {
	r := startingWith(sh.numberKey(p.Bits | ^uint64(0)>>p.Len))
	r.From = sh.numberKey(p.Bits)
	return r
}

// from leaves out of r the keys before key.
func from(r index.Range, key []byte) index.Range {
	if bytes.Compare(key, r.From) > 0 {
		r.From = key
	}
	return r
}

// successor returns the first key after key.
func successor(key []byte) []byte { return append(slices.Clip(key), 0) }

func reversed(r index.Range) index.Range {
	r.Reverse = true
	return r
}
