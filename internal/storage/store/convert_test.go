package store_test

import (
	"archive/zip"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/disk"
	"lanternpost.org/lanternpost/internal/storage/store/index"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/proof"
)

// releasedStore unpacks a store that the code of two releases has written. Under b1b6fac the disk refused an order to prune
// the 516 revisions of "atlas", after 512 had been dropped. Compaction then deleted the bytes of the first, and kept the file with its proof.
// Under 7df0df12 the store took more revisions, a whole prune, and one proof whose bytes it really lacks.
func releasedStore(t *testing.T) (dir string) {
	z, dir := must(zip.OpenReader("testdata/7df0df12.zip")), filepath.Join(t.TempDir(), "store")
	defer z.Close()
	check(os.CopyFS(dir, z))
	return dir
}

// small is the limit under which that store was written.
var small = store.Options{MaxBytes: 2 << 20}

// asReleased fails unless the store has just what 7df0df12 left in it.
func (r *rig) asReleased(when string) {
	r.t.Helper()
	entries := must(r.Scan(proof.Prefix{}, proof.Ref{}, 1000))
	equal(r.t, "the number of revisions "+when, len(entries), 9)
	equal(r.t, "the number that lack their bytes "+when, r.Usage().Wanted, 1)
	for _, e := range entries {
		p := &must(r.Proof(e.Ref)).Proposal
		if p.Name != "wanted" {
			check(p.CheckContent(must(r.Bytes(e.Ref))))
		}
		if e.Revision.Seq = 512; p.Name == "atlas" {
			equal(r.t, "whether the last that was dropped counts as pruned "+when, must(r.Pruned(e.Ref)), true)
		}
	}
}

func TestAStoreOf7df0df12KeepsItsHalfDonePruneThroughRebuilds(t *testing.T) {
	r := &rig{t: t, dir: releasedStore(t), options: small}
	r.open()
	defer func() { r.Close() }()
	id := r.ID()
	r.asReleased("at first")
	r.rebuild()
	r.asReleased("after a rebuild")
	w := newWorld()
	for seq := range uint64(20) { // so that compaction moves the note
		c := w.commit("filler", 1+seq, 30_000)
		check(r.write(c))
		check(r.Remove(c.Ref()))
		check(r.settle())
	}
	r.rebuild()
	r.asReleased("after compaction")
	equal(t, "the id", r.ID(), id)
	// That release takes this name for a segment of a later format, and refuses the folder.
	equal(t, "the number of marks", len(must(filepath.Glob(filepath.Join(r.dir, "v4-*")))), 1)
}

func TestAPowerCutAtAnyWriteOfTheConversionLosesNothing(t *testing.T) {
	released := must(storetest.Import(releasedStore(t)))
	for name, prepare := range map[string]func(*storetest.Disk){
		"with its index": func(*storetest.Disk) {},
		"with an index that has to be rebuilt": func(d *storetest.Disk) {
			reads := 0
			d.FailIndexReads(func() error {
				if reads++; reads == 3 {
					return index.ErrDamaged
				}
				return nil
			})
		},
	} {
		writes := 0
		for finished := false; !finished; writes++ {
			d := released.Snapshot()
			prepare(d)
			d.FailAfter(writes)
			s, err := d.OpenWith(small)
			finished = err == nil && s.SetNote("the disk", []byte("still works")) == nil && s.Close() == nil
			if finished && strings.Contains(name, "rebuilt") {
				equal(t, "the number of rebuilds", s.Recoveries(), 1)
			}
			for _, keep := range []int{0, 40, 1 << 20} {
				r := &rig{t: t, disk: d.Snapshot(), options: small}
				r.disk.Tear(keep)
				r.open()
				when := fmt.Sprintf("%s, after a cut at write %d that keeps %d bytes", name, writes, keep)
				r.asReleased(when)
				r.rebuild()
				r.asReleased(when + ", and a rebuild")
			}
		}
		if writes < 4 {
			t.Errorf("%s, the start made only %d writes", name, writes)
		}
	}
}

func TestAStoreThatIsTooFullToBeConvertedIsConvertedOnceItHasRoom(t *testing.T) {
	r := &rig{t: t, disk: must(storetest.Import(releasedStore(t))), options: small}
	r.disk.FailWrites(syscall.ENOSPC)
	r.open()
	r.asReleased("while it is full")
	r.reopen()
	r.disk.FailWrites(nil)
	r.now = r.now.Add(time.Minute)
	check(r.settle())
	r.rebuild()
	r.asReleased("after a rebuild")
}

// With no free inode, an index can be read but not opened for writing.
type inodeless struct{ *disk.Folder }

func (inodeless) OpenTable() (index.Table, error) { return nil, syscall.ENOSPC }

func TestAFirstStartThatCannotOpenTheIndexForWritingKeepsAHalfDonePrune(t *testing.T) {
	dir := releasedStore(t)
	r := &rig{t: t, dir: dir, options: small, Store: must(store.OpenOn(inodeless{disk.New(dir)}, small))}
	defer func() { r.Close() }()
	r.asReleased("at first")
	r.rebuild()
	r.asReleased("after another rebuild")
}

func TestAStoreOfALaterReleaseIsRefusedAndNotChanged(t *testing.T) {
	dir := releasedStore(t)
	check(os.WriteFile(filepath.Join(dir, "v5-format"), nil, 0o600))
	before := contentsOf(dir)
	if _, err := store.Open(dir, store.Options{}); err == nil || !strings.Contains(err.Error(), "format version 5") || !strings.Contains(err.Error(), "later release") {
		t.Errorf("got the error %v", err)
	}
	equal(t, "whether the folder is as it was", maps.Equal(contentsOf(dir), before), true)
}

// contentsOf returns the time and bytes of each file under dir.
func contentsOf(dir string) map[string]string {
	files := make(map[string]string)
	check(filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			files[path] = fmt.Sprint(must(e.Info()).ModTime(), must(os.ReadFile(path)))
		}
		return err
	}))
	return files
}
