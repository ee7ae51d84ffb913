package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/shelf"
	"lanternpost.org/lanternpost/proof"
)

var objectFormat = codec.Format{Name: "object", Magic: "LPO", Version: 1}

const (
	// maxInlineBytes is the most content that stands in an object's own block. A listing reads a thousand of those.
	maxInlineBytes = 16 << 10
	// MaxMetaBytes leaves an object's block no larger than a manifest.
	MaxMetaBytes = maxManifestBytes - maxInlineBytes - 256
)

// An Object is one string of bytes of any length, under a block that describes it. Its chunks are kept, checked and freed as a folder's are.
type Object struct {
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
	c.Bytes(&o.Meta, MaxMetaBytes)
	if codec.Optional(c, &o.chunks); o.chunks == nil {
		c.Bytes(&o.inline, maxInlineBytes)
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
	e := Entry{Path: "object", Size: o.Size(), packed: true, SHA256: sha256.Sum256(o.inline)}
	if o.chunks != nil {
		e = Entry{Path: e.Path, Size: e.Size, content: *o.chunks, undigested: true}
	}
	m := Manifest{Counts: Counts{Files: 1, Bytes: e.Size}, space: e.content.Space, isObject: true}
	m.root = &page{entries: []Entry{e}, keys: []string{sortKey(e.Path)}}
	return m, err
}

// ReadContent yields the bytes from one offset up to another, as [Folder.Read] does.
func (a *Archive) ReadContent(ctx context.Context, c Content, from, to int64) iter.Seq2[[]byte, error] {
	if c.chunks == nil {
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

// OpenForReceipt is [Archive.Open], but also takes an object, as s3/BUCKET/KEY. The result is then good only for its counts and its receipt.
func (a *Archive) OpenForReceipt(ctx context.Context, name string, o client.GetOptions) (*Folder, error) {
	f, err := a.openAs(ctx, a.BlockName(ctx, name), o, parseRoot)
	if err != nil {
		return nil, err
	}
	return f, a.heed(f.Block.Caveat(o))
}

// BlockName returns the name of the block that holds, or has held, the object s3/BUCKET/KEY.
// It returns any other name as it is, and also one that a block may have itself.
func (a *Archive) BlockName(ctx context.Context, name string) string {
	unwritten := func(name string) bool {
		_, err := a.get(ctx, a.blocks, name, client.GetOptions{NoBytes: true, WithDeleted: true})
		return errors.Is(err, client.ErrAbsent) || proof.CheckName(name) != nil
	}
	path, isShelved := strings.CutPrefix(name, shelf.Objects)
	if bucket, key, hasKey := strings.Cut(path, "/"); isShelved && hasKey && unwritten(name) {
		if object := shelf.Name(a.blocks.Collection(), shelf.ObjectStem(bucket, key)); !unwritten(object) {
			return object
		}
	}
	return name
}
