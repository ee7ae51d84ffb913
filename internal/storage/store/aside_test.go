package store_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/disk"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/proof"
)

// tend gives upkeep a few minutes.
func (r *rig) tend() (err error) {
	for range 4 {
		r.now = r.now.Add(time.Minute)
		err = r.settle()
	}
	return err
}

func noReads(string, int64, int) error { return syscall.EIO }

// badSector fails every read that touches one sector of a file.
func badSector(file string, sector int64) func(string, int64, int) error {
	return func(name string, offset int64, n int) error {
		if name == file && offset < (sector+1)<<12 && offset+int64(n) > sector<<12 {
			return syscall.EIO
		}
		return nil
	}
}

// Each fault passes, and the disk loses nothing. Meanwhile the store is read, written, compacted and restarted.
func TestReadsThatFailAndFilesThatComeBackCostNothing(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	w, original := newWorld(), inMemory(t, store.Options{MaxBytes: 2 << 20})
	kept, _ := fragment(w, original)
	var more []commit
	for i := range 8 {
		w.cohort = w.Seat(w.cohort.Charter.Prefix)
		more = append(more, w.commit(fmt.Sprint("more ", i), 1, 9000))
	}
	seeds := []uint64{1044, 2636} // which once failed
	for seed := range uint64(300) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, r, saved := rand.New(rand.NewPCG(seed, 0)), original.fork(func(*storetest.Disk) {}), kept[:len(kept):len(kept)]
			r.t = t
			restart := func(meanwhile func()) bool {
				if r.disk.Crash(); random.IntN(2) == 0 {
					r.disk.LoseIndex()
				}
				meanwhile()
				s, err := r.disk.OpenWith(r.options)
				if err == nil {
					r.Store = s
				}
				return err == nil
			}
			for _, c := range more {
				files, id, putBack, open := r.disk.Files(), r.ID(), func() {}, true
				file, fault := files[random.IntN(len(files))], random.IntN(5)
				r.options.Reached = r.Mark() // as a peer notes it
				switch fault {
				case 0:
					r.disk.FailReads(noReads)
				case 1:
					r.disk.FailReads(badSector(file, random.Int64N(16)))
				case 2:
					r.disk.FailReads(func(string, int64, int) error { return []error{nil, syscall.EIO}[random.IntN(2)] })
				case 3:
					r.disk.Crash()
					putBack = r.disk.TakeAway(file)
					r.open()
				}
				if fault != 3 && random.IntN(2) == 0 {
					open = restart(func() {})
				}
				if open {
					for _, c := range saved {
						r.has(c)
					}
					if r.write(c) == nil && r.Sync() == nil {
						saved = append(saved, c)
					}
					_ = r.tend()
				}
				r.disk.FailReads(nil)
				if (fault == 3 || !open || random.IntN(2) == 0) && !restart(putBack) {
					t.Fatal("the store does not open on a sound disk")
				}
				check(r.tend())
				for _, c := range saved {
					if p, err := r.Proof(c.Ref()); err != nil || p.Proposal.CheckContent(must(r.Bytes(c.Ref()))) != nil {
						t.Fatalf("after fault %d, %v is not served: %v", fault, c.Ref(), err)
					}
				}
				if fault == 0 {
					equal(t, "the id", r.ID(), id)
				}
				check(r.Sync())
			}
		})
	}
}

func TestASectorThatStaysUnreadableIsSetAsideUntilThereIsAnotherCopy(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{})
	c := w.commit("atlas", 1, 200_000)
	check(r.write(c))
	file := r.disk.Files()[0]
	r.disk.FailReads(badSector(file, 5))
	wantError(t, errorOf(r.Bytes(c.Ref())), store.ErrUnreadable)
	equal(t, "what is wanted after one failure", r.Usage().Wanted, 0)
	check(r.tend())
	equal(t, "what is wanted", r.Usage().Wanted, 1)
	equal(t, "what is set aside", r.Usage().Aside, 1)
	equal(t, "a count of the damage", r.Recoveries(), 1)
	must(r.AddBytes(c.Ref(), c.data))
	check(r.tend())
	r.mustHave(c)
	equal(t, "what is set aside", r.Usage().Aside, 0)
}

