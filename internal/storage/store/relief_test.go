package store_test

import (
	"fmt"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/proof"
)

func deleted(p *proof.Proposal) { p.Deleted = true }

// fill writes blocks until the store is full.
func (r *rig) fill(w *world, size int) (blocks []commit) {
	for {
		c := w.commit(fmt.Sprint("scan ", len(blocks)), 1, size)
		if err := r.write(c); err != nil {
			wantError(r.t, err, store.ErrFull)
			return blocks
		}
		blocks = append(blocks, c)
	}
}

// The owner gives orders for as long as the store takes them, which uses up all that they may have of the reserve.
func TestOrdersThatAFullStoreHasTakenAreStampedAndCarriedOut(t *testing.T) {
	for name, prepare := range map[string]func(t *testing.T) (r *rig, squeeze func()){
		"at its limit": func(t *testing.T) (*rig, func()) { return inMemory(t, store.Options{MaxBytes: 16e6}), func() {} },
		"on a full disk": func(t *testing.T) (*rig, func()) {
			r := inMemory(t, store.Options{})
			r.disk.SetCapacity(16e6)
			return r, func() {}
		},
		"on a disk that others have filled to the last byte": func(t *testing.T) (*rig, func()) {
			r := inMemory(t, store.Options{KeepsSpare: true})
			r.disk.SetCapacity(16e6)
			check(r.Maintain(time.Unix(1e9, 0)))
			return r, func() { r.reopen(); r.disk.TakeFreeBytes(); r.Full() }
		},
	} {
		for _, deletes := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", deletes ", deletes), func(t *testing.T) {
				t.Parallel()
				r, squeeze := prepare(t)
				w := newWorld()
				blocks := r.fill(w, 100_000)
				squeeze()
				var orders []commit
				for _, block := range blocks {
					order := w.commit(block.proposal().Name, 2, 0, deleted)
					if !deletes {
						order = w.commit(block.proposal().Name, 2, 0, func(p *proof.Proposal) {
							p.Change, p.HideBelow = block.proposal().Change, p.Revision
						})
						order.data = block.data
					}
					if r.write(order) != nil {
						break
					}
					orders = append(orders, order)
				}
				if len(orders) == 0 && (deletes || !r.options.KeepsSpare) { // the spare is too small for a copy of a block
					t.Fatal("it takes no order")
				}
				var batch []*proof.Proof
				for _, order := range orders {
					batch = append(batch, new(*order.Proof()))
				}
				w.Stamp(append(batch, new(*blocks[0].Proof()))...) // no batch is empty
				for i, order := range orders {
					if err := r.SetStamp(order.Ref(), batch[i].Stamp); err != nil {
						t.Fatalf("order %d of %d gets no stamp: %v", i, len(orders), err)
					}
				}
				for left, round := orders, 0; len(left) > 0; round++ {
					if round > len(orders) {
						t.Fatalf("%d of %d orders cannot be carried out", len(left), len(orders))
					}
					for len(left) > 0 {
						erasure := w.commit(left[0].proposal().Name, 3, 0, func(p *proof.Proposal) {
							p.Change, p.HideBelow, p.KeepFrom = left[0].proposal().Change, proof.Revision{}, p.Revision
						})
						if erasure.data = left[0].data; r.write(erasure) != nil {
							break
						}
						left = left[1:]
					}
					check(r.settle())
				}
				for range 5 {
					check(r.settle())
				}
				if err := r.write(w.commit("new", 1, 100_000)); deletes && err != nil {
					t.Errorf("after %d of %d blocks were erased: %v", len(orders), len(blocks), err)
				}
			})
		}
	}
}

func TestAStoreThatIsFullOfProofsStillNotesWhatBecameOfTheirStamps(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{MaxBytes: 16e6})
	blocks := r.fill(w, 100_000)
	for i := 0; errorOf(r.AddProof(w.commit(fmt.Sprint("block ", i), 1, 10).Verified, nil)) == nil; {
		i++
	}
	check(r.SetStamp(blocks[0].Ref(), w.stamped(blocks[0]).Proof().Stamp))
	check(r.MarkUnanchored(blocks[1].Ref()))
	equal(t, "a stamp that repair has brought", must(r.AddProof(w.stamped(blocks[2]).Verified, nil)).Stamped, true)
}

// Half of each file is erased, and what is free holds the rest of one file, but not twice.
func TestAStoreFreesErasedBytesIfOneFileCanBeRewritten(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{})
	r.disk.SetCapacity(32e6)
	blocks := r.fill(w, 100_000)
	for i := 0; i < len(blocks)-20; i += 2 {
		check(r.write(w.commit(blocks[i].proposal().Name, 2, 0, deleted, keepFrom(2))))
	}
	r.reopen()
	before := r.Usage().Bytes
	r.disk.SetCapacity(before + 750_000)
	for range 5 {
		check(r.settle())
	}
	if after := r.Usage().Bytes; after > before*2/3 {
		t.Errorf("it has gone from %d bytes to %d", before, after)
	}
	for i := 1; i < len(blocks); i += 2 {
		r.mustHave(blocks[i])
	}
}
