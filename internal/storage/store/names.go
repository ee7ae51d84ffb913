package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/btree"

	"lanternpost.org/lanternpost/proof"
)

// The index knows a block by its id, and only the log has its name. So the names of a collection are read from the log
// when somebody first lists it, and are then kept in order in memory, as far as they fit. A restart reads them again. See journal/catalogue.md.

var (
	// ErrIndexing reports that a collection's names are not all in order yet. Each call that fails so has taken that further.
	ErrIndexing = errors.New("the collection's names are still being put in order")
	// ErrTooManyNames reports a collection whose names do not fit in the memory that a store allows for them, while its disk has no room for the rest.
	ErrTooManyNames = errors.New("the collection has too many names here to list")
)

const (
	// maxNameMemory is for all collections together, since anybody may list any. It holds 1.5 million names of 40 bytes.
	maxNameMemory = 128 << 20
	// nameOverhead is about what a name takes beside its bytes.
	nameOverhead = 48
	// One step of indexing passes over at most headsPerStep blocks, and reads the names of at most namesPerStep.
	headsPerStep, namesPerStep = 8 * pageKeys, 512
	// longestStep ends one sooner on a slow disk. Its caller gives up after a few seconds, and repair and handovers wait behind it.
	longestStep = 250 * time.Millisecond
)

// A Named is a block with the newest revision of which the store has a proof.
type Named struct {
	Name string
	Top
	Deleted bool
}

