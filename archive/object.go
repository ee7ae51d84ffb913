package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"iter"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/manifest"
)

var objectFormat = codec.Format{Name: "object", Magic: manifest.ObjectMagic, Version: 1}

const (
	// MaxInlineBytes is the most content that stands in an object's own block. A listing reads a thousand of those.
	MaxInlineBytes = 16 << 10
	// MaxMetaBytes leaves an object's block no larger than a manifest.
	MaxMetaBytes = maxManifestBytes - MaxInlineBytes - MaxRemovals*len(VersionID{}) - 256
)

// An Object is one string of bytes of any length, under a block that describes it. Its chunks are kept, checked and freed as a folder's are.
type Object struct {
	ObjectHead
	Meta []byte // for its writer to fill
	Content
}

// Content is the bytes of an object, or a reference to them. It can be used only under the name that it was uploaded for.
type Content struct {
	inline []byte
	chunks *blob
}

// Size returns the number of bytes.
func (c Content) Size() int64 {
	if c.chunks != nil {
		return c.chunks.size
	}
	return int64(len(c.inline))
}

func (o *Object) Code(c *codec.Coder) {
	o.ObjectHead.Code(c)
	c.Bytes(&o.Meta, MaxMetaBytes)
	if codec.Optional(c, &o.chunks); o.chunks == nil {
		c.Bytes(&o.inline, MaxInlineBytes)
	}
}

// Encode returns the bytes of the object's block.
func (o *Object) Encode() []byte { return objectFormat.Encode(o) }

// ParseObject reads the bytes of a block as an object, or returns ErrFormat.
func ParseObject(data []byte) (o Object, err error) {
	if isNewer(objectFormat, data) {
		return o, ErrNewerFormat
	} else if err := objectFormat.Decode(data, &o); err != nil {
		return o, fmt.Errorf("%w: %w", ErrFormat, err)
	}
	return o, nil
}

// parseRoot is ParseManifest for any block that may name chunks. It takes an object for a folder with one file.
func parseRoot(data []byte) (Manifest, error) {
	if !bytes.HasPrefix(data, []byte(objectFormat.Magic)) {
		return ParseManifest(data)
	}
	o, err := ParseObject(data)
	e := Entry{Path: "object", Size: o.Size(), packed: true, SHA256: sha256.Sum256(o.inline), inline: string(o.inline)}
	if o.chunks != nil {
		e = Entry{Path: e.Path, Size: e.Size, content: *o.chunks, undigested: true}
	}
	e.Perm, e.Modified = 0o644, o.Date.Std()
	m := Manifest{Counts: Counts{Files: 1, Bytes: e.Size}, Date: o.Date, space: e.content.Space, isObject: true, isMarker: o.Marker}
	m.root = &page{entries: []Entry{e}, keys: []string{sortKey(e.Path)}}
	return m, err
}

// ReadContent yields the bytes from one offset up to another, as [Folder.Read] does.
func (a *Archive) ReadContent(ctx context.Context, c Content, from, to int64) iter.Seq2[[]byte, error] {
	if from < 0 || to < from || to > c.Size() {
		return func(yield func([]byte, error) bool) {
			yield(nil, fmt.Errorf("%w: bytes %d to %d are not within an object of %d", client.ErrBadInput, from, to, c.Size()))
		}
	} else if c.chunks == nil {
		return func(yield func([]byte, error) bool) { yield(c.inline[from:to], nil) }
	}
	s := (&Folder{archive: a}).source(ctx)
	s.ahead = objectChunksAhead
	return s.read(*c.chunks, from, to)
}

// WriteReceipt is [Folder.WriteReceipt] for a block that holds an object or a folder.
func (a *Archive) WriteReceipt(ctx context.Context, b *client.Block, w io.Writer) error {
	m, err := parseRoot(b.Data)
	if err != nil {
		return err
	}
	return (&Folder{Manifest: m, Block: b, archive: a}).WriteReceipt(ctx, w)
}
