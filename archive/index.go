package archive

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"path"
	"strings"

	"lanternpost.org/lanternpost/internal/base/codec"
)

const (
	maxPageBytes = 128 << 10
	maxPageItems = 4096
	maxPageLevel = 7
)

// sortKey returns a string by whose bytes the index is sorted. The entries of one folder
// lie together in order of name, and after them everything below each of its subfolders in turn.
func sortKey(path string) string {
	dir := parent(path)
	return keyPrefix(dir) + "\x00" + strings.TrimPrefix(path[len(dir):], "/")
}

// keyPrefix returns what the keys of everything below a folder begin with.
func keyPrefix(dir string) string {
	if dir == "" {
		return ""
	}
	return strings.ReplaceAll(dir, "/", "\x00") + "\x00"
}

// A span is the keys from one up to another. If to is empty, it has no end.
type span struct{ from, to string }

// prefixed returns the keys with a prefix, which is empty or ends in a zero byte.
func prefixed(prefix string) span {
	if prefix == "" {
		return span{}
	}
	return span{prefix, prefix[:len(prefix)-1] + "\x01"}
}

func (s span) endsAfter(key string) bool { return s.to == "" || key < s.to }
func (s span) has(key string) bool       { return key >= s.from && s.endsAfter(key) }
func (s span) overlaps(o span) bool      { return s.endsAfter(o.from) && o.endsAfter(s.from) }

// A page is a node of the index. At level 0 it has entries, and the packs that hold their small files.
type page struct {
	level    uint8
	packs    []blob
	entries  []Entry
	children []child

	keys []string // of the entries or children, once the page is checked
}

// A child is a page of the next level down, with the first path in it.
type child struct {
	first string
	page  blob
}

func (ch *child) Code(c *codec.Coder) {
	codePath(c, &ch.first)
	ch.page.Code(c)
	c.Require(ch.page.depth == 0 && ch.page.size <= maxPageBytes, "a page is too large")
}

func (p *page) Code(c *codec.Coder) {
	codec.Uint(c, &p.level)
	c.Require(p.level <= maxPageLevel, "index too deep")
	if p.level > 0 {
		codec.List(c, &p.children, maxPageItems)
		c.Require(len(p.children) > 0, "a page without children")
	} else {
		codec.List(c, &p.packs, maxPageItems)
		codec.List(c, &p.entries, maxPageItems)
	}
}

// check finishes a page that has been decoded. Its keys must rise, and its packed files must fill
// its packs exactly, so that no byte is fetched which the manifest's count does not admit to.
func (p *page) check() error {
	p.keys = make([]string, 0, len(p.children)+len(p.entries))
	for _, ch := range p.children {
		p.keys = append(p.keys, sortKey(ch.first))
	}
	packs, offset := p.packs, int64(0)
	for i := range p.entries {
		e := &p.entries[i]
		p.keys = append(p.keys, sortKey(e.Path))
		if !e.packed || e.Size == 0 {
			continue
		}
		if len(packs) == 0 || packs[0].depth > 0 || offset+e.Size > packs[0].size {
			return fmt.Errorf("%w: %q does not fit its pack", ErrFormat, e.Path)
		}
		e.content, e.offset = packs[0], offset
		if offset += e.Size; offset == packs[0].size {
			packs, offset = packs[1:], 0
		}
	}
	if len(packs) > 0 {
		return fmt.Errorf("%w: a pack has bytes that belong to no file", ErrFormat)
	}
	for i := 1; i < len(p.keys); i++ {
		if p.keys[i] <= p.keys[i-1] {
			return fmt.Errorf("%w: a path is repeated or out of order", ErrFormat)
		}
	}
	return nil
}

// parsePage insists that a page keeps to the keys that its parent gives it. So a search finds
// what a walk would, a path has one meaning, and no page can appear in an index twice.
func parsePage(data []byte, level uint8, bounds span) (*page, error) {
	p := new(page)
	if err := codec.Decode(data, p); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrFormat, err)
	}
	if err := p.check(); err != nil {
		return nil, err
	}
	if p.level != level || len(p.keys) == 0 || p.keys[0] != bounds.from || !bounds.has(p.keys[len(p.keys)-1]) {
		return nil, fmt.Errorf("%w: a page does not fit its place in the index", ErrFormat)
	}
	return p, nil
}

