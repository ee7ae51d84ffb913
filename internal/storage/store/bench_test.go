package store_test

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/proof"
)

// peerBlocks is what one peer holds at the network's full size.
const peerBlocks = 52_500

// loaded returns a store on disk, just opened, with n revisions spread over some blocks.
func loaded(b testing.TB, n, blocks, size int) (*rig, []proof.Ref) {
	r, c := onDisk(b, store.Options{}), newWorldOf(5, 7).commit("template", 1, size)
	p, refs := *c.Proof(), make([]proof.Ref, n)
	for i := range refs {
		p.Proposal.Name, p.Proposal.Revision.Seq = fmt.Sprint("block ", i%blocks), uint64(i+1)
		refs[i] = p.Proposal.Ref()
		check(r.AddUnverified(&p, c.data))
	}
	must(r.Summary(proof.Prefix{}))
	r.reopen()
	return r, refs
}

// signed makes n commits, on every core.
func signed(w *world, n, size int) []commit {
	all, data := make([]commit, n), make([]byte, size)
	template := w.cohort.Propose("", 1<<40, data)
	inParallel(runtime.NumCPU(), n, func(i int) {
		p := *template
		p.Name = fmt.Sprint("new ", i)
		p.Sign(w.Owner)
		all[i] = commit{w.verify(w.cohort.Prove(&p), w.Now), data}
	})
	return all
}

func inParallel(workers, n int, f func(i int)) {
	var next atomic.Int64
	var group sync.WaitGroup
	for range workers {
		group.Go(func() {
			for i := next.Add(1); i <= int64(n); i = next.Add(1) {
				f(int(i - 1))
			}
		})
	}
	group.Wait()
}

func BenchmarkRead(b *testing.B) {
	r, refs := loaded(b, peerBlocks, peerBlocks, 4<<10)
	for _, read := range []struct {
		name string
		f    func(proof.Ref) error
	}{
		{"Top", func(ref proof.Ref) error { return errorOf(r.Top(ref.Block)) }},
		{"Proof", func(ref proof.Ref) error { return errorOf(r.Proof(ref)) }},
		{"Bytes", func(ref proof.Ref) error { return errorOf(r.Bytes(ref)) }},
	} {
		for _, blocks := range []int{1000, peerBlocks} {
			b.Run(fmt.Sprintf("%s/of=%d", read.name, blocks), func(b *testing.B) {
				b.ReportAllocs()
				for i := 0; b.Loop(); i++ {
					check(read.f(refs[i%blocks]))
				}
			})
		}
	}
}

// BenchmarkWrite is a member's part in a write. With no writers, it does not
// sync, and so shows the store's own cost.
func BenchmarkWrite(b *testing.B) {
	for _, c := range []struct{ size, writers int }{{4 << 10, 0}, {4 << 10, 1}, {4 << 10, 64}, {512 << 10, 64}} {
		b.Run(fmt.Sprintf("size=%d/syncing=%d", c.size, c.writers), func(b *testing.B) {
			r, _ := loaded(b, peerBlocks, peerBlocks, 0)
			all := signed(newWorldOf(5, 7), b.N, c.size)
			flush := func() {
				if c.writers > 0 {
					check(r.Sync())
				}
			}
			b.ReportAllocs()
			b.ResetTimer()
			inParallel(max(c.writers, 1), b.N, func(i int) {
				check(r.AddPending(all[i].proposal(), all[i].data))
				flush()
				must(r.AddProof(all[i].Verified, nil))
				flush()
			})
		})
	}
}

func BenchmarkSetStamp(b *testing.B) {
	const batch = 1000
	w, r := newWorldOf(5, 7), onDisk(b, store.Options{})
	all, proofs := signed(w, b.N, 0), make([]*proof.Proof, b.N)
	for i, c := range all {
		must(r.AddProof(c.Verified, nil))
		proofs[i] = new(*c.Proof())
	}
	for i := 0; i < b.N; i += batch {
		w.Stamp(proofs[i:min(i+batch, b.N)]...)
	}
	logBytes := func() (n int) {
		for _, path := range r.segments() {
			n += int(must(os.Stat(path)).Size())
		}
		return n
	}
	before := logBytes()
	b.ResetTimer()
	for i, c := range all {
		check(r.SetStamp(c.Ref(), proofs[i].Stamp))
	}
	b.ReportMetric(float64(logBytes()-before)/float64(b.N), "log-B/op")
}

func BenchmarkBusyBlock(b *testing.B) {
	r, refs := loaded(b, 100_000, 1, 0)
	p := *must(r.Proof(refs[len(refs)-1]))
	for b.Loop() {
		p.Proposal.Revision.Seq++
		check(r.AddPending(&p.Proposal, nil))
		check(r.AddUnverified(&p, nil))
		must(r.Top(refs[0].Block))
	}
}

func BenchmarkMillionRevisions(b *testing.B) {
	r, refs := loaded(b, 1_000_000, 1_000_000, 0)
	b.Run("OpenAndSummary", func(b *testing.B) {
		for b.Loop() {
			r.reopen()
			must(r.Summary(proof.Prefix{}))
		}
	})
	b.Run("RemoveAndSummary", func(b *testing.B) {
		for ; b.Loop(); refs = refs[1:] {
			check(r.Remove(refs[0]))
			must(r.Summary(proof.Prefix{}))
		}
	})
}

func BenchmarkOpen(b *testing.B) {
	r, _ := loaded(b, peerBlocks, peerBlocks, 4<<10)
	disk := storetest.NewDisk(proof.StoreID{1})
	for _, open := range []struct {
		name string
		f    func()
	}{{"clean", r.reopen}, {"rebuild", r.rebuild}, {"memory", func() { disk.Open() }}} {
		b.Run(open.name, func(b *testing.B) {
			for b.Loop() {
				open.f()
			}
		})
	}
}