func TestTheBytesOfADamagedProofOutlastCompactionsAndRestarts(t *testing.T) {
	onBoth(t, store.Options{MaxBytes: 2 << 20}, func(t *testing.T, w *world, r *rig) {
		kept, _ := fragment(w, r)
		votes := kept[1].Proof().Votes.Signatures[0]
		r.corrupt(votes[:8])
		r.corrupt(votes[32:]) // too much to be put right
		for _, restart := range []func(){r.reopen, r.reopen, r.rebuild} {
			r.Proof(kept[1].Ref())
			check(r.tend())
			restart()
		}
		must(r.AddProof(kept[1].Verified, nil))
		check(r.tend())
		r.rebuild()
		r.mustHave(kept...)
	})
}

func TestRevisionsWhoseCharterIsLostWithTheIndexWaitForIt(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{MaxBytes: 2 << 20})
	var all []commit
	for i := range 40 {
		all = append(all, w.commit(fmt.Sprint(i), 1, 8000))
		check(r.write(all[i]))
	}
	check(r.Close())
	r.disk.TakeAway(r.disk.Files()[0])
	r.disk.LoseIndex()
	r.open()
	check(r.tend())
	r.rebuild()
	check(r.tend())
	must(r.AddProof(all[0].Verified, nil))
	check(r.tend())
	r.mustHave(all[10:]...)
}

// A newcomer has its proofs in one file, and their bytes in later ones. The first is missing for an hour.
func TestBytesWaitForTheFileThatHasTheirProofs(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{MaxBytes: 2 << 20})
	var all []commit
	for seq := range uint64(30) {
		all = append(all, w.commit("atlas", seq+1, 20_000))
		must(r.AddProof(all[seq].Verified, nil))
	}
	for _, c := range all {
		must(r.AddBytes(c.Ref(), c.data))
	}
	check(r.write(w.commit("atlas", 31, 10)))
	check(r.Close())
	putBack := r.disk.TakeAway(r.disk.Files()[0])
	r.open()
	r.now = w.Now.Std()
	for range 15 {
		check(r.tend())
	}
	check(r.Close())
	putBack()
	r.open()
	check(r.tend())
	r.mustHave(all...)
	equal(t, "what is set aside", r.Usage().Aside, 0)
}

// A forgetfulFolder drops what a failed sync was to save, and goes on showing it, as Linux does.
type forgetfulFolder struct {
	*disk.Folder
	failures int
	dirty    bool // something was written since a sync last failed
	saved    bool // and was then synced
}

type forgetfulFile struct {
	seglog.File
	folder *forgetfulFolder
}

func (f *forgetfulFolder) Open(name string) (seglog.File, int64, error) {
	file, size, err := f.Folder.Open(name)
	return forgetfulFile{file, f}, size, err
}

func (f forgetfulFile) WriteAt(b []byte, offset int64) (int, error) {
	f.folder.dirty = f.folder.dirty || len(b) > 5000
	return f.File.WriteAt(b, offset)
}

func (f forgetfulFile) Sync() error {
	d := f.folder
	if d.failures > 0 {
		d.failures, d.dirty = d.failures-1, false
		return syscall.EIO
	}
	d.saved = d.saved || d.dirty
	return f.File.Sync()
}

