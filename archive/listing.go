package archive

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"strings"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
)

const (
	maxFileNameBytes = 1024
	maxTargetBytes   = 4096
	maxEntryBytes    = maxFileNameBytes + maxTargetBytes + 128
	maxNesting       = 512
)

// A Kind is what an entry is.
type Kind uint8

const (
	File Kind = iota
	Dir
	Link // symbolic; it is stored, and never followed
)

func (k Kind) String() string               { return [...]string{"file", "dir", "link"}[k] }
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// An Entry is one name in a stored folder.
type Entry struct {
	Name   string
	Kind   Kind
	Perm   fs.FileMode // the nine permission bits
	Target string      // of a link

	modified uint64 // Unix milliseconds, in two's complement
	content  blob   // a file's bytes or a folder's listing
}

func (e *Entry) Code(c *codec.Coder) {
	c.String(&e.Name, maxFileNameBytes)
	c.Require(e.Name != "" && e.Name != "." && e.Name != ".." && !strings.ContainsAny(e.Name, "/\x00"),
		"a name that would leave its folder")
	codec.Uint(c, &e.Kind)
	c.Require(e.Kind <= Link, "unknown kind of entry")
	codec.Uint(c, &e.Perm)
	c.Require(e.Perm <= fs.ModePerm, "more than permissions in a mode")
	codec.Uint(c, &e.modified)
	if e.Kind == Link {
		c.String(&e.Target, maxTargetBytes)
	} else {
		e.content.Code(c)
	}
}

// Modified returns when e had last been changed.
func (e Entry) Modified() time.Time { return time.UnixMilli(int64(e.modified)) }

// Size returns the length of a file, and zero for anything else.
func (e Entry) Size() int64 {
	if e.Kind != File {
		return 0
	}
	return e.content.size
}

// Digest returns a string that changes whenever e's content does.
func (e Entry) Digest() string { return e.content.hash.String() }

func writeFrame(w io.Writer, data []byte) error {
	_, err := w.Write(append(binary.AppendUvarint(nil, uint64(len(data))), data...))
	return err
}

// readFrame returns io.EOF only if the input ends before the frame begins.
func readFrame(r *bufio.Reader, limit int) ([]byte, error) {
	head, err := r.Peek(binary.MaxVarintLen32)
	if len(head) == 0 || err != nil && err != io.EOF {
		return nil, err
	}
	size, n := binary.Uvarint(head)
	if n <= 0 || size > uint64(limit) {
		return nil, fmt.Errorf("%w: a length is cut short or over %d", ErrFormat, limit)
	}
	r.Discard(n)
	data := make([]byte, size)
	if _, err = io.ReadFull(r, data); err == io.EOF || err == io.ErrUnexpectedEOF {
		return nil, fmt.Errorf("%w: cut short", ErrFormat)
	}
	return data, err
}

// list yields the entries of dir, and ends with an error if it meets one.
// Names must rise, so that none can be a link first and a folder afterwards.
func (s source) list(dir Entry) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		r := bufio.NewReader(&blobReader{source: s, blob: dir.content})
		for previous := ""; ; {
			e, err := readEntry(r, previous)
			if err == io.EOF || !yield(e, err) || err != nil {
				return
			}
			previous = e.Name
		}
	}
}

func readEntry(r *bufio.Reader, previous string) (Entry, error) {
	data, err := readFrame(r, maxEntryBytes)
	if err != nil {
		return Entry{}, err
	}
	var e Entry
	if err := codec.Decode(data, &e); err != nil {
		return Entry{}, fmt.Errorf("%w: %w", ErrFormat, err)
	}
	if e.Name <= previous {
		return Entry{}, fmt.Errorf("%w: %q is repeated or out of order", ErrFormat, e.Name)
	}
	return e, nil
}
