package store_test

import (
	"testing"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/proof"
)

func hideBelow(seq uint64) func(*proof.Proposal) {
	return func(p *proof.Proposal) { p.HideBelow = proof.Revision{Term: p.Revision.Term, Seq: seq} }
}

func TestACancelledOrderThatComesDuringAWalkChangesNothing(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{})
	check(r.write(w.commit("atlas", 10, 0, func(p *proof.Proposal) { p.Cancels = true })))
	for seq := uint64(11); seq < 200; seq++ {
		check(r.write(w.commit("atlas", seq, 0, hideBelow(3))))
	}
	late := w.commit("atlas", 9, 0, hideBelow(8))
	r.BeginSummary(late.Ref().Block)
	must(r.AddProof(late.Verified, nil))
	for seq, want := range map[uint64]int{3: 1, 4: 0} {
		equal(t, "the number of orders", len(must(r.Hiding(late.Ref().Block, proof.Revision{Term: late.Revision().Term, Seq: seq}))), want)
	}
}

func TestALongLogIsWalkedOnlyOnce(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{})
	first := w.commit("atlas", 2, 0, hideBelow(2))
	check(r.write(first))
	for seq := uint64(3); seq < 1100; seq++ {
		check(r.write(w.commit("atlas", seq, 0, hideBelow(1))))
	}
	r.reopen()
	block, reads := first.Ref().Block, 0
	equal(t, "the number of orders", len(must(r.Hiding(block, first.Revision()))), 1)
	check(r.write(w.commit("atlas", 1100, 0, hideBelow(5))))
	r.disk.FailIndexReads(func() error { reads++; return nil })
	equal(t, "the number of orders", len(must(r.Hiding(block, first.Revision().Next()))), 1)
	equal(t, "the number of reads", reads, 0)
}

func BenchmarkOrders(b *testing.B) {
	w, r := newWorld(), onDisk(b, store.Options{})
	p := *w.commit("atlas", 1, 0, deleted, hideBelow(1)).Proof()
	for ; p.Proposal.Revision.Seq <= 100_000; p.Proposal.Revision.Seq++ {
		check(r.AddUnverified(&p, nil))
	}
	block, below := p.Proposal.Block(), p.Proposal.HideBelow
	for _, ask := range []struct {
		name string
		f    func()
	}{
		{"hidden", func() { must(r.Hiding(block, below)) }},
		{"erasure", func() { _, _, err := r.OrdersOver(block, below, proof.Ref{}); check(err) }},
	} {
		b.Run(ask.name+" after a start", func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				r.reopen()
				b.StartTimer()
				ask.f()
			}
		})
		b.Run(ask.name, func(b *testing.B) {
			for b.Loop() {
				ask.f()
			}
		})
	}
}
