package archive

import (
	"fmt"
	"io"
	"iter"
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

const (
	fanOut       = 1024
	maxBlobDepth = 5 // enough for any size that an int64 holds
)

// A blob refers to a string of bytes of any length. At depth 0 its chunk is those bytes.
// Above that, its chunk is a list of the blobs that make it up.
type blob struct {
	size  int64
	depth uint8
	ChunkID
}

func (b *blob) Code(c *codec.Coder) {
	c.Fixed(b.Space[:])
	(*firstBlob)(b).Code(c)
	c.Require(b.Space != Space{} && b.size > 0, "a blob without a space or without bytes")
}

// A firstBlob is a blob in the first format, which has no space and may be empty.
type firstBlob blob

func (b *firstBlob) Code(c *codec.Coder) {
	codec.Uint(c, &b.size)
	codec.Uint(c, &b.depth)
	b.Hash.Code(c)
	c.Require(b.depth <= maxBlobDepth, "blob too deep")
	c.Require(b.depth > 0 || b.size <= proof.MaxBlockBytes, "chunk too large")
}

// A list is the blobs that make up a larger one.
type list struct {
	parts []blob
	first bool // it is in the first format
}

func (l *list) Code(c *codec.Coder) {
	codec.ListFunc(c, &l.parts, fanOut, func(b *blob) {
		if l.first {
			(*firstBlob)(b).Code(c)
		} else {
			b.Code(c)
		}
	})
}

// parseList insists that the parts are smaller than the whole and add up to
// it, so that a reader always gets on.
func parseList(data []byte, whole blob) ([]blob, error) {
	l := list{first: whole.Space == Space{}}
	if err := codec.Decode(data, &l); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrFormat, err)
	}
	left := whole.size
	for _, part := range l.parts {
		if part.depth >= whole.depth || part.size == 0 || part.size > left {
			return nil, fmt.Errorf("%w: a part does not fit its blob", ErrFormat)
		}
		left -= part.size
	}
	if left != 0 {
		return nil, fmt.Errorf("%w: a blob lacks %d bytes", ErrFormat, left)
	}
	return l.parts, nil
}

// A sink stores a chunk and returns its blob. It must not keep the bytes.
// IsContent tells the bytes of files from lists and pages.
type sink func(chunk []byte, isContent bool) (blob, error)

// A blobWriter cuts a stream of any length into chunks, in about a MiB of memory.
type blobWriter struct {
	save    sink
	lead    int // so many bytes of each chunk come before those in which a cut is sought
	pending []byte
	levels  [maxBlobDepth + 1][]blob // finished blobs that have no parent yet
}

func (w *blobWriter) Write(p []byte) (int, error) {
	w.pending = append(w.pending, p...)
	return len(p), w.drain(proof.MaxBlockBytes)
}

// readFrom writes all that r has.
func (w *blobWriter) readFrom(r io.Reader) error {
	for {
		w.pending = slices.Grow(w.pending, min(len(w.pending)+1<<15, proof.MaxBlockBytes-len(w.pending)))
		n, err := r.Read(w.pending[len(w.pending):min(cap(w.pending), proof.MaxBlockBytes)])
		if w.pending = w.pending[:len(w.pending)+n]; err == io.EOF {
			return nil
		} else if err != nil {
			return err
		} else if err := w.drain(proof.MaxBlockBytes); err != nil {
			return err
		}
	}
}

