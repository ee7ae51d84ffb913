package findings

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/proof"
)

var fileFormat = codec.Format{Name: "findings file", Magic: "LPF", Version: 1}

// A file is the findings and their digest.
type file struct {
	findings list
	digest   proof.Hash
}

type list []Finding

func (l *list) Code(c *codec.Coder) { codec.List(c, (*[]Finding)(l), Max) }
func (l *list) digest() proof.Hash  { return proof.Digest("lanternpost/findings", l) }

func (f *file) Code(c *codec.Coder) {
	f.findings.Code(c)
	f.digest.Code(c)
}

// Open returns the book kept at path, which need not exist yet.
//
// Damage must not keep a peer from serving, so a damaged file is set aside,
// and that becomes the first finding of a new book.
func Open(path string) (*Book, error) {
	b := &Book{path: path}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return b, nil
	} else if err != nil {
		return nil, fmt.Errorf("open findings: %w", err)
	}
	found, err := parse(data)
	if err != nil {
		b.Report(time.Now(), Finding{Kind: Corruption, Detail: "earlier findings were set aside: " + err.Error()})
		return b, os.Rename(path, path+".unreadable")
	}
	for i := range found {
		b.put(&found[i])
	}
	return b, nil
}

func parse(data []byte) (list, error) {
	var f file
	if err := fileFormat.Decode(data, &f); err != nil {
		return nil, err
	}
	if f.digest != f.findings.digest() {
		return nil, errors.New("wrong checksum")
	}
	return f.findings, nil
}

// Sync makes every report so far durable. It costs nothing if there is none.
func (b *Book) Sync() error {
	b.saving.Lock()
	defer b.saving.Unlock()
	if !b.setDirty(false) || b.path == "" {
		return nil
	}
	all := list(b.List())
	data := fileFormat.Encode(&file{all, all.digest()})
	if err := durable.WriteFile(b.path, data, 0o644); err != nil {
		b.setDirty(true)
		return fmt.Errorf("save findings: %w", err)
	}
	return nil
}

func (b *Book) setDirty(dirty bool) (was bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	was, b.dirty = b.dirty, dirty
	return was
}
