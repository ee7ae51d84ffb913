package archive

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"path"
	"strings"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

const (
	maxPathBytes   = 4096 // Linux's PATH_MAX, for an entry and for a link's target
	maxPackedBytes = proof.MaxBlockBytes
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

// An Entry is one file, folder or link in a stored folder.
type Entry struct {
	Path     string // from the top of the folder, with slashes; empty for the top itself
	Kind     Kind
	Perm     fs.FileMode // the nine permission bits
	Modified time.Time
	Size     int64  // of a file
	SHA256   Digest // of a file; zero in the first format, which did not keep it
	Target   string // of a link

	// A file is Size bytes of content, from offset on. Unless it is packed, that is all of them.
	// In the first format, a folder's content is its listing.
	content blob
	offset  int64
	packed  bool

	inline     string // all its bytes, if it stands for an object that has them in its own block
	undigested bool   // it stands for an object, whose parts may have come in any order
}

// A Digest is a SHA-256 hash.
type Digest [sha256.Size]byte

func (d Digest) String() string               { return hex.EncodeToString(d[:]) }
func (d Digest) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

func (e *Entry) Code(c *codec.Coder) {
	codePath(c, &e.Path)
	e.codeMode(c)
	e.codeTime(c)
	switch e.Kind {
	case Link:
		c.String(&e.Target, maxPathBytes)
	case File:
		c.Fixed(e.SHA256[:])
		if c.Bool(&e.packed); e.packed {
			codec.Uint(c, &e.Size)
			c.Require(e.Size <= maxPackedBytes, "a packed file is too large")
			c.Require(e.Size > 0 || e.SHA256 == sha256.Sum256(nil), "an empty file has another's hash")
		} else {
			e.content.Code(c)
			e.Size = e.content.size
		}
	}
}

func (e *Entry) codeMode(c *codec.Coder) {
	codec.Uint(c, &e.Kind)
	c.Require(e.Kind <= Link, "unknown kind of entry")
	e.codePerm(c)
}

func (e *Entry) codePerm(c *codec.Coder) {
	codec.Uint(c, &e.Perm)
	c.Require(e.Perm <= fs.ModePerm, "more than permissions in a mode")
}

func (e *Entry) codeTime(c *codec.Coder) {
	seconds, nanoseconds := uint64(e.Modified.Unix()), e.Modified.Nanosecond()
	codec.Uint(c, &seconds)
	codec.Uint(c, &nanoseconds)
	c.Require(nanoseconds < 1e9, "over a second of nanoseconds")
	e.Modified = time.Unix(int64(seconds), int64(nanoseconds))
}

func codePath(c *codec.Coder, p *string) {
	c.String(p, maxPathBytes)
	for name := range strings.SplitSeq(*p, "/") {
		requireName(c, name)
	}
}

func requireName(c *codec.Coder, name string) {
	c.Require(name != "" && name != "." && name != ".." && !strings.ContainsAny(name, "/\x00"), "a name that would leave its folder")
}

// Name returns the last part of e's path.
func (e Entry) Name() string { return path.Base(e.Path) }

// Tag returns a string that changes whenever a file's bytes do.
func (e Entry) Tag() string {
	if e.SHA256 == (Digest{}) {
		return e.content.Hash.String()
	}
	return e.SHA256.String()
}

// parent returns the path of the folder that holds a path.
func parent(path string) string { return path[:max(strings.LastIndexByte(path, '/'), 0)] }

// hasDigest reports whether e is in a format that keeps a file's SHA-256.
func (e Entry) hasDigest() bool { return e.packed || e.content.Space != Space{} && !e.undigested }

func (e Entry) errDigest() error {
	return fmt.Errorf("%w: %w: %q does not have its SHA-256", ErrFormat, proof.ErrContent, e.Path)
}

// file yields the bytes of e from one offset up to another. A packed file is always checked against
// its SHA-256. Any other is checked if all of it is read, before its last bytes are yielded.
func (s source) file(e Entry, from, to int64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		if e.inline != "" {
			yield([]byte(e.inline[from:max(from, to)]), nil)
			return
		}
		start, end := from, to
		if e.packed && from < to {
			start, end = 0, e.Size
		}
		hash, left := sha256.New(), end-start
		check := e.hasDigest() && left == e.Size
		for data, err := range s.read(e.content, e.offset+start, e.offset+end) {
			if left -= int64(len(data)); check && err == nil {
				if hash.Write(data); left == 0 && Digest(hash.Sum(nil)) != e.SHA256 {
					data, err = nil, e.errDigest()
				}
			}
			if e.packed && err == nil {
				data = data[from:to]
			}
			if !yield(data, err) || err != nil {
				return
			}
		}
	}
}

// matches reports whether file holds exactly the bytes of e, by their hashes.
func (s source) matches(e Entry, file fs.File) (bool, error) {
	if info, err := file.Stat(); err != nil || info.Size() != e.Size {
		return false, err
	}
	hash := sha256.New()
	if e.packed {
		_, err := io.CopyBuffer(hash, io.LimitReader(file, e.Size), make([]byte, max(min(e.Size, proof.MaxBlockBytes), 1)))
		return Digest(hash.Sum(nil)) == e.SHA256, err
	} else if right, err := s.matching(e, file, hash); err != nil || right < e.Size {
		return false, err
	}
	if e.hasDigest() && Digest(hash.Sum(nil)) != e.SHA256 {
		return false, e.errDigest()
	}
	return true, nil
}

// matching reads a file for as long as it has the chunks of e, which is not packed. It copies those, and returns their length.
func (s source) matching(e Entry, file io.Reader, to io.Writer) (right int64, _ error) {
	l, buf := lists{source: s}, make([]byte, min(e.Size, proof.MaxBlockBytes))
	for leaf, err := range l.leaves(e.content, 0, e.Size) {
		if err == nil {
			_, err = io.ReadFull(file, buf[:leaf.size])
		}
		if err != nil || proof.ContentRoot(buf[:leaf.size]) != leaf.Hash {
			return right, err
		} else if _, err := to.Write(buf[:leaf.size]); err != nil {
			return right, err
		}
		right += leaf.size
	}
	return right, nil
}
