//go:build cgo

package sysmon

import (
	"runtime"
	"sync"
	"syscall"
	"testing"
)

func TestNoGoroutineRunsOnTheThreadThatIsCalmed(t *testing.T) {
	monitor, ok := monitorThread()
	if !ok {
		t.Skip("no /proc")
	}
	slackenMonitor()

	const threads = 200 // far more than the runtime has idle, so each of those gets a goroutine
	var placed, ended sync.WaitGroup
	placed.Add(threads)
	for range threads {
		ended.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			if syscall.Gettid() == monitor {
				t.Error("the runtime's first thread is no longer its monitor")
			}
			placed.Done()
			placed.Wait()
		})
	}
	ended.Wait()
}
