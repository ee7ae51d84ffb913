package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/proof"
)

// The index has a key for the name of each proven block. One that an earlier release has made lacks those,
// so a collection's are read from the log when somebody first lists it. See journal/catalogue.md.

// ErrIndexing reports that a collection's names are not all in the index yet. Each call that fails so has taken that further.
var ErrIndexing = errors.New("the collection's names are still being put in order")

const (
	// One step of indexing passes over at most headsPerStep blocks, and reads the names of at most namesPerStep.
	headsPerStep, namesPerStep = 8 * pageKeys, 512
	// longestStep ends one sooner on a slow disk. Its caller gives up after a few seconds, and repair and handovers wait behind it.
	longestStep = 250 * time.Millisecond
	// tidiedPerStep takes a pass through a million names in about a day.
	tidiedPerStep = 16
	// maxUnsavedNames bounds the memory that listings can take, by way of an index that cannot be saved. Anybody can ask for one.
	maxUnsavedNames = 64 << 20
)

// allNamed is a value in namedSpace. It comes after the key of every head.
var allNamed = headSpace.all().To

func nameKey(collection proof.Key, name string) []byte {
	return append(nameSpace.key(collection[:]), name...)
}

func nameIn(key []byte) (proof.Key, string) {
	return proof.Key(key[1:]), string(key[1+len(proof.Key{}):])
}

// noteName is called before a new proof is entered under a head.
func (s *Store) noteName(h *head, block proof.BlockID, name string) {
	if s.state.usage.Revisions == 0 {
		s.index.Put(namedSpace.key(nil), allNamed)
	}
	if h.newest.IsZero() {
		s.index.Put(nameKey(h.collection, name), slices.Clone(block[:8]))
	}
	s.changed.add(changed{h.collection, name, block.Prefix(64)})
}

// A Named is a block with the newest revision of which the store has a proof.
type Named struct {
	Name string
	Top
	Deleted bool
}

// Names lists the proven blocks of a collection that are under span, and whose names begin with prefix and come after a name.
// They are in the order of their names' bytes. The list has every such block that was proven before the call, up to limit.
func (s *Store) Names(collection proof.Key, span proof.Prefix, prefix, after string, limit int) (list []Named, err error) {
	if err := s.indexNames(collection); err != nil {
		return nil, err
	}
	keys := startingWith(nameKey(collection, prefix))
	for next := nameKey(collection, after+"\x00"); next != nil && string(next) < string(keys.To) && (limit == 0 || len(list) < limit); {
		keys = from(keys, next)
		names, err := view(s, func() (names []string, _ error) {
			seen := 0
			next = nil
			for key, start := range s.index.Walk(keys) {
				if seen++; seen > pageKeys || limit > 0 && len(list)+len(names) == limit {
					next = slices.Clone(key)
					break
				} else if span.Covers(proof.Prefix{Bits: binary.BigEndian.Uint64(start), Len: 64}) {
					_, name := nameIn(key)
					names = append(names, name)
				}
			}
			return names, nil
		})
		if err != nil {
			return nil, err
		}
		some, err := s.describeAll(collection, names)
		if err != nil {
			return nil, err
		}
		list = append(list, some...)
	}
	return list, nil
}

// describeAll leaves out the blocks that have been released.
func (s *Store) describeAll(collection proof.Key, names []string) (list []Named, _ error) {
	for _, name := range names {
		if named, err := s.describe(proof.NewBlockID(collection, name), name); err != nil {
			return nil, err
		} else if !named.Newest.IsZero() {
			list = append(list, named)
		}
	}
	return list, nil
}

// describe returns the zero Named for a block that has no proof. It reads the log only for what the index
// cannot say: the name, unless that is given, and whether an empty revision is a tombstone.
func (s *Store) describe(block proof.BlockID, name string) (Named, error) {
	for tried := (proof.Ref{}); ; {
		top, err := s.Top(block)
		if err != nil || top.Newest.IsZero() {
			return Named{}, err
		} else if name != "" && top.Newest.Size > 0 {
			return Named{Name: name, Top: top}, nil
		}
		p, err := s.Proposal(top.Newest.Ref)
		if err == nil {
			return Named{p.Name, top, p.Deleted}, nil
		} else if gone := errors.Is(err, ErrNotFound) || errors.Is(err, ErrCorrupt); !gone || tried == top.Newest.Ref {
			return Named{}, err
		}
		tried = top.Newest.Ref // another revision may be the newest now
	}
}

// indexNames returns nil if the index has all of a collection's names. Otherwise it takes one step through the store's blocks.
func (s *Store) indexNames(collection proof.Key) error {
	var start, next []byte
	blocks, err := view(s, func() (blocks []proof.BlockID, _ error) {
		start, next = slices.Clone(s.index.Get(namedSpace.key(collection[:]))), allNamed
		if s.state.weight(collection) == 0 || s.index.Get(namedSpace.key(nil)) != nil || slices.Equal(start, allNamed) {
			start = allNamed
			return nil, nil
		}
		seen := 0
		for key, value := range s.index.Walk(from(headSpace.all(), start)) {
			if seen++; seen > headsPerStep || len(blocks) == namesPerStep {
				next = slices.Clone(key)
				break
			}
			var h head
			if s.decode(value, &h); h.collection == collection {
				blocks = append(blocks, proof.BlockID(key[1:]))
			}
		}
		return blocks, nil
	})
	if err != nil || slices.Equal(start, allNamed) {
		return err
	}
	var names []string
	began := time.Now()
	for _, block := range blocks {
		if time.Since(began) > longestStep {
			next = headSpace.key(block[:])
			break
		}
		named, err := s.describe(block, "")
		if err != nil {
			return err
		}
		names = append(names, named.Name)
	}
	// This writes no record. The names and the place to go on from are saved with the index, and lost together.
	err = s.update(func() error {
		if s.index.UnsavedBytes() > maxUnsavedNames && s.writer.backlog > 0 {
			return fmt.Errorf("%w: it cannot save the names that it has put in order", ErrFull)
		}
		s.change(func() {
			for i, name := range names {
				if name != "" {
					s.index.Put(nameKey(collection, name), slices.Clone(blocks[i][:8]))
				}
			}
			if key := namedSpace.key(collection[:]); slices.Equal(s.index.Get(key), start) {
				s.index.Put(key, next)
			} else {
				next = nil // another call has been quicker, or the index has been loaded again
			}
		})
		return nil
	})
	if err == nil && !slices.Equal(next, allNamed) {
		return ErrIndexing
	}
	return err
}

// tidyNames goes on with a pass that drops the names of released blocks. A release does not know its block's name, and only asks for a pass.
func (s *Store) tidyNames() error {
	m := &s.maintenance
	if m.tidying == nil && !s.released.Swap(false) {
		return nil
	}
	keys, err := guarded(s, s.mu.RLocker(), func() (keys [][]byte, _ error) {
		keys, m.tidying = s.page(from(nameSpace.all(), m.tidying), func(_, _ []byte) bool { return true })
		return keys, nil
	})
	// Each look may be a read of the disk, so writers are let in between them, and they are few.
	if len(keys) > tidiedPerStep {
		keys, m.tidying = keys[:tidiedPerStep], keys[tidiedPerStep]
	}
	for i := 0; i < len(keys) && err == nil; i++ {
		err = s.step(func() error {
			if block := proof.NewBlockID(nameIn(keys[i])); s.index.Get(headSpace.key(block[:])) == nil && s.index.Err() == nil {
				s.change(func() { s.index.Delete(keys[i]) })
			}
			return nil
		})
	}
	return err
}
