package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

var (
	manifestFormat      = codec.Format{Name: "manifest", Magic: "LPA", Version: 2}
	firstManifestFormat = codec.Format{Name: "manifest", Magic: "LPA", Version: 1}
)

// maxManifestBytes is more than a header, four numbers and a blob can take.
const maxManifestBytes = 128

// A Manifest is one version of a folder. No walk of the folder goes beyond its counts.
type Manifest struct {
	Files           int64
	Bytes           int64 // in those files
	FoldersAndLinks int64 // Uncounted if the manifest is in the first format, which does not say
	top             blob
}

func (m *Manifest) Code(c *codec.Coder) {
	(*firstManifest)(m).Code(c)
	codec.Uint(c, &m.FoldersAndLinks)
}

// A firstManifest is a manifest in version 1 of the format.
type firstManifest Manifest

func (m *firstManifest) Code(c *codec.Coder) {
	codec.Uint(c, &m.Files)
	codec.Uint(c, &m.Bytes)
	m.top.Code(c)
}

// Top returns the entry of the folder itself, which has no name.
func (m *Manifest) Top() Entry { return Entry{Kind: Dir, content: m.top} }

func (m *Manifest) encode() []byte { return manifestFormat.Encode(m) }

func parseManifest(data []byte) (m Manifest, err error) {
	if bytes.HasPrefix(data, firstManifestFormat.Header()) {
		err = firstManifestFormat.Decode(data, (*firstManifest)(&m))
		m.FoldersAndLinks = Uncounted
	} else {
		err = manifestFormat.Decode(data, &m)
	}
	if err != nil {
		return m, fmt.Errorf("%w: %w", ErrFormat, err)
	}
	return m, nil
}

// IsManifest reports whether a block with these bytes is a folder.
func IsManifest(data []byte) bool {
	_, err := parseManifest(data)
	return err == nil
}

// A Folder is a manifest as the network holds it.
type Folder struct {
	Manifest
	Name  string
	Block *client.Block // the manifest's revision and proof

	archive *Archive
}

// Open returns the folder that was added under name. The options say which
// revision of its manifest will do.
func (a *Archive) Open(ctx context.Context, name string, o client.GetOptions) (*Folder, error) {
	block, err := a.get(ctx, name, o)
	if err != nil {
		return nil, err
	}
	m, err := parseManifest(block.Data)
	if err != nil {
		return nil, fmt.Errorf("%q: %w", name, err)
	}
	return &Folder{m, name, block, a}, nil
}

// Occupant returns the newest revision under a name, without its bytes, and whether it is a folder.
func (a *Archive) Occupant(ctx context.Context, name string) (b *client.Block, isFolder bool, err error) {
	if b, err = a.get(ctx, name, client.GetOptions{NoBytes: true}); err != nil || b.Size > maxManifestBytes {
		return b, false, err
	}
	if _, err = a.Open(ctx, name, client.GetOptions{Revision: b.Revision}); errors.Is(err, ErrFormat) {
		return b, false, nil
	}
	return b, err == nil, err
}

func (f *Folder) source(ctx context.Context) source {
	return func(hash proof.Hash) ([]byte, error) { return f.archive.chunk(ctx, hash, nil) }
}

// List yields the entries of dir in order of name. An error is the last thing it yields.
func (f *Folder) List(ctx context.Context, dir Entry) iter.Seq2[Entry, error] {
	return f.source(ctx).list(dir)
}

// Walk visits every entry with its slash-separated path, each folder before its contents.
func (f *Folder) Walk(ctx context.Context, visit func(path string, e Entry) error) error {
	return f.walk(ctx, walk{source: f.source(ctx), visit: visit})
}

func (f *Folder) walk(ctx context.Context, w walk) error {
	m, err := f.bounded(f.source(ctx))
	if err != nil {
		return err
	}
	return w.run(m)
}

// Lookup returns the entry at a slash-separated path, or client.ErrAbsent.
func (f *Folder) Lookup(ctx context.Context, path string) (Entry, error) {
	at := f.Top()
	for name := range strings.FieldsFuncSeq(path, func(r rune) bool { return r == '/' }) {
		dir := at
		at = Entry{}
		if dir.Kind == Dir {
			for e, err := range f.List(ctx, dir) {
				if err != nil {
					return Entry{}, err
				}
				at = e
				if e.Name >= name {
					break
				}
			}
		}
		if at.Name != name {
			return Entry{}, fmt.Errorf("%q in %q: %w", path, f.Name, client.ErrAbsent)
		}
	}
	return at, nil
}

// Reader returns the bytes of a file. It fetches only the chunks that are read.
func (f *Folder) Reader(ctx context.Context, file Entry) io.ReadSeeker {
	return &blobReader{source: f.source(ctx), blob: file.content}
}