func TestASyncThatFailsWhileTheStoreOpensIsNotBelievedLater(t *testing.T) {
	w, r := newWorld(), onDisk(t, store.Options{})
	r.reopen()
	c := w.commit("atlas", 1, 5000)
	check(r.write(c))
	killed := copyOf(t, r)
	check(os.RemoveAll(filepath.Join(killed.dir, "lock")))

	folder := &forgetfulFolder{Folder: disk.New(killed.dir), failures: 1}
	if s, err := store.OpenOn(folder, store.Options{}); !errors.Is(err, seglog.ErrSync) {
		t.Fatalf("opening gave %v, and closing %v", err, s.Close())
	}
	killed.Store = must(store.OpenOn(folder, store.Options{}))
	defer killed.Close()
	equal(t, "whether what it serves is on the disk", folder.saved, killed.has(c))
}

// As above, but the index cannot say whose bytes they were.
func TestBytesWaitForTheirProofsThoughTheIndexHasForgottenThem(t *testing.T) {
	t.Parallel()
	w, original := newWorld(), inMemory(t, store.Options{MaxBytes: 2 << 20})
	var all []commit
	for seq := range uint64(30) {
		all = append(all, w.commit("atlas", seq+1, 20_000))
		must(original.AddProof(all[seq].Verified, nil))
	}
	for _, c := range all {
		must(original.AddBytes(c.Ref(), c.data))
	}
	w.cohort = w.Seat(w.cohort.Charter.Prefix)
	check(original.write(w.commit("atlas", 31, 10)))
	check(original.Close())
	original.now = w.Now.Std()

	faults := map[string]func(*rig){
		"the index is gone too": func(r *rig) { r.disk.LoseIndex() },
		"a second file comes back first": func(r *rig) {
			putBack := r.disk.TakeAway(r.disk.Files()[2])
			r.open()
			check(r.Close())
			putBack()
		},
	}
	for writes := range 40 {
		faults[fmt.Sprint("the power fails at write ", writes)] = func(r *rig) {
			r.disk.FailAfter(writes)
			_, _ = r.disk.OpenWith(r.options)
			r.disk.Crash()
		}
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			r := &rig{t: t, options: original.options, disk: original.disk.Snapshot(), now: original.now}
			putBack := r.disk.TakeAway(r.disk.Files()[0])
			fault(r)
			r.open()
			for range 2 {
				for range 4 {
					check(r.tend())
				}
				r.rebuild()
			}
			check(r.Close())
			putBack()
			r.open()
			check(r.tend())
			r.mustHave(all...)
		})
	}
}

// The disk has room for some of the records that set a damaged proof aside, and not for others. Then the power fails.
func TestBytesThatAreSetAsideOnAFullDiskAreNotForgotten(t *testing.T) {
	t.Parallel()
	w, original := newWorld(), inMemory(t, store.Options{MaxBytes: 2 << 20})
	kept, _ := fragment(w, original)
	original.reopen()
	original.corrupt(kept[1].Proof().Votes.Signatures[0][:])
	for spare := int64(0); spare < 1000; spare += 10 {
		for _, restart := range []func(*storetest.Disk){(*storetest.Disk).Crash, (*storetest.Disk).LoseIndex} {
			r := original.fork(func(*storetest.Disk) {})
			r.disk.SetCapacity(r.Usage().Bytes + spare)
			wantError(t, errorOf(r.Proof(kept[1].Ref())), store.ErrCorrupt)
			check(r.Sync())
			r.disk.Crash()
			restart(r.disk)
			r.disk.SetCapacity(1 << 30)
			r.open()
			r.Proof(kept[1].Ref())
			check(r.tend())
			must(r.AddProof(kept[1].Verified, nil))
			if !r.has(kept[1]) {
				t.Fatalf("with %d bytes to spare, the bytes were forgotten", spare)
			}
		}
	}
}

