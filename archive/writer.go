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
}

type openPage struct {
	page
	first string
	bytes int
	ended bool // it is saved only when another item comes, since the last page of the top level is the root
}

func newTreeWriter(save sink) *treeWriter {
	return &treeWriter{save: save, large: blobWriter{save: save}, levels: []*openPage{{}}}
}

// add writes an entry, with its content if it is a file. It fills in the file's size and hash.
func (w *treeWriter) add(e *Entry, content io.Reader) error {
	leaf, err := w.open(0)
	if err == nil && e.Kind == File {
		err = w.addContent(e, content)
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
	e.packed, e.Size, e.SHA256 = true, int64(n), sha256.Sum256(w.buffer[:n])
	w.pack = append(w.pack, w.buffer[:n]...)
	if lot := proof.ContentRoot([]byte(e.Path)); int(binary.BigEndian.Uint32(lot[maxPageLevel+1:])%meanPackBytes) < n || len(w.pack) >= fullPackBytes {
		return w.endPack()
	}
	return nil
}

func (w *treeWriter) endPack() error {
	if len(w.pack) == 0 {
		return nil
	}
	b, err := w.save(w.pack, true)
	leaf := w.levels[0]
	w.pack, leaf.packs, leaf.bytes = w.pack[:0], append(leaf.packs, b), leaf.bytes+len(codec.Encode(&b))
	return err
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
