//go:build unix

package comet

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// A steward that was started with nohup gets this signal when its operator logs out.
func TestAHangUpAfterALogWasClosedIsNoCrash(t *testing.T) {
	if err := beginLog(filepath.Join(t.TempDir(), "wal"), 1); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Kill(os.Getpid(), syscall.SIGHUP); err != nil {
		t.Fatal(err)
	}
	time.Sleep(100 * time.Millisecond)
}

func TestALogThatCannotBeReadIsAnError(t *testing.T) {
	path := filepath.Join(t.TempDir(), "wal")
	if err := os.Symlink("/proc/self/mem", path+".000"); err != nil { // whose first page gives EIO
		t.Fatal(err)
	}
	if err := beginLog(path, 1); err == nil {
		t.Error("the log was begun afresh")
	}
}
