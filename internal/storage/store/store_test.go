package store_test

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/disk"
	"lanternpost.org/lanternpost/internal/storage/store/index"
	"lanternpost.org/lanternpost/proof"
)

func TestBytesAndChartersAreWrittenOnce(t *testing.T) {
	w, r := newWorldOf(5, 7), inMemory(t, store.Options{})
	check(r.write(w.commit("first", 1, 0)))
	c, before := w.commit("second", 1, 100_000), r.Usage().Bytes
	check(r.AddPending(c.proposal(), c.data))
	check(r.AddPending(c.proposal(), c.data))
	must(r.AddProof(c.Verified, c.data))
	must(r.AddProof(c.Verified, c.data))
	r.mustHave(c)
	if extra := int(r.Usage().Bytes-before) - len(c.data); extra >= len(codec.Encode(c.Proof())) {
		t.Fatalf("wrote %d bytes beside the block, which is more than a whole proof", extra)
	}
}

func TestProofTakesTheBytesOfAnEarlierAttempt(t *testing.T) {
	onBoth(t, store.Options{}, func(t *testing.T, w *world, r *rig) {
		attempt := w.commit("atlas", 1, 500)
		retry := commit{w.verify(w.cohort.Commit("atlas", 2, attempt.data), w.Now), attempt.data}
		check(r.AddPending(attempt.proposal(), attempt.data))
		equal(t, "held", must(r.AddProof(retry.Verified, nil)).Held, true)
		check(r.Remove(attempt.Ref()))
		r.rebuild()
		r.mustHave(retry)
	})
}

func TestOnlyASupersededProposalExpiresAndOnlyWhenAsked(t *testing.T) {
	onBoth(t, store.Options{}, func(t *testing.T, w *world, r *rig) {
		low, high := w.commit("atlas", 1, 10), w.commit("atlas", 3, 10)
		check(r.AddPending(low.proposal(), low.data))
		check(r.AddPending(high.proposal(), high.data))
		check(r.write(w.commit("atlas", 2, 10)))
		check(r.Maintain(w.Now.Std()))
		check(r.Maintain(w.Now.Std().Add(time.Hour)))
		must(r.Bytes(low.Ref()))
		r.reopen()
		check(r.Expire(low.Ref()))
		check(r.Expire(high.Ref()))
		wantError(t, errorOf(r.Bytes(low.Ref())), store.ErrNotFound)
		must(r.Bytes(high.Ref()))
	})
}

func TestPendingsAreAllOfEarlierTermsAboveTheNewestProof(t *testing.T) {
	onBoth(t, store.Options{}, func(t *testing.T, w *world, r *rig) {
		pend := func(name string, seq uint64) proof.Ref {
			c := w.commit(name, seq, 10)
			check(r.AddPending(c.proposal(), c.data))
			return c.Ref()
		}
		pend("settled", 1)
		check(r.write(w.commit("settled", 1, 10)))
		want := []proof.Ref{pend("a", 1), pend("a", 2), pend("b", 1), pend("c", 7)}
		slices.SortFunc(want, compareRefs)
		w.cohort = w.Seat(proof.Prefix{})
		pend("a", 3)
		pend("late", 1)

		var after proof.Ref
		for _, ref := range want {
			page := must(r.Pendings(proof.Prefix{}, after, w.cohort.Charter.Term, 1))
			equal(t, "the page's length", len(page), 1)
			equal(t, "the pending proposal", page[0].Ref(), ref)
			after = ref
		}
		equal(t, "the last page's length", len(must(r.Pendings(proof.Prefix{}, after, w.cohort.Charter.Term, 1))), 0)
	})
}

// The store lets go of its lock every so many proposals, and must lose its place nowhere.
func TestPendingsAreFoundAmongManySupersededOnes(t *testing.T) {
	onBoth(t, store.Options{}, func(t *testing.T, w *world, r *rig) {
		var want []proof.Ref
		for block := range 9 {
			name := fmt.Sprint("block ", block)
			for seq := range uint64(300) {
				c := w.commit(name, seq+1, 1)
				if check(r.AddPending(c.proposal(), c.data)); int(seq) >= 300-block%3 {
					want = append(want, c.Ref())
				}
			}
			check(r.write(w.commit(name, uint64(300-block%3), 1)))
		}
		slices.SortFunc(want, compareRefs)
		for limit := range len(want) + 2 {
			page := must(r.Pendings(proof.Prefix{}, proof.Ref{}, w.cohort.Charter.Term+1, limit))
			equal(t, "the page's length", len(page), min(cmp.Or(limit, len(want)), len(want)))
			for i := range page {
				equal(t, "the pending proposal", page[i].Ref(), want[i])
			}
		}
	})
}

func TestPruneDropsALongHistoryAndRefusesItsReturn(t *testing.T) {
	r, refs := loaded(t, 2000, 1, 0)
	w := newWorldOf(5, 7)
	check(r.write(w.commit("block 0", 3000, 0, keepFrom(1991))))
	wantError(t, errorOf(r.AddProof(w.commit("block 0", 1990, 0).Verified, nil)), store.ErrPruned)
	for range 2 {
		equal(t, "the count", must(r.Summary(proof.Prefix{})).Count, 11)
		equal(t, "the oldest", must(r.Scan(proof.Prefix{}, proof.Ref{}, 1))[0].Ref, refs[1990])
		r.rebuild()
	}
}

