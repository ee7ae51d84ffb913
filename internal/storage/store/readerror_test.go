package store_test

import (
	"fmt"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/disk"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
)

// A flakyFolder is a real folder whose reads fail while away is set, as when a cable or a file server drops out. It loses nothing.
type flakyFolder struct {
	*disk.Folder
	away *atomic.Bool
}

type flakyFile struct {
	seglog.File
	away *atomic.Bool
}

func (f flakyFolder) Open(name string) (seglog.File, int64, error) {
	file, size, err := f.Folder.Open(name)
	return flakyFile{file, f.away}, size, err
}

func (f flakyFile) ReadAt(b []byte, offset int64) (int, error) {
	if f.away.Load() {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, offset)
}

// The peer starts while its disk is not answering yet. To refuse to open would do.
func TestAStoreThatOpensDuringReadErrorsDeletesNothing(t *testing.T) {
	if knownbug.Open(t, "repair-1") {
		return
	}
	w, r := newWorld(), onDisk(t, store.Options{MaxBytes: 64 << 20})
	var all []commit
	for i := range 200 {
		all = append(all, w.commit(fmt.Sprint("block ", i), 1, 64<<10))
		must(r.AddProof(all[i].Verified, all[i].data))
	}
	check(r.Close())

	away := new(atomic.Bool)
	away.Store(true)
	s, err := store.OpenOn(flakyFolder{disk.New(r.dir), away}, r.options)
	away.Store(false)
	if err == nil {
		r.Store = s
		check(r.settle())
		check(r.Close())
	}

	r.open()
	r.rebuild()
	if u := r.Usage(); u.Revisions != int64(len(all)) {
		t.Errorf("the disk lost nothing, yet the store has %d of its %d revisions, and takes %d kB", u.Revisions, len(all), u.Bytes/1000)
	}
}

// Every read fails for a moment, and then the disk is as it was.
func TestReadErrorsThatPassCostNoRevision(t *testing.T) {
	if knownbug.Open(t, "repair-1") {
		return
	}
	for name, meanwhile := range map[string]func(*store.Store, []commit){
		"the scrubber or a reader comes by": func(s *store.Store, all []commit) {
			for _, c := range all {
				_, _ = s.Proof(c.Ref())
			}
		},
		"one step of upkeep runs": func(s *store.Store, _ []commit) { _ = s.Maintain(time.Now()) },
	} {
		t.Run(name, func(t *testing.T) {
			w, away, dir := newWorld(), new(atomic.Bool), filepath.Join(t.TempDir(), "store")
			r := &rig{t: t, dir: dir, Store: must(store.OpenOn(flakyFolder{disk.New(dir), away}, store.Options{}))}
			var kept []commit
			for i := range 300 {
				c := w.commit(fmt.Sprint("block ", i), 1, 16<<10)
				must(r.AddProof(c.Verified, c.data))
				if i%3 == 0 {
					kept = append(kept, c)
				} else {
					check(r.Remove(c.Ref())) // released, which leaves room to reclaim
				}
			}
			check(r.Sync())

			away.Store(true)
			meanwhile(r.Store, kept)
			away.Store(false)

			r.rebuild() // a restart, and even a new index
			defer r.Close()
			served := 0
			for _, c := range kept {
				if r.has(c) {
					served++
				}
			}
			if served != len(kept) {
				t.Errorf("the disk lost nothing, yet the store serves %d of its %d revisions, and takes %d kB", served, len(kept), r.Usage().Bytes/1000)
			}
		})
	}
}
