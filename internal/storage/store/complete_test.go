package store_test

import (
	"errors"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestOnlyMatchingBytesCompleteARevision(t *testing.T) {
	net, disk := prooftest.New(3, 4), storetest.NewDisk(proof.StoreID{1})
	s := disk.Open()
	v, _ := net.Verifier().Verify(net.Seat(proof.Prefix{}).Commit("atlas", 1, []byte("final")), net.Now)
	if _, err := s.AddProof(v, nil); err != nil {
		t.Fatal(err)
	}
	if _, err := s.AddBytes(v.Ref(), []byte("draft")); !errors.Is(err, proof.ErrContent) {
		t.Errorf("other bytes: %v", err)
	}
	for _, want := range []bool{true, false} {
		if gained, err := s.AddBytes(v.Ref(), []byte("final")); gained != want || err != nil {
			t.Errorf("gained is %v, want %v: %v", gained, want, err)
		}
	}
	if err := s.Sync(); err != nil {
		t.Fatal(err)
	}
	disk.Crash()
	s = disk.Open()
	if bytes, err := s.Bytes(v.Ref()); string(bytes) != "final" {
		t.Errorf("after a crash: %q, %v", bytes, err)
	}
	if err := s.DropBytes(v.Ref()); err != nil || s.Usage().Wanted != 1 {
		t.Errorf("dropped bytes are not wanted: %v", err)
	}
}
