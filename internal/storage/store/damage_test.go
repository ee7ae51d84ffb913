package store_test

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/proof"
)

func TestDamagedBytesBecomeWantedAndHeal(t *testing.T) {
	onBoth(t, store.Options{}, func(t *testing.T, w *world, r *rig) {
		c, id := w.commit("atlas", 1, 500), r.ID()
		check(r.write(c))
		r.corrupt(c.data)
		wantError(t, errorOf(r.Bytes(c.Ref())), store.ErrCorrupt)
		for range 2 {
			equal(t, "what is wanted", must(r.Wanted(proof.Ref{}, 0))[0], store.Entry{Ref: c.Ref(), Size: 500})
			r.rebuild()
		}
		equal(t, "a count of the damage", r.Recoveries() > 0, true)
		equal(t, "the gain of bytes", must(r.AddProof(c.Verified, c.data)).GainedBytes, true)
		r.rebuild()
		r.mustHave(c)
		equal(t, "the id", r.ID(), id)
	})
}

func TestVoteIsRememberedWhenItsBytesRot(t *testing.T) {
	onBoth(t, store.Options{}, func(t *testing.T, w *world, r *rig) {
		c := w.commit("atlas", 1, 500)
		check(r.AddPending(c.proposal(), c.data))
		r.corrupt(c.data)
		for range 2 {
			wantError(t, errorOf(r.Bytes(c.Ref())), store.ErrCorrupt)
			equal(t, "the pending proposal", must(r.Top(c.Ref().Block)).Pending, c.Ref())
			r.rebuild()
		}
		check(r.write(c))
		r.mustHave(c)
	})
}

func TestDamagedProofLeavesTheFingerprintAndIsLostUntilItIsBack(t *testing.T) {
	onBoth(t, store.Options{}, func(t *testing.T, w *world, r *rig) {
		old, c, other, id := w.commit("atlas", 1, 50), w.commit("atlas", 2, 50), w.commit("folio", 1, 50), r.ID()
		check(r.write(old))
		check(r.write(other))
		without := must(r.Summary(proof.Prefix{}))
		check(r.write(c))
		r.corrupt(c.Proof().Votes.Signatures[0][:])
		vouch := func(c commit) error { return r.Vouch(id, []proof.Prefix{c.Ref().Block.Prefix(20)}, func() {}) }
		for _, restart := range []func(){r.reopen, r.rebuild, r.reopen} {
			r.Proof(c.Ref())
			equal(t, "the summary", must(r.Summary(proof.Prefix{})), without)
			equal(t, "the newest", must(r.Top(c.Ref().Block)).Newest.Ref, old.Ref())
			equal(t, "what is lost", must(r.Top(c.Ref().Block)).Lost, c.Revision())
			wantError(t, vouch(c), store.ErrLost)
			check(vouch(other))
			restart()
		}
		equal(t, "being new", must(r.AddProof(c.Verified, c.data)).New, true)
		r.reopen()
		r.mustHave(old, c)
		check(vouch(c))
		equal(t, "the id", r.ID(), id)
	})
}

func TestDamagedStampOrCharterLeavesTheProof(t *testing.T) {
	onBoth(t, store.Options{}, func(t *testing.T, w *world, r *rig) {
		c := w.commit("atlas", 1, 50)
		p, neighbour := *c.Proof(), *w.commit("other", 1, 0).Proof()
		w.Stamp(&p, &neighbour)
		check(r.write(c))
		check(r.SetStamp(c.Ref(), p.Stamp))
		r.corrupt(p.Stamp.Path.Siblings[0][:])
		r.corrupt(p.Charter.Members[0].VotingKey[:])
		r.reopen()
		r.mustHave(c)
		equal(t, "unstamped", r.Usage().Unstamped, 1)
	})
}

func TestCompactionDoesNotLaunderDamage(t *testing.T) {
	onBoth(t, store.Options{MaxBytes: 2 << 20}, func(t *testing.T, w *world, r *rig) {
		kept, _ := fragment(w, r)
		r.corrupt(kept[0].data)
		r.corrupt(kept[1].Proof().Votes.Signatures[0][:])
		check(r.settle())
		equal(t, "held", must(r.Entry(kept[0].Ref())).Held, false)
		wantError(t, errorOf(r.Entry(kept[1].Ref())), store.ErrNotFound)
		r.mustHave(kept[2:]...)
	})
}

// copyOf returns a closed rig with a copy of r's folder.
func copyOf(t *testing.T, r *rig) *rig {
	c := &rig{t: t, options: r.options, dir: t.TempDir()}
	check(os.CopyFS(c.dir, os.DirFS(r.dir)))
	return c
}

// files returns the size of each file that has any.
func files(dir string) map[string]int {
	sizes := make(map[string]int)
	check(fs.WalkDir(os.DirFS(dir), ".", func(name string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() && must(d.Info()).Size() > 0 {
			sizes[name] = int(must(d.Info()).Size())
		}
		return err
	}))
	return sizes
}

// populated returns a closed store with several segments and several files of index.
func populated(t *testing.T) (*rig, []commit) {
	w, r := newWorld(), onDisk(t, store.Options{MaxBytes: 2 << 20})
	var commits []commit
	for i := range 90 {
		commits = append(commits, w.commit(fmt.Sprint(i), 1, 600))
		if check(r.write(commits[i])); i == 45 {
			r.reopen()
		}
	}
	must(r.Summary(proof.Prefix{}))
	check(r.Close())
	return r, commits
}