func TestAHoleThatWasFilledDoesNotComeBackWhenItsBlockIsReleased(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{})
	first, second := w.commit("atlas", 1, 100), w.commit("atlas", 2, 100)
	check(errors.Join(r.write(first), r.write(second)))
	r.corrupt(first.Proof().Votes.Signatures[0][:])
	wantError(t, errorOf(r.Proof(first.Ref())), store.ErrCorrupt)
	equal(t, "the number of holes", len(must(r.Holes(proof.Prefix{}))), 1)
	must(r.AddProof(first.Verified, nil))
	check(errors.Join(r.Remove(first.Ref()), r.Remove(second.Ref())))
	equal(t, "the number of holes", len(must(r.Holes(proof.Prefix{}))), 0)
}

// A crash has left the last records without their seal, but the mark shows that they had been synced. One of them rots.
func TestRecordsThatAreKnownToBeSyncedAreNotCutOffAsATornWrite(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{})
	var all []commit
	for i := range 10 {
		all = append(all, w.commit(fmt.Sprint(i), 1, 5000))
		check(r.write(all[i]))
	}
	check(r.Sync())
	r.options.Reached = r.Mark()
	r.disk.Crash()
	r.corrupt(all[0].data)
	r.open()
	r.mustHave(all[1:]...)
}

// The last records of a file were synced when the next file was begun, and have no seal. One of them rots, and the next file goes missing.
func TestTheEndOfAnOlderFileIsNotCutOffAsATornWrite(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{MaxBytes: 2 << 20})
	var all []commit
	for i := 0; len(r.disk.Files()) < 2; i++ {
		all = append(all, w.commit(fmt.Sprint(i), 1, 5000))
		check(r.write(all[i]))
	}
	check(r.Close())
	r.corrupt(all[0].data)
	putBack := r.disk.TakeAway(r.disk.Files()[1])
	r.open()
	check(r.Close())
	putBack()
	r.open()
	r.mustHave(all[1:]...)
}

// A fickleFolder fails one write.
type fickleFolder struct {
	*disk.Folder
	countdown int
}

type fickleFile struct {
	seglog.File
	folder *fickleFolder
}

func (f *fickleFolder) Open(name string) (seglog.File, int64, error) {
	file, size, err := f.Folder.Open(name)
	return fickleFile{file, f}, size, err
}

