package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyWriteFileReplaces(t *testing.T) {
	path := filepath.Join(t.TempDir(), "not", "yet", "there")
	for _, step := range []struct {
		write    func(string, []byte, fs.FileMode) error
		data     string
		err      error
		contents string
	}{
		{CreateFile, "first", nil, "first"},
		{CreateFile, "second", fs.ErrExist, "first"},
		{WriteFile, "third", nil, "third"},
	} {
		if err := step.write(path, []byte(step.data), 0o600); !errors.Is(err, step.err) {
			t.Fatalf("writing %q: got %v, want %v", step.data, err, step.err)
		}
		if got, _ := os.ReadFile(path); string(got) != step.contents {
			t.Errorf("after writing %q, the file has %q, want %q", step.data, got, step.contents)
		}
		if names, _ := os.ReadDir(filepath.Dir(path)); len(names) != 1 {
			t.Errorf("after writing %q, the folder has %v", step.data, names)
		}
	}
}