func TestNoHarmToTheIndexChangesAnAnswer(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	original, commits := populated(t)
	reference := copyOf(t, original)
	reference.open()
	summary := must(reference.Summary(proof.Prefix{}))
	check(reference.Close())

	try := func(harm func(dir string), whileOpen bool) {
		r := copyOf(t, original)
		if whileOpen {
			r.open()
			harm(filepath.Join(r.dir, "index"))
		} else {
			harm(filepath.Join(r.dir, "index"))
			r.open()
		}
		for range 2 {
			r.mustHave(commits...)
			equal(t, "the summary", must(r.Summary(proof.Prefix{})), summary)
			equal(t, "items", len(must(r.Items(proof.Prefix{}, 0))), len(commits))
			equal(t, "the id", r.ID(), original.ID())
			r.reopen()
		}
		check(r.Close())
	}
	for name, size := range files(filepath.Join(original.dir, "index")) {
		for _, whileOpen := range []bool{false, true} {
			try(func(dir string) { _ = os.Remove(filepath.Join(dir, name)) }, whileOpen)
			try(func(dir string) { _ = os.Truncate(filepath.Join(dir, name), int64(size/2)) }, whileOpen)
			for _, offset := range []int{0, size / 4, size / 2, size * 3 / 4, size * 19 / 20, max(size-40, 0), size - 1} {
				try(func(dir string) {
					if path := filepath.Join(dir, name); errorOf(os.Stat(path)) == nil { // opening replaces some
						flip(path, offset)
					}
				}, whileOpen)
			}
		}
	}
}

func TestLossFromTheLogChangesTheID(t *testing.T) {
	t.Parallel()
	original, commits := populated(t)
	for name, harm := range map[string]func(segments []string){
		"first segment deleted":   func(s []string) { check(os.Remove(s[0])) },
		"first segment cut short": func(s []string) { check(os.Truncate(s[0], 30_000)) },
		"header flipped twice":    func(s []string) { flip(s[0], 3); flip(s[0], 5) },
	} {
		t.Run(name, func(t *testing.T) {
			r := copyOf(t, original)
			harm(r.segments())
			check(os.RemoveAll(filepath.Join(r.dir, "index")))
			r.open()
			defer func() { check(r.Close()) }()
			equal(t, "the id's survival", r.ID() == original.ID(), false)
			for _, c := range commits {
				must(r.AddProof(c.Verified, c.data))
			}
			id := r.ID()
			r.reopen()
			r.mustHave(commits...)
			equal(t, "the new id", r.ID(), id)
		})
	}
	t.Run("log older than its index", func(t *testing.T) {
		r := copyOf(t, original)
		check(os.Remove(r.segments()[len(r.segments())-1]))
		r.open()
		r.mustHave(commits[0])
		equal(t, "the id's survival", r.ID() == original.ID(), false)
		check(r.Close())
	})
	t.Run("log older than its index, but as long", func(t *testing.T) {
		r := copyOf(t, original)
		last := r.segments()[len(r.segments())-1]
		size := must(os.Stat(last)).Size()
		check(os.Truncate(last, size-3000))
		check(os.Truncate(last, size))
		r.open()
		equal(t, "the id's survival", r.ID() == original.ID(), false)
		check(r.Close())
	})
}

func TestOldIndexOverANewerLogGivesNoOldAnswer(t *testing.T) {
	w, r := newWorld(), onDisk(t, store.Options{MaxBytes: 2 << 20})
	kept, _ := fragment(w, r)
	check(r.Close())
	old := copyOf(t, r)
	r.open()
	check(r.settle())
	kept = append(kept, w.commit("newer", 1, 10))
	check(r.write(kept[len(kept)-1]))
	check(r.Close())
	check(os.RemoveAll(filepath.Join(r.dir, "index")))
	check(os.Rename(filepath.Join(old.dir, "index"), filepath.Join(r.dir, "index")))
	r.open()
	r.mustHave(kept...)
}

func TestFolderDeletedWhileOpenIsNeverAcknowledgedInto(t *testing.T) {
	w, r := newWorld(), onDisk(t, store.Options{})
	lost, c, id := w.commit("lost", 1, 10), w.commit("atlas", 1, 10), r.ID()
	check(os.RemoveAll(r.dir))
	check(r.write(lost))
	if r.Sync() == nil {
		t.Fatal("synced into a deleted file")
	}
	r.startAnew()
	equal(t, "the id's survival", r.ID() == id, false)
	check(r.write(c))
	r.reopen()
	r.mustHave(c)

	// An idle store notices too.
	check(os.RemoveAll(r.dir))
	wantError(t, r.Maintain(w.Now.Std()), seglog.ErrVanished)
	r.startAnew()
	equal(t, "revisions", r.Usage().Revisions, 0)
}

func TestAnOrderToPruneIsLostWithItsRecord(t *testing.T) {
	onBoth(t, store.Options{}, func(t *testing.T, w *world, r *rig) {
		old, order := w.commit("atlas", 1, 50), w.commit("atlas", 2, 50, keepFrom(2))
		check(r.write(order))
		check(r.write(w.commit("atlas", 3, 50)))
		r.corrupt(order.Proof().Votes.Signatures[0][:])
		wantError(t, errorOf(r.Proof(order.Ref())), store.ErrCorrupt)
		check(r.write(old))
		r.rebuild()
		r.mustHave(old)
		check(r.write(order))
		wantError(t, errorOf(r.Entry(old.Ref())), store.ErrNotFound)
	})
}
