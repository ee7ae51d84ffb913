package archive

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"io"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// Packs and pages end after a path whose hash says so, and not after a fixed amount. Adding or changing
// a file then disturbs its own pack and page, and not all that follow. Readers depend on none of these figures.
const (
	// A larger file has chunks of its own, which it keeps when it is moved or its neighbours change.
	smallFileBytes = 128 << 10
	// A pack of text then compresses to what one request brings, and its proof adds only a few percent.
	meanPackBytes, fullPackBytes = 256 << 10, 512 << 10

	// A page ends at one item in pageOdds once it has its least size. Pages of entries are small, for a
	// browser that checks one file. Those above are wider, so that 20,000 files need only one level of chunks.
	leastLeafBytes, leastBranchBytes, fullPageBytes = 4 << 10, 16 << 10, 64 << 10
	pageOdds                                        = 64
)

// A treeWriter builds a folder from its entries, which must come in the order of their keys.
// It holds one pack, and one page for each level.
type treeWriter struct {
	Counts
	save   sink
	large  blobWriter
	pack   []byte
	levels []*openPage
	buffer [smallFileBytes + 1]byte

	// These are for files that need not be read.
	stamps *stamps
	reuse  func(stampedChunk) (blob, error) // stands in for save
	reread func(Entry, io.Writer) error     // gives a small file after all, if its pack has changed
	unread []Entry                          // in the pack, which has room for them at their offsets
	hashes []byte                           // of all the files in the pack
	cut    []stampedChunk                   // of the last file that was read
}

type openPage struct {
	page
	first string
	bytes int
	ended bool // it is saved only when another item comes, since the last page of the top level is the root
}

func newTreeWriter(save sink) *treeWriter {
	w := &treeWriter{save: save, levels: []*openPage{{}}}
	w.large.save = func(chunk []byte, isContent bool) (blob, error) {
		b, err := save(chunk, isContent)
		if isContent && w.stamps != nil {
			w.cut = append(w.cut, stampedChunk{b.size, b.Hash})
		}
		return b, err
	}
	return w
}

// add writes an entry, with its content if it is a file. It fills in the file's size and hash.
func (w *treeWriter) add(e *Entry, content io.Reader) error {
	w.cut = nil
	return w.enter(e, func() error { return w.addContent(e, content) })
}

// addStamped is add for a file whose size is set, and whose hashes a stamp has.
func (w *treeWriter) addStamped(e *Entry, s *stamp) error {
	return w.enter(e, func() (err error) {
		if e.SHA256 = s.SHA256; e.Size <= smallFileBytes {
			w.unread = append(w.unread, Entry{Path: e.Path, Size: e.Size, SHA256: e.SHA256, offset: int64(len(w.pack))})
			return w.addToPack(e, w.buffer[:e.Size])
		}
		for _, c := range s.Chunks {
			if b, err := w.reuse(c); err != nil {
				return err
			} else if err := w.large.push(0, b); err != nil {
				return err
			}
		}
		e.content, err = w.large.finish()
		return err
	})
}

func (w *treeWriter) enter(e *Entry, addContent func() error) error {
	leaf, err := w.open(0)
	if err == nil && e.Kind == File {
		err = addContent()
	}
	if err != nil {
		return err
	}
	w.Counts.add(*e, 1)
	leaf.entries = append(leaf.entries, *e)
	leaf.grow(e.Path, e)
	return nil
}

func (w *treeWriter) addContent(e *Entry, content io.Reader) error {
	n, err := io.ReadFull(content, w.buffer[:])
	if err == nil {
		hash := sha256.New()
		// Hiding the readers' WriteTo makes the copy use our buffer.
		all := struct{ io.Reader }{io.MultiReader(bytes.NewReader(bytes.Clone(w.buffer[:])), content)}
		if e.Size, err = io.CopyBuffer(io.MultiWriter(hash, &w.large), all, w.buffer[:]); err != nil {
			return err
		}
		e.SHA256 = Digest(hash.Sum(nil))
		e.content, err = w.large.finish()
		return err
	} else if err != io.EOF && err != io.ErrUnexpectedEOF {
		return err
	}
	e.Size, e.SHA256 = int64(n), sha256.Sum256(w.buffer[:n])
	return w.addToPack(e, w.buffer[:n])
}

func (w *treeWriter) addToPack(e *Entry, content []byte) error {
	e.packed, w.pack, w.hashes = true, append(w.pack, content...), append(w.hashes, e.SHA256[:]...)
	if lot := proof.ContentRoot([]byte(e.Path)); int(binary.BigEndian.Uint32(lot[maxPageLevel+1:])%meanPackBytes) < len(content) || len(w.pack) >= fullPackBytes {
		return w.endPack()
	}
	return nil
}

func (w *treeWriter) endPack() error {
	defer func() { w.unread, w.hashes = nil, w.hashes[:0] }()
	if len(w.pack) == 0 {
		return nil
	}
	b, err := w.savePack()
	leaf := w.levels[0]
	w.pack, leaf.packs, leaf.bytes = w.pack[:0], append(leaf.packs, b), leaf.bytes+len(codec.Encode(&b))
	return err
}

func (w *treeWriter) savePack() (blob, error) {
	if s := w.stamps.pack(w.hashes); s != nil {
		return w.reuse(s.Chunks[0])
	}
	for _, e := range w.unread {
		var content bytes.Buffer
		if err := w.reread(e, &content); err != nil {
			return blob{}, err
		} else if sha256.Sum256(content.Bytes()) != e.SHA256 {
			return blob{}, errChanged(e)
		}
		copy(w.pack[e.offset:], content.Bytes())
	}
	b, err := w.save(w.pack, true)
	w.stamps.note(stamp{Chunks: []stampedChunk{{b.size, b.Hash}}}, string(w.hashes))
	return b, err
}

// grow counts an item that has been appended to p, and decides whether it is the last.
func (p *openPage) grow(path string, item codec.Value) {
	if p.first == "" {
		p.first = path
	}
	least := leastLeafBytes
	if p.level > 0 {
		least = leastBranchBytes
	}
	p.bytes += len(codec.Encode(item))
	lot := proof.ContentRoot([]byte(path))
	p.ended = p.bytes >= least && lot[p.level]%pageOdds == 0 || p.bytes >= fullPageBytes || len(p.entries) == maxPageItems
}

// open returns the page at a level that takes the next item.
func (w *treeWriter) open(level int) (*openPage, error) {
	if level == len(w.levels) {
		w.levels = append(w.levels, &openPage{page: page{level: uint8(level)}})
	}
	if w.levels[level].ended {
		if err := w.flush(level); err != nil {
			return nil, err
		}
	}
	return w.levels[level], nil
}

// flush saves the page at a level, and enters it in the one above.
func (w *treeWriter) flush(level int) error {
	if level == 0 {
		if err := w.endPack(); err != nil {
			return err
		}
	}
	p := w.levels[level]
	w.levels[level] = &openPage{page: page{level: p.level}}
	b, err := w.save(codec.Encode(&p.page), false)
	if err != nil {
		return err
	}
	above, err := w.open(level + 1)
	if err == nil {
		ch := child{p.first, b}
		above.children = append(above.children, ch)
		above.grow(ch.first, &ch)
	}
	return err
}

// finish saves all that is left but the root, which it returns.
func (w *treeWriter) finish() (*page, error) {
	err := w.endPack()
	for level := 0; level < len(w.levels)-1 && err == nil; level++ {
		err = w.flush(level)
	}
	if err != nil {
		return nil, err
	}
	root := &w.levels[len(w.levels)-1].page
	return root, root.check()
}
