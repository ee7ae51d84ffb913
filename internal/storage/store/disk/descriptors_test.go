package disk

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/store/seglog"
)

// manySegments opens files that each hold their own number.
func manySegments(t *testing.T, folder *Folder) (files []seglog.File) {
	for i := range 4 * maxDescriptors {
		check(t, os.WriteFile(folder.path(fmt.Sprint(i)), fmt.Appendf(nil, "%04d", i), 0o600))
		file, _, err := folder.Open(fmt.Sprint(i))
		check(t, err)
		t.Cleanup(func() { file.Close() })
		files = append(files, file)
	}
	return files
}

func TestManySegmentsAreReadThroughFewDescriptors(t *testing.T) {
	descriptors := func() int {
		open, err := os.ReadDir("/dev/fd")
		check(t, err)
		return len(open)
	}
	before := descriptors()
	files := manySegments(t, New(t.TempDir()))
	_, err := files[0].WriteAt([]byte("0000"), 0)
	check(t, err)
	written := files[0].(*segment).file.Load()

	var readers sync.WaitGroup
	for range 8 {
		readers.Go(func() {
			for range 3000 {
				i, got := 1+rand.IntN(len(files)-1), make([]byte, 4)
				if _, err := files[i].ReadAt(got, 0); err != nil || string(got) != fmt.Sprintf("%04d", i) {
					t.Errorf("segment %d has %q: %v", i, got, err)
					return
				}
			}
		})
	}
	readers.Wait()
	if n := descriptors() - before; n > maxDescriptors+8 { // the runtime opens a few of its own
		t.Errorf("%d segments take %d descriptors", len(files), n)
	}
	if files[0].(*segment).file.Load() != written {
		t.Error("a segment was closed between a write and its sync")
	}
}

func TestAClosedSegmentIsKnownByItsNameAndLength(t *testing.T) {
	folder := New(t.TempDir())
	files := manySegments(t, folder)
	replace := func(name, content string) error { // which gives it another number, as some file systems do by themselves
		return errors.Join(os.WriteFile(folder.path("copy"), []byte(content), 0o600), os.Rename(folder.path("copy"), folder.path(name)))
	}
	check(t, os.Remove(folder.path("0")), replace("1", "000"), replace("2", "0002 and more"), replace("3", "0003"), files[4].Close())
	for i, want := range []error{seglog.ErrVanished, seglog.ErrVanished, seglog.ErrVanished, nil, os.ErrClosed} {
		before := files[i].Holds(0)
		if _, err := files[i].ReadAt(make([]byte, 4), 0); !errors.Is(err, want) || before != (i >= 3) || files[i].Holds(0) != before {
			t.Errorf("segment %d gives %v, want %v; before that, it is %v that it is there", i, err, want, before)
		}
	}
	if _, err := os.Stat(folder.path("0")); err == nil {
		t.Error("a read has created a file")
	}
}