func (f fickleFile) WriteAt(b []byte, offset int64) (int, error) {
	if f.folder.countdown--; f.folder.countdown == 0 {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(b, offset)
}

func TestBytesAreNotForgottenWhenOneWriteFailsAsTheyAreSetAside(t *testing.T) {
	t.Parallel()
	w := newWorld()
	c := w.commit("atlas", 1, 5000)
	for failing := 1; failing <= 4; failing++ {
		r := onDisk(t, store.Options{})
		check(errors.Join(r.write(c), r.Close()))
		r.corrupt(c.Proof().Votes.Signatures[0][:])
		folder := &fickleFolder{Folder: disk.New(r.dir)}
		r.Store = must(store.OpenOn(folder, store.Options{}))
		folder.countdown = failing
		wantError(t, errorOf(r.Proof(c.Ref())), store.ErrCorrupt)
		r.rebuild()
		r.Proof(c.Ref())
		must(r.AddProof(c.Verified, nil))
		if !r.has(c) {
			t.Errorf("after write %d had failed, the bytes were forgotten", failing)
		}
	}
}

// Faults overlap here: several files are away, come back in any order and more than once, and the disk fills or the power fails meanwhile.
func TestFaultsThatOverlapAndPassCostNothing(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	w, original := newWorld(), inMemory(t, store.Options{MaxBytes: 2 << 20})
	kept, _ := fragment(w, original)
	var more []commit
	for seq := range uint64(12) {
		w.cohort = w.Seat(w.cohort.Charter.Prefix)
		kept = append(kept, w.commit("atlas", seq+1, 15_000))
		must(original.AddProof(kept[len(kept)-1].Verified, nil))
	}
	for _, c := range kept {
		must(original.AddBytes(c.Ref(), c.data))
	}
	for seq := range uint64(8) {
		w.cohort = w.Seat(w.cohort.Charter.Prefix)
		more = append(more, w.commit("atlas", seq+1, 9000))
	}
	check(original.Sync())
	original.now = w.Now.Std()
	seeds := []uint64{1649, 16431, 23455, 24842} // which once failed
	for seed := range uint64(300) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, r, saved := rand.New(rand.NewPCG(seed, 0)), original.fork(func(*storetest.Disk) {}), slices.Clone(kept)
			r.t = t
			var away []func()
			for _, c := range more {
				r.options.Reached = max(r.options.Reached, r.Mark())
				r.disk.Crash()
				files := r.disk.Files()
				for range random.IntN(3) {
					switch file, fault := files[random.IntN(len(files))], random.IntN(7); {
					case fault == 0 && slices.Contains(r.disk.Files(), file):
						away = append(away, r.disk.TakeAway(file))
						t.Log("takes away", file)
					case fault == 1 && len(away) > 0:
						i := random.IntN(len(away))
						away[i]()
						away = slices.Delete(away, i, i+1)
						t.Log("puts back", i)
					case fault == 2:
						r.disk.LoseIndex()
						t.Log("loses the index")
					case fault == 3:
						r.disk.FailAfter(random.IntN(60))
						t.Log("cuts the power")
					case fault == 4:
						r.disk.SetCapacity(r.Usage().Bytes + random.Int64N(100_000) - 50_000)
						t.Log("fills the disk")
					case fault == 5:
						r.disk.FailReads(badSector(file, random.Int64N(16)))
						t.Log("fails reads of", file)
					}
				}
				s, err := r.disk.OpenWith(r.options)
				if t.Log("opens", err, r.disk.Files()); err == nil {
					r.Store = s
					for _, c := range saved {
						r.has(c)
					}
					if r.write(c) == nil && r.Sync() == nil {
						saved = append(saved, c)
					}
					for range 4 {
						r.now = r.now.Add(4 * time.Minute)
						_ = r.settle()
					}
				}
				r.disk.FailReads(nil)
				r.disk.SetCapacity(1 << 30)
			}
			r.disk.Crash()
			for _, putBack := range away {
				putBack()
			}
			r.open()
			check(r.tend())
			r.mustHave(saved...)
		})
	}
}

// An oldFolder lists every file, as the releases did that knew nothing of what is set aside.
type oldFolder struct {
	*disk.Folder
	dir string
}

func (f oldFolder) List() (names []string, _ error) {
	for _, e := range must(os.ReadDir(f.dir)) {
		names = append(names, e.Name())
	}
	return names, nil
}

func TestAnOlderReleaseRefusesAStoreThatHasSetSomethingAside(t *testing.T) {
	for name, find := range map[string]func(*rig, commit){
		"by a read":   func(r *rig, c commit) { wantError(t, errorOf(r.Bytes(c.Ref())), store.ErrCorrupt) },
		"by a replay": func(r *rig, _ commit) { r.rebuild() },
	} {
		w, r := newWorld(), onDisk(t, store.Options{})
		refused := func() bool {
			check(r.Close())
			defer r.open()
			log, err := seglog.Open(oldFolder{disk.New(r.dir), r.dir})
			if err == nil {
				check(log.Close())
			}
			return err != nil
		}
		c := w.commit("atlas", 1, 5000)
		check(r.write(c))
		equal(t, "whether a sound store is refused", refused(), true)
		r.corrupt(c.data)
		find(r, c)
		equal(t, "whether it is refused once damage is found "+name, refused(), true)
	}
}