// scan visits the entries at or below p whose keys are wanted. The page's own keys end before to.
func (w walk) scan(p *page, to string, want span) error {
	for i, e := range p.entries {
		if want.has(p.keys[i]) {
			if err := w.visit(e); err != nil {
				return err
			}
		}
	}
	bounds := func(i int) span {
		if i+1 < len(p.keys) {
			return span{p.keys[i], p.keys[i+1]}
		}
		return span{p.keys[i], to}
	}
	var wanted []int
	for i := range p.children {
		if bounds(i).overlaps(want) && (w.passOver == nil || !w.passOver(p.children[i].page)) {
			wanted = append(wanted, i)
		}
	}
	blobs := func(yield func(blob, error) bool) {
		for _, i := range wanted {
			if !yield(p.children[i].page, nil) {
				return
			}
		}
	}
	n := 0
	for data, err := range w.source.each(blobs) {
		i := wanted[n]
		n++
		if w.met != nil {
			w.met(parent(p.children[i].first), p.children[i].page)
		}
		var below *page
		if err == nil {
			below, err = parsePage(data, p.level-1, bounds(i))
		}
		if err == nil {
			err = w.scan(below, bounds(i).to, want)
		} else if w.unlisted != nil {
			err = w.unlisted(w.foldersIn(p.children[i], bounds(i), want), err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// foldersIn yields the wanted folders that may have entries in a page that cannot be read.
// One whose own entry is missing too is not known, but a folder above it is yielded.
func (w walk) foldersIn(ch child, bounds, want span) iter.Seq[string] {
	return func(yield func(string) bool) {
		w.ahead.skipTo(bounds.from)
		if first := parent(ch.first); want.has(bounds.from) && w.ahead.isNew(first) && !yield(first) {
			return
		}
		for dir, ok := w.ahead.next(bounds); ok; dir, ok = w.ahead.next(bounds) {
			if w.met != nil {
				w.met(dir, ch.page)
			}
			if w.ahead.isNew(dir) && !yield(dir) {
				return
			}
		}
	}
}

// An agenda has the folders that a walk has seen, and whose entries it has yet to reach.
// It keeps names, since a few stored bytes can stand for a very long path.
type agenda struct {
	levels []agendaLevel // those of the last come first in the index
	named  *string       // the folder that was last found to lack entries
}

type agendaLevel struct {
	in    string
	names []string
}

func (a *agenda) add(dir Entry) {
	if in, n := parent(dir.Path), len(a.levels); n == 0 || a.levels[n-1].in != in {
		a.levels = append(a.levels, agendaLevel{in: in})
	}
	last := &a.levels[len(a.levels)-1]
	last.names = append(last.names, strings.Clone(dir.Path[strings.LastIndexByte(dir.Path, '/')+1:]))
}

// next takes off the first folder, if its entries would begin before s ends.
func (a *agenda) next(s span) (dir string, ok bool) {
	if len(a.levels) == 0 {
		return "", false
	}
	last := &a.levels[len(a.levels)-1]
	if dir = path.Join(last.in, last.names[0]); !s.endsAfter(keyPrefix(dir) + "\x00") {
		return "", false
	}
	if last.names = last.names[1:]; len(last.names) == 0 {
		a.levels = a.levels[:len(a.levels)-1]
	}
	return dir, true
}

func (a *agenda) skipTo(key string) {
	for more := true; more; {
		_, more = a.next(span{to: key})
	}
}

// isNew keeps a folder whose entries fill several pages from being named for each.
func (a *agenda) isNew(dir string) bool {
	last := a.named
	a.named = &dir
	return last == nil || *last != dir
}

// A walk visits the entries of a folder in either format, each folder before its contents.
type walk struct {
	source source
	visit  func(Entry) error
	// met, if set, is told of each page or listing, with the folder whose entries it begins with.
	// It is told of a page that cannot be read again for each further folder that may have entries in it.
	met func(dir string, b blob)
	// unlisted, if set, is told of one that cannot be read, with the folders that may lack entries for that. The walk goes on if it returns nil.
	unlisted func(dirs iter.Seq[string], err error) error
	// passOver, if set, says which pages a scan leaves out, with all below them.
	passOver func(page blob) bool

	ahead *agenda // kept only for unlisted
	held  int64   // for the listings above this one, in the first format
}

// A pathKey stands for a path in a set, which a stranger's long paths would otherwise make large.
type pathKey [sha256.Size]byte

func keyOf(path string) pathKey { return sha256.Sum256([]byte(path)) }

var errCounts = fmt.Errorf("%w: it does not have what its manifest says", ErrFormat)

// below visits everything below dir. It stops at the first file, byte, folder or link that is more than m admits to.
func (w walk) below(m *Manifest, dir Entry) error {
	left, visit, unlisted := m.Counts, w.visit, w.unlisted
	// These are the folders whose entries are yet to come, and the one whose entries are coming.
	awaited, current, whole := make(map[pathKey]bool), dir.Path, true
	w.visit = func(e Entry) error {
		if left.add(e, -1); left.Files < 0 || left.Bytes < 0 || left.FoldersAndLinks < 0 {
			return errCounts
		}
		if m.root == nil {
			return visit(e)
		}
		if in := parent(e.Path); in != current {
			if !awaited[keyOf(in)] && whole {
				return fmt.Errorf("%w: %q is not in a folder", ErrFormat, e.Path)
			}
			delete(awaited, keyOf(in))
			current = in
		}
		if e.Kind == Dir {
			if awaited[keyOf(e.Path)] = true; w.ahead != nil {
				w.ahead.skipTo(sortKey(e.Path))
				w.ahead.add(e)
			}
		}
		return visit(e)
	}
	if unlisted != nil {
		w.unlisted = func(dirs iter.Seq[string], err error) error { whole = false; return unlisted(dirs, err) }
		w.ahead = new(agenda)
		w.ahead.add(dir)
	}
	if m.root == nil {
		return w.belowFirst(dir)
	}
	err := w.scan(m.root, "", prefixed(keyPrefix(dir.Path)))
	if err == nil && whole && dir.Path == "" && left != (Counts{}) {
		return errCounts
	}
	return err
}

// errEnough ends a walk whose caller has what it wanted.
var errEnough = errors.New("enough")
