package cli

import (
	"os"
	"runtime"
	"syscall"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
)

func TestAnOutputFileCanGoInAFolderThatCannotBeRead(t *testing.T) {
	slow.EvenIfShort(t)
	t.Chdir(t.TempDir())
	if err := os.Chmod(".", 0o333); err != nil {
		t.Fatal(err)
	}
	defer os.Chmod(".", 0o700)
	done := make(chan error)
	go func() {
		runtime.LockOSThread()     // for good, so that the thread ends with this function
		_ = syscall.Setfsuid(1234) // or root could read it
		done <- writeFiles(fileOf("letter", []byte("new")))
	}()
	if err := <-done; err != nil {
		t.Error(err)
	}
}
