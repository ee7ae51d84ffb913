package dispatch

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A logbook is one block at one member, and what that member should have of it.
type logbook struct {
	*testing.T
	net    *prooftest.Network
	cohort *prooftest.Cohort
	disk   *storetest.Disk
	finder *orderFinder
	uptime time.Duration
	held   []proof.Verified // newest first
	erased proof.Revision
}

func newLogbook(t *testing.T) *logbook {
	b := &logbook{T: t, net: prooftest.New(1, 1), disk: storetest.NewDisk(proof.StoreID{1})}
	b.cohort = b.net.Seat(proof.Prefix{})
	b.finder = newOrderFinder(b.disk.Open(), func() time.Duration { return b.uptime }, func(p *proof.Proof) (proof.Verified, error) {
		return b.net.Verifier().Verify(p, b.net.Now)
	})
	return b
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (b *logbook) at(seq int) proof.Revision {
	return proof.Revision{Term: b.cohort.Charter.Term, Seq: uint64(seq)}
}

func (b *logbook) prove(seq int, ch proof.Change, void bool) *proof.Proof {
	p := b.cohort.Propose("atlas", uint64(seq), nil)
	if p.Deleted, p.HideBelow, p.Cancels, p.KeepFrom = ch.Deleted, ch.HideBelow, ch.Cancels, ch.KeepFrom; void {
		copy(p.ID[:], retention.DisownedMark)
	}
	p.Sign(b.net.Owner)
	return b.cohort.Prove(p)
}

func (b *logbook) add(proofs ...*proof.Proof) {
	verifier := b.net.Verifier()
	for _, p := range proofs {
		v := must(verifier.Verify(p, b.net.Now))
		if _, err := b.finder.store.AddProof(v, nil); errors.Is(err, store.ErrPruned) {
			continue
		} else if b.held = append(b.held, must(v, err)); p.Proposal.KeepFrom.After(b.erased) {
			b.erased = p.Proposal.KeepFrom
		}
	}
	b.held = slices.DeleteFunc(b.held, func(v proof.Verified) bool { return b.erased.After(v.Revision()) })
	slices.SortFunc(b.held, func(x, y proof.Verified) int { return y.Revision().Compare(x.Revision()) })
}

// rules are those by which all that was stamped up to some time is due.
func (b *logbook) rules(due proof.Time) retention.Rules {
	const period = proof.Duration(time.Hour)
	entry := &record.Collection{Owner: b.net.Owner.Key(), Guard: record.Guard{Retention: record.Retention{Chosen: true, Period: period}}}
	return retention.Rules{Entry: entry, Timing: &b.net.Genesis.Timing, Date: due.Add(period)}
}

func (b *logbook) ask(rules retention.Rules, below proof.Revision) error {
	bid := &b.held[0].Proof().Proposal.Bid
	return rules.Check(bid, &proof.Change{KeepFrom: below}, func() ([]retention.Order, error) { return b.finder.allowing(rules, bid, below) })
}

// compare checks all that the member says of the block's orders against the rules, applied to the whole log.
func (b *logbook) compare(rules retention.Rules, below proof.Revision) {
	b.Helper()
	s, block, orders := b.finder.store, b.held[0].Ref().Block, retention.Standing(b.held)
	if b.erased.After(below) || b.erased == below {
		below = b.erased.Next()
	}
	if got, want := len(must(s.Hiding(block, below))) > 0, !below.After(retention.HiddenBelow(orders)); got != want {
		b.Fatalf("all below %v is hidden: %v, want %v", below, got, want)
	}
	err := b.ask(rules, below)
	for tries := 0; errors.Is(err, wire.ErrBusy) && tries < 4*len(b.held); tries++ {
		err = b.ask(rules, below)
	}
	if want := !below.After(rules.Erasable("atlas", orders)); want && err != nil || !want && !errors.Is(err, wire.ErrRetained) {
		b.Fatalf("an erasure below %v gets %v, and is allowed: %v", below, err, want)
	}
	reach, want := retention.Reach(orders, func(retention.Order) bool { return true }), int64(0)
	for _, v := range b.held[1:] {
		if reach.After(v.Revision()) {
			want += store.Weight(0)
		}
	}
	if _, waiting, err := s.Weigh(proof.Prefix{}); must(waiting, err)[b.net.Owner.Key()] != want {
		b.Fatalf("%v bytes wait, want %d", waiting, want)
	}
	if has, _ := s.Past(block); !has && want > 0 {
		b.Fatal("a listing would tell of no order")
	}
}

func TestAnOrderStandsBeneathAnyNumberOfOthers(t *testing.T) {
	const many = 1100
	for name, scene := range map[string]func(b *logbook, seq int) (first, later proof.Change){
		"markers over a prune": func(b *logbook, _ int) (_, _ proof.Change) {
			return proof.Change{HideBelow: b.at(2)}, proof.Change{Deleted: true, HideBelow: proof.Revision{Seq: 1}}
		},
		"overwrites": func(b *logbook, seq int) (_, _ proof.Change) {
			return proof.Change{HideBelow: b.at(2)}, proof.Change{HideBelow: b.at(seq)}
		},
		"deletes": func(*logbook, int) (_, _ proof.Change) {
			return proof.Change{Deleted: true}, proof.Change{Deleted: true}
		},
		"fences over a delete": func(*logbook, int) (_, _ proof.Change) {
			return proof.Change{Deleted: true}, proof.Change{Deleted: true, HideBelow: proof.Revision{Seq: 1}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newLogbook(t)
			first, _ := scene(b, 2)
			log := []*proof.Proof{b.prove(1, proof.Change{}, false), b.prove(2, first, false)}
			b.net.Stamp(log...)
			for seq := 3; seq < many; seq++ {
				_, later := scene(b, seq)
				log = append(log, b.prove(seq, later, false))
			}
			b.add(log...)
			rules := b.rules(log[1].Stamp.Anchor.Epoch.Time)
			if err := b.ask(rules, b.at(2)); err != nil {
				t.Errorf("the first request gets: %v", err)
			}
			b.compare(rules, b.at(2))
			b.compare(rules, b.at(4))
		})
	}
}

func TestOneRequestReadsOnlySoManyVoidOrders(t *testing.T) {
	b := newLogbook(t)
	var log []*proof.Proof
	for seq := 1; seq <= 100; seq++ {
		log = append(log, b.prove(seq, proof.Change{Deleted: true}, seq < 100))
	}
	b.net.Stamp(log...)
	b.add(log...)
	b.finder.budget = 10
	rules, reads := b.rules(b.net.Now), 0
	b.compare(rules, b.at(101))
	b.disk.FailReads(func(string, int64, int) error { reads++; return nil })
	for err := error(wire.ErrBusy); err != nil; b.uptime += time.Hour {
		reads = 0
		if err = b.ask(rules, b.at(2)); reads > 2*b.finder.budget || err != nil && !errors.Is(err, wire.ErrBusy) || b.uptime > 20*time.Hour {
			t.Fatalf("after %v, a request takes %d reads, and gets %v", b.uptime, reads, err)
		}
	}
}

func TestASearchThatWasLeftOffLooksAgainBeforeItRefuses(t *testing.T) {
	b := newLogbook(t)
	log := []*proof.Proof{b.prove(1, proof.Change{Deleted: true}, false)}
	for seq := 2; seq <= 30; seq++ {
		log = append(log, b.prove(seq, proof.Change{Deleted: true}, true))
	}
	b.net.Stamp(log[1:]...)
	b.add(log...)
	b.finder.budget = 10
	if err := b.ask(b.rules(b.net.Now), b.at(2)); !errors.Is(err, wire.ErrBusy) {
		t.Fatal(err)
	}
	b.net.Stamp(log[0])
	b.held = b.held[:len(b.held)-1]
	b.add(log[0])
	b.uptime += time.Hour
	b.compare(b.rules(b.net.Now), b.at(2))
}

// Revisions come in any order, some are lost, and the member is asked in between.
func TestAMemberAnswersAsTheWholeLogDoes(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const length = 200
			b, random := newLogbook(t), rand.New(rand.NewPCG(seed, 0))
			b.finder.budget = []int{2, searchBudget}[seed%2]
			oneIn := func(n int) bool { return random.IntN(n) == 0 }
			cancels, lives, voids := 20+random.IntN(200), 2+random.IntN(100), 1+random.IntN(4)
			var log []*proof.Proof
			var batches [3][]*proof.Proof // due, not due, and without a stamp
			for seq := 1; seq <= length; seq++ {
				ch := proof.Change{Deleted: !oneIn(lives), Cancels: oneIn(cancels)}
				if oneIn(2) {
					ch.HideBelow = b.at(1 + random.IntN(seq))
				} else if !ch.Cancels && oneIn(40) {
					ch.KeepFrom = b.at(1 + random.IntN(seq)/3)
				}
				p, batch := b.prove(seq, ch, !oneIn(voids)), random.IntN(3)
				log, batches[batch] = append(log, p), append(batches[batch], p)
			}
			b.net.Stamp(batches[0]...)
			rules := b.rules(batches[0][0].Stamp.Anchor.Epoch.Time)
			b.net.Now = b.net.Now.Add(proof.Duration(time.Second))
			b.net.Stamp(batches[1]...)
			for range random.IntN(length) {
				i, j := random.IntN(length), random.IntN(length)
				log[i], log[j] = log[j], log[i]
			}
			for _, p := range log {
				b.add(p)
				if i := random.IntN(len(b.held)); i > 0 && oneIn(10) && b.held[i].Proof().Proposal.KeepFrom.IsZero() {
					must(0, b.finder.store.Remove(b.held[i].Ref()))
					b.held = slices.Delete(b.held, i, i+1)
				}
				b.uptime += time.Minute
				b.compare(rules, b.at(1+random.IntN(int(b.held[0].Revision().Seq)+1)))
			}
		})
	}
}