// The record with a revision's bytes is out of reach at a start, so the store has only the proof. That is released, and then the record comes back.
func TestTheReleaseOfABareProofDoesNotDeleteBytesThatComeBack(t *testing.T) {
	for _, fault := range []string{"file", "sector"} {
		for _, compacted := range []bool{false, true} {
			t.Run(fmt.Sprint(fault, " ", compacted), func(t *testing.T) {
				w, r := newWorld(), inMemory(t, store.Options{MaxBytes: 2 << 20})
				fill := func(name string) commit { // which ends a file
					c := w.commit(name, 1, 70_000)
					must(r.AddProof(c.Verified, c.data))
					return c
				}
				first, c := fill("first"), w.commit("atlas", 1, 70_000) // the first file has their charter
				check(r.AddPending(c.proposal(), c.data))
				must(r.AddProof(c.Verified, nil))
				w.cohort = w.Seat(w.cohort.Charter.Prefix)
				fill("second")
				fill("third")
				check(r.Close())

				putBack := func() { r.disk.FailReads(nil) }
				if file := r.disk.Files()[1]; fault == "file" {
					putBack = r.disk.TakeAway(file)
				} else {
					r.disk.FailReads(badSector(file, 0))
				}
				r.disk.LoseIndex()
				r.open()
				if must(r.Entry(c.Ref())).Held || must(r.HasBytesAside(c.Ref())) {
					t.Fatal("the store knows of the bytes")
				}
				if check(r.Remove(c.Ref())); compacted {
					check(r.Remove(first.Ref()))
					check(r.tend())
				}
				check(r.Close())
				putBack()
				r.open()
				check(r.tend())
				must(r.AddProof(c.Verified, nil))
				r.mustHave(c)
			})
		}
	}
}

// While a file is missing, all else is released and compacted away. That includes the record of the charter that the file's proofs need.
func TestAFileThatComesBackAfterTheRestWasReleasedStillHasItsRevisions(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{MaxBytes: 2 << 20})
	commits := aFileEach(w, r, 3)
	check(r.Close())
	putBack := r.disk.TakeAway(r.disk.Files()[1])
	r.open()
	check(errors.Join(r.Remove(commits[0].Ref()), r.Remove(commits[2].Ref()), r.tend(), r.Close()))
	putBack()
	r.open()
	check(r.tend())
	r.mustHave(commits[1])
}

// The store starts with a file missing and its disk full, so the log cannot say that the file is gone. Room is made, and it stops.
func TestAFileThatWasMissingWhileTheLogTookNothingIsReadWhenItComesBack(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{MaxBytes: 2 << 20})
	commits, vote := aFileEach(w, r, 3), w.commit("letter", 1, 100)
	check(errors.Join(r.AddPending(vote.proposal(), vote.data), r.Close()))
	putBack := r.disk.TakeAway(r.disk.Files()[1])
	r.disk.SetCapacity(0)
	r.open()
	r.disk.SetCapacity(1 << 30)
	check(r.Close())
	putBack()
	r.open()
	check(r.tend())
	r.mustHave(commits...)
}

// aFileEach adds revisions of one charter, each of which ends a file of a small store.
func aFileEach(w *world, r *rig, n int) (commits []commit) {
	for i := range n {
		commits = append(commits, w.commit(fmt.Sprint("atlas ", i), 1, 70_000))
		must(r.AddProof(commits[i].Verified, commits[i].data))
	}
	return commits
}

// The power fails just as a file is begun, so the only list that names the file before it is in that file itself. That file then goes missing.
func TestAMissingFileIsNoticedThoughTheNextOneDoesNotListIt(t *testing.T) {
	for _, written := range []bool{false, true} {
		w, r := newWorld(), inMemory(t, store.Options{MaxBytes: 2 << 20})
		commits := aFileEach(w, r, 2)
		check(r.Sync())
		check(r.SetNote("begins a file", []byte{1}))
		r.disk.Crash()
		if r.open(); written {
			check(r.SetNote("later", []byte{1}))
		}
		id := r.ID()
		check(r.Close())
		putBack := r.disk.TakeAway(r.disk.Files()[1])
		if r.open(); r.ID() == id {
			t.Error("it has forgotten a revision, and kept its id")
		}
		check(r.Close())
		putBack()
		r.open()
		check(r.tend())
		r.mustHave(commits...)
	}
}
