package archive

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// A disk that blurs names finds a file under a name that it does not list. Here the file is renamed once it has been found.
func TestAReceiptIsComparedWithTheNamesThatTheDiskLists(t *testing.T) {
	const stored = "caf\u00e9"
	a, _ := newArchive()
	dir := t.TempDir()
	write(t, filepath.Join(dir, stored), noise(3<<20))
	f, _ := add(t, a, dir, "tree")
	content := contentAt(t, f, stored)
	for listed, want := range map[string]error{stored: nil, "cafe\u0301": nil, "intruder": ErrMismatch, "CAF\u00c9": ErrMismatch} {
		real, renamed := f.source(t.Context()), false
		err := compare(source{fetch: func(b blob) ([]byte, error) {
			if b == content && !renamed {
				renamed = os.Rename(filepath.Join(dir, stored), filepath.Join(dir, listed)) == nil
			}
			return real.fetch(b)
		}}, &f.Manifest, dir)
		if !renamed || !errors.Is(err, want) {
			t.Fatalf("listed as %+q (%v), it gives %v", listed, renamed, err)
		}
		check(t, os.Rename(filepath.Join(dir, listed), filepath.Join(dir, stored)))
	}
}
