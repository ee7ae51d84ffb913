package store_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/storage/store"
)

func watch(r *rig, ticks int) (h store.Health) {
	for range ticks {
		h = r.Watch()
	}
	return h
}

func TestADiskThatLeavesACallUnansweredIsSlowAndThenHung(t *testing.T) {
	r := inMemory(t, store.Options{})
	equal(t, "an idle disk", watch(r, 100), store.Sound)
	stalled, resume := r.disk.Stall()
	done := make(chan error)
	go func() { done <- r.SetNote("any", []byte{1}) }()
	<-stalled
	equal(t, "the health after 5 s", watch(r, 5), store.Sound)
	equal(t, "the health after 20 s", watch(r, 15), store.Slow)
	equal(t, "the health after 21 s", watch(r, 1), store.Hung)
	resume()
	check(<-done)
	equal(t, "the health once the call has ended", r.Health(), store.Sound)
}

func TestADiskThatIsAlwaysBusyIsNeverTakenForHung(t *testing.T) {
	r, c := inMemory(t, store.Options{}), newWorld().commit("atlas", 1, 100)
	check(r.write(c))
	r.disk.FailReads(func(string, int64, int) error {
		equal(t, "being out of service in a read of 19 s", watch(r, 19).OutOfService(), false)
		return nil
	})
	for range 10 {
		r.mustHave(c)
	}
}

func TestADiskWhoseCallsAreAllLongIsSlowBetweenThemToo(t *testing.T) {
	for _, seconds := range []int{4, 8, 19} {
		r, c := inMemory(t, store.Options{}), newWorld().commit("atlas", 1, 100)
		check(r.write(c))
		r.disk.FailReads(func(string, int64, int) error { watch(r, seconds); return nil })
		r.mustHave(c)
		r.mustHave(c)
		equal(t, "the health just after two long calls", watch(r, 2), store.Slow)
		equal(t, "the health half a minute later", watch(r, 30), store.Sound)
	}
}

func TestASlowDiskIsStillReportedForAFailedRead(t *testing.T) {
	r, c := inMemory(t, store.Options{}), newWorld().commit("atlas", 1, 100)
	check(r.write(c))
	r.disk.FailReads(func(string, int64, int) error { watch(r, 8); return nil })
	r.mustHave(c)
	r.mustHave(c)
	r.disk.FailReads(func(string, int64, int) error { return syscall.EIO })
	wantError(t, errorOf(r.Bytes(c.Ref())), store.ErrUnreadable)
	equal(t, "what the watcher is told", r.Watch(), store.Flawed)
	equal(t, "the health", r.Health(), store.Slow)
}

func TestADiskThatReadsNothingIsOutOfServiceUntilItReadsAgain(t *testing.T) {
	for _, syncs := range []error{nil, syscall.EIO} {
		r, c := inMemory(t, store.Options{}), newWorld().commit("atlas", 1, 100)
		check(errors.Join(r.write(c), r.Sync(), r.SetNote("any", []byte{1})))
		if r.disk.FailSyncs(syncs); r.Sync() != nil {
			r.disk.FailSyncs(nil)
			r.startAnew()
		}
		r.disk.FailReads(func(string, int64, int) error { return syscall.EIO })
		wantError(t, errorOf(r.Bytes(c.Ref())), store.ErrUnreadable)
		_ = r.Maintain(r.now.Add(5 * time.Second))
		equal(t, "the health", r.Health(), store.Unreadable)
		r.disk.FailReads(nil)
		_ = r.Maintain(r.now.Add(10 * time.Second))
		equal(t, "the health once it reads", r.Health(), store.Sound)
		equal(t, "being unreadable", r.CannotRead(c.Ref()), false)
	}
}

func TestAVoteReplacesBytesThatCannotBeRead(t *testing.T) {
	r, c := inMemory(t, store.Options{}), newWorld().commit("atlas", 1, 100)
	check(errors.Join(r.AddPending(c.proposal(), c.data), r.Sync()))
	end := int64(uint32(r.Mark()))
	r.disk.FailReads(func(_ string, offset int64, _ int) error {
		if offset < end {
			return syscall.EIO
		}
		return nil
	})
	wantError(t, errorOf(r.Bytes(c.Ref())), store.ErrUnreadable)
	check(r.write(c))
	r.mustHave(c)
	check(r.settle())
	equal(t, "what the watcher is told", r.Watch(), store.Flawed)
	equal(t, "what it is told next", r.Watch(), store.Sound)
}

func TestAWriteBesideTheStoreHasTheTimeOfFourCalls(t *testing.T) {
	r := inMemory(t, store.Options{})
	defer r.Beside()()
	for range 4 * 19 {
		equal(t, "the health while each sync may still be in time", r.Watch(), store.Sound)
	}
	for range 5 {
		r.Watch()
	}
	equal(t, "the health", r.Health(), store.Hung)
}