func TestListsKeepToTheirBounds(t *testing.T) {
	onBoth(t, store.Options{}, func(t *testing.T, w *world, r *rig) {
		for i := range 60 {
			if check(r.write(w.commit(fmt.Sprint(i%20), uint64(1+i/20), 1))); i == 30 {
				r.reopen() // some saved, some not
			}
		}
		_, upper := proof.Prefix{}.Halves()
		want := slices.DeleteFunc(must(r.Scan(proof.Prefix{}, proof.Ref{}, 0)), func(e store.Entry) bool { return !upper.Contains(e.Block) })
		var got []store.Entry
		for page := must(r.Scan(upper, proof.Ref{}, 7)); len(page) > 0; page = must(r.Scan(upper, page[len(page)-1].Ref, 7)) {
			got = append(got, page...)
		}
		equal(t, "the pages' agreement", slices.Equal(got, want), true)
		equal(t, "the span's count", int(must(r.Summary(upper)).Count), len(want))
		older := must(r.Revisions(want[2].Block, want[2].Revision, 1))
		equal(t, "the next older revision", slices.Equal(older, want[1:2]), true)
	})
}

func TestOnlyATimelyStampForTheseVotesAnchors(t *testing.T) {
	onBoth(t, store.Options{}, func(t *testing.T, w *world, r *rig) {
		c, other := w.commit("atlas", 1, 10), w.commit("other", 1, 10)
		check(r.write(c))
		timely, late := w.stamped(c), *c.Proof()
		wantError(t, r.SetStamp(c.Ref(), w.stamped(other).Proof().Stamp), store.ErrStamp)

		w.Now = w.cohort.Charter.Expires
		w.Stamp(&late)
		check(r.SetStamp(c.Ref(), late.Stamp))
		equal(t, "the entry", must(r.Entry(c.Ref())), store.Entry{Ref: c.Ref(), Size: 10, Held: true, Unanchored: true})
		equal(t, "unanchored", must(r.AddProof(w.verify(other.Proof(), w.Now), nil)).Unanchored, true)

		must(r.AddProof(timely.Verified, nil))
		equal(t, "the entry", must(r.Entry(c.Ref())), store.Entry{Ref: c.Ref(), Size: 10, Held: true, Stamped: true})
		r.mustHave(timely)
	})
}

func TestDeletedNoteNeverComesBack(t *testing.T) {
	onBoth(t, store.Options{MaxBytes: 2 << 20}, func(t *testing.T, w *world, r *rig) {
		check(r.SetNote("stopped", []byte("cleanly")))
		check(r.write(w.commit("keeps the first segment", 1, 70_000)))
		check(r.SetNote("stopped", nil))
		check(r.SetNote("kept", []byte("value")))
		c := w.commit("makes the second garbage", 1, 70_000)
		check(r.write(c))
		check(r.Remove(c.Ref()))
		check(r.settle())
		r.rebuild()
		wantError(t, errorOf(r.Note("stopped")), store.ErrNotFound)
		equal(t, "the note", string(must(r.Note("kept"))), "value")
	})
}

func TestReadersAndWritersSeeNoEffectOfUpkeep(t *testing.T) {
	slow.EvenIfShort(t)
	onBoth(t, store.Options{MaxBytes: 8 << 20}, func(t *testing.T, w *world, r *rig) {
		var writers, upkeep sync.WaitGroup
		id, done := r.ID(), make(chan struct{})
		for range 4 {
			var commits []commit
			for i := range 120 {
				commits = append(commits, w.commit(fmt.Sprint(i%9), w.random.Uint64()>>1, 6000))
			}
			writers.Go(func() {
				for i, c := range commits {
					check(r.write(c))
					check(r.Sync())
					if i%3 != 0 {
						check(r.Remove(c.Ref()))
					}
					if sum := must(r.Summary(proof.Prefix{})); int(sum.Count) <= i/3 || !r.has(commits[i/6*3]) {
						t.Errorf("after %d writes, something is missing", i)
					}
				}
			})
		}
		upkeep.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
					check(r.settle())
				}
			}
		})
		writers.Wait()
		close(done)
		upkeep.Wait()
		equal(t, "the count", must(r.Summary(proof.Prefix{})).Count, 4*40)
		equal(t, "the id", r.ID(), id)
	})
}

func TestFolderHasOneUserAtATime(t *testing.T) {
	r := onDisk(t, store.Options{})
	wantError(t, errorOf(store.Open(r.dir, store.Options{})), disk.ErrLocked)
	check(r.Close())
	wantError(t, errorOf(r.Top(proof.BlockID{})), store.ErrClosed)
	r.open()
}

func TestANewerIndexIsRefusedAndLeftAlone(t *testing.T) {
	dir, c := t.TempDir(), newWorldOf(5, 7).commit("atlas", 1, 500)
	s := must(store.Open(dir, store.Options{}))
	must(s.AddProof(c.Verified, c.data))
	check(s.Close())
	folder := disk.New(dir)
	key, future := []byte("x"), []byte("\x7ffrom the future") // the index's state, which begins with its version
	table := must(folder.OpenTable())
	check(table.Write([]index.Change{{Key: key, Value: future}}))
	check(table.Close())

	if _, err := store.Open(dir, store.Options{}); err == nil || !strings.Contains(err.Error(), "format version 127") {
		t.Fatalf("got the error %v, want one that names the version", err)
	}
	table = must(folder.OpenTable())
	equal(t, "the index's state", string(must(table.Get(key))), string(future))
	check(table.Close())

	// The error says that this is the way back to an older program.
	check(os.RemoveAll(filepath.Join(dir, "index")))
	s = must(store.Open(dir, store.Options{}))
	equal(t, "the bytes", string(must(s.Bytes(c.Ref()))), string(c.data))
	check(s.Close())
}

func TestNewerFormatIsRefusedAndLeftAlone(t *testing.T) {
	dir := t.TempDir()
	check(os.WriteFile(filepath.Join(dir, "v2-00000001-00.log"), []byte("from the future"), 0o600))
	if _, err := store.Open(dir, store.Options{}); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Fatalf("got the error %v, want one that names the version", err)
	}
}
