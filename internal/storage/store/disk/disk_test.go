package disk

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/store/index"
)

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestAFolderHasOneOwnerAtATime(t *testing.T) {
	dir := t.TempDir()
	first, second := New(dir), New(dir)
	check(t, first.Mount(), first.Mount())
	if err := second.Mount(); !errors.Is(err, ErrLocked) {
		t.Fatalf("a second store got %v", err)
	}
	check(t, first.Close(), second.Mount(), second.Close())
}

func TestPaddingNeverCoversWhatWasWritten(t *testing.T) {
	folder := New(t.TempDir())
	file, _, err := folder.Open("segment")
	check(t, err)
	defer file.Close()
	var want []byte
	for i := range 600 {
		record := bytes.Repeat([]byte{1 | byte(i)}, 1000)
		switch i {
		case 200:
			record = bytes.Repeat(record, 100) // past the padding
		case 400:
			want = want[:len(want)-1500] // as after a write that failed
			check(t, file.Truncate(int64(len(want))))
		}
		_, err := file.WriteAt(record, int64(len(want)))
		check(t, err)
		want = append(want, record...)
	}
	got, err := os.ReadFile(folder.path("segment"))
	check(t, err)
	if !bytes.Equal(bytes.TrimRight(got, "\x00"), want) || len(got) == len(want) || len(got) > len(want)*9/8 {
		t.Errorf("%d bytes were written, and the file has %d; want the same, and then up to an eighth in zeros", len(want), len(got))
	}
}

func TestASegmentKnowsWhenItsFileIsTakenFromUnderIt(t *testing.T) {
	for name, harm := range map[string]func(path string) error{
		"deleted":   os.Remove,
		"cut short": func(path string) error { return os.Truncate(path, 3) },
		"replaced": func(path string) error {
			return errors.Join(os.Remove(path), os.WriteFile(path, []byte("kept"), 0o600))
		},
	} {
		folder := New(t.TempDir())
		file, _, err := folder.Open("segment")
		check(t, err)
		_, err = file.WriteAt([]byte("kept"), 0)
		before := file.Holds(4)
		check(t, err, harm(folder.path("segment")))
		if !before || file.Holds(4) {
			t.Errorf("%s: it holds its bytes before (%v) and after (%v)", name, before, file.Holds(4))
		}
		check(t, file.Close())
	}
}

// A crash can come after Pebble has linked a batch, and before its first name is removed.
func TestABatchLeftByACrashIsNotWrittenOver(t *testing.T) {
	folder := New(t.TempDir())
	saved, err := folder.NewTable()
	check(t, err)
	check(t, saved.Write([]index.Change{{Key: []byte("a"), Value: []byte("first")}}), saved.Close())
	dir := folder.path(indexName)
	files, err := filepath.Glob(filepath.Join(dir, "*.sst"))
	check(t, err, os.Link(files[0], filepath.Join(dir, batchName)))

	saved, err = folder.OpenTable()
	check(t, err)
	defer saved.Close()
	check(t, saved.Write([]index.Change{{Key: []byte("b"), Value: []byte("second")}}))
	var values []string
	cursor := saved.Open(index.Range{From: []byte("a"), To: []byte("z")})
	for key, value := cursor.Next(); key != nil; key, value = cursor.Next() {
		values = append(values, string(value))
	}
	if err := cursor.Close(); err != nil || !slices.Equal(values, []string{"first", "second"}) {
		t.Errorf("the table has %q: %v", values, err)
	}
}
