package membership

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/proof"
)

func TestAPeerSendsNoHeartbeatsWhileItsDiskIsOutOfService(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := storetest.NewDisk(proof.StoreID{1})
		if err := disk.Open().Close(); err != nil { // which saves an index
			t.Fatal(err)
		}
		s := newStageOn(t, disk.Open())
		beats := func() bool {
			_, _ = s.Member.Store.Note("any")
			_ = s.Member.Store.Maintain(time.Now())
			time.Sleep(time.Minute)
			s.mu.Lock()
			s.marks = nil
			s.mu.Unlock()
			time.Sleep(time.Minute)
			s.mu.Lock()
			defer s.mu.Unlock()
			return len(s.marks) > 0
		}
		if disk.FailIndexReads(func() error { return syscall.EIO }); beats() {
			t.Error("it keeps its seats with a disk that cannot be read")
		}
		if disk.FailIndexReads(nil); !beats() {
			t.Error("it stays silent with a sound disk")
		}
	})
}
