package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"lanternpost.org/lanternpost/internal/storage/store/index"
	"lanternpost.org/lanternpost/internal/wire/fingerprint"
	"lanternpost.org/lanternpost/proof"
)

// A keyspace is the first byte of a key in the index. Integers in keys are
// big-endian and of fixed width, so that keys sort as what they name does.
type keyspace byte

const (
	headSpace      keyspace = 'h' // block: head
	revisionSpace  keyspace = 'r' // ref: row
	pendingSpace   keyspace = 'p' // ref: row
	forfeitSpace   keyspace = 'f' // block and term, as a ref: forfeit
	pruningSpace   keyspace = 'o' // block: the key of the next revision that its order has yet to drop
	hidingSpace    keyspace = 'g' // ref of an order: a hiding
	erasedSpace    keyspace = 'e' // segment that has pruned bytes: 1
	nameSpace      keyspace = 'm' // collection and name: the first eight bytes of the block's id
	namedSpace     keyspace = 'l' // collection, or nothing for all: the key of the first head whose name may be missing
	wantedSpace    keyspace = 'w' // ref: nothing
	unstampedSpace keyspace = 'u' // ref: nothing
	itemSpace      keyspace = 't' // tag, ref: whether unanchored
	digestSpace    keyspace = 'd' // span: summary
	shareSpace     keyspace = 's' // shared id: share
	valueSpace     keyspace = 'v' // shared id: its encoding
	noteSpace      keyspace = 'n' // key: note
	stateSpace     keyspace = 'x' // nothing: state

	certificateSpace keyspace = 'c' // ref: the extent of its certificateRecord
	coveredSpace     keyspace = 'y' // nothing: the position in the log up to which the derived keys are complete

	// An index of version 6 may have keys that begin with 'k', which nothing reads.
)

const refBytes = 32 + 8 + 8 + 32

func (ks keyspace) key(rest []byte) []byte {
	return append(append(make([]byte, 0, 1+len(rest)), byte(ks)), rest...)
}

func (ks keyspace) numberKey(n uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 1+8), byte(ks)), n)
}

func (ks keyspace) refKey(r proof.Ref) []byte {
	return appendRef(append(make([]byte, 0, 1+refBytes), byte(ks)), r)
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
	b := append(make([]byte, 0, 1+8+refBytes), byte(itemSpace))
	return appendRef(binary.BigEndian.AppendUint64(b, fingerprint.Tag(r)), r)
}

func digestKey(span proof.Prefix) []byte {
	return append(digestSpace.numberKey(span.Bits), span.Len)
}

func spanOf(key []byte) proof.Prefix {
	return proof.Prefix{Bits: binary.BigEndian.Uint64(key[1:]), Len: key[9]}
}

// startingWith returns the keys that start with prefix, whose first byte is a keyspace.
func startingWith(prefix []byte) index.Range {
	last := len(prefix) - 1
	for prefix[last] == 0xff {
		last--
	}
	to := slices.Clone(prefix[:last+1])
	to[last]++
	return index.Range{From: prefix, To: to}
}

func (ks keyspace) all() index.Range { return startingWith(ks.key(nil)) }

func (ks keyspace) block(id proof.BlockID) index.Range { return startingWith(ks.key(id[:])) }

// revision returns the keys of every proposal at r's revision.
func (ks keyspace) revision(r proof.Ref) index.Range {
	return startingWith(ks.refKey(r)[:1+refBytes-len(r.Hash)])
}

// below returns the keys of a block's revisions that are older than limit.
func (ks keyspace) below(id proof.BlockID, limit proof.Revision) index.Range {
	return index.Range{From: ks.key(id[:]), To: ks.refKey(proof.Ref{Block: id, Revision: limit})}
}

// within returns the keys whose bits after the keyspace start with p.
func (ks keyspace) within(p proof.Prefix) index.Range {
	r := startingWith(ks.numberKey(p.Bits | ^uint64(0)>>p.Len))
	r.From = ks.numberKey(p.Bits)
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
