package store_test

import (
	"fmt"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/proof"
)

func TestRestartsGrantAFullStoreNoMoreHeadroom(t *testing.T) {
	const limit, headroom, block = 8 << 20, 64 << 20, 1 << 20
	for name, add := range map[string]func(*store.Store, *proof.Proposal, []byte) error{
		"handovers": (*store.Store).CarryPending, "changes that make room": (*store.Store).AddToReserve,
	} {
		w, r := newWorld(), inMemory(t, store.Options{MaxBytes: limit})
		for i := range 100 {
			c := w.commit(fmt.Sprint("draft ", i), 1, block)
			if _ = add(r.Store, c.proposal(), c.data); i%40 == 39 {
				check(r.Sync())
				r.disk.Crash()
				r.open()
			}
		}
		if size := r.Usage().Bytes; size < headroom || size > limit+headroom {
			t.Errorf("%s have taken the store to %d bytes", name, size)
		}
	}
}

func TestCertificatesLeaveRoomForStamps(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{MaxBytes: 2 << 20})
	c := w.commit("atlas", 1, 100)
	check(r.write(c))
	for certificate := w.cohort.Certify(c.Proof()); r.SetCertificate(certificate) == nil; {
	}
	wantError(t, r.SetStamp(c.Ref(), w.stamped(c).Proof().Stamp), nil)
}
