package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/proof"
)

// Many proofs have the same charter, and many stamps the same anchor, so each
// is stored once. The index has a copy beside the log's, so that one flipped
// bit cannot take all of those proofs with it.

// A sharedID names a charter or an anchor by the start of its hash. Zero is none.
type sharedID uint64

func (ks keyspace) sharedKey(id sharedID) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), byte(ks)), uint64(id))
}

// A share counts the users of a shared value. In a replay they can come before
// its record. One with no users lasts until its segment is compacted.
type share struct {
	users  int64
	record seglog.Extent
}

func (sh *share) Code(c *codec.Coder) {
	codec.Uint(c, &sh.users)
	sh.record.Code(c)
}

// live returns the part of the log that sh needs.
func (sh share) live() seglog.Extent {
	if sh.users == 0 {
		return seglog.Extent{}
	}
	return sh.record
}

func (s *Store) share(id sharedID) (sh share) {
	s.decode(s.index.Get(shareSpace.sharedKey(id)), &sh)
	return sh
}

func (s *Store) editShare(id sharedID, edit func(*share)) {
	old := s.share(id)
	next := old
	edit(&next)
	s.moveRecord(old.live(), next.live())
	if next != (share{}) {
		s.index.Put(shareSpace.sharedKey(id), s.encode(&next))
		return
	}
	s.index.Delete(shareSpace.sharedKey(id))
	s.index.Delete(valueSpace.sharedKey(id))
	s.shared.Delete(id)
}

// moveShare notes that a row uses next in place of old.
func (s *Store) moveShare(old, next sharedID) {
	if old != 0 && old != next {
		s.editShare(old, func(sh *share) { sh.users-- })
	}
	if next != 0 && old != next {
		s.editShare(next, func(sh *share) { sh.users++ })
	}
}

// A sharedRecord is the encoding of a charter or an anchor.
type sharedRecord struct {
	id       sharedID
	encoding []byte
}

func (*sharedRecord) kind() seglog.Kind { return kindShared }

func (r *sharedRecord) Code(c *codec.Coder) {
	codec.Uint(c, &r.id)
	c.Bytes(&r.encoding, proof.MaxProofBytes)
}

func (r *sharedRecord) apply(s *Store, at seglog.Place) {
	s.editShare(r.id, func(sh *share) { sh.record = at.Meta })
	s.index.Put(valueSpace.sharedKey(r.id), bytes.Clone(r.encoding))
	s.shared.Delete(r.id)
}

// A sharedValue is a cached charter or anchor.
type sharedValue struct {
	encoding []byte
	decoded  codec.Value // nil until someone has needed it
}

func (s *Store) sharedValue(id sharedID) *sharedValue {
	v, ok := s.shared.Get(id)
	if !ok {
		if encoding := s.index.Get(valueSpace.sharedKey(id)); encoding != nil {
			v = &sharedValue{encoding: encoding}
			s.shared.Put(id, v)
		}
	}
	return v
}

// firstID returns the id that a value gets unless another has it.
func firstID(encoding []byte) sharedID {
	hash := sha256.Sum256(encoding)
	return sharedID(binary.BigEndian.Uint64(hash[:])>>1) + 1
}

// intern returns the id of a value, and stores it unless it is in use. The record of one that
// is not counts as garbage, so its segment may be gone, or about to go.
func (s *Store) intern(value codec.Value, reserve int64) (sharedID, error) {
	s.writer.scratch = codec.Append(s.writer.scratch[:0], value)
	encoding := s.writer.scratch
	// An id is short enough for a collision to be found, so compare, and move on if need be.
	for id := firstID(encoding); ; id++ {
		switch known := s.sharedValue(id); {
		case known == nil, bytes.Equal(known.encoding, encoding) && s.share(id).users == 0:
			return id, s.commit(&sharedRecord{id, bytes.Clone(encoding)}, nil, reserve)
		case bytes.Equal(known.encoding, encoding):
			return id, nil
		}
	}
}

// lookup returns a shared value that a row uses. It must not be changed.
func lookup[T any, P interface {
	*T
	codec.Value
}](s *Store, id sharedID) *T {
	v := s.sharedValue(id)
	if v == nil {
		s.index.Fail(fmt.Errorf("shared value %x is missing", id))
		return new(T)
	}
	decoded, ok := v.decoded.(P)
	if !ok {
		decoded = new(T)
		s.decode(v.encoding, decoded)
		s.addBridge(decoded)
		s.shared.Put(id, &sharedValue{v.encoding, decoded})
	}
	return decoded
}
