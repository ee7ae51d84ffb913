// Package findingsfile keeps a peer's book of findings on disk.
package findingsfile

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

var fileFormat = codec.Format{Name: "findings file", Magic: "LPF", Version: 2}

// A record is the findings and their digest.
type record struct {
	findings list
	digest   proof.Hash
}

type list []findings.Finding

func (l *list) Code(c *codec.Coder) { codec.List(c, (*[]findings.Finding)(l), findings.Max) }
func (l *list) digest() proof.Hash  { return proof.Digest("lanternpost/findings", l) }

func (f *record) Code(c *codec.Coder) {
	f.findings.Code(c)
	f.digest.Code(c)
}

// A File is a book and the place where it is kept. It is safe for concurrent use.
type File struct {
	*findings.Book
	path string

	saving sync.Mutex
	saved  uint64 // the book's Changes when it was last saved
}

// Open returns the book kept at path, which need not exist yet.
//
// Damage must not keep a peer from serving, so a damaged file is set aside,
// and that becomes the first finding of a new book. A file of a newer version is left alone.
func Open(path string) (*File, error) {
	f := &File{Book: new(findings.Book), path: path}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return f, nil
	} else if err != nil {
		return nil, fmt.Errorf("open findings: %w", err)
	}
	found, err := parse(data)
	if err != nil && isNewer(data) {
		return nil, fmt.Errorf("open findings: %s: %w; run the newer program, or move the file away", path, err)
	} else if err != nil {
		f.Report(time.Now(), findings.Finding{Kind: findings.Corruption, Detail: "earlier findings were set aside: " + err.Error()})
		return f, os.Rename(path, path+".unreadable")
	}
	f.Book = findings.NewBook(found)
	return f, nil
}

// isNewer reports whether a file names a later version. If that is not the very next, and all the rest
// is a sound file of this version, it is taken for damage.
func isNewer(data []byte) bool {
	rest, ok := bytes.CutPrefix(data, []byte(fileFormat.Magic))
	if !ok || len(rest) == 0 || rest[0] <= fileFormat.Version {
		return false
	}
	_, err := parse(append(fileFormat.Header(), rest[1:]...))
	return err != nil || rest[0] == fileFormat.Version+1
}

func parse(data []byte) (list, error) {
	var f record
	if err := fileFormat.Decode(data, &f); err != nil {
		return nil, err
	}
	if f.digest != f.findings.digest() {
		return nil, errors.New("wrong checksum")
	}
	return f.findings, nil
}

// Sync makes every report so far durable. It costs nothing if there is none.
func (f *File) Sync() error {
	f.saving.Lock()
	defer f.saving.Unlock()
	changes := f.Changes()
	if changes == f.saved {
		return nil
	}
	all := list(f.List())
	if err := durable.WriteFile(f.path, fileFormat.Encode(&record{all, all.digest()}), 0o644); err != nil {
		return fmt.Errorf("save findings: %w", err)
	}
	f.saved = changes
	return nil
}
