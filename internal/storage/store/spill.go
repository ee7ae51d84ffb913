package store

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/google/btree"

	"lanternpost.org/lanternpost/proof"
)

// Names for which there is no more memory spill into the index, so that no listing pushes out another's names.
// Only a list in memory says that it is complete. So a restart trusts none of these keys, and earlier releases may ignore them.

func spillKey(collection proof.Key, name string) []byte {
	return append(spillSpace.key(collection[:]), name...)
}

// noteName adds a name to its collection's list, for a caller that may change the index. It reports false if no such list is kept.
func (s *Store) noteName(collection proof.Key, block proof.BlockID, name string) bool {
	// Anybody can list, and must neither fill the disk, nor the memory by way of an index that cannot be saved.
	w, whenFull := &s.writer, evictNames
	if w.refused == nil && w.backlog == 0 && w.room >= 2*w.leastRoom() {
		whenFull = spillName
	}
	kept, fits := s.names.note(collection, block, name, whenFull)
	if kept && !fits {
		key := spillKey(collection, name)
		s.index.Put(key, slices.Clone(block[:8]))
		s.index.Put(spilledSpace.key(block[:]), key)
	}
	return kept
}

// indexName is noteName for a caller that holds no lock. While there is memory, it waits for no writer.
func (s *Store) indexName(collection proof.Key, block proof.BlockID, name string) (kept bool, err error) {
	kept, fits := s.names.note(collection, block, name, spillName)
	if kept && !fits {
		err = s.update(func() error {
			if !s.head(block).newest.IsZero() { // or nothing would delete the keys
				s.change(func() { kept = s.noteName(collection, block, name) })
			}
			return nil
		})
	}
	return kept, err
}

// forgetName is for a block that has left the store.
func (s *Store) forgetName(collection proof.Key, block proof.BlockID) {
	s.names.shrunk(collection)
	if key := s.index.Get(spilledSpace.key(block[:])); key != nil {
		s.index.Delete(key)
		s.index.Delete(spilledSpace.key(block[:]))
	}
}

// ascend yields a list's names in order, from the given one on: those of a copy of its tree, and those that have spilled.
func (s *Store) ascend(collection proof.Key, l *nameList, tree *btree.BTreeG[blockName], first string) iter.Seq2[blockName, error] {
	return func(yield func(blockName, error) bool) {
		for more := true; more; {
			page, err := s.spilledNames(collection, l, first)
			if err != nil {
				yield(blockName{}, err)
				return
			}
			merged, next := tree.Clone(), ""
			for _, n := range page {
				merged.ReplaceOrInsert(n)
			}
			if more = len(page) == pageKeys; more {
				next = page[pageKeys-1].name + "\x00"
			}
			merged.AscendGreaterOrEqual(blockName{name: first}, func(n blockName) bool {
				if next != "" && n.name >= next {
					return false
				}
				wanted := yield(n, nil)
				more = more && wanted
				return wanted
			})
			first = next
		}
	}
}

// spilledNames returns up to pageKeys of them.
func (s *Store) spilledNames(collection proof.Key, l *nameList, first string) ([]blockName, error) {
	return view(s, func() (page []blockName, _ error) {
		if spilled, err := s.names.hasSpilled(collection, l); !spilled {
			return nil, err
		}
		for key, value := range s.index.Walk(from(startingWith(spillKey(collection, "")), spillKey(collection, first))) {
			if page = append(page, blockName{string(key[1+len(collection):]), binary.BigEndian.Uint64(value)}); len(page) == pageKeys {
				break
			}
		}
		return page, nil
	})
}
