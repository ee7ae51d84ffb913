package archive

import (
	"context"
	"fmt"
	"io"
	"iter"
	"strings"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

var manifestFormat = codec.Format{Name: "manifest", Magic: "LPA", Version: 1}

// A Manifest is one version of a folder.
type Manifest struct {
	Files int64 // not counting folders and links
	Bytes int64 // in those files
	top   blob
}

func (m *Manifest) Code(c *codec.Coder) {
	codec.Uint(c, &m.Files)
	codec.Uint(c, &m.Bytes)
	m.top.Code(c)
}

// Top returns the entry of the folder itself, which has no name.
func (m *Manifest) Top() Entry { return Entry{Kind: Dir, content: m.top} }

func (m *Manifest) encode() []byte { return manifestFormat.Encode(m) }

func parseManifest(data []byte) (m Manifest, err error) {
	if err := manifestFormat.Decode(data, &m); err != nil {
		return m, fmt.Errorf("%w: %w", ErrFormat, err)
	}
	return m, nil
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

func (f *Folder) source(ctx context.Context) source {
	return func(hash proof.Hash) ([]byte, error) { return f.archive.chunk(ctx, hash) }
}

// List yields the entries of dir in order of name. An error is the last thing it yields.
func (f *Folder) List(ctx context.Context, dir Entry) iter.Seq2[Entry, error] {
	return f.source(ctx).list(dir)
}

// Walk visits every entry with its slash-separated path, each folder before its contents.
func (f *Folder) Walk(ctx context.Context, visit func(path string, e Entry) error) error {
	return f.source(ctx).walk(f.Top(), visit)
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