// drain saves chunks while at least atLeast bytes are pending.
func (w *blobWriter) drain(atLeast int) error {
	for len(w.pending) >= atLeast {
		next := w.pending[:min(len(w.pending), proof.MaxBlockBytes)]
		n := min(w.lead, len(next))
		n += cut(next[n:])
		b, err := w.save(w.pending[:n], true)
		if err != nil {
			return err
		}
		w.pending = w.pending[:copy(w.pending, w.pending[n:])]
		if err := w.push(0, b); err != nil {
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
func (w *blobWriter) fold(level int) error {
	parts := w.levels[level]
	w.levels[level] = nil
	switch len(parts) {
	case 0:
		return nil
	case 1:
		return w.push(level+1, parts[0])
	}
	whole, err := w.save(codec.Encode(&list{parts: parts}), false)
	if err != nil {
		return err
	}
	whole.size, whole.depth = 0, uint8(level+1)
	for _, part := range parts {
		whole.size += part.size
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

// A source is where chunks come from: the network, or a receipt.
type source struct {
	// fetch returns the chunk of a blob, having checked it against its hash.
	fetch func(blob) ([]byte, error)
	// ahead is how many chunks may be fetched, concurrently, before they are needed.
	ahead int
	// cached says that fetch has a cache. Chunks then wait there, so that stalled readers hold no memory of their own.
	cached bool
	// used, if set, is given each chunk at the moment when a reader without ahead would have fetched it.
	used func([]byte) error
}

// start begins to fetch a chunk if s may, and returns a function that waits for it.
func (s source) start(b blob) func() ([]byte, error) {
	var data []byte
	var err error
	fetch := func() { data, err = s.fetch(b) }
	wait := fetch
	if s.ahead > 0 && s.cached {
		go s.fetch(b)
	} else if s.ahead > 0 {
		done := make(chan struct{})
		go func() { fetch(); close(done) }()
		wait = func() { <-done }
	}
	return func() ([]byte, error) {
		if wait(); err == nil && s.used != nil {
			err = s.used(data)
		}
		if err == nil && b.depth == 0 && int64(len(data)) != b.size {
			return nil, fmt.Errorf("%w: a chunk has %d bytes, not %d", ErrFormat, len(data), b.size)
		}
		return data, err
	}
}

func (s source) get(b blob) ([]byte, error) {
	s.ahead = 0
	return s.start(b)()
}

// each yields the chunks of blobs in order, fetching ahead. An error takes its chunk's place.
// It begins with one chunk ahead and adds one for each that it yields, so that the first need not share the line.
func (s source) each(blobs iter.Seq2[blob, error]) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		var queue []func() ([]byte, error)
		ahead := min(s.ahead, 1)
		for b, err := range blobs {
			if err != nil {
				queue = append(queue, func() ([]byte, error) { return nil, err })
				break
			}
			if queue = append(queue, s.start(b)); len(queue) > ahead {
				if !yield(queue[0]()) {
					return
				}
				queue, ahead = slices.Delete(queue, 0, 1), min(ahead+1, s.ahead)
			}
		}
		for _, wait := range queue {
			if !yield(wait()) {
				return
			}
		}
	}
}

// lists fetches the lists of one blob, and remembers the last at each depth.
type lists struct {
	source source
	last   [maxBlobDepth + 1]struct {
		of    blob
		parts []blob
	}
}

// parts returns the parts of b, and whether it had to fetch them.
func (l *lists) parts(b blob) (parts []blob, fetched bool, err error) {
	last := &l.last[b.depth]
	if last.of == b {
		return last.parts, false, nil
	}
	data, err := l.source.get(b)
	if err == nil {
		parts, err = parseList(data, b)
	}
	if err == nil {
		last.of, last.parts = b, parts
	}
	return parts, true, err
}

// leaf returns the chunk of b that holds the byte at offset, and where that chunk starts.
func (l *lists) leaf(b blob, offset int64) (leaf blob, start int64, err error) {
	for b.depth > 0 {
		parts, _, err := l.parts(b)
		if err != nil {
			return b, 0, err
		}
		for _, b = range parts {
			if offset < start+b.size {
				break
			}
			start += b.size
		}
	}
	return b, start, nil
}

// leaves yields the chunks of b that hold the bytes from one offset up to another, without fetching them.
func (l *lists) leaves(b blob, from, to int64) iter.Seq2[blob, error] {
	return func(yield func(blob, error) bool) {
		for from < to {
			leaf, start, err := l.leaf(b, from)
			if !yield(leaf, err) || err != nil {
				return
			}
			from = start + leaf.size
		}
	}
}

// skim fetches the lists that reading b would, in the same order. A few lists can
// name each other a trillion times, so it passes over those in skimmed, which have needed no fetch since the last.
func (l *lists) skim(b blob, skimmed map[blob]bool) error {
	if b.depth == 0 || skimmed[b] {
		return nil
	}
	parts, fetched, err := l.parts(b)
	skimmed[b] = true
	if fetched {
		clear(skimmed)
	}
	for i := 0; i < len(parts) && err == nil; i++ {
		err = l.skim(parts[i], skimmed)
	}
	return err
}

// read yields the bytes of b from one offset up to another, and fetches no chunk outside them.
// An error is the last thing that it yields.
func (s source) read(b blob, from, to int64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		if from >= to {
			return
		}
		l := lists{source: s}
		_, at, err := l.leaf(b, from)
		if err != nil {
			yield(nil, err)
			return
		}
		for data, err := range s.each(l.leaves(b, from, to)) {
			if err != nil {
				yield(nil, err)
				return
			}
			size := int64(len(data))
			if !yield(data[max(from-at, 0):min(to-at, size)], nil) {
				return
			}
			at += size
		}
	}
}
