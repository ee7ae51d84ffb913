package archive

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

const (
	fanOut       = 1024
	maxBlobDepth = 5 // enough for any size that an int64 holds
)

// A blob refers to a string of bytes.
type blob struct {
	size  int64
	depth uint8
	hash  proof.Hash
}

func (b *blob) Code(c *codec.Coder) {
	codec.Uint(c, &b.size)
	codec.Uint(c, &b.depth)
	b.hash.Code(c)
	c.Require(b.depth <= maxBlobDepth, "blob too deep")
	c.Require(b.depth > 0 || b.size <= proof.MaxBlockBytes, "chunk too large")
}

// parts is the blobs that make up a larger one.
type parts []blob

func (p *parts) Code(c *codec.Coder) { codec.List(c, (*[]blob)(p), fanOut) }

// parseParts insists that the parts are smaller than the whole and add up to
// it, so that a reader always gets on.
func parseParts(data []byte, whole blob) (parts, error) {
	var p parts
	if err := codec.Decode(data, &p); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrFormat, err)
	}
	left := whole.size
	for _, part := range p {
		if part.depth >= whole.depth || part.size == 0 || part.size > left {
			return nil, fmt.Errorf("%w: a part does not fit its blob", ErrFormat)
		}
		left -= part.size
	}
	if left != 0 {
		return nil, fmt.Errorf("%w: a blob lacks %d bytes", ErrFormat, left)
	}
	return p, nil
}

// A blobWriter cuts what is written to it into chunks, and passes them to save.
type blobWriter struct {
	save    func(chunk []byte, isList bool) (proof.Hash, error) // must not keep chunk
	pending []byte
	levels  [maxBlobDepth + 1]parts // finished blobs that have no parent yet
}

func (w *blobWriter) Write(p []byte) (int, error) {
	w.pending = append(w.pending, p...)
	return len(p), w.drain(proof.MaxBlockBytes)
}

// drain saves chunks while at least atLeast bytes are pending.
func (w *blobWriter) drain(atLeast int) error {
	for len(w.pending) >= atLeast {
		n := cut(w.pending)
		hash, err := w.save(w.pending[:n], false)
		if err != nil {
			return err
		}
		w.pending = w.pending[:copy(w.pending, w.pending[n:])]
		if err := w.push(0, blob{size: int64(n), hash: hash}); err != nil {
			return err
		}
	}
	return nil
}

func (w *blobWriter) push(level int, b blob) error {
	w.levels[level] = append(w.levels[level], b)
	if len(w.levels[level]) == fanOut {
		return w.fold(level)
	}
	return nil
}

// fold makes one blob of a level, and moves it up.
func (w *blobWriter) fold(level int) (err error) {
	list := w.levels[level]
	w.levels[level] = nil
	switch len(list) {
	case 0:
		return nil
	case 1:
		return w.push(level+1, list[0])
	}
	whole := blob{depth: uint8(level + 1)}
	for _, part := range list {
		whole.size += part.size
	}
	if whole.hash, err = w.save(codec.Encode(&list), true); err != nil {
		return err
	}
	return w.push(level+1, whole)
}

// finish returns the blob of all that was written, and makes w ready for another.
func (w *blobWriter) finish() (blob, error) {
	err := w.drain(1)
	for level := 0; level < maxBlobDepth && err == nil; level++ {
		err = w.fold(level)
	}
	top := w.levels[maxBlobDepth]
	w.levels[maxBlobDepth] = nil
	if err != nil || len(top) == 0 {
		return blob{}, err
	}
	return top[0], nil
}

// A source returns the chunk that has a hash, having checked it.
type source func(proof.Hash) ([]byte, error)

// A blobReader reads a blob from any offset, with one chunk for each depth in memory.
type blobReader struct {
	source source
	blob   blob
	offset int64

	lists [maxBlobDepth + 1]struct {
		of    blob
		parts parts
	}
	chunk      []byte
	chunkStart int64
}

// list returns the parts of b, and whether it had to fetch them.
func (r *blobReader) list(b blob) (p parts, fetched bool, err error) {
	list := &r.lists[b.depth]
	if list.of == b {
		return list.parts, false, nil
	}
	data, err := r.source(b.hash)
	if err == nil {
		p, err = parseParts(data, b)
	}
	if err == nil {
		list.of, list.parts = b, p
	}
	return p, true, err
}

// leaf returns the chunk that holds the byte at offset, and where that chunk starts.
func (r *blobReader) leaf(offset int64) (b blob, start int64, err error) {
	for b = r.blob; b.depth > 0; {
		p, _, err := r.list(b)
		if err != nil {
			return b, 0, err
		}
		for _, b = range p {
			if offset < start+b.size {
				break
			}
			start += b.size
		}
	}
	return b, start, nil
}

// skim fetches the lists that reading b would, in the same order. A few lists can
// name each other a trillion times, so it passes over those in skimmed, which have needed no fetch since the last.
func (r *blobReader) skim(b blob, skimmed map[blob]bool) error {
	if b.depth == 0 || skimmed[b] {
		return nil
	}
	p, fetched, err := r.list(b)
	skimmed[b] = true
	if fetched {
		clear(skimmed)
	}
	for i := 0; i < len(p) && err == nil; i++ {
		err = r.skim(p[i], skimmed)
	}
	return err
}

// eachLeaf calls f for every chunk of a blob in order, without fetching them.
func (s source) eachLeaf(b blob, f func(leaf blob, start int64) error) error {
	r := blobReader{source: s, blob: b}
	for offset := int64(0); offset < b.size; {
		leaf, _, err := r.leaf(offset)
		if err == nil {
			err = f(leaf, offset)
		}
		if err != nil {
			return err
		}
		offset += leaf.size
	}
	return nil
}

func (s source) fetch(leaf blob) ([]byte, error) {
	data, err := s(leaf.hash)
	if err == nil && int64(len(data)) != leaf.size {
		return nil, fmt.Errorf("%w: a chunk has %d bytes, not %d", ErrFormat, len(data), leaf.size)
	}
	return data, err
}

func (r *blobReader) Read(p []byte) (int, error) {
	if r.offset >= r.blob.size {
		return 0, io.EOF
	}
	if r.offset < r.chunkStart || r.offset-r.chunkStart >= int64(len(r.chunk)) {
		leaf, start, err := r.leaf(r.offset)
		if err != nil {
			return 0, err
		}
		if r.chunk, err = r.source.fetch(leaf); err != nil {
			return 0, err
		}
		r.chunkStart = start
	}
	n := copy(p, r.chunk[r.offset-r.chunkStart:])
	r.offset += int64(n)
	return n, nil
}

func (r *blobReader) Seek(offset int64, whence int) (int64, error) {
	switch whence {
	case io.SeekCurrent:
		offset += r.offset
	case io.SeekEnd:
		offset += r.blob.size
	}
	if offset < 0 {
		return 0, fs.ErrInvalid
	}
	r.offset = offset
	return offset, nil
}

// matches reports whether file holds exactly the bytes of b, by their hashes.
func (s source) matches(b blob, file fs.File) (bool, error) {
	if info, err := file.Stat(); err != nil || info.Size() != b.size {
		return false, err
	}
	differs := errors.New("differs")
	buf := make([]byte, min(b.size, proof.MaxBlockBytes))
	err := s.eachLeaf(b, func(leaf blob, _ int64) error {
		if _, err := io.ReadFull(file, buf[:leaf.size]); err != nil {
			return err
		}
		if proof.ContentRoot(buf[:leaf.size]) != leaf.hash {
			return differs
		}
		return nil
	})
	if err == differs {
		return false, nil
	}
	return err == nil, err
}
