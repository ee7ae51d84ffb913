package store_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A world makes real proofs. One signature of one keeps that quick.
type world struct {
	*prooftest.Network
	cohort   *prooftest.Cohort
	verifier *proof.Verifier
	random   *rand.ChaCha8
}

func newWorld() *world { return newWorldOf(1, 1) }

func newWorldOf(t, n int) *world {
	net := prooftest.New(t, n)
	return &world{net, net.Seat(proof.Prefix{}), net.Verifier(), rand.NewChaCha8([32]byte{})}
}

// A commit is a proof with its bytes.
type commit struct {
	proof.Verified
	data []byte
}

func (c commit) proposal() *proof.Proposal { return &c.Proof().Proposal }

func (w *world) commit(name string, seq uint64, size int, edits ...func(*proof.Proposal)) commit {
	data := make([]byte, size)
	w.random.Read(data)
	p := w.cohort.Propose(name, seq, data)
	for _, edit := range edits {
		edit(p)
		p.Sign(w.Owner)
	}
	return commit{w.verify(w.cohort.Prove(p), w.Now), data}
}

func (w *world) verify(p *proof.Proof, now proof.Time) proof.Verified {
	return must(w.verifier.Verify(p, now))
}

// stamped returns c with a timely stamp.
func (w *world) stamped(c commit) commit {
	p := *c.Proof()
	w.Stamp(&p)
	return commit{w.verify(&p, w.Now), c.data}
}

func keepFrom(seq uint64) func(*proof.Proposal) {
	return func(p *proof.Proposal) { p.KeepFrom = proof.Revision{Term: p.Revision.Term, Seq: seq} }
}

// A rig is a store that can be reopened, on either medium.
type rig struct {
	*store.Store
	t       testing.TB
	options store.Options
	disk    *storetest.Disk // nil on a real disk
	dir     string
	now     time.Time
}

func inMemory(t testing.TB, o store.Options) *rig {
	r := &rig{t: t, options: o, disk: storetest.NewDisk(proof.StoreID{1})}
	r.open()
	return r
}

func onDisk(t testing.TB, o store.Options) *rig {
	r := &rig{t: t, options: o, dir: filepath.Join(t.TempDir(), "store")}
	r.open()
	t.Cleanup(func() { r.Close() })
	return r
}

func onBoth(t *testing.T, o store.Options, test func(*testing.T, *world, *rig)) {
	t.Parallel()
	t.Run("memory", func(t *testing.T) { test(t, newWorld(), inMemory(t, o)) })
	t.Run("disk", func(t *testing.T) { test(t, newWorld(), onDisk(t, o)) })
}

func (r *rig) open() {
	if r.disk != nil {
		r.Store = must(r.disk.OpenWith(r.options))
	} else {
		r.Store = must(store.Open(r.dir, r.options))
	}
}

// startAnew does what a peer does once its store has stopped.
func (r *rig) startAnew() {
	select {
	case <-r.Stopped():
	default:
		r.t.Fatal("the store has not stopped")
	}
	_ = r.Close()
	r.options.After = r.Trail()
	r.open()
	r.options.After = store.Trail{}
}

func (r *rig) reopen() {
	check(r.Close())
	r.open()
}

// rebuild reopens the store without its index.
func (r *rig) rebuild() {
	check(r.Close())
	if r.disk != nil {
		r.disk.LoseIndex()
	} else {
		check(os.RemoveAll(filepath.Join(r.dir, "index")))
	}
	r.open()
}

// fork opens a store on a copy of a disk in memory.
func (r *rig) fork(prepare func(*storetest.Disk)) *rig {
	f := &rig{t: r.t, options: r.options, disk: r.disk.Snapshot(), now: r.now}
	prepare(f.disk)
	f.open()
	return f
}

func (r *rig) segments() []string { return must(filepath.Glob(filepath.Join(r.dir, "*.log"))) }

// corrupt flips a bit in the log's copy of needle.
func (r *rig) corrupt(needle []byte) {
	r.t.Helper()
	found := r.disk != nil && r.disk.Corrupt(needle)
	for _, path := range r.segments() {
		if i := bytes.Index(must(os.ReadFile(path)), needle); i >= 0 && r.disk == nil {
			flip(path, i+len(needle)/2)
			found = true
		}
	}
	if !found {
		r.t.Fatal("found nothing to corrupt")
	}
}

func flip(path string, offset int) {
	f := must(os.OpenFile(path, os.O_RDWR, 0))
	var b [1]byte
	must(f.ReadAt(b[:], int64(offset)))
	b[0] ^= 1 << (offset % 8)
	must(f.WriteAt(b[:], int64(offset)))
	check(f.Close())
}

// write does what a member does for one write, short of syncing.
func (r *rig) write(c commit) error {
	if err := r.AddPending(c.proposal(), c.data); err != nil {
		return err
	}
	_, err := r.AddProof(c.Verified, nil)
	return err
}

// settle gives upkeep the steps that it needs, a second apart.
func (r *rig) settle() error {
	for range 20 {
		r.now = r.now.Add(time.Second)
		if err := r.Maintain(r.now); err != nil {
			return err
		}
	}
	return nil
}

// has reports whether the store serves exactly c.
func (r *rig) has(c commit) bool {
	r.t.Helper()
	p, proofErr := r.Proof(c.Ref())
	data, bytesErr := r.Bytes(c.Ref())
	if proofErr == nil && p.StampLeaf() != c.Proof().StampLeaf() || bytesErr == nil && !bytes.Equal(data, c.data) {
		r.t.Fatalf("%v: wrong answer", c.Ref())
	}
	return proofErr == nil && bytesErr == nil && bytes.Equal(codec.Encode(p), codec.Encode(c.Proof()))
}

func (r *rig) mustHave(commits ...commit) {
	r.t.Helper()
	for _, c := range commits {
		if !r.has(c) {
			r.t.Fatalf("%v is not served", c.Ref())
		}
	}
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func errorOf[T any](_ T, err error) error { return err }

func wantError(t testing.TB, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got the error %v, want %v", err, want)
	}
}

func equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s is %+v, want %+v", what, got, want)
	}
}