// Names lists the proven blocks of a collection that are under span, and whose names begin with prefix and come after a name.
// They are in the order of their names' bytes. The list has every such block that was proven before the call, up to limit.
func (s *Store) Names(collection proof.Key, span proof.Prefix, prefix, after string, limit int) (list []Named, err error) {
	l, names, err := s.namesOf(collection)
	if names == nil {
		return nil, err
	}
	for n, err := range s.ascend(collection, l, names, max(prefix, after+"\x00")) {
		if err != nil {
			return nil, err
		} else if !strings.HasPrefix(n.name, prefix) {
			break
		} else if !span.Covers(proof.Prefix{Bits: n.idStart, Len: 64}) {
			continue
		}
		named, err := s.describe(proof.NewBlockID(collection, n.name), n.name)
		if err != nil {
			return nil, err
		} else if named.Newest.IsZero() {
			continue
		}
		if list = append(list, named); len(list) == limit {
			break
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

// namesOf returns a collection's list and a copy of its tree, or nil if it has none. They may include blocks that have been released since.
func (s *Store) namesOf(collection proof.Key) (*nameList, *btree.BTreeG[blockName], error) {
	if s.CollectionWeight(collection) == 0 {
		_, err := view(s, func() (none struct{}, _ error) { return none, nil }) // which fails if the store is down
		return nil, nil, err
	}
	l := s.names.open(collection)
	l.indexing.Lock()
	defer l.indexing.Unlock()
	if l.next != nil {
		if err := s.indexSome(collection, l); err != nil {
			return nil, nil, err
		}
	}
	// The lock keeps out a recovery, which drops every list.
	tree, err := view(s, func() (*btree.BTreeG[blockName], error) { return s.names.copyOf(collection, l) })
	return l, tree, err
}

// indexSome takes one step through the store's blocks. One that is proven after the list was opened is added by [nameLists.note].
func (s *Store) indexSome(collection proof.Key, l *nameList) error {
	var next []byte
	blocks, err := view(s, func() (blocks []proof.BlockID, _ error) {
		seen := 0
		next = nil
		for key, value := range s.index.Walk(from(headSpace.all(), l.next)) {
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
	if err != nil {
		return err
	}
	began := time.Now()
	for _, block := range blocks {
		if time.Since(began) > longestStep {
			next = headSpace.key(block[:])
			break
		}
		named, err := s.describe(block, "")
		if err != nil {
			return err
		} else if named.Name == "" {
			continue
		}
		if kept, err := s.indexName(collection, block, named.Name); err != nil {
			return err
		} else if !kept {
			break
		}
	}
	l.next = next
	return nil
}

type blockName struct {
	name    string
	idStart uint64
}

// A nameList is the names of one collection.
type nameList struct {
	indexing sync.Mutex // taken before any lock of the store
	next     []byte     // guarded by indexing: the key of the head to go on from, or nil once all have been seen

	// Guarded by the mutex of the nameLists.
	tree    *btree.BTreeG[blockName] // nil if there are too many
	bytes   int
	used    uint64
	spilled bool // some are in the index, and not in the tree
	listed  bool // it has been complete
}

// nameLists has the lists of the collections that were listed last. The zero value has none.
type nameLists struct {
	mu       sync.Mutex // taken after any lock of the store
	lists    map[proof.Key]*nameList
	bytes    int
	maxBytes int // zero means maxNameMemory
	uses     uint64
}

func (ls *nameLists) open(collection proof.Key) *nameList {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.lists == nil {
		ls.lists = make(map[proof.Key]*nameList)
	}
	l := ls.lists[collection]
	if l == nil {
		l = &nameList{next: headSpace.key(nil), tree: btree.NewG(32, func(a, b blockName) bool { return a.name < b.name })}
		ls.lists[collection] = l
	}
	ls.uses++
	l.used = ls.uses
	return l
}

// copyOf costs nothing, since the trees share their nodes until one is changed. The caller holds l.indexing.
func (ls *nameLists) copyOf(collection proof.Key, l *nameList) (*btree.BTreeG[blockName], error) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	switch {
	case ls.lists[collection] != l: // it has been dropped, and may have missed a write since
		return nil, ErrIndexing
	case l.tree == nil:
		l.next = nil
		return nil, ErrTooManyNames
	case l.next != nil:
		return nil, ErrIndexing
	}
	l.listed = true
	return l.tree.Clone(), nil
}

// hasSpilled fails if the list has been dropped, since the index may then lack its names.
func (ls *nameLists) hasSpilled(collection proof.Key, l *nameList) (bool, error) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.lists[collection] != l || l.tree == nil {
		return false, ErrIndexing
	}
	return l.spilled, nil
}

// An overflow says what becomes of a name for which there is no memory.
type overflow bool

const (
	evictNames overflow = false // other lists make way
	spillName  overflow = true  // the caller puts it in the index
)

// note adds a name to its collection's list, if one is kept. It reports whether the name is in memory.
func (ls *nameLists) note(collection proof.Key, block proof.BlockID, name string, whenFull overflow) (kept, fits bool) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l := ls.lists[collection]
	if l == nil || l.tree == nil {
		return false, false
	}
	n, size := blockName{name, binary.BigEndian.Uint64(block[:])}, len(name)+nameOverhead
	if whenFull == spillName && ls.bytes+size > ls.limit() && !l.tree.Has(n) {
		l.spilled = true
		return true, false
	}
	if _, had := l.tree.ReplaceOrInsert(n); !had {
		l.bytes += size
		ls.bytes += size
		ls.makeRoom(collection, l)
	}
	return l.tree != nil, true
}

func (ls *nameLists) limit() int { return cmp.Or(ls.maxBytes, maxNameMemory) }

// shrunk gives a collection that had too many names another try.
func (ls *nameLists) shrunk(collection proof.Key) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if l := ls.lists[collection]; l != nil && l.tree == nil {
		delete(ls.lists, collection)
	}
}

// makeRoom drops the lists that were used longest ago. If the one that has grown is too long by itself, it is marked so,
// unless it has been listed, and so may be long only for the names of blocks that have gone since.
func (ls *nameLists) makeRoom(owner proof.Key, grown *nameList) {
	for ls.bytes > ls.limit() {
		oldest, collection := grown, owner
		for key, l := range ls.lists {
			if l != grown && l.bytes > 0 && (oldest == grown || l.used < oldest.used) {
				oldest, collection = l, key
			}
		}
		ls.bytes -= oldest.bytes
		if oldest.tree, oldest.bytes = nil, 0; oldest != grown || grown.listed {
			delete(ls.lists, collection)
		}
	}
}

func (ls *nameLists) dropAll() {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.lists, ls.bytes = nil, 0
}
